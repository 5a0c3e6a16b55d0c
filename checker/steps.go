package checker

import "slices"

// maxTentativeSteps bounds the memory for a task whose outputs are rare or not read. A step without outputs that is
// this far behind the newest instance counts as fixed.
const maxTentativeSteps = 1 << 16

// stepHistory is the tree of a task's steps: a fixed trunk, of which only the end is kept, and the tentative branches
// that its instances have computed since.
type stepHistory struct {
	fixed Position
	// tentative holds, by step number, one step for each distinct hash chain.
	tentative map[uint64][]*step
	// head is the position of the instance with the highest rank, which is headRank.
	head     Position
	headRank instanceRank
}

type step struct {
	input                Message
	previousChain, chain uint64
	// outputs holds the versions of each output: instances that process the same inputs emit the same number.
	outputs [][]*emission
}

func (h *stepHistory) findStep(position Position) *step {
	for _, candidate := range h.tentative[position.Step] {
		if candidate.chain == position.Chain {
			return candidate
		}
	}
	return nil
}

// listStepsTo returns the tentative steps that lead to position, and whether they continue the fixed history.
func (h *stepHistory) listStepsTo(position Position) (steps []*step, isConnected bool) {
	for position.Step > h.fixed.Step {
		found := h.findStep(position)
		if found == nil {
			return nil, false
		}
		steps = append(steps, found)
		position = Position{Step: position.Step - 1, Chain: found.previousChain}
	}
	slices.Reverse(steps)
	return steps, len(steps) == 0 || position == h.fixed
}

// measureTail returns the number of tentative steps of the newest instance, and whether any has outputs.
func (h *stepHistory) measureTail() (stepCount int, hasOutputs bool) {
	tail, _ := h.listStepsTo(h.head)
	return len(tail), slices.ContainsFunc(tail, func(tentative *step) bool { return len(tentative.outputs) > 0 })
}

func (f *flow) observeStep(event *Stepped, rank instanceRank) {
	f.receive(event.Task, event.Input)
	if f.senders[event.Task].keyed != nil {
		f.observeKeyedStep(event, rank)
		return
	}
	history := &f.senders[event.Task].history
	if event.IsReplay {
		return // A wrong replay shows in the hash chain of the instance's next step.
	}
	isNewest := !rank.isBefore(history.headRank)
	if isNewest {
		history.head, history.headRank = event.Position, rank
	}
	if event.Position.Step <= history.fixed.Step {
		// A fenced instance may do this, as long as nobody accepts its outputs.
		if isNewest {
			f.reportLoss(f.topology.Endpoints[event.Task].Pipeline, Durability,
				"%v ran step %d anew in epoch %d, although its steps up to %d had been accepted",
				event.Task, event.Position.Step, event.Epoch, history.fixed.Step)
		}
		return
	}
	f.addTentativeStep(history, event, rank)
	if isNewest && event.Position.Step%maxTentativeSteps == 0 {
		f.fixOldSteps(event.Task)
	}
}

func (f *flow) addTentativeStep(history *stepHistory, event *Stepped, rank instanceRank) {
	added := history.findStep(event.Position)
	if added == nil {
		added = &step{input: event.Input, previousChain: event.PreviousChain, chain: event.Position.Chain}
		added.outputs = make([][]*emission, len(event.Outputs))
		history.tentative[event.Position.Step] = append(history.tentative[event.Position.Step], added)
	}
	for index, output := range event.Outputs {
		if f.emissions[output.Digest] == nil {
			version := &emission{message: output, position: event.Position, rank: rank}
			f.emissions[output.Digest] = version
			added.outputs[index] = append(added.outputs[index], version)
		}
	}
}

// mayBeDurable is false for a sampled message that lacks a required copy.
func (e *emission) mayBeDurable() bool {
	return !e.message.IsSampled || len(e.syncedNodes) >= requiredCopies
}

// fixOldSteps fixes the oldest tentative steps of a task, as far as they have no outputs and exceed maxTentativeSteps.
func (f *flow) fixOldSteps(task EndpointID) {
	history := &f.senders[task].history
	steps, _ := history.listStepsTo(history.head)
	position := history.fixed
	for ; len(steps) > maxTentativeSteps && len(steps[0].outputs) == 0; steps = steps[1:] {
		position = Position{Step: position.Step + 1, Chain: steps[0].chain}
	}
	f.fixHistory(task, position)
}

// fixHistory extends the fixed history of task to position, and reports whether that is possible.
func (f *flow) fixHistory(task EndpointID, position Position) bool {
	history := &f.senders[task].history
	steps, isConnected := history.listStepsTo(position)
	if !isConnected {
		f.report(Fencing, "the hash chain of %v at step %d does not continue its accepted history, which ends at step %d",
			task, position.Step, history.fixed.Step)
		return false
	}
	for _, next := range steps {
		history.fixed = Position{Step: history.fixed.Step + 1, Chain: next.chain}
		f.consume(task, next.input)
		for _, versions := range next.outputs {
			f.addSlot(versions)
		}
		for _, sibling := range history.tentative[history.fixed.Step] {
			if sibling != next {
				f.discardStep(sibling)
			}
		}
		delete(history.tentative, history.fixed.Step)
	}
	return true
}

func (f *flow) discardStep(discarded *step) {
	for _, version := range slices.Concat(discarded.outputs...) {
		delete(f.emissions, version.message.Digest)
	}
}
