package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageAcrossALostQuorumIsNotUnderstated(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			checkOutageAcrossALostQuorum(t, seed+1)
		})
	}
}

func checkOutageAcrossALostQuorum(t *testing.T, seed uint64) {
	const outage = 40 * time.Second
	f := startSeededFixture(t, seed, 7, "handler: identity, parallelism: 14")
	for index := range 4 {
		f.World.Host(fmt.Sprint("n", 4+index)).Crash()
	}
	f.World.RunFor(outage)
	for index := range 4 {
		f.World.Host(fmt.Sprint("n", 4+index)).Start()
	}
	f.World.RunFor(15 * time.Second)
	failoverCount := 0
	for index := range 7 {
		f.viewer = fmt.Sprint("n", 1+index)
		for _, event := range f.getOverview(0).GetEvents() {
			if (event.GetKind() == "failed" || event.GetKind() == "restarted") && event.OutageMs != nil {
				failoverCount++
				require.True(t, event.GetIsOutagePartial() || event.GetOutageMs() >= uint64(outage.Milliseconds()), "%s: %v", f.viewer, event)
				require.NotZero(t, event.GetOutageMs())
			}
		}
	}
	require.Positive(t, failoverCount)
}

func TestCleanStopIsNoFailure(t *testing.T) {
	f := startFixture(t, 7, "handler: identity")
	f.Node("n7").Degradation.HandOverRoles(func() {})
	f.World.RunFor(time.Second)
	for range 2 {
		f.World.Host("n7").Crash()
		f.World.RunFor(5 * time.Second)
		f.World.Host("n7").Start()
		f.World.RunFor(5 * time.Second)
	}
	var kinds []string
	for _, event := range f.getOverview(0).GetEvents() {
		if event.GetNode() == "n7" && event.GetKind() != "moved" {
			kinds = append(kinds, event.GetKind())
		}
	}
	require.Equal(t, []string{"rejoined", "failed", "rejoined", "stopped", "stopping", "joined"}, kinds)
}

func TestRemedyOfEarlierDeadLettersPointsToTheFormerOwner(t *testing.T) {
	f := startFixture(t, 5, "handler: reject, on_failure: dead_letter, max_attempts: 1")
	f.publish(10, 0, time.Second)
	f.viewer = f.GetTask(f.ingest).Owner.Name
	f.World.Host(f.GetTask(f.detect).Owner.Name).Crash()
	f.requireHealth(20*time.Second, "dead_lettering", "10 of 10", "`furrow task logs survey detect --node FORMER_OWNER`")
}
