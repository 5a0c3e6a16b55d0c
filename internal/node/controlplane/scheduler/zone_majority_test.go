package scheduler

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// newThreeZoneState has one voter. Its nodes are numbered in the order of the zones a, b and c.
func newThreeZoneState(sizes [3]int) *controlstate.State {
	state, members := newZonedState(strings.Repeat("a", sizes[0]) + strings.Repeat("b", sizes[1]) + strings.Repeat("c", sizes[2]))
	state.Reconfigure(members[:1])
	return state
}

func hasMajorityAfterAnyZoneLoss(state *controlstate.State) bool {
	zoneCounts := map[string]int{}
	for _, voter := range state.Voters() {
		node, _ := state.Node(voter.Name)
		if zoneCounts[node.Zone]++; 2*zoneCounts[node.Zone] >= len(state.Voters()) {
			return false
		}
	}
	return true
}

func TestUnequalZonesGetTheMostVotersThatSurviveAZoneLoss(t *testing.T) {
	t.Parallel()
	for sizes, expectedCount := range map[[3]int]int{
		{1, 1, 1}: 3, {1, 2, 2}: 5, {1, 2, 40}: 5, {2, 2, 28}: 7, {2, 2, 29}: 7, {2, 2, 596}: 7,
		{3, 2, 40}: 9, {3, 3, 60}: 11, {1, 6, 60}: 13, {4, 4, 60}: 15, {1, 30, 30}: 15,
	} {
		state := newThreeZoneState(sizes)
		voters := applyChosenVoters(state, nil)
		require.True(t, hasMajorityAfterAnyZoneLoss(state), "zone sizes %v", sizes)
		require.Len(t, voters, expectedCount, "zone sizes %v", sizes)
		require.Equal(t, voters, applyChosenVoters(state, nil), "zone sizes %v", sizes)
	}
}

func TestReplacementOfADegradedVoterGivesNoZoneTheMajority(t *testing.T) {
	t.Parallel()
	for sizes, expectedCount := range map[[3]int]int{{2, 2, 9}: 5, {2, 2, 29}: 5, {3, 3, 9}: 9, {3, 3, 3}: 9} {
		state := newThreeZoneState(sizes)
		applyChosenVoters(state, nil)
		node, _ := state.Node("n0")
		node.Status = controlstate.NodeDegraded
		voters := applyChosenVoters(state, nil)
		require.True(t, hasMajorityAfterAnyZoneLoss(state), "zone sizes %v", sizes)
		require.Len(t, voters, expectedCount, "zone sizes %v", sizes)
		require.Equal(t, voters, applyChosenVoters(state, nil), "zone sizes %v", sizes)
	}
}

func TestZoneHasTheMajorityIfOnlyTwoNodesAreOutsideIt(t *testing.T) {
	t.Parallel()
	state := newThreeZoneState([3]int{1, 1, 7})
	require.NotEmpty(t, applyChosenVoters(state, nil))
	require.False(t, hasMajorityAfterAnyZoneLoss(state))
}

func TestZoneWithAllPreferredVotersHasTheMajority(t *testing.T) {
	t.Parallel()
	state, members := newZonedState("aaaaabbbbbccccc")
	for _, member := range members[:5] {
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: member, Zone: "a", Labels: map[string]string{voterLabelKey: preferredVoterLabelValue}}})
	}
	state.Reconfigure(members[:1])
	require.Len(t, applyChosenVoters(state, nil), 9)
	require.False(t, hasMajorityAfterAnyZoneLoss(state))
}

func TestPreferredVotersOfSeveralZonesGiveNoZoneTheMajority(t *testing.T) {
	t.Parallel()
	state := newThreeZoneState([3]int{8, 4, 4})
	for _, node := range state.Nodes() {
		if node.Zone == "a" || node.Member.Name == "n8" {
			node.Labels = map[string]string{voterLabelKey: preferredVoterLabelValue}
		}
	}
	voters, preferredCount := applyChosenVoters(state, nil), 0
	for _, voter := range voters {
		if node, _ := state.Node(voter.Name); len(node.Labels) > 0 {
			preferredCount++
		}
	}
	require.True(t, hasMajorityAfterAnyZoneLoss(state))
	require.Greater(t, 2*preferredCount, len(voters))
	require.Equal(t, voters, applyChosenVoters(state, nil))
}
