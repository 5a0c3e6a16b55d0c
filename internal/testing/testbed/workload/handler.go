package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/task"
)

const (
	stageHandler = "testbed_stage"
	idleHandler  = "testbed_idle"
)

// Recorder adds events to the history. When Record returns, the event survives the end of the process, and the
// Recorder no longer refers to it. It is safe for concurrent use.
type Recorder interface {
	Record(event any)
}

// NewRegistry returns the handlers that the pipelines of a Plan name.
func NewRegistry(recorder Recorder) task.Registry {
	return task.Registry{
		stageHandler: func(config task.Config) (task.Task, error) { return newStageTask(config, recorder) },
		idleHandler:  task.Stateless(func(task.Context, task.Message) error { return nil }),
	}
}

// stageTask is one instance of a workload task.
type stageTask struct {
	behavior behavior
	recorder Recorder
	id       checker.EndpointID
	instance uint64
	progress progress
	// bulkState is a function of the hash chain. It is computed only for a snapshot, so that a step stays cheap and
	// yet all of the state changes between checkpoints.
	bulkState []byte
	payload   []byte
	// inputMarkers has two markers for each sampled published message since the last snapshot. They end the next one, which may
	// replace those messages in the log, so that its fsyncs count as theirs. A per-node task has none.
	inputMarkers []byte
	isPerNode    bool
}

// progress is the meaningful part of a task's state.
type progress struct {
	Position    checker.Position
	OutputCount uint64
}

func newStageTask(config task.Config, recorder Recorder) (task.Task, error) {
	t := &stageTask{recorder: recorder, instance: rand.Uint64(), isPerNode: config.Node != ""}
	if err := json.Unmarshal([]byte(config.Settings[behaviorSetting]), &t.behavior); err != nil {
		return nil, fmt.Errorf("decode setting %s: %w", behaviorSetting, err)
	}
	index := config.Partition
	if t.isPerNode { // The name ends with the node's index in its class.
		index, _ = strconv.Atoi(config.Node[strings.LastIndex(config.Node, "-")+1:])
	}
	t.id = t.behavior.FirstTask + checker.EndpointID(index)
	time.Sleep(t.behavior.StartupTime)
	if t.behavior.Keyed != (KeyedLayout{}) {
		return task.KeyedFunc(t.processKeyed), nil
	}
	t.bulkState = make([]byte, t.behavior.StateBytes)
	fillRandom(t.bulkState, 0) // Makes the state resident, as that of a real task is.
	return t, nil
}

func (t *stageTask) Process(ctx task.Context, message task.Message) error {
	t.runStep(ctx, message, func(input header, stepped *checker.Stepped) {
		t.progress.Position.Chain = mixHashes(stepped.PreviousChain, stepped.Input.Digest)
		if isPublished := input.chain == 0; isPublished && stepped.Input.IsSampled && !t.isPerNode {
			marker := encodeMarker(stepped.Input)
			t.inputMarkers = append(append(t.inputMarkers, marker[:]...), marker[:]...)
		}
	})
	return nil
}

// runStep processes and records one input. updateState must advance the hash chain.
func (t *stageTask) runStep(ctx task.Context, message task.Message, updateState func(header, *checker.Stepped)) {
	receivedAt := time.Now()
	inputHeader, input := decodePayload(message.Key, message.Payload)
	stepped := checker.Stepped{
		Task: t.id, Instance: t.instance, Epoch: ctx.Epoch(), Ballot: executor.GetBallot(ctx), IsReplay: ctx.IsReplay(),
		Input: input, PreviousChain: t.progress.Position.Chain,
	}
	t.progress.Position.Step++
	updateState(inputHeader, &stepped)
	stepped.Position = t.progress.Position
	if inputHeader.kind != kindFill {
		consumeCPU(t.behavior.CPUTime)
	}
	for index := range t.behavior.countOutputs(inputHeader) {
		output := t.emitOutput(ctx, message, t.behavior.deriveHeader(inputHeader, index))
		if !stepped.IsReplay {
			stepped.Outputs = append(stepped.Outputs, output)
		}
	}
	stepped.Elapsed = time.Since(receivedAt)
	t.recorder.Record(&stepped)
}

func (t *stageTask) emitOutput(ctx task.Context, input task.Message, h header) checker.Message {
	t.progress.OutputCount++
	h.sender, h.sequence, h.epoch, h.chain = t.id, t.progress.OutputCount, ctx.Epoch(), t.progress.Position.Chain
	size := max(len(input.Payload), MinPayloadBytes)
	if t.behavior.OutputSize != (scenario.RandomSize{}) {
		size = drawPayloadSize(t.behavior.OutputSize, h)
	}
	seed := h.lineage
	if t.behavior.IsNondeterministic {
		seed = rand.Uint64()
	}
	t.payload = slices.Grow(t.payload[:0], size)[:size]
	output := encodePayload(t.payload, input.Key, h, seed)
	ctx.Emit(input.Key, t.payload)
	return output
}

// snapshotHeader precedes the bulk state in a snapshot.
type snapshotHeader struct {
	Progress progress
	Checksum uint64
}

func (t *stageTask) computeChecksum() uint64 {
	checksum := mixHashes(uint64(t.id), xxhash.Sum64(t.bulkState))
	for _, field := range []uint64{t.progress.Position.Step, t.progress.Position.Chain, t.progress.OutputCount} {
		checksum = mixHashes(checksum, field)
	}
	return checksum
}

func (t *stageTask) Snapshot(w io.Writer) error {
	fillRandom(t.bulkState, t.progress.Position.Chain)
	t.recorder.Record(&checker.Snapshotted{Task: t.id, Instance: t.instance, Step: t.progress.Position.Step})
	if err := binary.Write(w, binary.LittleEndian, snapshotHeader{t.progress, t.computeChecksum()}); err != nil {
		return err
	}
	if _, err := w.Write(t.bulkState); err != nil {
		return err
	}
	_, err := w.Write(t.inputMarkers)
	t.inputMarkers = t.inputMarkers[:0]
	return err
}

func (t *stageTask) Restore(r io.Reader) error {
	var restored snapshotHeader
	headerErr := binary.Read(r, binary.LittleEndian, &restored)
	_, stateErr := io.ReadFull(r, t.bulkState)
	markers, markersErr := io.ReadAll(r)
	if markersErr != nil { // The node has ended the transfer, and discards this instance.
		return markersErr
	}
	t.progress, t.inputMarkers = restored.Progress, nil
	isDamaged := headerErr != nil || stateErr != nil || len(markers) != markerBytes*bytes.Count(markers, sampleTag) ||
		restored.Checksum != t.computeChecksum()
	t.recorder.Record(&checker.Restored{Task: t.id, Instance: t.instance, Step: t.progress.Position.Step, IsDamaged: isDamaged})
	if isDamaged {
		return fmt.Errorf("snapshot at step %d has a wrong length or checksum", t.progress.Position.Step)
	}
	return nil
}

func (t *stageTask) Close() error {
	t.recorder.Record(&checker.Closed{Instance: t.instance})
	return nil
}
