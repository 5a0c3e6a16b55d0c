package spool

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A watermark waits for each node that spools for it or runs its per-node stage, because silence may mean that the node is out of
// range. So a node that holds nothing says so. It first asks for the task's time and then repeats that, which keeps a report that
// the network has delayed from covering later messages.
//
// A node with continuous input is never empty, but may have nothing for one task: its code filters, or its keys select other
// partitions. It reports how far it has come instead.

// maxUntimedAge is the age up to which a message without an event time allows a report.
const maxUntimedAge = 1500 * time.Millisecond

// emptyReport is the progress of those reports to one task.
type emptyReport struct {
	// isKnown means that the task has answered this run.
	isKnown  bool
	nextTime time.Duration
	// cancel is nil unless a request is pending.
	cancel func()
}

func (s *Service) reportEmptySpools() {
	if !s.hasJoined && !s.control.IsMember() { // The view may be arbitrarily old.
		return
	}
	previous := s.reports
	s.reports = map[ident.TaskID]*emptyReport{}
	for _, target := range s.listUploadTargets() {
		pipeline, found := s.control.State().Pipeline(ident.PipelineID(target.PipelineId))
		if !found {
			continue
		}
		var limits watermark.Limits
		if limits.IdleTimeout, limits.MaxAbsence = spec.FindWatermarkLimits(pipeline.Spec); limits.IdleTimeout == 0 {
			continue
		}
		tasks := listSourceTasks(pipeline, target.Stage)
		if len(tasks) == 0 || !spec.IsWatermarkSource(pipeline.Spec, tasks[0].StageIndex()) {
			continue
		}
		s.reportAlarm.FireWithin(limits.GetInterval())
		for _, id := range tasks {
			if s.reports[id] = previous[id]; previous[id] == nil {
				s.reports[id] = &emptyReport{}
			}
			delete(previous, id)
			s.sendEmptyReport(id, target, min(s.env.Network.TimeScale().ScaleInterval(limits.GetPermitInterval()), limits.IdleTimeout/2))
		}
	}
	for _, ended := range platform.ListSortedValues(previous) {
		if ended.cancel != nil {
			ended.cancel()
		}
	}
}

// listUploadTargets includes the outputs of per-node tasks that have had none yet.
func (s *Service) listUploadTargets() (targets []*spoolpb.Target) {
	for _, open := range platform.ListSortedValues(s.spools) {
		if !open.state.IsClosed && !open.isPerNodeInput() {
			targets = append(targets, open.state.Target)
		}
	}
	for _, feed := range s.feeds {
		if feed.Refusal == nil && feed.findOutputSpool() == nil {
			targets = append(targets, feed.newOutputRequest(0, "").getTarget())
		}
	}
	return targets
}

// findLowestEventTime returns batchInfo.eventTime.
func findLowestEventTime(messages []*proxypb.Message) int64 {
	lowest := int64(watermark.None)
	for index, message := range messages {
		eventTime, found := metadata.ReadEventTime(message.Metadata)
		if !found {
			return watermark.None
		} else if index == 0 || eventTime < lowest {
			lowest = eventTime
		}
	}
	return lowest
}

// mayLeadTo reports whether the input of the named stage can become outputs of the per-node stage last. That of a removed stage can.
func mayLeadTo(pipeline *furrowv1.PipelineSpec, name, last string) bool {
	return name == last || spec.GetStage(pipeline, name) == nil ||
		slices.ContainsFunc(spec.GetStage(pipeline, last).GetInputs(), func(input string) bool { return mayLeadTo(pipeline, name, input) })
}

// describeHeldMessages returns the report for target without its producer, or nil if the messages that this node has accepted for target
// and that are not acknowledged may have any event time.
func (s *Service) describeHeldMessages(target *spoolpb.Target, fleetTime int64) *proxypb.EmptySpool {
	pipeline, found := s.control.State().Pipeline(ident.PipelineID(target.PipelineId))
	if !found {
		return nil
	}
	stage, isPerNode := strings.CutSuffix(target.Stage, outputSuffix)
	report, hasBatch := &proxypb.EmptySpool{SinceUnixNanoseconds: fleetTime}, false
	for _, other := range s.spools { // Their order has no effect.
		if len(other.batches) == 0 || other.state.Target.GetPipelineId() != target.PipelineId ||
			other.state.Target.Stage != target.Stage && (!isPerNode || !other.isPerNodeInput() || !mayLeadTo(pipeline.Spec, other.state.Target.Stage, stage)) {
			continue
		}
		oldest := other.batches[0]
		age := s.env.Clock.WallTime().Sub(time.UnixMilli(oldest.unixMilliseconds)).Abs()
		switch hasBatch = true; {
		case other.state.IsClosed || oldest.eventTime == watermark.None && age > maxUntimedAge:
			return nil
		case oldest.eventTime == watermark.None:
			report.SinceUnixNanoseconds = min(report.SinceUnixNanoseconds, fleetTime-int64(age))
		default:
			report.HeldUnixNanoseconds = new(min(oldest.eventTime, *cmp.Or(report.HeldUnixNanoseconds, &oldest.eventTime)))
		}
	}
	if isPerNode && slices.ContainsFunc(s.feeds, func(feed *Feed) bool {
		return feed.target.PipelineId == target.PipelineId && mayLeadTo(pipeline.Spec, feed.target.Stage, stage) && (feed.MayHoldMessages() || !hasBatch && feed.HasPendingStep())
	}) {
		return nil
	}
	return report
}

func (s *Service) sendEmptyReport(id ident.TaskID, target *spoolpb.Target, interval time.Duration) {
	report, producer := s.reports[id], ident.SpoolProducerPrefix+s.env.Self.Name
	if report.cancel != nil || s.env.Clock.Now() < report.nextTime || report.isKnown && s.describeHeldMessages(target, 0) == nil {
		return
	}
	startTime := s.env.Clock.Now()
	report.nextTime = startTime + interval*9/10
	report.cancel = s.gateway.ReportEmptySpool(id, &proxypb.EmptySpool{Producer: producer}, func(fleetTime int64) {
		held := s.describeHeldMessages(target, fleetTime)
		switch report.cancel, report.isKnown = nil, report.isKnown || fleetTime != 0; {
		case fleetTime != 0 && held != nil:
			held.Producer = producer
			report.cancel = s.gateway.ReportEmptySpool(id, held, func(int64) { report.cancel = nil })
		case fleetTime != 0:
			report.nextTime = startTime
		}
	})
}
