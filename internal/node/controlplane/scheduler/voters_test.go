package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestCountVoters(t *testing.T) {
	t.Parallel()
	for nodeCount, expected := range map[int]int{0: 1, 1: 1, 2: 1, 3: 3, 4: 4, 6: 5, 8: 7, 9: 9, 32: 9, 33: 11, 44: 13, 45: 15, 600: 15} {
		require.Equal(t, expected, CountVoters(nodeCount), "%d nodes", nodeCount)
	}
}

// Voters disagree about uptimes, so each must accept the choice of another, or they would reconfigure forever.
func TestChooseVotersAcceptsItsOwnResult(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		state, uptimes := controlstate.NewState(), map[string]time.Duration{}
		var members []ident.Member
		for index := range rapid.IntRange(1, 60).Draw(t, "nodeCount") {
			member := ident.Member{Name: fmt.Sprint("n", index), Incarnation: 1}
			members = append(members, member)
			uptimes[member.Name] = time.Duration(rapid.IntRange(0, 60).Draw(t, "uptime")) * time.Second
			state.Apply(controlstate.Join{Node: controlstate.Node{Member: member, Zone: fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "zone"))}})
			switch rapid.IntRange(0, 9).Draw(t, "status") {
			case 8:
				state.Apply(controlstate.Drain{Member: member})
			case 9:
				state.Apply(controlstate.MarkDown{Member: member, JoinCount: 1})
			}
		}
		state.Reconfigure(members[:CountVoters(rapid.IntRange(1, len(members)).Draw(t, "previousNodeCount"))])
		getCondition := func(string) placement.Condition { return placement.Stable }
		voters := chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: func(name string) time.Duration { return uptimes[name] }})
		require.Contains(t, []int{1, 3, 4, 5, 7, 9, 11, 13, 15}, len(voters))
		state.Reconfigure(voters)
		require.Equal(t, voters, chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: func(name string) time.Duration { return uptimes[name] }}))
		require.Equal(t, voters, chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: func(string) time.Duration { return 0 }}))
	})
}

func TestVotersSpreadOverZonesAndAreReplacedAfterFailover(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 48, 5, nil)
	voters, zoneCounts := fleet.state.Voters(), map[string]int{}
	for _, voter := range voters {
		zoneCounts[fleet.getNode(voter.Name).Zone]++
	}
	require.Equal(t, map[string]int{"z0": 3, "z1": 3, "z2": 3, "z3": 3, "z4": 3}, zoneCounts)

	epoch := fleet.state.ConfigEpoch()
	fleet.Disconnect(voters[0].Name, voters[1].Name, voters[2].Name, voters[3].Name)
	fleet.waitUntil(time.Second, func() bool { return !fleet.areAllVotersLive() })
	require.Greater(t, fleet.waitUntil(2*time.Second, fleet.areAllVotersLive), 2*minBackoff)
	require.Equal(t, epoch+1, fleet.state.ConfigEpoch())
	require.Len(t, fleet.state.Voters(), 15)
	require.Subset(t, fleet.state.Voters(), voters[4:])
}

func TestThreeNodesKeepAbsentVoterAndRefreshItAfterRestart(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 3, 3, nil)
	voters := fleet.state.Voters()
	fleet.Host("n001").Crash()
	fleet.RunFor(10 * time.Second)
	require.Equal(t, voters, fleet.state.Voters())
	fleet.Host("n001").Start()
	fleet.waitUntil(500*time.Millisecond, fleet.areAllVotersLive)
	require.Len(t, fleet.state.Voters(), 3)
}

func TestFailedNodeDoesNotReplaceAbsentVoter(t *testing.T) {
	t.Parallel()
	members := []ident.Member{{Name: "n1"}, {Name: "n2"}, {Name: "n3"}, {Name: "n4"}}
	authority := controltest.NewAuthority()
	for _, member := range members {
		require.NoError(t, authority.Apply(controlstate.Join{Node: controlstate.Node{Member: member, Address: member.Name}})[0])
	}
	state := authority.State()
	state.Reconfigure(members[:3])
	absent, _ := state.Node("n3")
	require.NoError(t, authority.Apply(controlstate.MarkDown{Member: absent.Member, JoinCount: absent.JoinCount})[0])

	conditions := map[string]placement.Condition{"n4": placement.Failed}
	getCondition := func(name string) placement.Condition { return conditions[name] }
	getUptime := func(string) time.Duration { return minVoterUptime }
	require.Equal(t, members[:3], chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: getUptime}))
	conditions["n4"] = placement.Flapping
	require.Contains(t, chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: getUptime}), members[3])
}

func TestLabeledNodesBecomeVoters(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 20, 3, func(index int, node *controlstate.Node) {
		if index%3 == 1 {
			node.Labels = map[string]string{"voter": "preferred"}
		}
	})
	fleet.RunFor(minVoterUptime + 2*voterReviewInterval)
	for index := 1; index < 20; index += 3 {
		require.Contains(t, fleet.state.Voters(), fleet.getNode(fmt.Sprintf("n%03d", index)).Member)
	}
}

// All voters restart, and so none has observed how long the tenth node has been up.
func TestNodeThatOutlastsAShutdownBecomesAVoter(t *testing.T) {
	t.Parallel()
	world, state := sim.NewWorld(1), controlstate.NewState()
	joinNodes := func(nodeCount int, incarnation uint64) (members []ident.Member) {
		for index := range nodeCount {
			members = append(members, ident.Member{Name: fmt.Sprint("n", index), Incarnation: incarnation})
			state.Apply(controlstate.Join{Node: controlstate.Node{Member: members[index]}})
		}
		return members
	}
	survivor := joinNodes(10, 1)[9]
	var history *membershipHistory
	world.AddHost("n0", func(env platform.Env) { history = newMembershipHistory(env.Clock, state) }).Start()
	world.RunFor(time.Second)
	state.Reconfigure(joinNodes(9, 2))
	for _, voter := range state.Voters() {
		history.recordChange(voter.Name)
	}

	getCondition := func(string) placement.Condition { return placement.Stable }
	world.RunFor(seniorityMargin / 2)
	require.Equal(t, state.Voters(), chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: history.estimateUptime}))
	world.RunFor(seniorityMargin)
	require.Contains(t, chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: history.estimateUptime}), survivor)
}

// drawLeaves restarts random nodes of history, each class at its weight.
func drawLeaves(state *controlstate.State, history *membershipHistory, count int, weights map[string]float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for count > 0 {
		if node := *state.Nodes()[random.IntN(state.CountNodes())]; random.Float64() < weights[node.Labels["class"]] && !slices.Contains(state.Voters(), node.Member) {
			node.Member.Incarnation, node.JoinCount = node.Member.Incarnation+1, 0
			state.Apply(controlstate.Join{Node: node})
			history.recordChange(node.Member.Name)
			count--
		}
	}
}

func TestVotersMoveOneByOneToTheClassThatLeavesLeast(t *testing.T) {
	t.Parallel()
	for mastWeight, expectedMastCount := range map[float64]int{0.3: maxVoterCount, 1: 0} {
		state, world := controlstate.NewState(), sim.NewWorld(1)
		var drones []ident.Member
		for index := range 600 {
			node := controlstate.Node{Member: ident.Member{Name: fmt.Sprint("n", index), Incarnation: 1}, Zone: fmt.Sprint(index % 15)}
			node.Labels = map[string]string{"class": []string{"drone", "tractor", "mast"}[index/200], "serial": node.Member.Name}
			state.Apply(controlstate.Join{Node: node})
			drones = append(drones, node.Member)
		}
		state.Reconfigure(drones[:maxVoterCount])
		var history *membershipHistory
		world.AddHost("n0", func(env platform.Env) { history = newMembershipHistory(env.Clock, state) }).Start()
		drawLeaves(state, history, 300, map[string]float64{"drone": 1, "tractor": 1, "mast": mastWeight})
		evidence := voterEvidence{
			getCondition: func(string) placement.Condition { return placement.Stable },
			getUptime:    func(string) time.Duration { return time.Minute }, rateNode: history.leaves.rateNode,
		}
		require.True(t, areCurrentVoters(state, chooseVoters(state, evidence)))

		evidence.mayReplaceVolatile = true
		for range maxVoterCount {
			voters := chooseVoters(state, evidence)
			added := slices.DeleteFunc(slices.Clone(voters), func(voter ident.Member) bool { return slices.Contains(state.Voters(), voter) })
			require.LessOrEqual(t, len(added), 1)
			state.Reconfigure(voters)
		}
		masts := slices.DeleteFunc(slices.Clone(state.Voters()), func(voter ident.Member) bool {
			node, _ := state.Node(voter.Name)
			return node.Labels["class"] != "mast"
		})
		require.Len(t, masts, expectedMastCount)
		require.True(t, areCurrentVoters(state, chooseVoters(state, evidence)))
	}
}

func TestNoMeasuredCellHasMostVoters(t *testing.T) {
	t.Parallel()
	state := controlstate.NewState()
	var members []ident.Member
	for index := range 60 {
		members = append(members, ident.Member{Name: fmt.Sprint("n", index), Incarnation: 1})
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: members[index], Zone: fmt.Sprint("z", index%3)}})
	}
	state.Reconfigure(members[:maxVoterCount])
	for _, voter := range state.Voters() {
		state.Apply(controlstate.SetCell{Member: voter, Cell: "z0"})
	}
	for _, cell := range []string{"z0", "z1"} {
		distances := []controlstate.Distance{{Cell: "z2", RoundTrip: 50 * time.Millisecond}}
		state.Apply(controlstate.SetSurvey{Survey: controlstate.Survey{Cell: cell, LocalRoundTrip: time.Millisecond, Distances: distances}})
	}
	voters := chooseVoters(state, voterEvidence{
		getCondition: func(string) placement.Condition { return placement.Stable }, getUptime: func(string) time.Duration { return time.Minute },
	})
	inFirstCell := slices.DeleteFunc(voters, func(voter ident.Member) bool {
		node, _ := state.Node(voter.Name)
		return node.GetCell() != "z0"
	})
	require.Len(t, inFirstCell, maxVoterCount/2)
}
