package spool

import (
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// barrierSpacing, times the number of a task's incomplete barriers, precedes its next one. A day out of range thus adds about 4,000.
const barrierSpacing = 10 * time.Millisecond

// acknowledger finds out when everything that derives from the committed steps of a task is on three nodes. It sends barriers
// through the spools downstream of the task. They are in memory only: the first of a run covers all earlier steps.
type acknowledger struct {
	barriers     []*barrier
	barrierAlarm *platform.Alarm
	// needsBarrier means that steps have committed since the last barrier. callbacks wait for the next one.
	needsBarrier bool
	callbacks    []func()
}

type barrier struct {
	counts    []processedCount
	callbacks []func()
	// holdCount is that of the Service at the start. A message that is held later has left its spool without an upload.
	holdCount uint64
	hasPassed bool
}

type processedCount struct {
	input    *spool
	producer *spoolpb.Producer
	count    uint64
}

type trimWaiter struct {
	// done runs when the spool has no batch before endBatch.
	endBatch uint64
	done     func()
}

// AfterAcknowledged runs callback, in call order, when all that derives from the task's spooled outputs is on three nodes.
func (f *Feed) AfterAcknowledged(callback func()) {
	f.callbacks = append(f.callbacks, callback)
	f.scheduleBarrier()
}

func (a *acknowledger) dropCallbacks() {
	a.callbacks = nil
	for _, pending := range a.barriers {
		pending.callbacks = nil
	}
}

func (a *acknowledger) scheduleBarrier() {
	a.needsBarrier = true
	a.resumeBarriers()
}

func (a *acknowledger) resumeBarriers() {
	if a.needsBarrier && !a.barrierAlarm.IsPending() {
		a.barrierAlarm.Reset(time.Duration(len(a.barriers)) * barrierSpacing)
	}
}

// startBarrier waits while the pipeline has a spool that is held or released, because any message may have led to one of those.
func (f *Feed) startBarrier() {
	s := f.service
	for _, other := range s.spools {
		if other.state.IsClosed && other.concernsPipeline(f.target.PipelineId) {
			return
		}
	}
	added := &barrier{callbacks: f.callbacks, holdCount: s.holdCount}
	for _, input := range f.listInputs() {
		for _, producer := range input.producers { // Their order has no effect.
			if producer.PendingCount > 0 {
				added.counts = append(added.counts, processedCount{input, producer, producer.AcknowledgedCount})
			}
		}
	}
	if f.needsBarrier, f.callbacks = false, nil; len(added.counts)+len(added.callbacks) == 0 {
		return
	}
	f.barriers = append(f.barriers, added)
	s.passBarrier(s.listReceivers(f.target), nil, true, func() {
		added.hasPassed = true
		f.completeBarriers()
	})
}

func (f *Feed) completeBarriers() {
	for len(f.barriers) > 0 && f.barriers[0].hasPassed {
		oldest := f.barriers[0]
		if oldest.holdCount != f.service.holdCount {
			f.repeatBarriers()
			return
		}
		f.barriers[0], f.barriers = nil, f.barriers[1:]
		slices.SortFunc(oldest.counts, func(a, b processedCount) int { return strings.Compare(a.producer.Name, b.producer.Name) })
		for _, covered := range oldest.counts {
			if producer := covered.producer; covered.input.uploader.isActive() && covered.input.producers[producer.Name] == producer {
				producer.PendingCount = min(producer.PendingCount, producer.AcknowledgedCount-covered.count)
				covered.input.writeProducer(producer)
			}
		}
		for _, callback := range oldest.callbacks {
			callback()
		}
	}
}

// repeatBarriers replaces all incomplete barriers with the next one.
func (f *Feed) repeatBarriers() {
	var callbacks []func()
	for _, pending := range f.barriers {
		callbacks = append(callbacks, pending.callbacks...)
	}
	f.barriers, f.callbacks = nil, append(callbacks, f.callbacks...)
	f.scheduleBarrier()
}

// listReceivers returns the open spools to which the task of a per-node stage has written.
func (s *Service) listReceivers(sender *spoolpb.Target) []*spool {
	return slices.DeleteFunc(platform.ListSortedValues(s.spools), func(other *spool) bool {
		return other.state.IsClosed || other.state.Target.GetPipelineId() != sender.PipelineId || !slices.Contains(other.senders, sender.Stage)
	})
}

// passBarrier calls done, possibly at once, when the present messages of spools and all that derives from them have been processed
// and, if awaitsUpload, uploaded. path has the spools upstream, because updates can reverse the order of two stages.
func (s *Service) passBarrier(spools, path []*spool, awaitsUpload bool, done func()) {
	pendingCount := 1
	finishPart := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for _, next := range spools {
		if slices.Contains(path, next) || next.isPerNodeOutput() && !awaitsUpload {
			continue
		}
		pendingCount++
		next.awaitTrim(func() {
			s.passBarrier(s.listReceivers(next.state.Target), append(slices.Clip(path), next), awaitsUpload, finishPart)
		})
	}
	finishPart()
}

// awaitProcessing calls done, possibly at once, when the per-node tasks of a pipeline have spooled the outputs of their present input.
func (s *Service) awaitProcessing(pipelineID uint64, done func()) {
	inputs := slices.DeleteFunc(platform.ListSortedValues(s.spools), func(other *spool) bool {
		return other.state.HoldCause != "" || other.state.Target.GetPipelineId() != pipelineID || !other.isPerNodeInput()
	})
	s.passBarrier(inputs, nil, false, done)
}

func (s *spool) awaitTrim(done func()) {
	if len(s.batches) == 0 {
		done()
	} else {
		s.trimWaiters = append(s.trimWaiters, trimWaiter{endBatch: s.nextBatch, done: done})
	}
}

func (s *spool) notifyWaiters() {
	for len(s.trimWaiters) > 0 && (len(s.batches) == 0 || s.state.HoldCause != "" || s.batches[0].number >= s.trimWaiters[0].endBatch) {
		oldest := s.trimWaiters[0]
		s.trimWaiters[0], s.trimWaiters = trimWaiter{}, s.trimWaiters[1:]
		oldest.done()
	}
	s.answerReads()
}
