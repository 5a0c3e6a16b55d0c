package simulator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"furrow.example/furrow/task"
)

// RunGroupTrial is RunTrial for tasks that have a batch function. Its results differ in each call, and are part of the state.
func RunGroupTrial(seed uint64) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		t.useChecksOfFixedGraph()
		random := rand.New(rand.NewPCG(seed, 9))
		t.hasChecksums, t.hasBursts = random.IntN(2) == 0, true
		maxSize, maxWait := drawElement(random, 2, 5, 16), drawElement(random, 0, 30*time.Millisecond, 400*time.Millisecond)
		t.wrapTask = func(inner task.Task) task.Task {
			return task.Batched{Task: inner, MaxSize: maxSize, MaxWait: maxWait, Compute: func(messages []task.Message) (results []task.BatchResult, _ error) {
				if t.counts["groups"]++; len(messages) == maxSize {
					t.counts["full groups"]++
				} else if len(messages) > maxSize {
					t.reportViolation("a batch function got %d messages, expected at most %d", len(messages), maxSize)
				}
				for _, message := range messages {
					results = append(results, task.BatchResult{Value: fmt.Append(nil, message.ID, " in group ", t.counts["groups"])})
				}
				return results, nil
			}}
		}
		if err := t.start(seed, random, drawPipelineFile); err != nil {
			return err
		}
		t.faults.repeatDuringRounds(burstInterval, t.publishBurst)
		return t.runRounds()
	})
}

// wrapRegistry applies wrapTask, which may be nil, to each task of handlers.
func wrapRegistry(handlers task.Registry, wrapTask func(task.Task) task.Task) task.Registry {
	if wrapTask == nil {
		return handlers
	}
	wrapped := task.Registry{}
	for name, factory := range handlers {
		wrapped[name] = func(config task.Config) (task.Task, error) {
			inner, err := factory(config)
			return wrapTask(inner), err
		}
	}
	return wrapped
}

func (h *history) checkBatchResult(ctx task.Context, message task.Message) {
	if result := ctx.BatchResult(); result != nil && !bytes.HasPrefix(result, []byte(message.ID+" ")) {
		h.reportViolation("message %s has the batch result %q", message.ID, result)
	}
}
