package checker

import (
	"maps"
	"slices"
)

// keyedHistory is the history of a keyed task. Such a task has no state that spans its keys, and so no hash chain over
// all its inputs. Instead each entry has one: its version. Fixing a step fixes the earlier steps on the same input edge,
// and the step that wrote the version that it read.
type keyedHistory struct {
	// pending holds, by sender, the inputs that have only tentative steps, in the order of their first arrival.
	pending map[EndpointID][]*keyedInput
	// inputs indexes pending by digest, and writers its steps by the version that they wrote.
	inputs  map[uint64]*keyedInput
	writers map[uint64]*keyedStep
	// versions holds the version of each entry that a fixed step has written.
	versions   map[uint64]uint64
	newestRank instanceRank
}

type keyedInput struct {
	message Message
	// steps has one element for each version that an instance has read. newest is that of the highest rank.
	steps         []*keyedStep
	newest, fixed *keyedStep
	newestRank    instanceRank
}

type keyedStep struct {
	// input is nil if a fixed step had consumed the input before this one ran.
	input *keyedInput
	entry EntryAccess
	// outputs holds the versions of each output.
	outputs [][]*emission
}

func newKeyedHistory() *keyedHistory {
	return &keyedHistory{
		pending: map[EndpointID][]*keyedInput{}, inputs: map[uint64]*keyedInput{},
		writers: map[uint64]*keyedStep{}, versions: map[uint64]uint64{},
	}
}

func (f *flow) observeKeyedStep(event *Stepped, rank instanceRank) {
	history := f.senders[event.Task].keyed
	isNewest := !rank.isBefore(history.newestRank)
	if isNewest {
		history.newestRank = rank
	}
	added := &keyedStep{entry: event.Entry, outputs: make([][]*emission, len(event.Outputs))}
	if !f.hasConsumed(event.Task, event.Input) {
		added = history.addStep(event.Input, added, rank)
	} else if isNewest { // A fenced instance may do this, as long as nobody accepts its outputs.
		f.reportLoss(f.topology.Endpoints[event.Task].Pipeline, Durability,
			"%v ran message %d of %v anew in epoch %d, although its step had been accepted",
			event.Task, event.Input.Sequence, event.Input.Sender, event.Epoch)
	}
	for index, output := range event.Outputs {
		version := &emission{message: output, keyedStep: added, rank: rank}
		f.emissions[output.Digest] = version
		added.outputs[index] = append(added.outputs[index], version)
	}
	if queue := history.pending[event.Input.Sender]; len(queue) > maxTentativeSteps && len(queue[0].newest.outputs) == 0 {
		f.fixKeyedStep(event.Task, queue[0].newest)
	}
}

// addStep returns added, or the equal step of another instance.
func (h *keyedHistory) addStep(message Message, added *keyedStep, rank instanceRank) *keyedStep {
	input := h.inputs[message.Digest]
	if input == nil {
		input = &keyedInput{message: message}
		h.inputs[message.Digest], h.pending[message.Sender] = input, append(h.pending[message.Sender], input)
	}
	if index := slices.IndexFunc(input.steps, func(other *keyedStep) bool { return other.entry == added.entry }); index >= 0 {
		added = input.steps[index]
	} else if added.input, input.steps = input, append(input.steps, added); added.entry != (EntryAccess{}) {
		h.writers[added.entry.WrittenVersion] = added
	}
	if !rank.isBefore(input.newestRank) {
		input.newest, input.newestRank = added, rank
	}
	return added
}

// fixKeyedStep adds a step to the fixed history of task, and reports whether that is possible.
func (f *flow) fixKeyedStep(task EndpointID, target *keyedStep) bool {
	history, input := f.senders[task].keyed, target.input
	for input != nil && input.fixed == nil {
		queue := history.pending[input.message.Sender]
		next := queue[0]
		queue[0], history.pending[input.message.Sender] = nil, queue[1:]
		if next.fixed = next.newest; next == input {
			next.fixed = target
		}
		f.applyKeyedStep(task, next)
	}
	if input == nil || input.fixed != target {
		f.report(Fencing, "an output or an entry of %v comes from a step whose input another accepted step has consumed", task)
		return false
	}
	return true
}

// applyKeyedStep follows the choice of input.fixed. The outputs of its other steps stay in flow.emissions, because
// nothing else would distinguish them from retired messages.
func (f *flow) applyKeyedStep(task EndpointID, input *keyedInput) {
	history, entry := f.senders[task].keyed, input.fixed.entry
	delete(history.inputs, input.message.Digest)
	for _, candidate := range input.steps {
		delete(history.writers, candidate.entry.WrittenVersion)
	}
	f.consume(task, input.message)
	if writer := history.writers[entry.ReadVersion]; writer != nil {
		f.fixKeyedStep(task, writer)
	}
	if entry != (EntryAccess{}) {
		f.checkEntry(task, input.message, entry)
	}
	for _, versions := range input.fixed.outputs {
		f.addSlot(versions)
	}
}

func (f *flow) checkEntry(task EndpointID, input Message, entry EntryAccess) {
	versions := f.senders[task].keyed.versions
	f.coverage.EntryReads++
	if entry.ReadVersion != versions[entry.ID] {
		problem := "a stale"
		if entry.ReadVersion == InvalidVersion {
			problem = "a missing or changed"
		}
		f.report(Durability, "%v read %s entry for message %d of %v: version %x, expected %x",
			task, problem, input.Sequence, input.Sender, entry.ReadVersion, versions[entry.ID])
	}
	versions[entry.ID] = entry.WrittenVersion
}

// checkKeyedAcknowledgement checks the durability of a published message. A keyed task never replays, so it logs only
// the effects of the message: one of the instances that ran it must have its first output on three nodes.
func (f *flow) checkKeyedAcknowledgement(task EndpointID, published Message) {
	input := f.senders[task].keyed.inputs[published.Digest]
	if input == nil && !f.hasConsumed(task, published) {
		f.report(Durability, "message %d of %v was acknowledged before %v ran it", published.Sequence, published.Sender, task)
	}
	if input == nil || len(input.newest.outputs) == 0 {
		return
	}
	if !slices.ContainsFunc(input.steps, func(candidate *keyedStep) bool {
		return slices.ContainsFunc(candidate.outputs[0], (*emission).mayBeDurable)
	}) {
		f.report(Durability, "message %d of %v was acknowledged before three nodes had fsynced its output", published.Sequence, published.Sender)
	}
}

// measureTail returns the number of tentative inputs, and whether any has outputs.
func (h *keyedHistory) measureTail() (stepCount int, hasOutputs bool) {
	for _, input := range h.inputs {
		hasOutputs = hasOutputs || len(input.newest.outputs) > 0
	}
	return len(h.inputs), hasOutputs
}

func (f *flow) fixAllKeyedSteps(task EndpointID) {
	history := f.senders[task].keyed
	for _, sender := range slices.Sorted(maps.Keys(history.pending)) {
		if queue := history.pending[sender]; len(queue) > 0 {
			f.fixKeyedStep(task, queue[len(queue)-1].newest)
		}
	}
}
