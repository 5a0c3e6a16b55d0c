package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/platform"
)

// The zones form three rows of four. A route follows the sender's row, and then the receiver's column. The link between
// the two inner zones fails, and the routes avoid it after 2 s.
func TestFailedBackhaulLinkCausesNoVerdict(t *testing.T) {
	t.Parallel()
	const zoneCount, columnCount = 12, 4
	isCut := func(from, to int) bool { return from/columnCount == 1 && from%columnCount < 2 != (to%columnCount < 2) }
	for seed := range uint64(3) {
		fleet := startZonedFleet(t, seed, 96, zoneCount, 15, fleettest.FieldRadio)
		for first, firstHost := range fleet.Hosts() {
			for second, secondHost := range fleet.Hosts() {
				if isCut(first%zoneCount, second%zoneCount) {
					fleet.Block(firstHost.Name, secondHost.Name)
				}
			}
		}
		fleet.RunFor(2 * time.Second)
		fleet.Heal()
		fleet.RunFor(5 * time.Second)
		require.Empty(t, fleet.listFailedNames(), "seed %d", seed)
		fleet.Disconnect(suspect)
		fleet.waitForVerdicts(500*time.Millisecond, suspect)
		require.Less(t, fleet.getLongestTimeout(), 400*time.Millisecond, "seed %d", seed)
	}
}

func TestReportsBackOffWhileNoVerdictCommits(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 60, 9, fleettest.FieldRadio)
	idleRate := fleet.measureMessageRate(2 * time.Second)
	fleet.Authority.HasQuorum = false
	var names []string
	for index := 40; index < 60; index++ {
		names = append(names, fleettest.FormatName(index))
	}
	fleet.Disconnect(names...)
	fleet.RunFor(time.Second)
	rate := fleet.measureMessageRate(time.Second)
	t.Logf("messages per node and second: %.0f idle, %.0f with a third of the nodes silent", idleRate, rate)
	require.Less(t, rate, 5*idleRate)

	fleet.Authority.HasQuorum = true
	fleet.RunFor(10 * time.Second)
	for _, name := range names {
		require.True(t, fleet.Authority.State().IsDown(name), name)
	}
	require.Less(t, fleet.measureMessageRate(2*time.Second), 1.1*idleRate)
}
func TestProofOfFailedRoutesGrowsWithAFlatFleet(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount, surveyCount, expectedSuspectCount int
	}{{99, 0, 2}, {100, 0, 3}, {200, 0, 4}, {200, 4, 2}} {
		fleet := startFleet(t, 1, test.nodeCount, 9, fleettest.FieldRadio)
		fleet.recordSurveys(test.surveyCount)
		fleet.RunFor(time.Second)
		voter := fleet.detectors[fleettest.FormatName(0)]
		recordReplies := func(firstIndex, count int) {
			for index := range count {
				voter.decider.recordIndirectReply(fleettest.FormatName(firstIndex+index), voter.env.Clock.Now())
			}
		}
		recordReplies(10, test.expectedSuspectCount-1)
		fleet.RunFor(platform.RouteRepairTimeout)
		recordReplies(20, test.expectedSuspectCount-1)
		recordReplies(20, 1)
		require.False(t, voter.IsDrainingRouteFailure(), "expired and repeated replies must not count: %+v", test)
		recordReplies(30, 1)
		require.True(t, voter.IsDrainingRouteFailure(), "%+v", test)
	}
}
