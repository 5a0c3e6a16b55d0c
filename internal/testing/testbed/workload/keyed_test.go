package workload

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/task"
)

// mapEntries stores the entries of all keys, and gives access to those of key.
type mapEntries struct {
	task.Entries
	key    string
	values map[[2]string][]byte
}

func (e *mapEntries) Get(name string) ([]byte, bool) {
	value, found := e.values[[2]string{e.key, name}]
	return value, found
}

func (e *mapEntries) Put(name string, value []byte) { e.values[[2]string{e.key, name}] = value }

// keyedRun is a one-stage pipeline with filled state, whose history goes to a checker.
type keyedRun struct {
	testRuntime
	*checker.Checker
	generator *Generator
	entries   mapEntries
}

func startKeyedRun(t *testing.T, stages string) *keyedRun {
	plan := newTestPlan(t, stages)
	r := &keyedRun{Checker: checker.New(plan.Topology, 0), generator: newTestGenerator(plan), entries: mapEntries{values: map[[2]string][]byte{}}}
	var err error
	r.instance, err = NewRegistry(r)[stageHandler](task.Config{Settings: plan.Pipelines[0].BuildSpec().Stages[0].Config})
	require.NoError(t, err)
	for _, key := range plan.ListFillKeys(plan.FindProbeProducer(0)) {
		r.forward(t, r.generator.DrawFill(key, 0))
	}
	return r
}

func (r *keyedRun) Record(event any) {
	if stepped, isStep := event.(*checker.Stepped); isStep {
		stepped.Ballot = stepped.Epoch // Only the context of a node has a ballot.
	}
	r.Observe(checker.Record{Event: event})
}

func (r *keyedRun) forward(t *testing.T, input Publication) {
	r.Record(&input.Record)
	r.outputs, r.entries.key = nil, input.Key
	require.NoError(t, r.instance.(task.KeyedFunc)(&r.testRuntime, &r.entries, task.Message{Key: input.Key, Payload: input.Payload}))
	result := DescribePayload(input.Key, r.outputs[0])
	for _, node := range []string{"a", "b", "c"} {
		r.Observe(checker.Record{Node: node, Event: &checker.Synced{Digest: result.Digest}})
	}
	r.Record(&checker.Acknowledged{Message: input.Record.Message})
	r.Record(&checker.Delivered{Message: result})
}

func (r *keyedRun) applyLoad(t *testing.T) {
	for range 199 {
		r.forward(t, r.generator.DrawMessage(0))
	}
	r.forward(t, r.generator.DrawProbe(0, 0)) // It has the first key.
}

func TestFillWritesTheStateSize(t *testing.T) {
	for stages, expectedBytes := range map[string]int{
		"[{name: a, state_size: 4MiB, state_entry_size: 256B}]":   4 << 20,
		"[{name: a, state_size: 4KiB, state_entry_size: 64B}]":    4 << 10,
		"[{name: a, state_size: 3MiB, state_entry_size: 512KiB}]": 3 << 20,
	} {
		r, byteCount := startKeyedRun(t, stages), 0
		for id, value := range r.entries.values {
			if id[1] != fillCursorName {
				byteCount += len(value)
			}
		}
		require.InEpsilon(t, expectedBytes, byteCount, 0.01, stages)
		r.applyLoad(t)
		require.Empty(t, r.Violations())
		require.EqualValues(t, 200, r.Coverage().EntryReads)
	}
}

func TestCheckerSeesAStaleMissingOrChangedEntry(t *testing.T) {
	for expected, alterEntry := range map[string]func(values, filled map[[2]string][]byte, id [2]string){
		"a stale entry": func(values, filled map[[2]string][]byte, id [2]string) { values[id] = filled[id] },
		"a missing":     func(values, _ map[[2]string][]byte, id [2]string) { delete(values, id) },
		"or changed entry": func(values, _ map[[2]string][]byte, id [2]string) {
			values[id] = append(bytes.Clone(values[id][:63]), ^values[id][63])
		},
	} {
		r := startKeyedRun(t, "[{name: a, state_size: 4KiB, state_entry_size: 64B}]")
		filled := maps.Clone(r.entries.values)
		r.applyLoad(t)
		require.Empty(t, r.Violations())
		alterEntry(r.entries.values, filled, [2]string{formatKey(0), "0"})
		r.applyLoad(t)
		require.NotEmpty(t, r.Violations(), expected)
		require.Equal(t, checker.Durability, r.Violations()[0].Promise)
		require.Contains(t, r.Violations()[0].Detail, expected)
	}
}
