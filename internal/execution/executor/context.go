package executor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/task"
)

// stepContext implements task.Context for one step, and collects its result.
type stepContext struct {
	step *Step
	node string
	// redactor applies to the errors that Record logs.
	redactor *redact.Redactor
	// mutex lets the goroutines of a handler emit outputs, change timers and access entries concurrently.
	mutex       sync.Mutex
	result      Result
	callbacks   []func() error
	batchResult []byte
	// effectCount and effectBytes include the effects that result lacks if isTruncated.
	effectCount uint64
	effectBytes int64
	isTruncated bool

	source rand.PCG
	random *rand.Rand
	// isRecording means that the function passed to Record is running.
	isRecording bool
	err         error
}

func newStepContext(step *Step) *stepContext {
	// An append to the payload must allocate: its spare capacity is shared, and EmitTo would not copy it.
	step.Message.Payload = slices.Clip(step.Message.Payload)
	return &stepContext{step: step}
}

// appendEffect only counts effect, of byteCount bytes, once the step has exceeded a limit.
func appendEffect[Effect any](c *stepContext, effects *[]Effect, byteCount int, effect Effect) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isTruncated = !c.step.IsReplay && (c.effectCount > task.MaxStepEffects || c.effectBytes > task.MaxStepBytes); !c.isTruncated {
		*effects = append(*effects, effect)
	}
	c.effectCount++
	c.effectBytes += int64(byteCount)
}

// getError returns the failure of a step whose handler has returned no error.
func (c *stepContext) getError() error {
	switch {
	case c.err != nil || !c.isTruncated:
		return c.err
	case c.effectCount > task.MaxStepEffects:
		return NewEffectCountError(c.effectCount)
	}
	return newSizeError("step", c.effectBytes, task.MaxStepBytes)
}

func (c *stepContext) Emit(key string, payload []byte) { c.EmitTo("", key, payload) }

func (c *stepContext) EmitTo(stage, key string, payload []byte) {
	c.EmitMessage(Output{Stage: stage, Key: key, Payload: payload})
}

func (c *stepContext) EmitMessage(output Output) {
	// The input payload is immutable, so passing it on needs no copy.
	if payload, input := output.Payload, c.step.Message.Payload; len(payload) == 0 || len(input) == 0 || &payload[0] != &input[0] {
		output.Payload = bytes.Clone(payload)
	}
	output.Headers = maps.Clone(output.Headers)
	appendEffect(c, &c.result.Outputs, len(output.Key)+len(output.Payload)+metadata.MeasureHeaders(output.Headers), output)
}

func (c *stepContext) SetTimer(name string, delay time.Duration) {
	appendEffect(c, &c.result.Timers, len(name), TimerChange{Name: name, Delay: max(0, delay)})
}

func (c *stepContext) CancelTimer(name string) {
	appendEffect(c, &c.result.Timers, len(name), TimerChange{Name: name, IsCanceled: true})
}

func (c *stepContext) OnCommit(callback func() error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.step.IsReplay {
		c.callbacks = append(c.callbacks, callback)
	}
}

func (c *stepContext) BatchResult() []byte { return c.batchResult }
func (c *stepContext) Now() time.Time      { return c.step.Time }
func (c *stepContext) Epoch() uint64       { return c.step.Epoch }
func (c *stepContext) IsReplay() bool      { return c.step.IsReplay }
func (c *stepContext) Node() string        { return c.node }

// GetBallot returns the Step.Ballot of an in-process handler's context. With it, a checker tells a restart from a failover.
// It returns 0 for any other ctx.
func GetBallot(ctx task.Context) uint64 {
	if context, isStepContext := ctx.(*stepContext); isStepContext {
		return context.step.Ballot
	}
	return 0
}

func (c *stepContext) Rand() *rand.Rand {
	if c.random == nil {
		c.source.Seed(c.step.Seed, 0)
		c.random = rand.New(&c.source)
	}
	return c.random
}

// Record returns only the text of an error, in the first run too, so that the task cannot tell that run from a replay.
func (c *stepContext) Record(compute func() ([]byte, error)) ([]byte, error) {
	var record Record
	switch index := len(c.result.Records); {
	case c.isRecording: // The outer call logs the result.
		return compute()
	case !c.step.IsReplay:
		value, err := c.computeInIsolation(compute)
		record.Value = append([]byte(nil), value...) // The log decodes an empty value as nil.
		if err != nil {
			record.Error = cmp.Or(c.redactor.RedactText(err.Error()), "error without text")
		}
	case index < len(c.step.Records):
		record = c.step.Records[index]
	default:
		c.err = fmt.Errorf("replay calls Record more than the %d times that are logged", len(c.step.Records))
		return nil, c.err
	}
	appendEffect(c, &c.result.Records, len(record.Value)+len(record.Error), record)
	if record.Error != "" {
		return bytes.Clone(record.Value), errors.New(record.Error)
	}
	return bytes.Clone(record.Value), nil
}

// computeInIsolation calls compute, which a replay skips, without an effect on later results of Rand and Record.
func (c *stepContext) computeInIsolation(compute func() ([]byte, error)) ([]byte, error) {
	c.Rand()
	defer func(saved rand.PCG) { c.source, c.isRecording = saved, false }(c.source)
	c.source.Seed(c.step.Seed, uint64(len(c.result.Records)+1))
	c.isRecording = true
	return compute()
}
