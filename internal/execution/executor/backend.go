package executor

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// Backend is task code behind blocking calls. One goroutine calls Start first and Close last.
type Backend interface {
	Start() (Traits, error)
	Restore(snapshot io.Reader, size int) error
	// Process runs steps in order and reports the result of each as soon as it is known. It stops at the first error,
	// its own or that of report, and after a result with EndsBatch.
	Process(steps []Step, report func(Result) error) error
	// RunCommitCallbacks runs those of the results that have tokens, which ascend. It discards those of earlier results.
	RunCommitCallbacks(tokens []uint64) error
	// Snapshot writes the task's state. If needsRestore, the next call must be Restore with that snapshot.
	Snapshot(w io.Writer) (needsRestore bool, err error)
	// ComputeChecksum returns a checksum of the task's state, or 0 if it exceeds 1 MiB. The report of a batch's last step may call it.
	ComputeChecksum() (uint32, error)
	// ComputePartialChecksum is the ComputeChecksum of protocol version 2, whose SDKs omitted some values.
	ComputePartialChecksum() (uint32, error)
	InspectState() (Inspection, error)
	// Interrupt makes a running call return early, if the backend can. Any goroutine may call it, at any time.
	Interrupt()
	Close()
}

// BackendFactory returns the backend of a task without starting it.
type BackendFactory func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) Backend

// NewTaskConfig returns what an instance of the task is told about itself. In pipeline, the launcher of package secret has
// replaced the name of each secret with its value.
func NewTaskConfig(id ident.TaskID, pipeline *furrowv1.PipelineSpec) task.Config {
	stage := pipeline.Stages[id.StageIndex()]
	return task.Config{
		Pipeline:    pipeline.Name,
		Stage:       spec.GetDefinedName(stage),
		Partition:   id.Partition(),
		Parallelism: int(stage.Parallelism),
		Node:        stage.Node,
		Settings:    maps.Clone(stage.Config), // A handler that modified the original would change later replays.
		Secrets:     task.NewSecrets(stage.Secrets),
	}
}

// AdaptTraits returns the traits of a task of stage whose code has started with traits and startError. The runtime keeps the
// messages of a window or a join as keyed state, so their code must have no state of its own.
func AdaptTraits(stage *furrowv1.StageSpec, traits Traits, startError error) (Traits, error) {
	if startError != nil || stage.GetEventTime() == nil {
		return traits, startError
	}
	if !traits.IsStateless || traits.IsKeyed || traits.Batch.MaxSize > 0 {
		return traits, fmt.Errorf("the handler of a %s must be stateless, and have no batch function; keep other state in a later stage", spec.DescribeOperator(stage))
	}
	traits.IsKeyed = true
	return traits, nil
}

// protocol3StepBytes replaces task.MaxStepBytes for a step with HasProtocol3Limits.
const protocol3StepBytes = 128 << 20

// checkResult applies the limits of the task API to the result of step, whatever its backend.
func checkResult(step Step, result Result) error {
	maxPayloadBytes, maxStepBytes := task.MaxMessageBytes, int64(task.MaxStepBytes)
	if step.HasProtocol3Limits {
		maxPayloadBytes, maxStepBytes = task.MaxInlineBytes, protocol3StepBytes
	}
	for _, output := range result.Outputs {
		switch {
		case output.Stage != "" && !step.IsReplay && !slices.Contains(step.Readers, output.Stage):
			return fmt.Errorf("emit: stage %.80q does not read this stage", output.Stage)
		case len(output.Payload) > maxPayloadBytes:
			return newSizeError("emitted payload", len(output.Payload), maxPayloadBytes)
		case len(output.Key) > task.MaxKeyBytes:
			return newSizeError("emitted key", len(output.Key), task.MaxKeyBytes)
		case step.HasProtocol3Limits && HasOwnMetadata(output):
			return errors.New("emit: an event time and headers need protocol version 4 on every node")
		}
		if err := metadata.Validate(output.EventTime, output.Headers); err != nil {
			return fmt.Errorf("emit: %w", err)
		}
	}
	for _, record := range result.Records {
		if len(record.Value) > task.MaxInlineBytes {
			return newSizeError("recorded value", len(record.Value), task.MaxInlineBytes)
		}
	}
	for _, timer := range result.Timers {
		isReserved := timer.Name == task.StartTimer ||
			step.Store == nil && (strings.HasPrefix(timer.Name, ident.KeyedTimerPrefix) || strings.HasPrefix(timer.Name, ident.DuplicateTimerPrefix))
		name, isExpiry := strings.CutPrefix(timer.Name, ident.ExpiryTimerPrefix)
		if isExpiry && step.HasProtocol3Limits {
			return errors.New("the expiry of an entry needs protocol version 4 on every node")
		}
		if timer.Name == "" || isReserved || len(name) > task.MaxKeyBytes {
			return fmt.Errorf("timer name %.80q is empty, reserved or longer than %d bytes", timer.Name, task.MaxKeyBytes)
		}
	}
	for index, write := range result.Writes {
		switch {
		case len(write.Name) > task.MaxKeyBytes:
			return newSizeError("entry name", len(write.Name), task.MaxKeyBytes)
		case len(write.Value) > task.MaxEntryBytes:
			return newSizeError("entry value", len(write.Value), task.MaxEntryBytes)
		case index > 0 && write.Name <= result.Writes[index-1].Name:
			return fmt.Errorf("the write of entry %.80q is repeated or not sorted by name", write.Name)
		}
	}
	if count := countEffects(result); count > task.MaxStepEffects {
		return NewEffectCountError(uint64(count))
	}
	if count := countDeliveries(step, result); count > task.MaxStepDeliveries {
		return errcode.New(errcode.TooLarge, "step with %d outputs for %d reading stages has %d deliveries, which exceeds the limit of %d",
			len(result.Outputs), len(step.Readers), count, task.MaxStepDeliveries)
	}
	if size := measureResult(step, result); size > maxStepBytes {
		return newSizeError("step", size, maxStepBytes)
	}
	return nil
}

// HasOwnMetadata reports whether output replaces the event time or the headers of its step's input.
func HasOwnMetadata(output Output) bool { return !output.EventTime.IsZero() || output.Headers != nil }

// InheritMetadata returns output with the event time and the headers with which it is sent.
func InheritMetadata(output Output, input task.Message) Output {
	if output.EventTime.IsZero() {
		output.EventTime = input.EventTime
	}
	if output.Headers == nil {
		output.Headers = input.Headers
	}
	return output
}

// NewEffectCountError returns the error of a step whose count of effects exceeds task.MaxStepEffects.
func NewEffectCountError(count uint64) error {
	return errcode.New(errcode.TooLarge, "step with %d outputs, recorded values, entry writes and timer changes exceeds the limit of %d", count, task.MaxStepEffects)
}

func countEffects(result Result) int {
	return len(result.Outputs) + len(result.Records) + len(result.Timers) + len(result.Writes)
}

// countDeliveries counts each output once for every stage that receives it.
func countDeliveries(step Step, result Result) (count int) {
	for _, output := range result.Outputs {
		if output.Stage == "" {
			count += max(1, len(step.Readers))
		} else {
			count++
		}
	}
	return count
}

// maxBatchEffects bounds the memory for a batch of small effects.
const maxBatchEffects = 3 * task.MaxStepEffects

// batchUsage sums the results of one batch.
type batchUsage struct {
	byteCount                  int64
	effectCount, deliveryCount int
}

// addResult reports whether the batch is still within its limits. A single valid step always is.
func (u *batchUsage) addResult(step Step, result Result) bool {
	u.byteCount += measureResult(step, result)
	u.effectCount += countEffects(result)
	u.deliveryCount += countDeliveries(step, result)
	return u.byteCount <= task.MaxStepBytes && u.effectCount <= maxBatchEffects && u.deliveryCount <= task.MaxStepDeliveries
}

func measureResult(step Step, result Result) (size int64) {
	if step.Store != nil { // The log has the key in each write and timer of a keyed task.
		size = int64(len(step.Message.Key)) * int64(len(result.Writes)+len(result.Timers))
	}
	for _, output := range result.Outputs {
		size += int64(len(output.Key) + len(output.Payload) + metadata.MeasureHeaders(InheritMetadata(output, step.Message).Headers))
	}
	for _, record := range result.Records {
		size += int64(len(record.Value) + len(record.Error))
	}
	for _, timer := range result.Timers {
		size += int64(len(timer.Name))
	}
	for _, write := range result.Writes {
		size += int64(len(write.Name) + len(write.Value))
	}
	return size
}

func newSizeError[Size int | int64](subject string, size, limit Size) error {
	return errcode.New(errcode.TooLarge, "%s of %d bytes exceeds the limit of %d", subject, size, limit)
}
