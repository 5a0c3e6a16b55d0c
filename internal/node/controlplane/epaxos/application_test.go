package epaxos

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"furrow.example/furrow/internal/platform"
)

const keyCount = 4

// operation is a test command over a few registers. The masks have one bit per key.
type operation struct {
	id                  uint64
	readMask, writeMask uint8
}

func (o operation) encode() Command {
	command := Command{Payload: append(binary.BigEndian.AppendUint64(nil, o.id), o.readMask, o.writeMask)}
	for key := range uint64(keyCount) {
		if o.readMask&(1<<key) != 0 {
			command.Reads = append(command.Reads, key)
		}
		if o.writeMask&(1<<key) != 0 {
			command.Writes = append(command.Writes, key)
		}
	}
	return command
}

func decodeOperation(command Command) operation {
	return operation{id: binary.BigEndian.Uint64(command.Payload), readMask: command.Payload[8], writeMask: command.Payload[9]}
}

// register counts its reads, so that the result of a write reveals any misordering with a read.
type register struct{ LastWriter, ReadCount uint64 }

type registers [keyCount]register

// apply returns the next state, and the part of the current one that the operation observes.
func (r registers) apply(applied operation) (next, result registers) {
	for key := range r {
		switch {
		case applied.writeMask&(1<<key) != 0:
			result[key], r[key] = r[key], register{LastWriter: applied.id}
		case applied.readMask&(1<<key) != 0:
			result[key].LastWriter = r[key].LastWriter
			r[key].ReadCount++
		}
	}
	return r, result
}

type executedInstance struct {
	ID      InstanceID
	Command Command
}

// applicationState is the content of a snapshot.
type applicationState struct {
	Config    Config
	Registers registers
	// Applied lists the instances of Config in the order of their application.
	Applied []executedInstance
}

// testNode is one incarnation: a Group, and an Application that can also learn from another node.
type testNode struct {
	cluster   *cluster
	group     *Group
	state     applicationState
	isApplied map[InstanceID]bool
	// pending holds the operations that this incarnation has proposed and has not seen executed or abandoned.
	pending   map[uint64]bool
	abandoned []Command
}

func (n *testNode) Execute(epoch uint64, id InstanceID, command Command) {
	if len(command.Payload) > 0 {
		delete(n.pending, decodeOperation(command).id)
	}
	if epoch > n.state.Config.Epoch {
		n.cluster.t.Fatalf("Execute in epoch %d while the application is in epoch %d", epoch, n.state.Config.Epoch)
	}
	if epoch < n.state.Config.Epoch || n.isApplied[id] {
		return
	}
	n.isApplied[id] = true
	n.state.Applied = append(n.state.Applied, executedInstance{id, command})
	switch {
	case command.IsReconfigure():
		n.setState(applicationState{Config: Config{Epoch: epoch + 1, Voters: command.Voters}, Registers: n.state.Registers})
		n.cluster.history.recordEpochStart(n.state)
	case len(command.Payload) > 0:
		var result registers
		n.state.Registers, result = n.state.Registers.apply(decodeOperation(command))
		n.cluster.history.recordExecution(decodeOperation(command), execution{globalID{epoch, id}, result})
	}
}

var applicationStream = platform.Stream{Space: platform.SpaceControl}

// setState also stores state. Later commands of its configuration are not stored.
func (n *testNode) setState(state applicationState) {
	n.state, n.isApplied = state, map[InstanceID]bool{}
	for _, applied := range state.Applied {
		n.isApplied[applied.ID] = true
	}
	n.group.env.Store.Put(applicationStream, 0, n.encodeState())
}

func (n *testNode) loadState() {
	var state applicationState
	if encoded, _ := n.group.env.Store.Get(applicationStream, 0); json.Unmarshal(encoded, &state) == nil {
		n.setState(state)
	}
}

func (n *testNode) encodeState() []byte {
	encoded, err := json.Marshal(n.state)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (n *testNode) EncodeSnapshot(done func([]byte)) {
	snapshot := append(n.encodeState(), bytes.Repeat([]byte{' '}, n.cluster.snapshotPaddingBytes)...)
	n.group.env.Clock.AfterFunc(roundTripTime/2, func() { done(snapshot) })
}

func (n *testNode) Restore(config Config, snapshot []byte) error {
	if n.state.Config.Epoch >= config.Epoch {
		return nil
	}
	var state applicationState
	if err := json.Unmarshal(snapshot, &state); err != nil {
		return err
	}
	n.setState(state)
	n.group.Adopt(state.Config)
	return nil
}

func (n *testNode) Abandon(command Command) {
	n.abandoned = append(n.abandoned, command)
	if len(command.Payload) > 0 {
		delete(n.pending, decodeOperation(command).id)
	}
}

// learnFrom advances the application outside consensus, as the dissemination tree does.
func (n *testNode) learnFrom(parent *testNode) {
	if parent.state.Config.Epoch > n.state.Config.Epoch {
		n.setState(parent.state)
		n.state.Applied = slices.Clone(parent.state.Applied)
		n.group.Adopt(n.state.Config)
		return
	}
	for _, applied := range parent.state.Applied {
		n.Execute(parent.state.Config.Epoch, applied.ID, applied.Command)
	}
}

func (*testNode) CanResume(uint64) bool { return true }

func (*testNode) IsDown(string) bool { return false }

func (*testNode) CanAdopt(uint64) bool { return true }
