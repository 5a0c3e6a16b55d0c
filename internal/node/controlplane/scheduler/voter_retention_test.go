package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

// newZonedState has one node for each character of zones.
func newZonedState(zones string) (state *controlstate.State, members []ident.Member) {
	state = controlstate.NewState()
	for index, zone := range zones {
		members = append(members, ident.Member{Name: fmt.Sprint("n", index)})
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: members[index], Zone: string(zone)}})
	}
	return state, members
}

func applyChosenVoters(state *controlstate.State, conditions map[string]placement.Condition) []ident.Member {
	getCondition := func(name string) placement.Condition { return conditions[name] }
	state.Reconfigure(chooseVoters(state, voterEvidence{getCondition: getCondition, getUptime: func(string) time.Duration { return minVoterUptime }}))
	return state.Voters()
}

func TestOnlyDrainAndRevocationReduceVotersBelowFive(t *testing.T) {
	t.Parallel()
	state, members := newZonedState("aaaaa")
	state.Reconfigure(members)
	state.Apply(controlstate.MarkDown{Member: members[0], JoinCount: 1})
	require.Equal(t, members, applyChosenVoters(state, nil))
	state.Apply(controlstate.Remove{Member: members[0], JoinCount: 1})
	require.Equal(t, members, applyChosenVoters(state, nil))
	state.Apply(controlstate.Drain{Member: members[4]})
	require.Equal(t, members[:4], applyChosenVoters(state, nil))
	state.Apply(controlstate.Drain{Member: members[3]})
	require.Equal(t, members[:4], applyChosenVoters(state, nil), "a quorum needs three live voters")
	state.Apply(controlstate.Revoke{Name: members[0].Name})
	require.Equal(t, members[1:4], applyChosenVoters(state, nil))
}

func TestNoZoneGetsTheMajorityOfVoters(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"aabbcccc", "aabbccccc", "aabccccc", "aabcccccc"} {
		state, members := newZonedState(zones)
		state.Reconfigure(members[1:2])
		conditions := map[string]placement.Condition{"n0": placement.Flapping}
		voters, zoneCounts := applyChosenVoters(state, conditions), map[string]int{}
		require.GreaterOrEqual(t, len(voters), 5, zones)
		for _, voter := range voters {
			node, _ := state.Node(voter.Name)
			zoneCounts[node.Zone]++
		}
		require.LessOrEqual(t, zoneCounts["c"], len(voters)/2, zones)
		require.Equal(t, voters, applyChosenVoters(state, conditions), zones)
	}
}
