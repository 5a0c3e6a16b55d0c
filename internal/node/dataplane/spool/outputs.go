package spool

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// outputSuffix follows the name of a per-node stage in the target of the spool that uploads its outputs.
	outputSuffix = "@outputs"
	// senderPrefix starts the name under which a per-node task writes to a spool. Its stage and the id of its log follow.
	senderPrefix = ident.SpoolProducerPrefix + "stage/"
	// outputShareDivisor gives the part of the limit that the outputs of a task may take although the spools are full. Without
	// it, a task could not free its input.
	outputShareDivisor = 4
)

// Output is a message that a per-node task has logged.
type Output struct {
	*proxypb.Message
	// LogPosition is not 0, and increases with each output in one log.
	LogPosition uint64
	// IsUncertain means that the output derives from a timer that may have expired before a loss too. It will be held.
	IsUncertain bool
}

// findSender returns the per-node stage whose task is the named producer, or "".
func findSender(producer string) (stage string) {
	if rest, found := strings.CutPrefix(producer, senderPrefix); found {
		stage, _, _ = strings.Cut(rest, "/")
	}
	return stage
}

func (s *spool) addProducer(producer *spoolpb.Producer) {
	s.producers[producer.Name] = producer
	if sender := findSender(producer.Name); sender != "" && !slices.Contains(s.senders, sender) {
		s.senders = append(s.senders, sender)
	}
}

func (s *spool) isPerNodeOutput() bool {
	return strings.HasSuffix(s.state.Target.GetStage(), outputSuffix)
}

func (f *Feed) newOutputRequest(logID uint64, reader string) Request {
	if reader == "" {
		reader = f.target.Stage + outputSuffix
	}
	return Request{
		PipelineID: ident.PipelineID(f.target.PipelineId), Pipeline: f.target.Pipeline, Stage: reader,
		Producer: fmt.Sprintf("%s%s/%x", senderPrefix, f.target.Stage, logID),
	}
}

// FindLastOutput returns the LogPosition of the last output that AppendOutputs has spooled with these arguments, or 0.
func (f *Feed) FindLastOutput(logID uint64, reader string) uint64 {
	request := f.newOutputRequest(logID, reader)
	if open := f.service.findOpenSpool(request.PipelineID, request.Stage); open != nil {
		return open.producers[request.Producer].GetLastOutput()
	}
	return 0
}

// AppendOutputs spools outputs for the named per-node stage or, if reader is "", for the upload. It ignores the limits, which
// IsOutputFull applies before the steps.
func (f *Feed) AppendOutputs(logID uint64, reader string, outputs []Output) {
	for len(outputs) > 0 {
		count := slices.IndexFunc(outputs, func(output Output) bool { return output.IsUncertain != outputs[0].IsUncertain })
		if count < 0 {
			count = len(outputs)
		}
		f.appendOutputGroup(logID, reader, outputs[:count])
		outputs = outputs[count:]
	}
}

// appendOutputGroup requires outputs with equal IsUncertain.
func (f *Feed) appendOutputGroup(logID uint64, reader string, outputs []Output) {
	request, s := f.newOutputRequest(logID, reader), f.service
	s.recordProducerCall(request)
	open := s.ensureOpenSpool(request)
	messages := make([]*proxypb.Message, len(outputs))
	for index, output := range outputs {
		messages[index] = output.Message
	}
	batches, sequence, count := s.splitIntoBatches(request.getTarget(), messages), open.producers[request.Producer].GetPosition().GetSequence(), 0
	for _, batch := range batches {
		count += len(batch.Messages)
		batch.MayRepeat, batch.IsUncertain = true, outputs[0].IsUncertain
		batch.Producer = &spoolpb.Producer{Name: request.Producer, Position: &spoolpb.Position{Sequence: sequence + uint64(count)}, LastOutput: outputs[count-1].LogPosition}
	}
	if reader == "" {
		s.usage.SpooledCount += uint64(count)
	}
	open.appendBatches(batches, false)
}

// countOutputBytes includes the outputs that are held, or retained for a local consumer.
func (f *Feed) countOutputBytes() (byteCount int64) {
	for _, other := range f.service.spools {
		if target := other.state.Target; target.GetPipelineId() == f.target.PipelineId &&
			(slices.Contains(other.senders, f.target.Stage) || other.isPerNodeOutput() && target.Stage[:len(target.Stage)-len(outputSuffix)] == f.target.Stage) {
			byteCount += other.bytes
		}
	}
	return byteCount
}

// IsOutputFull reports whether the task must wait until the spools have space.
func (f *Feed) IsOutputFull() bool {
	usage := f.service.usage
	return usage.UsedBytes >= usage.LimitBytes && f.countOutputBytes() >= usage.LimitBytes/outputShareDivisor
}

// DescribeFullOutput returns the reason of a task for which IsOutputFull holds.
func (f *Feed) DescribeFullOutput() string {
	reason := fmt.Sprintf("the spools of node %s are at their --spool-limit of %d bytes, and the outputs of this task take %d",
		f.service.env.Self.Name, f.service.usage.LimitBytes, f.countOutputBytes())
	if open := f.findOutputSpool(); open != nil && len(open.retained) > 0 {
		reason += "; " + open.describeRetention()
	}
	return reason
}

func (f *Feed) findOutputSpool() *spool {
	return f.service.findOpenSpool(ident.PipelineID(f.target.PipelineId), f.target.Stage+outputSuffix)
}

// CountPendingOutputs returns the number of outputs that await their upload.
func (f *Feed) CountPendingOutputs() uint64 {
	if open := f.findOutputSpool(); open != nil {
		return uint64(open.messageCount)
	}
	return 0
}

// ReportLoss tells the operator that the task has lost its log, and holds the outputs of its pipeline on this node.
func (f *Feed) ReportLoss(cause string) { f.service.reportLoss("task", f.target, "%s", cause) }

// IsHeld reports whether a loss holds the outputs of the task.
func (f *Feed) IsHeld() bool { return f.service.hasLossReport(f.target.PipelineId) }

// IsCatchingUp reports whether the steps of the task may repeat those from before a loss.
func (f *Feed) IsCatchingUp() bool {
	for _, other := range f.service.spools {
		if !other.state.IsClosed && other.concernsPipeline(f.target.PipelineId) && other.isPerNodeOutput() && other.hasOpenRepetitionRange() {
			return true
		}
	}
	return f.IsHeld()
}

// IsInputUncertain reports whether the message with producer, which is not trimmed yet, was an Output with IsUncertain.
func (f *Feed) IsInputUncertain(producer *steplogpb.Producer) bool {
	number, _ := splitPosition(producer.GetSpoolPosition())
	for _, input := range f.service.spools {
		if input.hasUncertainBatch {
			if index, found := input.searchBatch(number); found && input.batches[index].isUncertain && input.getReaderName() == producer.GetName() {
				return true
			}
		}
	}
	return false
}

// announceUncertainRelease takes the release of this spool as proof that the timers of its pipeline have reached new outputs.
func (s *spool) announceUncertainRelease() {
	for _, feed := range s.feeds {
		if s.hasUncertainBatch && s.concernsPipeline(feed.target.PipelineId) {
			feed.OnUncertainRelease()
		}
	}
}

func (s *spool) hasOpenRepetitionRange() bool {
	return slices.ContainsFunc(s.state.RepetitionRanges, func(held *spoolpb.BatchRange) bool { return held.End == math.MaxUint64 })
}

// concernsPipeline reports whether the spool belongs to the pipeline, or is a report about the whole disk.
func (s *spool) concernsPipeline(id uint64) bool {
	return s.state.Target == nil || s.state.Target.PipelineId == id
}

func (s *Service) hasLossReport(pipelineID uint64) bool {
	for _, other := range s.spools {
		if other.state.HoldCause != "" && len(other.batches) == 0 && other.concernsPipeline(pipelineID) {
			return true
		}
	}
	return false
}

func (s *spool) describeOutputHold() string {
	if slices.ContainsFunc(s.feeds, func(f *Feed) bool { return s.concernsPipeline(f.target.PipelineId) }) {
		return "; until this report is discarded, the outputs of per-node tasks are held"
	}
	return ""
}

// updateOutputHolds holds the outputs of a pipeline from the report of a loss on, because its tasks may process input again, and
// may have lost state. That ends when all reports are discarded, and the input from before has been processed.
func (s *Service) updateOutputHolds() {
	for _, output := range platform.ListSortedValues(s.spools) {
		if output.state.IsClosed || !output.isPerNodeOutput() {
			continue
		}
		pipelineID := output.state.Target.PipelineId
		isHolding := output.hasOpenRepetitionRange()
		switch hasReport := s.hasLossReport(pipelineID); {
		case hasReport && !isHolding:
			output.startRepetitionRange(output.uploader.firstUnsentBatch)
		case !hasReport && isHolding && !output.isEndingHold:
			output.isEndingHold = true
			s.awaitProcessing(pipelineID, func() {
				if output.isEndingHold = false; output.uploader.isActive() && !s.hasLossReport(pipelineID) {
					output.closeRepetitionRanges()
				}
			})
		}
	}
}
