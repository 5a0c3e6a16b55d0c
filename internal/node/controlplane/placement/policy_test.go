package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

var producerTask, consumerTask = ident.NewTaskID(1, 0, 0), ident.NewTaskID(1, 1, 0)

// testCluster is the control plane, detector and network of node 0. Node i is in zone i modulo the zone count.
type testCluster struct {
	platform.Network
	state     *controlstate.State
	listener  func(controlstate.Change)
	health    map[string]detector.Health
	connected []ident.Member
	policy    *Policy
}

func newMember(index int) ident.Member {
	return ident.Member{Name: fmt.Sprintf("n%03d", index), Disk: 1}
}

func listMembers(indexes ...int) []ident.Member {
	var members []ident.Member
	for _, index := range indexes {
		members = append(members, newMember(index))
	}
	return members
}

func newJoin(index, zoneCount int) controlstate.Join {
	return controlstate.Join{Node: controlstate.Node{Member: newMember(index), Zone: fmt.Sprint(index % zoneCount)}}
}

func newTestCluster(nodeCount, zoneCount int) *testCluster {
	c := &testCluster{state: controlstate.NewState(), health: map[string]detector.Health{}}
	c.policy = New(platform.Env{Self: newMember(0), Network: c}, c, c)
	for index := range nodeCount {
		c.applyOperation(newJoin(index, zoneCount))
	}
	c.applyOperation(controlstate.CreatePipeline{ID: 1, Spec: &furrowv1.PipelineSpec{
		Name: "p", Stages: []*furrowv1.StageSpec{{Name: "a"}, {Name: "b", Inputs: []string{"a"}}},
	}})
	return c
}

func (c *testCluster) State() *controlstate.State               { return c.state }
func (c *testCluster) Watch(listener func(controlstate.Change)) { c.listener = listener }
func (c *testCluster) Health(name string) detector.Health       { return c.health[name] }

func (c *testCluster) HasSession(name string) bool {
	return slices.ContainsFunc(c.connected, func(member ident.Member) bool { return member.Name == name })
}

func (c *testCluster) applyOperation(operation controlstate.Operation) {
	results, change := c.state.Apply(operation)
	if results[0] != nil {
		panic(results[0])
	}
	c.listener(change)
}

func (c *testCluster) assignTask(id ident.TaskID, ownerIndex, standbyIndex int) {
	task, _ := c.state.Task(id)
	c.applyOperation(controlstate.Assign{Task: id, Epoch: task.Epoch, Owner: newMember(ownerIndex), Standby: newMember(standbyIndex).Name})
}

func (c *testCluster) markDown(member ident.Member) {
	c.applyOperation(controlstate.MarkDown{Member: member, JoinCount: 1})
}

func (c *testCluster) restartNode(member ident.Member) ident.Member {
	node, _ := c.state.Node(member.Name)
	member.Incarnation++
	c.applyOperation(controlstate.Join{Node: controlstate.Node{Member: member, Zone: node.Zone}})
	return member
}

func (c *testCluster) countZones(members ...ident.Member) int {
	zones := map[string]bool{}
	for _, member := range members {
		node, _ := c.state.Node(member.Name)
		zones[node.Zone] = true
	}
	return len(zones)
}

func newAssignedCluster(nodeCount int) *testCluster {
	c := newTestCluster(nodeCount, 5)
	c.assignTask(producerTask, 0, 1)
	c.assignTask(consumerTask, 2, 3)
	return c
}

func TestFollowersAreStandbyAndConsumerOwner(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	require.Equal(t, listMembers(1, 2), c.policy.RankFollowers(producerTask, nil, nil))
	require.Equal(t, listMembers(1, 2), c.policy.RankFollowers(producerTask, listMembers(8, 9), nil))
}

func TestSuspicionKeepsFollowerButAddsNone(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	c.health["n001"] = detector.Suspected
	require.Equal(t, listMembers(1, 2), c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
	require.Equal(t, listMembers(2, 9), c.policy.RankFollowers(producerTask, listMembers(9, 2), nil))
}

func TestFailedConsumerIsReplacedByItsStandby(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	c.health["n002"] = detector.Failed
	require.Equal(t, listMembers(1, 3), c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
}

func TestExcludedFollowerIsReplacedByConnectedNodeInThirdZone(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	c.connected = listMembers(5, 7, 14)
	isExcluded := func(member ident.Member) bool { return member == newMember(1) }
	require.Equal(t, listMembers(2, 14), c.policy.RankFollowers(producerTask, listMembers(1, 2), isExcluded))
	c.connected = listMembers(19)
	require.Equal(t, listMembers(2, 14), c.policy.RankFollowers(producerTask, listMembers(2, 14), isExcluded))
}

func TestReplicasShareOneZoneOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{1, 2} {
		c := newTestCluster(10, zoneCount)
		c.assignTask(producerTask, 0, 2)
		c.assignTask(consumerTask, 4, 6)
		followers := c.policy.RankFollowers(producerTask, listMembers(2, 4), nil)
		require.Equal(t, zoneCount, c.countZones(followers...))
		require.Equal(t, followers, c.policy.RankFollowers(producerTask, followers, nil))
	}
}

func TestDrainingFollowerStaysOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(3)
	c.applyOperation(controlstate.Drain{Member: newMember(1)})
	require.Equal(t, listMembers(2, 1), c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
	c.applyOperation(newJoin(5, 5))
	require.Equal(t, listMembers(2, 5), c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
}

func TestRestartedFollowerIsNamedByItsNewIncarnation(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(3)
	c.markDown(newMember(1))
	require.Equal(t, listMembers(2), c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
	restarted := c.restartNode(newMember(1))
	require.Equal(t, []ident.Member{restarted, newMember(2)}, c.policy.RankFollowers(producerTask, listMembers(1, 2), nil))
}

func TestWitnessesAreSpreadAndStableUntilTwoAreStale(t *testing.T) {
	t.Parallel()
	c := newTestCluster(30, 12)
	voters := listMembers(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 18, 19, 20, 21, 22, 23)
	c.state.Reconfigure(voters)
	c.assignTask(producerTask, 0, 1)
	witnesses := c.recordWitnesses(producerTask)
	require.Len(t, witnesses, 11)
	require.Contains(t, witnesses, newMember(0), "the owner")
	require.GreaterOrEqual(t, c.countZones(witnesses...), 10)
	require.Greater(t, len(slices.DeleteFunc(slices.Clone(witnesses), func(m ident.Member) bool { return slices.Contains(voters, m) })), 5)

	c.markDown(witnesses[0])
	c.applyOperation(newJoin(30, 12))
	require.Equal(t, witnesses, c.recordWitnesses(producerTask))
	c.restartNode(witnesses[1])
	require.Len(t, c.recordWitnesses(producerTask), 11)
	require.NotContains(t, c.recordWitnesses(producerTask), witnesses[0])
	require.NotContains(t, c.recordWitnesses(producerTask), witnesses[1])
}

func TestWitnessesOfSmallClusterGrowAndNeverShrinkBelowThree(t *testing.T) {
	t.Parallel()
	c := newTestCluster(3, 3)
	require.Equal(t, listMembers(0, 1, 2), c.recordWitnesses(producerTask))
	c.applyOperation(newJoin(3, 3))
	require.Equal(t, listMembers(0, 1, 2, 3), c.recordWitnesses(producerTask))
	c.markDown(newMember(2))
	require.Equal(t, listMembers(0, 1, 3), c.recordWitnesses(producerTask))
	c.markDown(newMember(3))
	require.Equal(t, listMembers(0, 1, 3), c.recordWitnesses(producerTask))
}

func TestFailoverPrefersStandbyThenLikelyReplicas(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	restarted := c.restartNode(newMember(0))
	task, _ := c.state.Task(producerTask)
	conditions := map[string]Condition{}
	chooseOwner := func() ident.Member {
		return NewPlanner(c.state, func(name string) Condition { return conditions[name] }).ChooseOwner(task).Member
	}
	for _, expected := range append(listMembers(1, 2), restarted) {
		require.Equal(t, expected, chooseOwner())
		conditions[expected.Name] = Failed
	}
	require.NotContains(t, conditions, chooseOwner().Name)
}

func TestRestartedOwnerKeepsItsTaskAfterAFleetRestart(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	restarted := c.restartNode(newMember(0))
	record, _ := c.state.Task(producerTask)
	task := *record
	task.Witnesses.Members = listMembers(5, 6, 7)
	c.restartNode(newMember(5))
	c.restartNode(newMember(6))
	require.Equal(t, restarted, NewPlanner(c.state, func(string) Condition { return Stable }).ChooseOwner(&task).Member)
}

func TestRestartedOwnerKeepsItsTaskWhileItsWitnessesHaveNotRejoined(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	restarted := c.restartNode(newMember(0))
	record, _ := c.state.Task(producerTask)
	task := *record
	task.Witnesses.Members = listMembers(5, 6, 7)
	getCondition := func(name string) Condition {
		if name == newMember(5).Name || name == newMember(6).Name {
			return Suspected
		}
		return Stable
	}
	require.Equal(t, restarted, NewPlanner(c.state, getCondition).ChooseOwner(&task).Member)
}

func BenchmarkRankFollowers(b *testing.B) {
	c, current := newAssignedCluster(600), listMembers(1, 2)
	for b.Loop() {
		c.policy.RankFollowers(producerTask, current, nil)
	}
}

func TestOverloadedSubstituteIsReplaced(t *testing.T) {
	t.Parallel()
	c := newAssignedCluster(20)
	c.assignTask(consumerTask, 0, 1)
	c.connected = listMembers(8, 9)
	require.Equal(t, listMembers(1, 8), c.policy.RankFollowers(consumerTask, listMembers(1, 8), nil))

	const taskCount = 40
	c.applyOperation(controlstate.CreatePipeline{ID: 2, Spec: &furrowv1.PipelineSpec{
		Name: "q", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: taskCount}},
	}})
	for partition := range taskCount {
		c.assignTask(ident.NewTaskID(2, 0, partition), 8, 1)
	}
	followers := c.policy.RankFollowers(consumerTask, listMembers(1, 8), nil)
	require.Equal(t, newMember(1), followers[0], "the standby stays")
	require.NotEqual(t, newMember(8), followers[1])

	c.applyOperation(controlstate.CreatePipeline{ID: 3, Spec: &furrowv1.PipelineSpec{
		Name: "r", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: 10 * taskCount}},
	}})
	for partition := range 10 * taskCount {
		c.assignTask(ident.NewTaskID(3, 0, partition), 10+partition%10, 1)
	}
	require.Equal(t, listMembers(1, 8), c.policy.RankFollowers(consumerTask, listMembers(1, 8), nil), "its load is now usual")
}
