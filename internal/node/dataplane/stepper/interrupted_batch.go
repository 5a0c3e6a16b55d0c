package stepper

import (
	"errors"
	"slices"

	"furrow.example/furrow/internal/execution/executor"
)

// interruptedBatch holds the completed steps of a batch whose next step has failed. The state after them is gone, so they
// have no checksum, and cannot commit yet. The next instance replays them. If it repeats their effects, its state is as
// valid as the first, and they commit with its checksum. Otherwise they run again as new steps.
//
// The failed attempt is logged after them, because it may stop the task. The zero value holds no batch.
type interruptedBatch struct {
	revision  uint64
	firstRuns []firstRun
	// failedMessageID is empty if no step has caused err.
	failedMessageID string
	err             error
}

type firstRun struct {
	step   executor.Step
	result executor.Result
}

// hasUncoveredEffects reports whether the last step that has run lacks a checksum that the effects of its batch need.
func hasUncoveredEffects(results []executor.Result) bool {
	for _, result := range slices.Backward(results) {
		if !result.IsSkipped {
			return result.Evidence.HasUncoveredEffects
		}
	}
	return false
}

func newInterruptedBatch(revision uint64, steps []executor.Step, results []executor.Result, err error) interruptedBatch {
	batch := interruptedBatch{revision: revision, err: err}
	if err != nil && !errors.Is(err, executor.ErrBatchTooLarge) {
		batch.failedMessageID = steps[len(results)].Message.ID
	}
	// A replay gets recorded values even if it would have computed them from another state, so it cannot confirm them.
	for index := 0; index < len(results) && len(results[index].Records) == 0; index++ {
		if !results[index].IsSkipped {
			batch.firstRuns = append(batch.firstRuns, firstRun{steps[index], results[index]})
		}
	}
	return batch
}

// followRevision discards a batch that other code may have run.
func (b *interruptedBatch) followRevision(revision uint64) {
	if b.revision != revision {
		*b = interruptedBatch{}
	}
}

func (b *interruptedBatch) isFailedMessage(id string) bool { return id == b.failedMessageID }

// takeError returns the error of the failed message, and forgets the batch.
func (b *interruptedBatch) takeError() error {
	err := b.err
	*b = interruptedBatch{}
	return err
}

// prepareVerification turns new steps into replays and returns their first runs, if they continue the batch. Otherwise
// it returns nil, and the first runs are void.
func (b *interruptedBatch) prepareVerification(steps []executor.Step) []firstRun {
	isRepetition := func(step executor.Step, first firstRun) bool {
		return step.Message.ID == first.step.Message.ID && !step.HasSnapshot && slices.Equal(step.Readers, first.step.Readers)
	}
	firstRuns := b.firstRuns[:min(len(steps), len(b.firstRuns))]
	if !slices.EqualFunc(steps, firstRuns, isRepetition) {
		b.firstRuns = nil
		return nil
	}
	for index, first := range firstRuns {
		steps[index] = executor.Step{
			Message: first.step.Message, Time: first.step.Time, Seed: first.step.Seed, Epoch: first.step.Epoch, IsReplay: true,
			Logged: executor.Evidence{EffectsChecksum: first.result.Evidence.EffectsChecksum}, NeedsChecksum: index == len(steps)-1,
		}
	}
	b.firstRuns = b.firstRuns[len(steps):]
	return firstRuns
}

// finishVerification reports whether the replays have confirmed firstRuns. If so, it gives replayed their effects.
func (b *interruptedBatch) finishVerification(firstRuns []firstRun, replayed []executor.Result, err error) bool {
	isConfirmed := func(first firstRun, replay executor.Result) bool {
		return replay.Evidence.EffectsChecksum == first.result.Evidence.EffectsChecksum &&
			slices.EqualFunc(first.result.Outputs, replay.Outputs, func(a, b executor.Output) bool { return a.Key == b.Key })
	}
	if err != nil || !slices.EqualFunc(firstRuns, replayed, isConfirmed) || replayed[len(replayed)-1].Evidence.StateChecksum == 0 {
		b.firstRuns = nil
		return false
	}
	for index, first := range firstRuns {
		replayed[index].Outputs, replayed[index].Timers = first.result.Outputs, first.result.Timers
	}
	return true
}
