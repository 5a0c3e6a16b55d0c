package platform_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

type overloadedNetwork struct {
	platform.Network
	inboxDelay time.Duration
}

func (n *overloadedNetwork) InboxDelay() time.Duration { return n.inboxDelay }

func TestTimeoutFallsWhenTheOverloadEnds(t *testing.T) {
	world := sim.NewWorld(1)
	host := world.AddHost("n0", func(platform.Env) {})
	host.Start()
	world.RunFor(time.Second)
	network, expiryCount := &overloadedNetwork{Network: host.Env().Network}, 0
	alarm := platform.NewAlarm(host.Env().Clock, func() { expiryCount++ })
	overloadFor := func(duration time.Duration) {
		network.inboxDelay = time.Second
		alarm.ResetTimeout(network, func() time.Duration { return platform.ComputeTimeout(network, "", 10, time.Second) })
		world.RunFor(duration)
		network.inboxDelay = 0
	}

	overloadFor(10 * time.Second)
	require.Zero(t, expiryCount)
	world.RunFor(300 * time.Millisecond)
	require.Equal(t, 1, expiryCount)

	overloadFor(time.Minute)
	require.Equal(t, 2, expiryCount, "an expired alarm must not fire again")

	overloadFor(time.Second)
	alarm.Stop()
	world.RunFor(time.Minute)
	require.Equal(t, 2, expiryCount, "a stopped alarm must not fire")
}
