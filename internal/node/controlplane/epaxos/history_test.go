package epaxos

import (
	"bytes"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

type globalID struct {
	epoch uint64
	id    InstanceID
}

type execution struct {
	instance globalID
	result   registers
}

// history checks the safety properties over everything that any incarnation has committed or executed, including
// what it lost afterwards.
type history struct {
	t     testing.TB
	world *sim.World

	commands    map[globalID][]byte
	commits     map[globalID]value
	epochStarts map[uint64]applicationState
	callTimes   map[uint64]int64
	executions  map[uint64]execution
	operations  []porcupine.Operation
}

func newHistory(t testing.TB, world *sim.World) *history {
	return &history{
		t: t, world: world,
		commands: map[globalID][]byte{}, commits: map[globalID]value{}, epochStarts: map[uint64]applicationState{},
		callTimes: map[uint64]int64{}, executions: map[uint64]execution{},
	}
}

// observedStore reports each written command and record to a history.
type observedStore struct {
	platform.Store
	history *history
}

func (s observedStore) Put(stream platform.Stream, index uint64, encoded []byte) {
	s.Store.Put(stream, index, encoded)
	id := globalID{stream.ID[1], InstanceID{int(stream.ID[2]), index}}
	switch streamKind(stream.ID[0]) {
	case streamCommands:
		s.history.recordCommand(id, encoded)
	case streamRecords:
		if written := decodeRecord(readMessage[epaxospb.Record](s.Store, stream, index)); written.isCommitted() {
			s.history.recordCommit(id, written.value)
		}
	}
}

func (h *history) recordCommand(id globalID, encoded []byte) {
	if first, found := h.commands[id]; found && !bytes.Equal(first, encoded) {
		h.t.Fatalf("at %v: instance %v has two commands", h.world.Now(), id)
	}
	h.commands[id] = encoded
}

func (h *history) recordCommit(id globalID, decided value) {
	if first, found := h.commits[id]; found && (first.isNop != decided.isNop || !slices.Equal(first.dependencies, decided.dependencies)) {
		h.t.Fatalf("at %v: instance %v is committed as both %+v and %+v", h.world.Now(), id, first, decided)
	}
	h.commits[id] = decided
}

func (h *history) recordEpochStart(state applicationState) {
	if first, found := h.epochStarts[state.Config.Epoch]; found {
		require.Equal(h.t, first, state, "start of epoch %d", state.Config.Epoch)
	}
	h.epochStarts[state.Config.Epoch] = state
}

// recordExecution takes the first execution on any node as the operation's return, since any node may reveal it.
func (h *history) recordExecution(executed operation, observed execution) {
	if first, found := h.executions[executed.id]; found {
		if first != observed {
			h.t.Fatalf("at %v: operation %d executed as both %+v and %+v", h.world.Now(), executed.id, first, observed)
		}
		return
	}
	h.executions[executed.id] = observed
	h.operations = append(h.operations, porcupine.Operation{
		Input: executed, Call: h.callTimes[executed.id], Output: observed.result, Return: int64(h.world.Now()),
	})
}

func (h *history) hasExecuted(executed operation) bool {
	_, found := h.executions[executed.id]
	return found
}

// checkVisibility uses its own definition of conflict, so that it also checks conflictIndex.
func (h *history) checkVisibility() {
	type committedCommand struct {
		globalID
		operation
		isReconfigure bool
		dependencies  prefixSet
	}
	var checked []committedCommand
	for id, decided := range h.commits {
		if decided.isNop {
			continue
		}
		var encoded epaxospb.Command
		require.NoError(h.t, encoded.UnmarshalVT(h.commands[id]))
		a := committedCommand{globalID: id, isReconfigure: len(encoded.GetVoters()) > 0, dependencies: decided.dependencies}
		if !a.isReconfigure {
			a.operation = decodeOperation(decodeCommand(&encoded))
		}
		for _, b := range checked {
			isConflicting := a.isReconfigure || b.isReconfigure || a.writeMask&(b.readMask|b.writeMask)|a.readMask&b.writeMask != 0
			if a.epoch == b.epoch && isConflicting && !a.dependencies.contains(b.globalID.id) && !b.dependencies.contains(a.globalID.id) {
				h.t.Fatalf("conflicting instances %+v and %+v have no dependency edge", a, b)
			}
		}
		checked = append(checked, a)
	}
}

func (h *history) checkLinearizability() {
	model := porcupine.Model{
		Init: func() any { return registers{} },
		Step: func(state, input, output any) (bool, any) {
			next, result := state.(registers).apply(input.(operation))
			return result == output, next
		},
	}
	require.True(h.t, porcupine.CheckOperations(model, h.operations), "history is not linearizable")
}
