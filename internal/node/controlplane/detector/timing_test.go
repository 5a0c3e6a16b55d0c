package detector

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

func TestLearnedTimeoutForgetsAnEpisodeOfLongSilences(t *testing.T) {
	t.Parallel()
	estimate := newTiming(platform.Env{Network: &laggingNetwork{}}, controlstate.NewState())
	var now time.Duration
	addSilences := func(count int, duration time.Duration) {
		for range count {
			now += time.Second
			estimate.samples = append(estimate.samples, silenceSample{name: strconv.Itoa(len(estimate.samples)), duration: duration, endedAt: now})
			estimate.updateLearnedTimeout(now)
		}
	}
	addSilences(10, 600*time.Millisecond)
	addSilences(recentSampleCount-1, 300*time.Millisecond)
	require.Equal(t, 660*time.Millisecond+600*time.Millisecond/29, estimate.learnedTimeout)

	addSilences(1, 300*time.Millisecond)
	require.Equal(t, 375*time.Millisecond, estimate.learnedTimeout)
}

type laggingNetwork struct {
	platform.Network
	inboxDelay time.Duration
}

func (*laggingNetwork) RoundTripTime(string) time.Duration { return 40 * time.Millisecond }
func (*laggingNetwork) QueueDelay() time.Duration          { return 0 }
func (n *laggingNetwork) InboxDelay() time.Duration        { return n.inboxDelay }

func TestSilencesOfAnOverloadAreForgottenSoonAfterIt(t *testing.T) {
	t.Parallel()
	const silence = 600 * time.Millisecond
	for inboxDelay, isKept := range map[time.Duration]bool{0: true, 200 * time.Millisecond: false} {
		network := &laggingNetwork{inboxDelay: inboxDelay}
		estimate := newTiming(platform.Env{Network: network}, controlstate.NewState())
		var now time.Duration
		for index := range 5 {
			now += time.Second
			estimate.recordSilence(silenceSample{name: strconv.Itoa(index), duration: silence, endedAt: now})
		}
		network.inboxDelay = 0
		require.Greater(t, estimate.getTimeout(), silence)

		estimate.updateLearnedTimeout(now + maxStallAge)
		require.Equal(t, isKept, estimate.getTimeout() > silence, "inboxDelay %v", inboxDelay)
	}
}
