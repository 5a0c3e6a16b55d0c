package replay

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Each case replays two steps of a 64-bit runtime. The first has the effects checksum 1, and the second the state checksum 1.
func TestDivergenceRules(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		runtime                        string
		effectsChecksum, stateChecksum uint32
		recordedValueCount             int
		expectedPattern                string
	}{
		"same effects on another runtime":         {"32-bit", 1, 2, 0, "^$"},
		"other payloads and the same state":       {"32-bit", 2, 1, 0, "^$"},
		"other payloads without a state checksum": {"64-bit", 2, 0, 0, "^$"},
		"other payloads on another runtime":       {"32-bit", 2, 0, 0, `another runtime than "32-bit"`},
		"other payloads and another state":        {"64-bit", 2, 2, 0, "another state"},
		"recorded value and another state":        {"64-bit", 1, 2, 1, "another state"},
	} {
		first, second := &steplogpb.Step{RecordedValues: make([]*steplogpb.RecordedValue, test.recordedValueCount)}, &steplogpb.Step{}
		stepcodec.EncodeEvidence(first, executor.Evidence{EffectsChecksum: 1}, "64-bit")
		stepcodec.EncodeEvidence(second, executor.Evidence{EffectsChecksum: 1, StateChecksum: 1}, "64-bit")
		var detector divergenceDetector
		compareStep := func(step *steplogpb.Step, replayed executor.Evidence) string {
			return detector.compareStep(steplog.Record{Record: &steplogpb.Record{Step: step}}, executor.Result{Evidence: replayed}, test.runtime)
		}
		require.Empty(t, compareStep(first, executor.Evidence{EffectsChecksum: test.effectsChecksum}), name)
		difference := compareStep(second, executor.Evidence{EffectsChecksum: 1, StateChecksum: test.stateChecksum})
		_, finalDifference := detector.finishReplay(test.runtime)
		require.Regexp(t, test.expectedPattern, cmp.Or(difference, finalDifference), name)
	}
}

func TestReplayTrialCount(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replayDuration     time.Duration
		getEffectsChecksum func(index uint32) uint32
		expectedCount      int
	}{
		"fast replay":     {time.Millisecond, func(index uint32) uint32 { return index + 1 }, 64},
		"slow replay":     {time.Minute, func(index uint32) uint32 { return index + 1 }, 2},
		"varying effects": {250 * time.Millisecond, func(index uint32) uint32 { return index + 1 }, 3},
		"recorded values": {250 * time.Millisecond, func(uint32) uint32 { return 0 }, 3},
		"equal effects":   {250 * time.Millisecond, func(uint32) uint32 { return 1 }, 41},
	} {
		var trials Trials
		var now time.Duration
		for index := uint32(0); !trials.isSufficient(now); index++ {
			now += test.replayDuration
			require.True(t, trials.addTrial(replayTrial{stateChecksum: 1, effectsChecksum: test.getEffectsChecksum(index)}, now), name)
		}
		require.Equal(t, test.expectedCount, trials.count, name)
	}
}

func TestStateOfStandbyDoesNotStopTheTask(t *testing.T) {
	t.Parallel()
	var trials Trials
	require.True(t, trials.addTrial(replayTrial{stateChecksum: 1, isStandby: true}, 0))
	require.True(t, trials.addTrial(replayTrial{stateChecksum: 2}, time.Minute))
	require.False(t, trials.isSufficient(time.Hour))
	require.False(t, trials.addTrial(replayTrial{stateChecksum: 1}, time.Hour))
}

func TestChecksumOfProtocolVersion2IsCompared(t *testing.T) {
	t.Parallel()
	step := &steplogpb.Step{RecordedValues: make([]*steplogpb.RecordedValue, 1), PartialStateChecksum: 1}
	require.True(t, stepcodec.DecodeEvidence(step).IsChecksumPartial)
	for checksum, isConfirmed := range map[uint32]bool{1: true, 2: false} {
		var detector divergenceDetector
		result := executor.Result{Evidence: executor.Evidence{StateChecksum: checksum}}
		difference := detector.compareStep(steplog.Record{Record: &steplogpb.Record{Step: step}}, result, "")
		require.Equal(t, isConfirmed, difference == "")
	}
}
