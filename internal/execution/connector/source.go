package connector

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/task"
)

const (
	// A step of a source ends with the input that reaches one of these limits.
	maxStepInputs = 1024
	maxStepBytes  = 256 << 10
	// The dead letter of an input that is too large has tooLargePrefix and the input's size as its payload.
	tooLargePrefix = "furrow.too_large:"
)

// source reads an external system.
type source interface {
	// restoreState precedes the first poll. It passes the entries that earlier instances have written, by name.
	restoreState(entries map[string][]byte)
	// poll adds the available inputs to step without waiting for any. It arranges for step.wake to be called when there may
	// be more. It returns an error only with an empty step, and connects at most once between two errors.
	poll(step *sourceStep) error
	close()
}

// sourceStep collects the effects of one poll, which commit together.
type sourceStep struct {
	*instance
	// wake may be called at any later time, on any goroutine.
	wake func()
	// damageCount is that of the executor.Step.
	damageCount uint64
	// maxInputBytes is the size above which an input is refused. One that exceeds the spools could block the next stage for ever.
	maxInputBytes int64
	result        executor.Result
	byteCount     int
	// writes has the changes of the source's entries. A nil value deletes one.
	writes    map[string][]byte
	callbacks []func() error
}

func (s *sourceStep) isFull() bool {
	return s.byteCount >= maxStepBytes || max(len(s.result.Outputs)+len(s.result.DeadLetters), len(s.writes)) >= maxStepInputs
}

func (s *sourceStep) isEmpty() bool {
	return len(s.result.Outputs)+len(s.result.DeadLetters)+len(s.writes)+len(s.callbacks) == 0
}

// emit drops an event time that no message can have.
func (s *sourceStep) emit(output executor.Output) {
	if len(output.Key) > task.MaxKeyBytes || int64(len(output.Payload)) > s.maxInputBytes || metadata.Validate(time.Time{}, output.Headers) != nil {
		s.refuseInput(output.Key, int64(len(output.Payload)))
		return
	}
	if metadata.Validate(output.EventTime, nil) != nil {
		output.EventTime = time.Time{}
	}
	s.result.Outputs = append(s.result.Outputs, output)
	s.byteCount += len(output.Key) + len(output.Payload) + metadata.MeasureHeaders(output.Headers)
}

// refuseInput reports an input of size bytes that no message can hold.
func (s *sourceStep) refuseInput(key string, size int64) {
	s.logger.Printf("input %.200q was refused: it has %d bytes and a key of %d, and the limits are %d and %d, and %d for headers",
		key, size, len(key), s.maxInputBytes, task.MaxKeyBytes, task.MaxHeaderBytes)
	s.result.DeadLetters = append(s.result.DeadLetters,
		executor.Output{Key: key[:min(len(key), task.MaxKeyBytes)], Payload: fmt.Append(nil, tooLargePrefix, size)})
}

// sourceBackend is a keyed task whose steps have no message. All its entries have the empty key.
type sourceBackend struct {
	*instance
	source    source
	stepCount uint64
}

func (b *sourceBackend) Start() (_ executor.Traits, err error) {
	switch settings := b.stage.Source; {
	case settings.Mqtt != nil:
		b.source, err = newMQTTSource(b.instance, settings.Mqtt)
	case settings.Directory != nil:
		b.source = newDirectorySource(b.instance, settings.Directory)
	default:
		err = errors.New("this node does not know the kind of the source; upgrade it")
	}
	return executor.Traits{IsStateless: true, IsKeyed: true}, err
}

func (b *sourceBackend) Process(steps []executor.Step, report func(executor.Result) error) error {
	if b.stepCount++; b.stepCount == 1 {
		entries, err := readEntries(steps[0].Entries)
		if err != nil {
			return err
		}
		b.source.restoreState(entries)
	}
	step := &sourceStep{instance: b.instance, wake: steps[0].OnInput, damageCount: steps[0].DamageCount, writes: map[string][]byte{}}
	step.maxInputBytes = min(task.MaxMessageBytes, cmp.Or(steps[0].SpoolLimitBytes, task.MaxMessageBytes))
	if err := b.source.poll(step); err != nil {
		return b.newRetry(err)
	}
	for _, name := range slices.Sorted(maps.Keys(step.writes)) {
		step.result.Writes = append(step.result.Writes, executor.EntryWrite{Name: name, Value: step.writes[name]})
	}
	step.result.IsSkipped, step.result.CommitToken = step.isEmpty(), b.Add(b.stepCount, step.callbacks...)
	return report(step.result)
}

func readEntries(reader executor.EntryReader) (map[string][]byte, error) {
	names, err := reader.ListNames("")
	ids, entries := make([]executor.EntryID, len(names)), make(map[string][]byte, len(names))
	for index, name := range names {
		ids[index].Name = name
	}
	for err == nil && len(ids) > 0 {
		var values [][]byte
		values, err = reader.ReadValues(ids[:min(len(ids), maxStepInputs)])
		for index, value := range values {
			entries[ids[index].Name] = value
		}
		ids = ids[len(values):]
	}
	return entries, err
}

func (b *sourceBackend) Close() {
	if b.cancel(); b.source != nil {
		b.source.close()
	}
}
