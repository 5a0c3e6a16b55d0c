package simulator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/task"
)

// stepMarker starts every payload, so that a search of a disk cannot find a step's index by chance.
const stepMarker = "simulated step #"

// step is one published message, or one call of a handler outside replay. Its only output carries its index in the
// history, so every payload is nondeterministic: a step that runs again emits another one.
type step struct {
	// largePaddingBytes is 0 unless the output is checked byte by byte.
	largePaddingBytes int

	index int
	// task ran the step, or is the task that the message was published to.
	task                    ident.TaskID
	epoch                   uint64
	key                     string
	input                   *step // nil for a published message
	stateBefore, stateAfter uint64
	// stateKey is the key whose state they describe, in a keyed task.
	stateKey string
	// timerDeadline is the earliest virtual time at which the step's timer may expire, or 0 if it set none.
	timerDeadline   time.Duration
	hasTimerExpired bool
	// diskLossCount is the number of losses and rollbacks of disks before a message was published.
	diskLossCount int
}

func (s *step) String() string { return fmt.Sprintf("#%d(epoch %d)", s.index, s.epoch) }

func (s *step) encodePayload(paddingBytes int) []byte {
	padding := make([]byte, paddingBytes)
	if fillLargePadding(padding, s.index); paddingBytes >= minLargePaddingBytes {
		s.largePaddingBytes = paddingBytes
	}
	return append(binary.BigEndian.AppendUint32([]byte(stepMarker), uint32(s.index)), padding...)
}

// history records the steps of one pipeline and checks the promises against them. A step is accepted once a
// downstream task or a consumer has received its output.
type history struct {
	// expectedSecret, unless it is empty, is the value with which each new step must run.
	expectedSecret string
	pipeline       *controlstate.Pipeline
	steps          []*step
	published      map[ident.TaskID][]*step
	// accepted maps each task and input to the step that processed it.
	accepted  map[ident.TaskID]map[*step]*step
	violation error
}

func newHistory() *history {
	return &history{published: map[ident.TaskID][]*step{}, accepted: map[ident.TaskID]map[*step]*step{}}
}

func (h *history) reportViolation(format string, arguments ...any) {
	if h.violation == nil {
		h.violation = fmt.Errorf(format, arguments...)
	}
}

func (h *history) addStep(added *step) *step {
	added.index = len(h.steps)
	h.steps = append(h.steps, added)
	if added.input == nil {
		h.published[added.task] = append(h.published[added.task], added)
	}
	return added
}

func (h *history) findStep(payload []byte) *step {
	return h.steps[binary.BigEndian.Uint32(payload[len(stepMarker):])]
}

// acceptOutput records that payload was received, and returns the step that produced it.
func (h *history) acceptOutput(payload []byte) *step {
	if len(payload) == 0 { // The handlers emit no payload in replay.
		panic("P2: an output of a replay was delivered")
	}
	producer := h.findStep(payload)
	if h.checkLargePayload(producer, payload); producer.input == nil {
		return producer
	}
	if h.accepted[producer.task] == nil {
		h.accepted[producer.task] = map[*step]*step{}
	}
	if other := h.accepted[producer.task][producer.input]; other != nil && other != producer {
		h.reportViolation("P4: task %v has accepted outputs %v and %v for input %v", producer.task, other, producer, producer.input)
	}
	h.accepted[producer.task][producer.input] = producer
	return producer
}

// listAccepted returns the accepted steps of a task in the only order that fencing allows: by instance, then by time.
func (h *history) listAccepted(id ident.TaskID) (steps []*step) {
	for _, accepted := range h.accepted[id] {
		steps = append(steps, accepted)
	}
	slices.SortFunc(steps, func(a, b *step) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.index, b.index)) })
	return steps
}

// checkHistory checks every task. Unless isComplete, a task may have received only a prefix of its inputs.
func (h *history) checkHistory(isComplete bool) {
	for stageIndex, stage := range h.pipeline.Spec.Stages {
		for _, id := range ListTasks(h.pipeline, stageIndex) {
			steps := h.listAccepted(id)
			if !isComplete && h.hasPartitionedReader(stageIndex) {
				continue // The outputs for a stalled partition are not accepted, which leaves gaps in steps.
			}
			h.checkStateChain(id, steps)
			if len(stage.Inputs) == 0 {
				h.checkEdge(id, id, h.published[id], steps, isComplete)
			}
			for _, input := range stage.Inputs {
				inputIndex, _ := spec.FindStage(h.pipeline.Spec, input)
				for _, sender := range ListTasks(h.pipeline, inputIndex) {
					h.checkEdge(sender, id, slices.DeleteFunc(h.listAccepted(sender), func(sent *step) bool {
						return task.SelectPartition(sent.key, int(stage.Parallelism)) != id.Partition()
					}), steps, isComplete)
				}
			}
		}
	}
}

func (h *history) hasPartitionedReader(stageIndex int) bool {
	stages := h.pipeline.Spec.Stages
	return slices.ContainsFunc(spec.ListReaders(h.pipeline.Spec, stageIndex), func(reader int) bool { return stages[reader].Parallelism > 1 })
}

func (h *history) checkStateChain(id ident.TaskID, steps []*step) {
	states := map[string]uint64{}
	for _, next := range steps {
		if next.stateBefore != states[next.stateKey] {
			h.reportViolation("P2: step %v of task %v did not start from the state of the previous accepted step", next, id)
		}
		states[next.stateKey] = next.stateAfter
	}
}

func (h *history) checkEdge(sender, receiver ident.TaskID, sent, receiverSteps []*step, isComplete bool) {
	var received []*step
	for _, next := range receiverSteps {
		if next.input.task == sender {
			received = append(received, next.input)
		}
	}
	if !isComplete {
		sent = sent[:min(len(sent), len(received))]
	}
	if !slices.Equal(sent, received) {
		h.reportViolation("P2: on the edge from %v to %v\nsent     %v\nreceived %v", sender, receiver, sent, received)
	}
}
