package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform/sim"
)

func TestStandbysOfANodeCatchUpInTurn(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, parallelism: 6, config: {state_bytes: 250000}")
	for index := range 600 {
		f.producer.Publish(fmt.Sprint(index), make([]byte, 4000))
	}
	f.World.RunFor(5 * time.Second)
	standby := f.AddNode()
	f.World.RunFor(time.Second)

	events := f.countEvents() // The scheduler may give roles to other nodes meanwhile.
	subscriptions := map[uint64]bool{}
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		if subscribe := envelope.GetSubscribe(); subscribe != nil && packet.From.Name == standby.Name {
			subscriptions[subscribe.Progress.Subscription] = true
		}
		return packet.To != standby.Name
	})
	state, roleCount, otherCatchUpCount := f.DrawActiveNode().Control.State(), 0, 0
	standbyNode, _ := state.Node(standby.Name)
	for _, id := range state.DownstreamTasks(f.source) {
		record := f.GetTask(id)
		if owner, _ := state.Node(record.Owner.Name); owner.Zone != standbyNode.Zone { // The scheduler would revert the others.
			f.execute(controlstate.SetStandby{Task: id, Epoch: record.Epoch, Standby: standby.Name})
			roleCount++
		} else if !f.Node(record.Standby).Runner.IsStandbyReady(id) { // The scheduler has just replaced it.
			otherCatchUpCount++
		}
	}
	f.waitUntil("the first catch-up starts", func() bool { return len(subscriptions) > 0 })
	f.World.RunFor(time.Second)
	require.Len(t, subscriptions, 1)
	f.waitUntil("the stalled catch-up times out", func() bool { return len(subscriptions) == 2 })

	f.World.Intercept = nil
	f.World.RunFor(3 * time.Second)
	require.Equal(t, roleCount+otherCatchUpCount, events["standby is hot"])
	readyCount := 0
	for _, id := range state.DownstreamTasks(f.source) {
		if f.GetTask(id).Standby == standby.Name {
			require.True(t, f.Node(standby.Name).Runner.IsStandbyReady(id), "the standby of task %s is not hot", id)
			readyCount++
		}
	}
	require.GreaterOrEqual(t, readyCount, 2, "hot standbys on the added node")
}
