package detector

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLearnedTimeoutForgetsAnEpisodeOfLongSilences(t *testing.T) {
	var estimate timing
	var now time.Duration
	addSilences := func(count int, duration time.Duration) {
		for range count {
			now += time.Second
			estimate.samples = append(estimate.samples, silenceSample{name: strconv.Itoa(len(estimate.samples)), duration: duration, endedAt: now})
			estimate.updateLearnedTimeout(now)
		}
	}
	addSilences(10, 600*time.Millisecond)
	addSilences(samplesPerOutlier-1, 300*time.Millisecond)
	require.Equal(t, 660*time.Millisecond, estimate.learnedTimeout)

	addSilences(1, 300*time.Millisecond)
	require.Equal(t, 360*time.Millisecond, estimate.learnedTimeout)
}
