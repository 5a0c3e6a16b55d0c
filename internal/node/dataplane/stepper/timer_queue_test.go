package stepper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// advancingClock advances with each call of Now, unlike the simulator's.
type advancingClock struct {
	platform.Clock
	now time.Duration
}

func (c *advancingClock) Now() time.Duration {
	c.now += time.Microsecond
	return c.now
}

func TestTimerQueueKeepsTheOrderOfCloseDeadlines(t *testing.T) {
	t.Parallel()
	logged := []*steplogpb.Timer{{Name: "close", DelayNanoseconds: 2}, {Name: "open", DelayNanoseconds: 1}}
	require.Equal(t, "open", newTimerQueue(&advancingClock{}, logged, 0, func() {}).takeExpired().Name)
}
