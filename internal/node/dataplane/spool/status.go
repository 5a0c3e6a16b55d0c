package spool

import (
	"cmp"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The values of furrowv1.Spool.State.
const (
	StateEmpty      = "empty"
	StateUploading  = "uploading"
	StateWaiting    = "waiting"
	StateProcessing = "processing"
	StateHeld       = "held"
	StateLoss       = "loss"
)

// OperatorLogMessage is logged, with the attribute "cause", when a spool is held or a loss is reported.
const OperatorLogMessage = "spool needs an operator"

// NeedsOperator reports whether a spool stays in its state until an operator's command.
func NeedsOperator(status *furrowv1.Spool) bool {
	return status.GetState() == StateHeld || status.GetState() == StateLoss
}

// Usage sums the spools of a node. Its counts of messages start at zero with the process.
type Usage struct {
	UsedBytes, LimitBytes                         int64
	SpooledCount, AcknowledgedCount, RefusedCount uint64
}

// GetUsage returns the totals of all spools.
func (s *Service) GetUsage() Usage { return s.usage }

// ListStatuses returns the spools, ordered by pipeline, stage and age. A damaged batch counts as one message.
func (s *Service) ListStatuses() (statuses []*furrowv1.Spool) {
	for _, listed := range platform.ListSortedValues(s.spools) {
		statuses = append(statuses, listed.getStatus())
	}
	slices.SortStableFunc(statuses, func(a, b *furrowv1.Spool) int {
		return cmp.Or(cmp.Compare(a.Pipeline, b.Pipeline), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.OldestUnixMs, b.OldestUnixMs))
	})
	return statuses
}

func (s *spool) getStatus() *furrowv1.Spool {
	status := &furrowv1.Spool{
		Id: formatID(s.id), Node: s.env.Self.Name, Pipeline: s.state.Target.GetPipeline(), Stage: s.state.Target.GetStage(),
		MessageCount: uint64(s.messageCount), UsedBytes: s.bytes, LimitBytes: s.usage.LimitBytes,
	}
	if len(s.batches) > 0 {
		status.OldestUnixMs, status.NewestUnixMs = s.batches[0].unixMilliseconds, s.batches[len(s.batches)-1].unixMilliseconds
	}
	status.State, status.Cause = s.describeState()
	return status
}

func (s *spool) describeState() (state, cause string) {
	switch cause := s.state.HoldCause; {
	case cause != "" && len(s.batches) == 0 && s.state.FormatVersion == formatVersion:
		return StateLoss, cause + s.describeOutputHold()
	case cause != "":
		return StateHeld, cause
	case len(s.batches) == 0:
		return StateEmpty, s.describeRetention()
	case s.isPerNodeInput():
		return s.describeProcessing()
	case !s.control.IsConnected():
		return StateWaiting, "the node has no contact with a quorum"
	case s.uploader.lastError != nil:
		return StateWaiting, s.uploader.lastError.Error()
	}
	return StateUploading, ""
}

func formatID(id uint64) string { return fmt.Sprintf("%012x", id) }
