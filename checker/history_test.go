package checker

import "time"

// The endpoints of the test pipeline: producer -> source -> sink (2 partitions) -> consumer.
const (
	sourceTask EndpointID = iota
	producerID
	sinkTask
	otherSinkTask
)

const testMaxStall = 5 * time.Second

// testHistory writes a history, one record per millisecond, as the workload would record it.
type testHistory struct {
	*Checker
	now                        time.Duration
	publishedCount, lastUnique uint64
	source, sink               *testInstance
}

type testInstance struct {
	history     *testHistory
	task        EndpointID
	node        string
	id, epoch   uint64
	ballot      uint64
	position    Position
	outputCount uint64

	hasSampledOutputs bool
}

func newTestHistory() *testHistory {
	topology := NewTopology([]Pipeline{{Name: "test", Stages: []Stage{
		{Name: "source", Parallelism: 1, ProducerCount: 1},
		{Name: "sink", Parallelism: 2, Inputs: []int{0}},
	}}})
	h := &testHistory{Checker: New(topology, testMaxStall)}
	h.source, h.sink = h.startInstance(sourceTask, "a", 1), h.startInstance(sinkTask, "b", 1)
	return h
}

func (h *testHistory) record(node string, event any) {
	h.now += time.Millisecond
	h.Observe(Record{Time: h.now, Node: node, Event: event})
}

func (h *testHistory) drawUnique() uint64 {
	h.lastUnique++
	return h.lastUnique
}

func (h *testHistory) startInstance(task EndpointID, node string, epoch uint64) *testInstance {
	return &testInstance{history: h, task: task, node: node, id: h.drawUnique(), epoch: epoch, ballot: epoch}
}

func (h *testHistory) publishUnacknowledged(isSampled bool) Message {
	h.publishedCount++
	message := Message{Sender: producerID, Sequence: h.publishedCount, Digest: h.drawUnique(), Size: 100, IsSampled: isSampled}
	h.record("", &Published{Message: message, YieldsResult: true})
	return message
}

func (h *testHistory) publish() Message {
	message := h.publishUnacknowledged(false)
	h.record("", &Acknowledged{Message: message})
	return message
}

func (h *testHistory) allowFinalSnapshots() {
	h.findings.topology.Pipelines[0].Stages[0].HasFinalSnapshots = true
}

func (h *testHistory) deliver(result Message) { h.record("", &Delivered{Message: result}) }

// forward passes a published message through the present source and sink to the consumer.
func (h *testHistory) forward(published Message) Message {
	h.deliver(h.sink.process(h.source.process(published)))
	return published
}

func (i *testInstance) runStep(input Message, isReplay, hasOutput bool) (output Message) {
	stepped := &Stepped{Task: i.task, Instance: i.id, Epoch: i.epoch, Ballot: i.ballot, IsReplay: isReplay, Input: input, PreviousChain: i.position.Chain}
	i.position = Position{Step: i.position.Step + 1, Chain: i.position.Chain*1_000_003 + input.Digest}
	stepped.Position = i.position
	if hasOutput {
		i.outputCount++
		output = Message{Sender: i.task, Sequence: i.outputCount, Epoch: i.epoch, Digest: i.history.drawUnique(), Size: input.Size}
		output.IsSampled = i.hasSampledOutputs
	}
	if hasOutput && !isReplay {
		stepped.Outputs = []Message{output}
	}
	i.history.record(i.node, stepped)
	return output
}

func (i *testInstance) process(input Message) Message { return i.runStep(input, false, true) }
func (i *testInstance) replay(input Message)          { i.runStep(input, true, true) }
func (i *testInstance) discard(input Message)         { i.runStep(input, false, false) }

func (i *testInstance) takeSnapshot() testInstance {
	i.history.record(i.node, &Snapshotted{Task: i.task, Instance: i.id, Step: i.position.Step})
	return *i
}

func (i *testInstance) restore(snapshot testInstance) *testInstance {
	i.position, i.outputCount = snapshot.position, snapshot.outputCount
	i.history.record(i.node, &Restored{Task: i.task, Instance: i.id, Step: i.position.Step})
	return i
}
