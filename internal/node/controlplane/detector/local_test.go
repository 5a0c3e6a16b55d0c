package detector

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// assignTasks gives each of owners a task for each of the next standbyCount of owners, which is its standby.
func (f *testFleet) assignTasks(standbyCount int, owners ...*sim.Host) {
	stage := &furrowv1.StageSpec{Name: "a", Parallelism: uint32(standbyCount)}
	for index, owner := range owners {
		id := ident.PipelineID(index + 1)
		operations := []controlstate.Operation{
			controlstate.CreatePipeline{ID: id, Spec: &furrowv1.PipelineSpec{Name: owner.Name, Stages: []*furrowv1.StageSpec{stage}}},
		}
		for partition := range standbyCount {
			standby := owners[(index+1+partition)%len(owners)].Name
			operations = append(operations, controlstate.Assign{Task: ident.NewTaskID(id, 0, partition), Owner: owner.Env().Self, Standby: standby})
		}
		for _, err := range f.Authority.Apply(operations...) {
			require.NoError(f.t, err)
		}
	}
	f.RunFor(time.Second)
}

// recordLocalVerdicts returns the list to which the first local verdict on each silence is added.
func (f *testFleet) recordLocalVerdicts() *[]recordedVerdict {
	var verdicts []recordedVerdict
	for _, host := range f.Hosts() {
		detector := f.detectors[host.Name]
		detector.WatchLocalVerdicts(func(name string) {
			node, _ := detector.local.state.Node(name)
			if !slices.ContainsFunc(verdicts, func(v recordedVerdict) bool { return isSameJoin(v.node, node) && f.Now()-v.time < time.Second }) {
				verdicts = append(verdicts, recordedVerdict{node: node, time: f.Now()})
			}
		})
	}
	return &verdicts
}

// startStandbyFleet gives tasks to the nodes that are no voters.
func startStandbyFleet(t *testing.T, seed uint64) *testFleet {
	fleet := startFleet(t, seed, 30, 9, fleettest.FieldRadio)
	fleet.assignTasks(4, fleet.Hosts()[9:]...)
	return fleet
}

func (f *testFleet) listLocalDeciders(name string) []string {
	return listLocalDeciders(f.Authority.State(), f.Host(name).Env().Self)
}

func TestStandbysReachVerdictsWithoutVoters(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	fleet.Intercept = func(packet sim.Packet) bool {
		return packet.To >= "n009" || packet.Payload[0] == platform.Encode(newHeartbeat(1, 0))[0]
	}
	fleet.Disconnect(suspect)
	fleet.RunFor(minToleratedFade)
	for _, name := range fleet.listLocalDeciders(suspect) {
		require.Equal(t, Suspected, fleet.detectors[name].Health(suspect), name)
	}
	fleet.RunFor(120 * time.Millisecond)
	for _, name := range fleet.listLocalDeciders(suspect) {
		require.Equal(t, Failed, fleet.detectors[name].Health(suspect), name)
	}

	fleet.Reconnect(suspect)
	fleet.RunFor(150 * time.Millisecond)
	for _, name := range fleet.listLocalDeciders(suspect) {
		require.Equal(t, Alive, fleet.detectors[name].Health(suspect), name)
	}
	require.Empty(t, fleet.verdicts)
}

func TestVotersStillMarkSuspectWithStandbysDown(t *testing.T) {
	t.Parallel()
	fleet := startFieldFleet(t)
	fleet.assignTasks(16, fleet.Hosts()...) // The first voter for the suspect may be one of its standbys.
	for _, name := range []string{suspect, "n025", "n029"} {
		for _, detector := range fleet.detectors {
			detector.WatchVerdicts(func(verdict Verdict) {
				require.True(t, !verdict.IsDuplicate || fleet.verdicts[len(fleet.verdicts)-1].time < fleet.Now(), "a local verdict delays that of a voter")
			})
		}
		fleet.Disconnect(name)
		fleet.waitForVerdicts(520*time.Millisecond, name)
		fleet.RunFor(2 * time.Second)
	}
}

func TestNoLocalVerdictWhileOneObserverHearsSuspect(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	verdicts, observer := fleet.recordLocalVerdicts(), fleet.listObservers(suspect)[0]
	for _, host := range fleet.Hosts() {
		if host.Name != observer {
			fleet.blockBothWays(suspect, host.Name)
		}
	}
	fleet.RunFor(2 * time.Second)
	require.False(t, slices.ContainsFunc(*verdicts, func(v recordedVerdict) bool { return v.node.Member.Name == suspect }))
}

func TestNoLocalVerdictOnAMeshWithoutAnAccuserInTheCell(t *testing.T) {
	t.Parallel()
	fleet := startZonedFleet(t, 1, 30, 30, 9, fleettest.FieldRadio)
	fleet.recordSurveys(4)
	fleet.assignTasks(4, fleet.Hosts()[9:]...)
	require.True(t, fleet.Authority.State().HasGeography())
	verdicts := fleet.recordLocalVerdicts()
	fleet.Disconnect(suspect)
	fleet.waitForVerdicts(time.Second, suspect)
	require.Empty(t, *verdicts)
}

func TestStandbyThatIsCutOffReachesNoVerdict(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	standby := fleet.listLocalDeciders(suspect)[0]
	fleet.detectors[standby].WatchLocalVerdicts(func(name string) { t.Errorf("verdict on %s", name) })
	fleet.Disconnect(suspect)
	fleet.RunFor(290 * time.Millisecond)
	require.Equal(t, Suspected, fleet.detectors[standby].Health(suspect))
	fleet.Isolate(standby)
	fleet.Reconnect(suspect)
	fleet.RunFor(time.Second)
	require.Equal(t, Alive, fleet.detectors[standby].Health(suspect))
}

func TestQueueOnTheDownlinkOfAStandbyCausesNoVerdict(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	standby, verdicts, queueDelay := fleet.listLocalDeciders(suspect)[0], fleet.recordLocalVerdicts(), time.Duration(0)
	fleet.Intercept = func(packet sim.Packet) bool {
		var envelope detectorpb.Envelope
		if packet.To != standby || packet.From.Name == standby || queueDelay == 0 || envelope.UnmarshalVT(packet.Payload) != nil {
			return true
		}
		fleet.Host(standby).Env().Clock.AfterFunc(fleettest.FieldRadio.Link.Delay+queueDelay, func() { fleet.detectors[standby].handleMessage(packet.From, &envelope) })
		return false
	}
	fleet.Link.Loss = 0 // The loss of the last heartbeat would lengthen the silence beyond the timeout.
	for range 40 {
		fleet.After(250*time.Millisecond+fleet.DrawDuration(40*time.Millisecond), func() { queueDelay = 90 * time.Millisecond }) // Its prefetch has started.
		fleet.runOutage(290*time.Millisecond, time.Second+fleet.DrawDuration(baseHeartbeatInterval), suspect)
		queueDelay = 0
	}
	require.Empty(t, *verdicts)
}

func TestStandbysReachVerdictsWithoutOneLostObserver(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	deciders := fleet.listLocalDeciders(suspect)
	observers := slices.DeleteFunc(fleet.listObservers(suspect), func(name string) bool { return slices.Contains(deciders, name) })
	verdicts := fleet.recordLocalVerdicts()
	fleet.Disconnect(suspect, observers[0])
	fleet.RunFor(440 * time.Millisecond)
	require.True(t, slices.ContainsFunc(*verdicts, func(v recordedVerdict) bool { return v.node.Member.Name == suspect }))
}

func TestStandbyKeepsItsSuspicionDuringItsOwnFade(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	standby := fleet.listLocalDeciders(suspect)[0]
	fleet.Disconnect(suspect)
	fleet.RunFor(290 * time.Millisecond)
	require.Equal(t, Suspected, fleet.detectors[standby].Health(suspect))
	fleet.detectors[standby].Watch(func(name string, health Health) { require.False(t, name == suspect && health == Alive) })
	fleet.runOutage(280*time.Millisecond, time.Second, standby)
	require.Equal(t, Failed, fleet.detectors[standby].Health(suspect))
}

func TestMessagesOfLocalDecidersEndSoonWithoutAQuorum(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	fleet.Authority.HasQuorum = false
	fleet.Disconnect(suspect, fleet.listObservers(suspect)[0])
	fleet.RunFor(700 * time.Millisecond)
	fleet.Intercept = func(packet sim.Packet) bool {
		var envelope detectorpb.Envelope
		require.NoError(t, envelope.UnmarshalVT(packet.Payload))
		require.False(t, envelope.GetProbe().GetIsLocal() || envelope.GetReport().GetRole() >= detectorpb.Role_ROLE_LOCAL, "%v", &envelope)
		return true
	}
	fleet.RunFor(time.Second)
}

func TestMostFadesReachNoVoter(t *testing.T) {
	t.Parallel()
	countVoterMessages := func(standbyCount int) (count int) {
		fleet := startFieldFleet(t)
		if standbyCount > 0 {
			fleet.assignTasks(standbyCount, fleet.Hosts()[9:]...)
		}
		weight := -1 // Subtracts the messages of an equally long period without fades.
		fleet.Intercept = func(packet sim.Packet) bool {
			if packet.To < "n009" || packet.From.Name < "n009" {
				count += weight
			}
			return true
		}
		fleet.RunFor(20 * time.Second)
		weight = 1
		for index := range 20 {
			duration := 100*time.Millisecond + time.Duration(index)*10*time.Millisecond
			fleet.runOutage(duration, time.Second-duration, fleettest.FormatName(10+index))
		}
		return count
	}
	require.Less(t, countVoterMessages(4), countVoterMessages(0)/2)
}
