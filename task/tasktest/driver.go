// Package tasktest runs a task without a cluster, for unit tests.
package tasktest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// Output is an emitted message, with the event time and the headers that it inherits.
type Output = task.Output

// Driver calls one instance of a task as a node would, with a virtual clock and repeatable random numbers.
type Driver struct {
	factory   task.Factory
	config    task.Config
	backend   executor.Backend
	now       time.Time
	stepCount uint64
	deadlines map[timerID]time.Time
	isKeyed   bool
	entries   executor.EntryOverlay

	hasSnapshot bool
	snapshot    []byte
	loggedSteps []executor.Step
	// loggedKeys holds the keys that each of loggedSteps has emitted.
	loggedKeys [][]string
}

// timerID has a key only in a keyed task.
type timerID struct{ key, name string }

// Start creates the task. If it is a task.Starter, Start runs with the first call of Process or AdvanceTime.
func Start(factory task.Factory, config task.Config) (*Driver, error) {
	driver := &Driver{factory: factory, config: config, now: time.Unix(0, 0), deadlines: map[timerID]time.Time{}}
	traits, err := driver.startInstance()
	driver.isKeyed = traits.IsKeyed
	if traits.HasStart {
		driver.deadlines[timerID{name: task.StartTimer}] = driver.now
	}
	return driver, err
}

func (d *Driver) startInstance() (executor.Traits, error) {
	d.backend = executor.NewInProcessBackend(d.factory, d.config)
	return d.backend.Start()
}

// Process gives the task the timers that are due and then message, and returns what it emitted. If the task returns an
// error, its state is rolled back. Otherwise the callbacks of Context.OnCommit run at once.
func (d *Driver) Process(message task.Message) ([]Output, error) {
	outputs, err := d.AdvanceTime(0)
	if err != nil {
		return outputs, err
	}
	return d.runStep(message, outputs)
}

// AdvanceTime gives the task the timers that expire within duration, and returns what it emitted.
func (d *Driver) AdvanceTime(duration time.Duration) (outputs []Output, err error) {
	end := d.now.Add(duration)
	for len(d.deadlines) > 0 && err == nil {
		id := slices.MinFunc(slices.Collect(maps.Keys(d.deadlines)), func(a, b timerID) int {
			return cmp.Or(d.deadlines[a].Compare(d.deadlines[b]), cmp.Compare(a.key, b.key), cmp.Compare(a.name, b.name))
		})
		if d.deadlines[id].After(end) {
			break
		}
		d.now = d.deadlines[id]
		delete(d.deadlines, id)
		if result, isExpiry := executor.FindExpiryResult(id.name); isExpiry {
			d.entries.ApplyWrites(id.key, result.Writes...)
		} else {
			outputs, err = d.runStep(task.Message{Key: id.key, Timer: id.name}, outputs)
		}
	}
	d.now = end
	return outputs, err
}

// FailOver recovers in a new instance by replay, and then once more from a snapshot of the result. It returns an error
// if the replay emits other keys or another number of outputs, or if the task is a task.Checksummer, as those of
// task.Stateful are, and the replay reaches another state.
func (d *Driver) FailOver() error {
	expected, err := d.backend.InspectState()
	if err := errors.Join(err, d.replayLog()); err != nil {
		return err
	}
	if actual, err := d.backend.InspectState(); err != nil || actual != expected {
		return cmp.Or(err, errors.New("the replay reached another state: state must depend only on messages and the context"))
	}
	var snapshot bytes.Buffer
	if _, err := d.backend.Snapshot(&snapshot); err != nil {
		return err
	}
	d.hasSnapshot, d.snapshot, d.loggedSteps, d.loggedKeys = true, snapshot.Bytes(), nil, nil
	return d.replayLog()
}

func (d *Driver) replayLog() error {
	d.backend.Close()
	traits, err := d.startInstance()
	if err == nil && d.hasSnapshot {
		err = d.backend.Restore(bytes.NewReader(d.snapshot), len(d.snapshot))
	}
	if err != nil || traits.IsStateless {
		return err
	}
	stepIndex := 0
	return d.backend.Process(d.loggedSteps, func(result executor.Result) error {
		if keys, expected := listKeys(result.Outputs), d.loggedKeys[stepIndex]; !slices.Equal(keys, expected) {
			return fmt.Errorf("the replay of a step emitted the keys %q; expected %q", keys, expected)
		}
		stepIndex++
		return nil
	})
}

func listKeys(outputs []Output) (keys []string) {
	for _, output := range outputs {
		keys = append(keys, output.Key)
	}
	return keys
}

// runStep appends the outputs of one step to outputs.
func (d *Driver) runStep(message task.Message, outputs []Output) ([]Output, error) {
	d.stepCount++
	step := executor.Step{Message: message, Time: d.now, Seed: d.stepCount, Epoch: 1, Entries: &d.entries}
	var commitToken uint64
	err := d.backend.Process([]executor.Step{step}, func(result executor.Result) error {
		commitToken = result.CommitToken
		step.IsReplay, step.Records = true, result.Records
		d.loggedSteps, d.loggedKeys = append(d.loggedSteps, step), append(d.loggedKeys, listKeys(result.Outputs))
		for _, output := range result.Outputs {
			outputs = append(outputs, executor.InheritMetadata(output, message))
		}
		d.entries.ApplyWrites(message.Key, result.Writes...)
		result.CancelExpiries(func(name string) bool {
			values, err := d.entries.ReadValues([]executor.EntryID{{Key: message.Key, Name: name}})
			return err == nil && values[0] != nil
		}, func(string) bool { return true })
		for _, timer := range result.Timers {
			id := timerID{name: timer.Name}
			if d.isKeyed {
				id.key = message.Key
			}
			if d.deadlines[id] = d.now.Add(timer.Delay); timer.IsCanceled {
				delete(d.deadlines, id)
			}
		}
		return nil
	})
	if err != nil {
		return outputs, cmp.Or(d.replayLog(), err)
	}
	return outputs, d.backend.RunCommitCallbacks([]uint64{commitToken})
}
