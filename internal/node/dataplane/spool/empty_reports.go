package spool

import (
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/platform"
)

// A watermark waits for each node that spools for it or runs its per-node stage, because silence may mean that the node is out of
// range. So a node that holds nothing says so. It first asks for the task's time and then repeats that, which keeps a report that
// the network has delayed from covering later messages.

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

// holdsNothing reports whether all that this node has accepted for target is acknowledged.
func (s *Service) holdsNothing(target *spoolpb.Target) bool {
	isPerNode := strings.HasSuffix(target.Stage, outputSuffix)
	for _, other := range s.spools {
		if len(other.batches) > 0 && other.state.Target.GetPipelineId() == target.PipelineId &&
			(other.state.Target.Stage == target.Stage || isPerNode && other.isPerNodeInput()) {
			return false
		}
	}
	return !isPerNode || !slices.ContainsFunc(s.feeds, func(feed *Feed) bool { return feed.target.PipelineId == target.PipelineId && feed.MayHoldMessages() })
}

func (s *Service) sendEmptyReport(id ident.TaskID, target *spoolpb.Target, interval time.Duration) {
	report, producer := s.reports[id], ident.SpoolProducerPrefix+s.env.Self.Name
	if report.cancel != nil || s.env.Clock.Now() < report.nextTime || report.isKnown && !s.holdsNothing(target) {
		return
	}
	startTime := s.env.Clock.Now()
	report.nextTime = startTime + interval*9/10
	report.cancel = s.gateway.ReportEmptySpool(id, producer, 0, func(fleetTime int64) {
		switch report.cancel, report.isKnown = nil, report.isKnown || fleetTime != 0; {
		case fleetTime != 0 && s.holdsNothing(target):
			report.cancel = s.gateway.ReportEmptySpool(id, producer, fleetTime, func(int64) { report.cancel = nil })
		case fleetTime != 0:
			report.nextTime = startTime
		}
	})
}
