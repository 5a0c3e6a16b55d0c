package connector

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/tasklog"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/testing/servers"
	"furrow.example/furrow/task"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = time.Minute

// fixture calls the backends of one task as its owners would.
type fixture struct {
	t       *testing.T
	config  Config
	logs    tasklog.Store
	secrets map[string]string
	backend executor.Backend
	// settings has the keys of the stage, in YAML.
	settings   string
	pipelineID ident.PipelineID

	// entries has the committed state of a source, and tokens the steps whose callbacks have yet to run.
	entries executor.EntryOverlay
	tokens  []uint64
	wakeups chan struct{}
	// damageCount and spoolLimitBytes are those of the next steps.
	damageCount     uint64
	spoolLimitBytes int64
	// outputs and deadLetters have the form KEY=PAYLOAD.
	outputs, deadLetters []string
	// metadata has the event time and the headers of each output.
	metadata []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, pipelineID: 1, secrets: map[string]string{
		"password": servers.Password,
	}}
	f.config = Config{NodeName: "drone7", OpenOutput: func(_ ident.TaskID, stream string) io.WriteCloser { return f.logs.OpenOutput(0, stream) }}
	t.Cleanup(f.stopBackend)
	return f
}

// startBackend replaces the backend. Without a format, it keeps the settings.
func (f *fixture) startBackend(format string, arguments ...any) {
	f.stopBackend()
	f.settings = cmp.Or(fmt.Sprintf(format, arguments...), f.settings)
	inputs := "inputs: [first], "
	if strings.HasPrefix(f.settings, "source") {
		inputs = ""
	}
	file, err := spec.Parse([]byte("{name: p, stages: [{name: first, handler: identity}, {name: connector, " + inputs + f.settings + "}]}"))
	require.NoError(f.t, err)
	secrets := file.Pipeline.Stages[1].Secrets
	for key, name := range maps.Clone(secrets) {
		secrets[key] = f.secrets[name]
	}
	f.backend, f.tokens, f.wakeups = NewFactory(f.config, nil)(ident.NewTaskID(f.pipelineID, 1, 0), file.Pipeline), nil, make(chan struct{}, 1)
	_, err = f.backend.Start()
	require.NoError(f.t, err)
	f.wakeups <- struct{}{}
}

func (f *fixture) stopBackend() {
	if f.backend != nil {
		f.backend.Close()
		f.backend = nil
	}
}

func (f *fixture) readLog() (text string) {
	for _, line := range f.logs.ReadLogs(0, nil).GetLines() {
		text += line.GetText() + "\n"
	}
	return text
}

func (f *fixture) addResult(result executor.Result) {
	for _, output := range result.Outputs {
		f.outputs = append(f.outputs, output.Key+"="+string(output.Payload))
		f.metadata = append(f.metadata, fmt.Sprint(formatEventTime(output.EventTime), " ", output.Headers))
	}
	for _, output := range result.DeadLetters {
		f.deadLetters = append(f.deadLetters, output.Key+"="+string(output.Payload))
	}
	if f.entries.ApplyWrites("", result.Writes...); result.CommitToken != 0 {
		f.tokens = append(f.tokens, result.CommitToken)
	}
}

// newMessages returns messages with the ids PREFIX0, PREFIX1 and so on. A payload may start with "KEY=".
func newMessages(prefix string, payloads ...string) (messages []task.Message) {
	for index, payload := range payloads {
		key, rest, hasKey := strings.Cut(payload, "=")
		if !hasKey {
			key, rest = "", payload
		}
		messages = append(messages, task.Message{ID: fmt.Sprint(prefix, index), Key: key, Payload: []byte(rest)})
	}
	return messages
}

// writeMessages returns the messages from the first that has failed.
func (f *fixture) writeMessages(messages []task.Message) (remaining []task.Message, err error) {
	for len(messages) > 0 && err == nil {
		steps := make([]executor.Step, len(messages))
		for index, message := range messages {
			steps[index].Message = message
		}
		err = f.backend.Process(steps, func(result executor.Result) error {
			f.addResult(result)
			messages = messages[1:]
			return nil
		})
	}
	return messages, err
}

func (f *fixture) requireWrite(messages []task.Message) {
	f.t.Helper()
	_, err := f.writeMessages(messages)
	require.NoError(f.t, err)
}

func (f *fixture) requireRetry(pattern string, err error) (delay time.Duration) {
	f.t.Helper()
	var retry *task.RetryError
	require.ErrorAs(f.t, err, &retry)
	require.Regexp(f.t, pattern, err.Error())
	return retry.Delay
}

// requireWait expects that the first of messages must wait.
func (f *fixture) requireWait(pattern string, messages []task.Message) (delay time.Duration) {
	f.t.Helper()
	remaining, err := f.writeMessages(messages)
	require.Len(f.t, remaining, len(messages))
	return f.requireRetry(pattern, err)
}

// poll logs one step of a source, without waiting for its wakeup.
func (f *fixture) poll() error {
	wakeups := f.wakeups
	wake := func() {
		select {
		case wakeups <- struct{}{}:
		default:
		}
	}
	err := f.backend.Process([]executor.Step{{Entries: &f.entries, OnInput: wake, DamageCount: f.damageCount, SpoolLimitBytes: f.spoolLimitBytes}}, func(result executor.Result) error {
		f.addResult(result)
		return nil
	})
	if err != nil {
		time.AfterFunc(10*time.Millisecond, wake)
	}
	return err
}

// pollUntil polls only when the source asks for it. condition gets the error of the last poll.
func (f *fixture) pollUntil(condition func(error) bool) (err error) {
	f.t.Helper()
	for deadline := time.After(waitTimeout); !condition(err); err = f.poll() {
		select {
		case <-f.wakeups:
		case <-deadline:
			require.FailNow(f.t, "timeout", "error: %v; %d outputs: %.200q", err, len(f.outputs), f.outputs[max(0, len(f.outputs)-5):])
		}
	}
	return err
}

// requireOutputs expects the next outputs of a source.
func (f *fixture) requireOutputs(expected ...string) {
	f.t.Helper()
	_ = f.pollUntil(func(error) bool { return len(f.outputs) >= len(expected) })
	require.Equal(f.t, expected, f.outputs)
	f.outputs = nil
}

func (f *fixture) requirePollError(pattern string) {
	f.t.Helper()
	f.requireRetry(pattern, f.pollUntil(func(err error) bool { return err != nil }))
}

func (f *fixture) runCallbacks() {
	require.NoError(f.t, f.backend.RunCommitCallbacks(f.tokens))
	f.tokens = nil
}
