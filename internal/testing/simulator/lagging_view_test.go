package simulator_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// freezeViews keeps all commands from the named nodes, until World.Intercept is reset.
func (c *chain) freezeViews(names ...string) {
	services := []platform.Service{platform.ServiceControl, platform.ServiceConsensus, platform.ServiceRelay}
	c.World.Intercept = func(packet sim.Packet) bool {
		return !slices.Contains(names, packet.To) || !slices.Contains(services, packet.Service)
	}
}

func TestOwnerReportsADrainThatItHasNotSeen(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 7)
	owner := c.getOwner(c.source)
	drained := c.Node(excludeNames(c.listNodes(), owner)[0])
	listUndrainedNodes := func() (names []string) {
		require.NoError(t, c.Await(func(done func(error)) {
			drained.Query.CollectReports([]string{owner}, &querypb.Request{ReplicaNodes: []string{drained.Env.Self.Name}}, func(reports map[string]*querypb.Report) {
				names = reports[owner].GetUndrainedNodes()
				done(nil)
			})
		}))
		return names
	}
	c.freezeViews(owner)
	require.NoError(t, c.Execute(drained, controlstate.Drain{Member: drained.Env.Self}))
	require.Equal(t, []string{drained.Env.Self.Name}, listUndrainedNodes())
	c.World.Intercept = nil
	c.World.RunFor(3 * time.Second)
	require.Empty(t, listUndrainedNodes())
}

func TestTaskResumesWhenAnUndoneUpdateIsRepeated(t *testing.T) {
	t.Parallel()
	c := startCountingChain(t, 1)
	owner := c.getOwner(c.sink)
	survivors := excludeNames(c.GetTaskStatus(c.sink).Replicas, owner)
	survivors = append(survivors, excludeNames(append(c.GetTaskStatus(c.source).Replicas, c.listNodes()...), owner, survivors[0], survivors[1])[0])
	update := controlstate.UpdatePipeline{ID: c.pipeline.ID, Revision: 1, Spec: proto.CloneOf(c.pipeline.Spec)}
	update.Spec.Stages[1].Config = map[string]string{"version": "2"}
	c.freezeViews(survivors...)
	require.NoError(t, c.Execute(c.Node(owner), update))
	c.publishAndFlush("updated", 5, 0)
	c.World.RunFor(time.Second)
	c.crashNodes(excludeNames(c.listNodes(), survivors...)...)
	c.World.Intercept = nil
	c.forceRecovery()
	c.World.RunFor(time.Minute)
	require.Contains(t, c.GetTaskStatus(c.sink).Reason, "repeat")

	require.NoError(t, c.Execute(c.Node(survivors[0]), update))
	c.publishAndFlush("after", 5, 0)
	c.requireCounts()
}

// Each further request id is another command, which the tree has to deliver to every node.
func TestOwnerWithALaggingViewKeepsTheIDsOfItsReports(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 20)
	learner := excludeNames(c.listNodes(), listNames(c.DrawActiveNode().Control.State().Voters())...)[0]
	c.moveTasksTo(learner)
	kindsByRequestID := map[uint64]string{}
	c.World.Intercept = func(packet sim.Packet) bool {
		var envelope controlpb.Envelope
		if packet.Service != platform.ServiceControl || envelope.UnmarshalVT(packet.Payload) != nil {
			return true
		}
		if forward := envelope.GetForward(); forward != nil && packet.From.Name == learner {
			kindsByRequestID[forward.GetRequest().GetId()] = fmt.Sprintf("%T", forward.GetRequest().GetOperations()[0].GetKind())
		}
		return packet.To != learner || envelope.GetEntries() == nil && envelope.GetCompressedEntries() == nil
	}
	c.publish(2000, 4000)
	kinds := slices.Sorted(maps.Values(kindsByRequestID))
	require.NotEmpty(t, kinds)
	require.Equal(t, slices.Compact(slices.Clone(kinds)), kinds)
}
