package subprocess

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// TestMain lets the test binary act as a task, or as a node that starts the remaining arguments.
func TestMain(m *testing.M) {
	switch append(os.Args, "")[1] {
	case "task":
		fmt.Println(Serve(task.Stateful(executeCommand)))
	case "keyed":
		fmt.Println(Serve(task.KeyedEntries(flushEntries)))
	case "ranges":
		fmt.Println(Serve(task.KeyedEntries(readRanges)))
	case "batches":
		fmt.Println(Serve(newBatchedTask))
	case "node":
		config := Config{Directory: os.Args[2], OpenOutput: func(ident.TaskID, string) io.WriteCloser { return os.Stdout }}
		fmt.Println(newBackend(config, &furrowv1.StageSpec{Command: os.Args[3:]}).Start())
	default:
		m.Run()
	}
}

var committedPayloads []byte

func executeCommand(ctx task.Context, count *int, message task.Message) error {
	*count++
	switch message.Key {
	case "fail":
		return errors.New("bad tile")
	case "crash":
		go panic("bad pointer")
		time.Sleep(time.Hour)
	case "allocate":
		defer runtime.KeepAlive(bytes.Repeat([]byte{1}, 200<<20))
		time.Sleep(time.Hour)
	case "hang":
		time.Sleep(time.Hour)
	case "retry":
		return &task.RetryError{Err: errors.New("no route"), Delay: 1500 * time.Millisecond}
	case "commit":
		ctx.OnCommit(func() error {
			committedPayloads = append(committedPayloads, message.Payload...)
			return nil
		})
	case "failing callback":
		ctx.OnCommit(func() error { return errors.New("bad callback") })
	case "committed":
		ctx.Emit("", committedPayloads)
	case "effects":
		recorded, _ := ctx.Record(func() ([]byte, error) { return message.Payload, nil })
		ctx.EmitTo("next", "", fmt.Appendf(nil, "%s %d %d maize", recorded, ctx.Now().Unix(), ctx.Epoch()))
		ctx.SetTimer("window", 1500*time.Millisecond)
		ctx.CancelTimer("old")
	}
	ctx.Emit(message.Key, []byte(strconv.Itoa(*count)))
	return nil
}

func newBackend(config Config, stage *furrowv1.StageSpec) *backend {
	return NewFactory(config, nil)(0, &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{stage}}).(*backend)
}

func createBackend(t testing.TB, command ...string) *backend {
	config := Config{Directory: t.TempDir(), PrepareArtifacts: func(_ context.Context, _ string, artifacts []*furrowv1.ArtifactSpec) (string, error) {
		return artifacts[0].GetHash(), nil
	}}
	b := newBackend(config, &furrowv1.StageSpec{
		Command: command, Artifact: "testdata", MemoryBytes: 150 << 20, Config: map[string]string{"crop": "maize"},
	})
	t.Cleanup(b.Close)
	return b
}

var taskCommands = map[string][]string{"go": {os.Args[0], "task"}, "python": {"python3", "commands.py"}}

func runInEachLanguage(t *testing.T, test func(t *testing.T, startBackend func() *backend)) {
	for language, command := range taskCommands {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, func() *backend {
				b := createBackend(t, command...)
				traits, err := b.Start()
				require.NoError(t, err)
				require.Equal(t, executor.Traits{Runtime: traits.Runtime}, traits)
				require.NotEmpty(t, traits.Runtime)
				return b
			})
		})
	}
}

func processSteps(b *backend, steps ...executor.Step) (results []executor.Result, err error) {
	err = b.Process(steps, func(result executor.Result) error {
		results = append(results, result)
		return nil
	})
	return results, err
}

func takeSnapshot(t *testing.T, b *backend) []byte {
	var snapshot bytes.Buffer
	needsRestore, err := b.Snapshot(&snapshot)
	require.NoError(t, err)
	if needsRestore {
		require.NoError(t, b.Restore(bytes.NewReader(snapshot.Bytes()), snapshot.Len()))
	}
	return snapshot.Bytes()
}

func newStep(key string) executor.Step { return executor.Step{Message: task.Message{Key: key}} }

func TestReplayFromSnapshotRepeatsEffects(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		first, second := startBackend(), startBackend()
		results, err := processSteps(first, newStep("\xff"))
		require.NoError(t, err)
		require.Equal(t, "\xff", results[0].Outputs[0].Key)
		snapshot := takeSnapshot(t, first)

		step := executor.Step{Message: task.Message{Key: "effects", Payload: []byte("wet")}, Time: time.Unix(99, 0), Epoch: 7}
		results, err = processSteps(first, step)
		require.NoError(t, err)
		require.Equal(t, []executor.Output{{Stage: "next", Payload: []byte("wet 99 7 maize")}, {Key: "effects", Payload: []byte("2")}}, results[0].Outputs)
		require.Equal(t, []executor.TimerChange{{Name: "window", Delay: 1500 * time.Millisecond}, {Name: "old", IsCanceled: true}}, results[0].Timers)

		require.NoError(t, second.Restore(bytes.NewReader(snapshot), len(snapshot)))
		step.IsReplay, step.Records, step.Message.Payload = true, results[0].Records, []byte("dry")
		replayed, err := processSteps(second, step)
		require.NoError(t, err)
		require.Equal(t, results, replayed)
	})
}

func TestFailureInBatchIsAttributedToItsStep(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		for key, expected := range map[string]string{
			"fail": "bad tile", "crash": "(exit status 2); stderr: panic: bad pointer", "allocate": "resources.memory is 150 MiB",
		} {
			results, err := processSteps(startBackend(), newStep("a"), newStep("b"), newStep(key), newStep("c"))
			require.ErrorContains(t, err, expected)
			require.Len(t, results, 2)
		}
	})
}

func TestInterruptEndsHangingHandler(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		b := startBackend()
		require.ErrorIs(t, b.Process([]executor.Step{newStep("a"), newStep("hang")}, func(executor.Result) error {
			b.Interrupt()
			return nil
		}), context.Canceled)
	})
}

func TestExitWhileIdleIsNotAttributedToAStep(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		b := startBackend()
		require.NoError(t, syscall.Kill(b.process.memory.process.PID, syscall.SIGKILL))
		<-b.process.exited
		_, err := processSteps(b, newStep("a"))
		require.ErrorIs(t, err, executor.ErrEndedWhileIdle)
	})
}

func TestTaskOfVersion1ReceivesNoChecksumRequest(t *testing.T) {
	b := createBackend(t, "sh", "-c", `head -c 1 <&3; printf 's\6\0\0\0\1\0\0\0\0\0' >&3`)
	traits, err := b.Start()
	require.NoError(t, err)
	require.Zero(t, traits)
	checksum, err := b.ComputeChecksum()
	require.NoError(t, err)
	require.Zero(t, checksum)
}

func TestOversizedResultIsRefusedByItsHeader(t *testing.T) {
	b := createBackend(t, "sh", "-c", `printf 's\6\0\0\0\1\0\0\0\0\0p\0\0\0\40' >&3; sleep 600`)
	_, err := b.Start()
	require.NoError(t, err)
	_, err = processSteps(b, newStep("a"))
	require.ErrorContains(t, err, "step of 536870912 bytes exceeds the limit")
}

func TestStartErrorNamesItsCause(t *testing.T) {
	for expected, command := range map[string][]string{
		"no such file":             {"./missing"},
		"No module named 'absent'": {"python3", "-c", "import absent"},
		"version 9; expected 1":    {"sh", "-c", `printf 's\4\0\0\0\11\0\0\0' >&3; sleep 600`},
		"do not match its length":  {"sh", "-c", `printf 's\4\0\0\0\1\0\0\0' >&3; sleep 600`},
		"exceeds the limit":        {"sh", "-c", `echo hello >&3; sleep 600`},
		"closed its socket":        {"sh", "-c", `exec 3>&-; sleep 600`},
	} {
		_, err := createBackend(t, command...).Start()
		require.ErrorContains(t, err, expected)
	}
}

func TestTaskInheritsNoSecretsAndEndsWithKilledNode(t *testing.T) {
	directory := t.TempDir()
	fifoPath := directory + "/fifo"
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	script := `exec >"$0"; sleep 600 & [ -e /dev/fd/6 ] && echo leak; echo "[$FURROW_TOKEN][$CROP]"; wait`
	node := exec.CommandContext(t.Context(), os.Args[0], "node", directory, "sh", "-c", script, fifoPath)
	node.Env, node.ExtraFiles = append(os.Environ(), "FURROW_TOKEN=secret", "CROP=maize"), []*os.File{3: os.Stdin}
	require.NoError(t, node.Start())
	fifo, err := os.Open(fifoPath)
	require.NoError(t, err)
	defer fifo.Close()
	line, err := bufio.NewReader(fifo).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "[][maize]\n", line)

	require.NoError(t, node.Process.Kill())
	require.Error(t, node.Wait())
	_ = fifo.SetDeadline(time.Now().Add(time.Minute)) // macOS has no deadlines on a FIFO.
	_, err = io.ReadAll(fifo)
	require.NoError(t, err, "the task or its child still holds the FIFO")
}

// BenchmarkProcess measures the protocol alone, in full batches.
func BenchmarkProcess(b *testing.B) {
	for language, command := range taskCommands {
		b.Run(language, func(b *testing.B) {
			started, steps := createBackend(b, command...), slices.Repeat([]executor.Step{newStep("a")}, 1024)
			_, err := started.Start()
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, started.Process(steps, func(executor.Result) error { return nil }))
			}
			b.ReportMetric(float64(b.N*len(steps))/b.Elapsed().Seconds(), "steps/s")
		})
	}
}
