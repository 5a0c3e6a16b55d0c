package detector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// suspect is a node that is no voter in startFieldFleet.
const suspect = "n020"

func startFieldFleet(t *testing.T) *testFleet { return startFleet(t, 1, 30, 9, fleettest.FieldRadio) }

func TestCrashIsDetectedInSmallClusters(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodeCount, voterCount int }{{2, 1}, {3, 3}, {4, 3}, {5, 5}, {12, 9}} {
		t.Run(fmt.Sprint(size.nodeCount), func(t *testing.T) {
			for seed := range uint64(10) {
				fleet := startFleet(t, seed, size.nodeCount, size.voterCount, fleettest.FieldRadio)
				name := fleettest.FormatName(size.nodeCount - 1)
				fleet.Host(name).Crash()
				require.Greater(t, fleet.waitForVerdicts(500*time.Millisecond, name)[0], minToleratedFade)
				fleet.RunFor(10 * time.Second)
				require.Equal(t, []string{name}, fleet.listFailedNames())
			}
		})
	}
}

func TestFailedObserversDelayVerdictSlightly(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	fleet.Disconnect(append(fleet.listObservers(suspect)[:3], suspect)...)
	fleet.waitForVerdicts(650*time.Millisecond, suspect)
}

func TestFailedDecidersAreReplacedByFurtherVoters(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	fleet.Authority.HasQuorum = false // The failed deciders keep their ranks.
	fleet.Disconnect(append(fleet.listFirstVoters(suspect), suspect)...)
	fleet.waitForVerdicts(1500*time.Millisecond, suspect)
}

func TestAuditDetectsNodeThatFailsWithAllObserversAndItsAuditor(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 60, 15, fleettest.FieldRadio)
	names := append(fleet.listObservers(suspect), suspect, fleet.listFirstVoters(suspect)[0])
	slices.Sort(names)
	names = slices.Compact(names)
	fleet.Disconnect(names...)
	fleet.waitForVerdicts(5*time.Second, names...)
}

func TestAuditDetectsNodeThatFailsBeforeItsFirstHeartbeat(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 30} {
		fleet := startFleet(t, 1, nodeCount, min(nodeCount, 9), fleettest.FieldRadio)
		host := fleet.AddNode()
		host.Crash()
		fleet.waitForVerdicts(4*time.Second, host.Name)
	}
}

func TestNodeWithoutObserversChoosesThemAtItsNextHeartbeat(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 1, 1, fleettest.FieldRadio)
	sender := newHeartbeatSender(fleet.Hosts()[0].Env(), fleet.Authority.State())
	now := sender.env.Clock.Now()
	sender.sendHeartbeat(now, 0)
	require.Empty(t, sender.observers)

	fleet.AddNode()
	sender.isChoiceStale = true
	sender.sendHeartbeat(now+baseHeartbeatInterval, 0)
	require.Len(t, sender.observers, 1)
}

func TestAuditDetectsNodeThatSendsButDoesNotReceive(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n000", suspect} {
		fleet := startFieldFleet(t)
		for _, host := range fleet.Hosts() {
			fleet.Block(host.Name, name)
		}
		fleet.waitForVerdicts(4*time.Second, name)
		fleet.RunFor(10 * time.Second)
		require.Equal(t, []string{name}, fleet.listFailedNames())
	}
}

func TestRestartIsVerdictOnPreviousIncarnation(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	previous := fleet.Host(suspect).Env().Self
	fleet.Authority.ViewDelay = time.Hour // No decider learns of the new join.
	fleet.Host(suspect).Crash()
	fleet.Host(suspect).Start()
	fleet.waitForVerdicts(minToleratedFade, suspect)
	require.Equal(t, previous, fleet.verdicts[0].node.Member)
}

func TestBadLinksEvictNobodyWhileOneDeciderHearsSuspect(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	deciders := fleet.listFirstVoters(suspect)
	for _, name := range append(fleet.listObservers(suspect), deciders[:2]...) {
		if name != deciders[2] {
			fleet.blockBothWays(suspect, name)
		}
	}
	fleet.RunFor(30 * time.Second)
	require.Empty(t, fleet.listFailedNames())
}

func TestOneBadLinkEvictsNobodyOfThreeNodes(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 3, 3, fleettest.FieldRadio)
	fleet.blockBothWays("n000", "n001")
	fleet.RunFor(time.Minute)
	require.Empty(t, fleet.listFailedNames())
}

func TestMinorityAccusesNobodyDuringOrAfterPartition(t *testing.T) {
	t.Parallel()
	minority := []string{"n000", "n001", "n002", "n003", "n010", "n011", "n012", "n013", "n014", "n015", "n016", "n017"}
	for duration := 400 * time.Millisecond; duration < 8*time.Second; duration = duration * 21 / 20 {
		fleet := startFleet(t, uint64(duration), 30, 9, fleettest.FieldRadio)
		fleettest.Partition(fleet.World, minority)
		fleet.RunFor(duration)
		fleet.Heal()
		fleet.RunFor(5 * time.Second)
		require.Subset(t, minority, fleet.listFailedNames(), "partition of %v", duration)
	}
}

func TestResumedNodesAccuseNobody(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	for _, duration := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second} {
		for _, host := range fleet.Hosts() {
			host.Pause()
			fleet.After(duration+fleet.DrawDuration(100*time.Millisecond), host.Resume)
		}
		fleet.RunFor(duration + 5*time.Second)
	}
	require.Empty(t, fleet.listFailedNames())

	fleet.Host("n000").Pause()
	fleet.RunFor(3 * time.Second)
	fleet.Host("n000").Resume()
	fleet.RunFor(5 * time.Second)
	require.Equal(t, []string{"n000"}, fleet.listFailedNames())
}

func TestTimeoutAdaptsToFadesThatRoundTripTimeDoesNotPredict(t *testing.T) {
	t.Parallel()
	radio := fleettest.FieldRadio
	radio.MaxFade, radio.MeanFadeInterval = 600*time.Millisecond, 30*time.Second
	fleet := startFleet(t, 1, 30, 9, radio)
	initialFollowerTimeout := fleet.detectors[suspect].FollowerTimeout()
	fleet.StartFades()
	fleet.RunFor(2 * time.Minute)
	require.NotEmpty(t, fleet.verdicts)

	fleet.verdicts, fleet.FadeCount = nil, 0
	fleet.RunFor(5 * time.Minute)
	t.Logf("%d false verdicts in %d fades; timeout %v", len(fleet.verdicts), fleet.FadeCount, fleet.getLongestTimeout())
	require.Less(t, len(fleet.verdicts), fleet.FadeCount/50)
	require.Less(t, initialFollowerTimeout, radio.MaxFade)
	require.Greater(t, fleet.detectors[suspect].FollowerTimeout(), radio.MaxFade)
}

func TestOutagesThatEndDoNotInflateTimeout(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	fleet.runOutage(550*time.Millisecond, 2*time.Second, "n010", "n011", "n012", "n013", "n014", "n015")
	for range 20 { // One silence in six is as long as a long fade.
		for range 5 {
			fleet.runOutage(250*time.Millisecond, 500*time.Millisecond, fleet.DrawNames(1)...)
		}
		fleet.runOutage(time.Second+fleet.DrawDuration(time.Second), 2*time.Second, fleet.DrawNames(1)...)
		require.Less(t, fleet.getLongestTimeout(), 350*time.Millisecond)
	}

	fleet = startFieldFleet(t)
	for range 20 {
		fleet.runOutage(4*time.Second+fleet.DrawDuration(time.Second), 2*time.Second, fleet.DrawNames(1)...)
	}
	require.Less(t, fleet.getLongestTimeout(), 350*time.Millisecond)

	fleet = startFieldFleet(t)
	for range 10 {
		fleet.runOutage(550*time.Millisecond, 2*time.Second, suspect)
	}
	require.Less(t, fleet.getLongestTimeout(), 350*time.Millisecond)
}

func TestNoticesReachDependentsAndExpire(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	const upstream, standby, downstream, followed, unrelated = "n010", "n011", "n012", "n013", "n014"
	assignStage := func(stageIndex int, owner, standby string) controlstate.Operation {
		return controlstate.Assign{Task: ident.NewTaskID(1, stageIndex, 0), Owner: fleet.Host(owner).Env().Self, Standby: standby}
	}
	fleet.Authority.Apply(
		controlstate.CreatePipeline{ID: 1, Spec: &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{
			{Name: "a"}, {Name: "b", Inputs: []string{"a"}}, {Name: "c", Inputs: []string{"b"}}, {Name: "d"},
		}}},
		assignStage(0, upstream, ""), assignStage(1, suspect, standby), assignStage(2, downstream, ""), assignStage(3, followed, suspect),
	)
	fleet.RunFor(time.Second)
	fleet.Authority.HasQuorum = false // Only notices can change the health.
	events := map[string][]Health{}
	for _, name := range []string{upstream, standby, downstream, followed, unrelated} {
		fleet.detectors[name].Watch(func(subject string, health Health) {
			require.Equal(t, suspect, subject)
			events[name] = append(events[name], health)
		})
	}

	fleet.Isolate(suspect)
	fleet.RunFor(280 * time.Millisecond)
	fleet.Rejoin(suspect)
	fleet.RunFor(time.Second)
	require.Equal(t, map[string][]Health{standby: {Suspected, Alive}, upstream: {Suspected, Alive}}, events)

	clear(events)
	fleet.Isolate(suspect)
	fleet.RunFor(500 * time.Millisecond)
	require.Equal(t, map[string][]Health{standby: {Suspected, Failed}, upstream: {Suspected, Failed}, downstream: {Failed}, followed: {Failed}}, events)

	fleet.Isolate(upstream)
	fleet.RunFor(noticeLifetime + 100*time.Millisecond)
	require.Equal(t, Alive, fleet.detectors[upstream].Health(suspect))
}

func TestNoticeAboutEarlierJoinIsIgnored(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	node, _ := fleet.Authority.State().Node(suspect)
	notice := &detectorpb.Notice{Member: node.Member.Encode(), JoinCount: node.JoinCount, Health: uint32(Failed)}
	detector := fleet.detectors["n010"]
	detector.health.handleNotice(notice)
	require.Equal(t, Failed, detector.Health(suspect))

	fleet.Authority.Apply(controlstate.Join{Node: controlstate.Node{Member: node.Member}})
	fleet.RunFor(100 * time.Millisecond)
	require.Equal(t, Alive, detector.Health(suspect))
	detector.health.handleNotice(notice)
	require.Equal(t, Alive, detector.Health(suspect))
}

func TestMalformedMessagesCauseNoVerdict(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	member := fleet.Host(suspect).Env().Self.Encode()
	for _, envelope := range []*detectorpb.Envelope{
		{},
		{Message: &detectorpb.Envelope_Heartbeat{Heartbeat: &detectorpb.Heartbeat{ObserverCount: 1<<32 - 1}}},
		{Message: &detectorpb.Envelope_Report{Report: &detectorpb.Report{}}},
		{Message: &detectorpb.Envelope_Report{Report: &detectorpb.Report{Suspect: member, SilenceMs: 1<<32 - 1, ObserverCount: 1<<32 - 1}}},
		{Message: &detectorpb.Envelope_Refutation{Refutation: &detectorpb.Refutation{}}},
		{Message: &detectorpb.Envelope_Probe{Probe: &detectorpb.Probe{LearnedTimeoutMs: 1<<32 - 1}}},
		{Message: &detectorpb.Envelope_ProbeReply{ProbeReply: &detectorpb.ProbeReply{}}},
		{Message: &detectorpb.Envelope_Notice{Notice: &detectorpb.Notice{Member: member, JoinCount: 1, Health: 258}}},
	} {
		sendDatagram(fleet.Host("n010").Env(), envelope, "n000")
	}
	fleet.RunFor(time.Second)
	require.Equal(t, Alive, fleet.detectors["n000"].Health(suspect))
	fleet.RunFor(5 * time.Second)
	require.Empty(t, fleet.listFailedNames())
}

func TestIdleTrafficPerNodeIsIndependentOfClusterSize(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{20, 200} {
		fleet := startFleet(t, 1, nodeCount, 15, fleettest.FieldRadio)
		startCount := fleet.Traffic().MessageCount
		fleet.RunFor(10 * time.Second)
		require.Less(t, (fleet.Traffic().MessageCount-startCount)/10/int64(nodeCount), int64(55), "messages per node and second")
	}
}

func TestSameSeedGivesSameTraffic(t *testing.T) {
	t.Parallel()
	computeDigest := func() uint64 {
		fleet := startFieldFleet(t)
		fleet.StartFades()
		fleet.measureDetection(5)
		return fleet.Traffic().Digest
	}
	require.Equal(t, computeDigest(), computeDigest())
}

func TestTimeoutReturnsToBaselineAfterAnEpisodeOfStalls(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	for index := range 60 {
		fleet.runOutage(500*time.Millisecond+time.Duration(index)*5*time.Millisecond, 500*time.Millisecond, fleet.DrawNames(1)...)
	}
	require.Greater(t, fleet.getLongestTimeout(), 800*time.Millisecond)

	for range 400 {
		fleet.runOutage(250*time.Millisecond, 500*time.Millisecond, fleet.DrawNames(1)...)
	}
	require.Less(t, fleet.getLongestTimeout(), 400*time.Millisecond)
}

func TestMinorityOfVotersDoesNotRaiseTheTimeoutOfTheOthers(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	for index := range 3 {
		timing := fleet.detectors[fleettest.FormatName(index)].timing
		for offset := range 7 {
			name := fleettest.FormatName(10 + offset)
			timing.samples = append(timing.samples, silenceSample{name: name, duration: time.Second, endedAt: fleet.Now()})
		}
	}
	for range 100 {
		fleet.RunFor(100 * time.Millisecond)
		require.Less(t, fleet.detectors["n008"].timing.getTimeout(), 350*time.Millisecond)
	}
	require.Equal(t, 1250*time.Millisecond, fleet.detectors["n000"].timing.getTimeout())
}

func TestFleetThatLacksCPUTimeEvictsNobodyAndThenDetectsQuickly(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	for round := range 20 {
		for index, host := range fleet.Hosts() {
			duration := 200 * time.Millisecond
			if round >= 2 && index == round {
				duration *= 4
			}
			start := fleet.DrawDuration(time.Second)
			fleet.After(start, host.Pause)
			fleet.After(start+duration, host.Resume)
		}
		fleet.RunFor(2 * time.Second)
	}
	require.Empty(t, fleet.listFailedNames())

	fleet.StartFades()
	fleet.RunFor(maxSampleAge + maxAdvertisementAge)
	fleet.Disconnect(suspect)
	fleet.waitForVerdicts(500*time.Millisecond, suspect)
}
