package degradation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

type losslessDetector struct {
	state        *controlstate.State
	drainEndTime time.Duration
	clock        platform.Clock
}

func (d losslessDetector) FollowerTimeout() time.Duration { return d.state.FadeTimeout() }
func (d losslessDetector) IsDrainingRouteFailure() bool   { return d.clock.Now() < d.drainEndTime }
func (losslessDetector) GetRecentLossRate() float64       { return 0 }

// startMonitors runs six nodes until they know their peers. Until drainEndTime, they drain the backlog of a route failure.
func startMonitors(drainEndTime time.Duration) (world *sim.World, authority *controltest.Authority, members []ident.Member, monitors []*Monitor) {
	world, authority = sim.NewWorld(1), controltest.NewAuthority()
	for index := range 6 {
		world.AddHost(fmt.Sprint("node", index), func(env platform.Env) {
			members = append(members, env.Self)
			disk := NewTimedStore(env)
			control := authority.Join(env, controlstate.Node{Member: env.Self})
			monitors = append(monitors, New(env, control, losslessDetector{control.State(), drainEndTime, env.Clock}, disk))
			var write func()
			write = func() { disk.probe(func() { env.Clock.AfterFunc(sampleInterval, write) }) }
			write()
		}).Start()
	}
	authority.SetVoters(members)
	world.RunFor(3 * time.Second)
	return world, authority, members, monitors
}

// On a fast network, a node learns that it is Down and joins again between two of its samples.
func TestRejoinedNodeIsNotDegradedForItsOutage(t *testing.T) {
	for outage := 3 * time.Second; outage < 5*time.Second; outage += sampleInterval {
		world, authority, members, _ := startMonitors(0)
		isolated, _ := authority.State().Node(members[0].Name)
		world.Intercept = func(packet sim.Packet) bool {
			return packet.From != isolated.Member && packet.To != isolated.Member.Name
		}
		world.RunFor(outage)
		world.Intercept = nil
		rejoined := *isolated
		rejoined.JoinCount++
		results := authority.Apply(controlstate.MarkDown{Member: isolated.Member, JoinCount: isolated.JoinCount}, controlstate.Join{Node: rejoined})
		require.Equal(t, []error{nil, nil}, results)
		require.False(t, world.RunUntil(3*time.Second, func() bool { return authority.State().IsDegraded(isolated.Member.Name) }), "outage of %v", outage)
	}
}

func TestDiskIsDegradedOnlyForALastingStall(t *testing.T) {
	t.Parallel()
	world, authority, members, _ := startMonitors(0)
	host := world.Host(members[0].Name)
	isDegraded := func() bool { return authority.State().IsDegraded(host.Name) }
	usualDelay := host.SyncDelay
	for range 10 {
		host.SyncDelay = 800 * time.Millisecond
		require.False(t, world.RunUntil(time.Second, isDegraded))
		host.SyncDelay = usualDelay
		require.False(t, world.RunUntil(4*time.Second, isDegraded))
	}
	host.SyncDelay = time.Minute
	require.True(t, world.RunUntil(hungSyncDuration+time.Second, isDegraded))
}

func TestLongFadesDegradeNoNodeAndSlowTheEchoes(t *testing.T) {
	t.Parallel()
	world, authority, members, _ := startMonitors(0)
	world.Link.RetransmitFor = 5 * time.Second
	authority.Apply(controlstate.SetFadeTimeout{Timeout: 2300 * time.Millisecond})
	world.RunFor(time.Second)
	startCount := world.Traffic().MessageCount
	world.RunFor(10 * time.Second)
	require.LessOrEqual(t, world.Traffic().MessageCount-startCount, int64(12*len(members)))

	for _, member := range members {
		isDegraded := func() bool { return authority.State().IsDegraded(member.Name) }
		world.Isolate(member.Name)
		world.RunFor(2 * time.Second)
		world.Heal()
		require.False(t, world.RunUntil(10*time.Second, isDegraded), member.Name)
	}
}

func TestLaggingNodeKeepsItsTasksAndClientsWhileARouteFailureDrains(t *testing.T) {
	t.Parallel()
	const drainEndTime = 15 * time.Second
	world, authority, members, monitors := startMonitors(drainEndTime)
	world.Intercept = func(packet sim.Packet) bool { return packet.From != members[0] || packet.Class != platform.ClassData }
	isDegraded := func() bool { return authority.State().IsDegraded(members[0].Name) }
	world.RunFor(3 * time.Second)
	require.False(t, world.RunUntil(drainEndTime-world.Now(), func() bool { return isDegraded() || monitors[0].IsOutvoted() }))
	require.True(t, world.RunUntil(3*time.Second, isDegraded))
}

func TestOverloadedFleetDegradesNoNodeUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	world, authority, members, monitors := startMonitors(0)
	setBacklogs := func(backlog time.Duration) {
		for _, host := range world.Hosts() {
			host.ReportedBacklog = backlog
		}
	}
	setBacklogs(time.Second)
	world.Intercept = func(packet sim.Packet) bool { return packet.From != members[0] || packet.Class != platform.ClassData }
	isDegraded := func() bool { return authority.State().IsDegraded(members[0].Name) }
	require.False(t, world.RunUntil(20*time.Second, func() bool { return isDegraded() || monitors[0].IsOutvoted() }))
	setBacklogs(0)
	require.True(t, world.RunUntil(3*time.Second, isDegraded))
}
