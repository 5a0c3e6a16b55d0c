package simulator

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/task"
)

// hotStateBytes is a state size from which a standby replays continuously.
const hotStateBytes = 120_000

// drawPipelineFile returns a random graph of two to five stages: chains, fan-in and fan-out.
func drawPipelineFile(random *rand.Rand) string {
	var file strings.Builder
	file.WriteString("name: trial\nstages:\n")
	for index := range 2 + random.IntN(4) {
		var inputs []string
		for earlier := range index {
			if isAdjacent := earlier == index-1; isAdjacent == (random.IntN(5) > 0) {
				inputs = append(inputs, fmt.Sprint("s", earlier))
			}
		}
		handler, parallelism := drawElement(random, "stateful", "stateful", "stateless"), drawElement(random, 1, 1, 2)
		checkpoint, hasStandby := drawElement(random, "auto", "auto", "auto", "auto", "every_step"), random.IntN(4) == 0
		stateBytes := drawElement(random, 0, 100, 40_000, hotStateBytes)
		if handler == "stateless" && stateBytes > 100 {
			handler = "keyed"
		}
		fmt.Fprintf(&file, "- {name: s%d, inputs: [%s], handler: %s, parallelism: %d, checkpoint: %s, standby: %t, config: {parameters: %d@0}}\n",
			index, strings.Join(inputs, ", "), handler, parallelism, checkpoint, hasStandby, stateBytes)
	}
	return file.String()
}

// parseStageNumber returns 3 for "s3". That is the stage's index until the graph changes.
func parseStageNumber(name string) int {
	number, _ := strconv.Atoi(name[1:])
	return number
}

// splitParameters parses a stage's only setting. The encoding of a map with several entries is not deterministic.
func splitParameters(settings map[string]string) (stateBytes, revision string) {
	stateBytes, revision, _ = strings.Cut(settings["parameters"], "@")
	return stateBytes, revision
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// workload provides handlers that record their steps in a history.
type workload struct {
	*history
	getTime       func() time.Duration
	hasSmallDisks func() bool
	hasChecksums  bool
	// liveInstances holds, for each task, epoch and version of its config and secret, the instance that has run steps outside replay.
	liveInstances map[instanceKey]*tracedTask
}

type instanceKey struct {
	task     ident.TaskID
	epoch    uint64
	revision string
	secret   string
}

func (w *workload) newRegistry() task.Registry {
	return task.Registry{
		"stateful": func(config task.Config) (task.Task, error) {
			stateSize, _ := splitParameters(config.Settings)
			stateBytes, err := strconv.Atoi(stateSize)
			traced := &tracedTask{workload: w, config: config, isStateful: true, padding: make([]byte, stateBytes)}
			if w.hasChecksums {
				return checksummedTask{traced}, err
			}
			return traced, err
		},
		"keyed": w.newKeyedTask,
		"stateless": func(config task.Config) (task.Task, error) {
			return task.Func((&tracedTask{workload: w, config: config}).Process), nil
		},
	}
}

// tracedTask emits one output for each input. Its state is a hash chain over its inputs, all determinants and its
// config, so a step that is replayed with the config of another revision produces another state.
type tracedTask struct {
	*workload
	config     task.Config
	isStateful bool
	isLive     bool
	state      uint64
	padding    []byte
}

func (t *tracedTask) Process(ctx task.Context, message task.Message) error {
	if message.Timer != "" {
		t.checkTimerExpiry(message.Timer)
		return nil
	}
	_, revision := splitParameters(t.config.Settings)
	id := ident.NewTaskID(t.pipeline.ID, parseStageNumber(t.config.Stage), t.config.Partition)
	current := &step{task: id, epoch: ctx.Epoch(), key: message.Key, input: t.acceptOutput(message.Payload), stateBefore: t.state}
	if t.isStateful {
		reading, _ := ctx.Record(func() ([]byte, error) { return []byte{byte(len(t.steps))}, nil })
		t.state = t.state*1_000_003 + uint64(current.input.index) + ctx.Rand().Uint64() + uint64(ctx.Now().UnixNano()) + uint64(reading[0])
		t.state += xxhash.Sum64String(revision + string(ctx.BatchResult()))
	}
	t.checkBatchResult(ctx, message)
	current.stateAfter = t.state

	if ctx.IsReplay() {
		t.checkNotLive("replayed a step")
		ctx.Emit(message.Key, nil)
		return nil
	}
	key := instanceKey{task: id, epoch: executor.GetBallot(ctx), revision: revision, secret: t.config.Secrets.Get(trialSecretKey)}
	if t.expectedSecret != "" && key.secret != t.expectedSecret {
		t.reportViolation("task %v ran a step with the secret %q, expected %q", id, key.secret, t.expectedSecret)
	}
	if other := t.liveInstances[key]; other != nil && other != t {
		t.reportViolation("P3: task %v was restarted within epoch %d", id, key.epoch)
	}
	t.liveInstances[key], t.isLive = t, true
	ctx.Emit(message.Key, t.addStep(current).encodePayload(len(message.Payload)))
	t.setTimer(ctx, current)
	return nil
}

func (t *tracedTask) checkNotLive(action string) {
	if t.isLive {
		t.reportViolation("P3: a running instance of stage %s %s", t.config.Stage, action)
	}
}

func (t *tracedTask) Snapshot(w io.Writer) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint64(nil, t.state), t.padding...))
	return err
}

func (t *tracedTask) Restore(r io.Reader) error {
	t.checkNotLive("was restored")
	if err := binary.Read(r, binary.BigEndian, &t.state); err != nil {
		return err
	}
	_, err := io.ReadFull(r, t.padding)
	return err
}

// checksummedTask lets the runtime verify each replay, whose payloads differ from those of the first run.
type checksummedTask struct{ *tracedTask }

func (t checksummedTask) ComputeChecksum(int) uint32 { return uint32(t.state^t.state>>32) | 1 }
