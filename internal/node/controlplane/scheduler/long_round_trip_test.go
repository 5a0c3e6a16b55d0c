package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform"
)

// inflatedNetwork reports round-trip times that are longer by fleet.addedRoundTripTime, but delays no message.
type inflatedNetwork struct {
	platform.Network
	fleet *testFleet
}

func (n inflatedNetwork) RoundTripTime(name string) time.Duration {
	return n.Network.RoundTripTime(name) + n.fleet.addedRoundTripTime
}

func TestVoterWithALostDiskIsReplacedAfterLongRoundTrips(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 5, 3, nil)
	fleet.addedRoundTripTime = 10 * time.Second
	fleet.Host("n001").WipeDisk()
	fleet.Host("n001").Start()
	fleet.RunFor(time.Second)
	require.False(t, fleet.areAllVotersLive())
	fleet.addedRoundTripTime = 0
	fleet.waitUntil(2*time.Second, fleet.areAllVotersLive)
}

func TestSchedulingResumesAfterAQuorumLossWithLongRoundTrips(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 5, 3, nil)
	fleet.addedRoundTripTime = 10 * time.Second
	fleet.Disconnect("n001")
	proposer := fleet.schedulers["n001"].proposer
	proposer.finishSteps(nil, nil, errcode.New(errcode.OutcomeUnknown, "request timed out"))
	fleet.RunFor(time.Second)
	require.True(t, proposer.isQuorumInDoubt)
	fleet.addedRoundTripTime = 0
	fleet.Reconnect("n001")
	fleet.waitUntil(2*time.Second, func() bool { return !proposer.isQuorumInDoubt })
}
