package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

// startEvidenceBackend returns a backend on whose clock each checksum takes checksumDuration.
func startEvidenceBackend(t *testing.T, checksumDuration *time.Duration, factory task.Factory) *evidenceBackend {
	now := time.Unix(0, 0)
	backend := &evidenceBackend{Backend: NewInProcessBackend(factory, task.Config{}), extendTimeout: func() {}, now: func() time.Time {
		now = now.Add(*checksumDuration)
		return now
	}}
	_, err := backend.Start()
	require.NoError(t, err)
	return backend
}

func collectResults(t *testing.T, backend *evidenceBackend, steps ...Step) (results []Result) {
	require.NoError(t, backend.Process(steps, func(result Result) error {
		results = append(results, result)
		return nil
	}))
	return results
}

func TestEveryBatchWithEffectsHasAChecksum(t *testing.T) {
	const batchCount = 100
	for name, test := range map[string]struct {
		checksumDuration, timerDelay                time.Duration
		isLarge, isTimer, usesRecord, replayDiffers bool
	}{
		"small state":                     {checksumDuration: 500 * time.Millisecond},
		"large state":                     {checksumDuration: 20 * time.Millisecond, isLarge: true},
		"slow inspection":                 {checksumDuration: 500 * time.Millisecond, isLarge: true},
		"slow inspection and record":      {checksumDuration: 500 * time.Millisecond, isLarge: true, usesRecord: true},
		"slow inspection, other payloads": {checksumDuration: 500 * time.Millisecond, isLarge: true, replayDiffers: true},
		"inspection above 1 s":            {checksumDuration: 2 * time.Second, isLarge: true, usesRecord: true},
		"timer":                           {checksumDuration: 20 * time.Millisecond, isTimer: true},
		"periodic timer":                  {checksumDuration: 20 * time.Millisecond, isTimer: true, timerDelay: time.Second},
		"short timer and fast checksum":   {checksumDuration: 100 * time.Microsecond, isTimer: true, timerDelay: time.Nanosecond},
		"short timer":                     {checksumDuration: 20 * time.Millisecond, isTimer: true, timerDelay: time.Millisecond},
	} {
		backend := startEvidenceBackend(t, &test.checksumDuration, task.Stateful(func(ctx task.Context, state *[]byte, _ task.Message) (err error) {
			if test.isLarge && *state == nil {
				*state = make([]byte, 2*maxStepChecksumBytes)
			}
			if test.usesRecord {
				_, err = ctx.Record(func() ([]byte, error) { return nil, nil })
			}
			if test.timerDelay != 0 {
				ctx.SetTimer("tick", test.timerDelay)
			}
			ctx.Emit("", nil)
			return err
		}))
		if test.replayDiffers {
			collectResults(t, backend, Step{IsReplay: true, Logged: Evidence{EffectsChecksum: 1}})
		}
		var step Step
		if test.isTimer {
			step.Message.Timer = "tick"
		}
		checksumCount := 0
		for range batchCount {
			if evidence := collectResults(t, backend, step)[0].Evidence; evidence.StateChecksum != 0 {
				checksumCount++
				require.Equal(t, test.checksumDuration, evidence.ChecksumDuration, name)
			}
		}
		require.Equal(t, batchCount, checksumCount, name)
	}
}

func TestOneSlowChecksumExemptsNoBatch(t *testing.T) {
	var checksumDuration time.Duration
	backend := startEvidenceBackend(t, &checksumDuration, task.Stateful(func(ctx task.Context, state *[]byte, _ task.Message) error {
		*state = make([]byte, 2*maxStepChecksumBytes)
		ctx.Emit("", nil)
		return nil
	}))
	for _, checksumDuration = range []time.Duration{time.Millisecond, time.Minute, time.Millisecond} {
		require.NotZero(t, collectResults(t, backend, Step{})[0].Evidence.StateChecksum)
	}
}

func TestChecksumOfTimersFollowsTheLastOneThatIsNotSkipped(t *testing.T) {
	backend := startEvidenceBackend(t, new(time.Millisecond), task.Stateful(func(ctx task.Context, _ *int, message task.Message) error {
		if message.Timer == "a" {
			ctx.SetTimer("b", time.Hour)
		} else {
			ctx.CancelTimer("d")
		}
		return nil
	}))
	var steps []Step
	for _, name := range []string{"a", "b", "c", "d"} {
		steps = append(steps, Step{Message: task.Message{Timer: name}})
	}
	var skipped, checksummed []bool
	for _, result := range collectResults(t, backend, steps...) {
		skipped, checksummed = append(skipped, result.IsSkipped), append(checksummed, result.Evidence.StateChecksum != 0)
	}
	require.Equal(t, []bool{false, true, false, true}, skipped)
	require.Equal(t, []bool{false, false, true, false}, checksummed)
}

func TestBatchOfSlowTimersEndsWithAChecksumAtItsTimeout(t *testing.T) {
	var checksumDuration time.Duration
	backend := startEvidenceBackend(t, &checksumDuration, task.Stateful(func(ctx task.Context, _ *int, message task.Message) error {
		if message.Timer == "slow" {
			checksumDuration = 2 * time.Second // The clock advances by this at its next reading.
		}
		ctx.Emit("", nil)
		return nil
	}))
	var steps []Step
	budget := StartBudget(BatchLimit{Duration: time.Second, ByteCount: 1 << 20}, backend.now)
	for _, name := range []string{"fast", "slow", "third", "fourth"} {
		steps = append(steps, Step{Message: task.Message{Timer: name}, Budget: budget})
	}
	var skipped, checksummed []bool
	for _, result := range collectResults(t, backend, steps...) {
		skipped, checksummed = append(skipped, result.IsSkipped), append(checksummed, result.Evidence.StateChecksum != 0)
	}
	require.Equal(t, []bool{false, false, true, true}, skipped)
	require.Equal(t, []bool{false, true, false, false}, checksummed)
}
