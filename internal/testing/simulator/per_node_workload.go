package simulator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"furrow.example/furrow/task"
)

const (
	// The first stage sets a timer for every timerDivisor-th frame, and fails for every failureDivisor-th.
	timerDivisor   = 7
	failureDivisor = 41
	maxFrameDelay  = 1500 * time.Millisecond
)

// frameID identifies a spooled message, or the output of the timer that its step has set.
type frameID struct {
	Index   int
	IsTimer bool
}

// frame is the payload of a perNodeTrial, before its padding.
type frame struct {
	frameID
	// Counts holds, for each stage that it has passed, its number among that stage's inputs with its key, or 0 without state.
	Counts []int
	// Nonce differs in each run of a step.
	Nonce uint64
}

func (f frame) encode(paddingBytes int) []byte {
	encoded, _ := json.Marshal(f) // It has only numbers and booleans.
	return append(encoded, make([]byte, paddingBytes)...)
}

func decodeFrame(payload []byte) (decoded frame, paddingBytes int) {
	encoded, _, _ := bytes.Cut(payload, []byte{0})
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		panic(fmt.Sprintf("P2: payload %.80q is no frame: %v", payload, err))
	}
	return decoded, len(payload) - len(encoded)
}

func (f frameID) isFailing() bool { return !f.IsTimer && f.Index%failureDivisor == failureDivisor-1 }

func (t *perNodeTrial) newRegistry() task.Registry {
	return task.Registry{
		"stateless": func(config task.Config) (task.Task, error) {
			return task.Func(func(ctx task.Context, message task.Message) error {
				return t.processFrame(ctx, config, message, func(string) int { return 0 })
			}), nil
		},
		"keyed": func(config task.Config) (task.Task, error) {
			return task.Keyed(func(ctx task.Context, count *int, message task.Message) error {
				return t.processFrame(ctx, config, message, func(string) int { *count++; return *count })
			})(config)
		},
		"stateful": func(config task.Config) (task.Task, error) {
			return task.Stateful(func(ctx task.Context, counts *[keyCount]int, message task.Message) error {
				return t.processFrame(ctx, config, message, func(key string) int {
					count := &counts[key[len(key)-1]-'0']
					*count++
					return *count
				})
			})(config)
		},
	}
}

// processFrame emits one output for each input. A key is the name of a drone, a slash and a digit.
func (t *perNodeTrial) processFrame(ctx task.Context, config task.Config, message task.Message, countInput func(key string) int) error {
	var input frame
	key, paddingBytes := message.Key, 0
	if timerKey, index, isTimer := strings.Cut(message.Timer, " "); isTimer {
		key, input.IsTimer = timerKey, true
		input.Index, _ = strconv.Atoi(index)
	} else {
		input, paddingBytes = decodeFrame(message.Payload)
	}
	t.checkInput(ctx, config, message, key, input)
	if isFirst := config.Stage == t.localStages[0]; isFirst && input.isFailing() {
		return errors.New("the frame is unreadable")
	} else if isFirst && !input.IsTimer && input.Index%timerDivisor == 0 {
		ctx.SetTimer(fmt.Sprint(key, " ", input.Index), time.Duration(ctx.Rand().Int64N(int64(maxFrameDelay))))
	}
	ctx.Emit(key, frame{frameID: input.frameID, Counts: append(input.Counts, countInput(key)), Nonce: ctx.Rand().Uint64()}.encode(paddingBytes))
	return nil
}

// checkInput requires that a per-node task gets only the input of its node, that no two messages have one id, and that a step
// is replayed by the code that ran it.
func (t *perNodeTrial) checkInput(ctx task.Context, config task.Config, message task.Message, key string, input frame) {
	if drone, _, _ := strings.Cut(key, "/"); config.Stage == mergeStage {
		t.merged[input.frameID] = true
	} else if config.Node != drone {
		t.reportViolation("stage %s on node %q has received the key %s", config.Stage, config.Node, key)
	}
	content := fmt.Sprint(key, input, message.Stage)
	if other, found := t.contentByID[message.ID]; found && other != content {
		t.reportViolation("P2: the id %s belongs to both %s and %s", message.ID, other, content)
	}
	t.contentByID[message.ID] = content
	run, version := fmt.Sprint(message.ID, ctx.Now()), config.Settings["version"]
	if ctx.IsReplay() && t.versionByRun[run] != version {
		t.reportViolation("P3: version %s of stage %s has replayed a step of version %q", version, config.Stage, t.versionByRun[run])
	}
	t.versionByRun[run] = version
}
