package detector

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	maxObserverCount = 4
	deciderCount     = 3
)

// RankVoters returns the names of the live voters in the order in which they act on subject, which is a node's name
// or any other key. A voter never acts on itself, and degraded voters come last.
func RankVoters(state *controlstate.State, subject string) []string {
	names := make([]string, 0, len(state.Voters()))
	var degradedNames []string
	for _, voter := range state.Voters() {
		switch node, found := state.Node(voter.Name); {
		case voter.Name == subject || !found || node.Member != voter || node.Status == controlstate.NodeDown:
		case node.Status == controlstate.NodeDegraded:
			degradedNames = append(degradedNames, voter.Name)
		default:
			names = append(names, voter.Name)
		}
	}
	rendezvous.Sort(newDeciderKey(subject), names, func(name string) string { return name })
	return append(names, degradedNames...)
}

// newFirstVoterTest returns a test of whether voter is the first result of RankVoters for a node that does not vote. It looks
// up no record, so that it can be applied to all nodes.
func newFirstVoterTest(state *controlstate.State, voter string) func(subject string) bool {
	voters := RankVoters(state, "")
	if len(voters) == 0 || state.IsDegraded(voters[0]) || state.IsDegraded(voter) || !slices.Contains(voters, voter) {
		return func(string) bool { return len(voters) > 0 && voters[0] == voter }
	}
	voters = slices.DeleteFunc(voters, state.IsDegraded)
	return func(subject string) bool {
		key := newDeciderKey(subject)
		score := key.Score(voter)
		return !slices.ContainsFunc(voters, func(other string) bool { return key.Score(other) < score })
	}
}

func newDeciderKey(subject string) rendezvous.Key { return rendezvous.NewKey("deciders", subject) }

// ListDeciders returns the voters that normally decide about the named node, in the order in which they act.
func ListDeciders(state *controlstate.State, name string) []string {
	return listFirstVoters(state, name, deciderCount)
}

// listFirstVoters returns the first count voters that act on the suspect.
func listFirstVoters(state *controlstate.State, suspect string, count int) []string {
	names := RankVoters(state, suspect)
	return names[:min(count, len(names))]
}

// chooseObservers returns the observers of the named node, each in another zone where possible, and on a mesh near it. The choice
// depends only on the membership, so nodes that joined early collect no more subjects than others.
func chooseObservers(state *controlstate.State, name string) []ident.Member {
	own, found := state.Node(name)
	if !found {
		return nil
	}
	key := rendezvous.NewKey("observers", name)
	// The node's own zone fails together with it, so it comes after every other zone.
	zoneUseCounts := map[string]int{own.Zone: maxObserverCount}
	var observers []ident.Member
	nodes := state.Nodes()
	scores := make([]uint64, len(nodes))
	for index, node := range nodes {
		scores[index] = key.Score(node.Member.Name)
	}
	for index := range maxObserverCount {
		leastUseCount := 0
		if state.HasGeography() {
			leastUseCount = min(0, rateObserverDistance(0, index, 0))
		}
		var best *controlstate.Node
		var bestUseCount int
		var bestScore uint64
		for nodeIndex, node := range nodes {
			score := scores[nodeIndex]
			cannotWin := best != nil && bestUseCount == leastUseCount && score >= bestScore
			if cannotWin || node == own || node.Status == controlstate.NodeDown || slices.Contains(observers, node.Member) {
				continue
			}
			useCount := zoneUseCounts[node.Zone]
			if state.HasGeography() {
				useCount = rateObserverDistance(state.CountHops(own.GetCell(), node.GetCell()), index, useCount)
			}
			if best == nil || cmp.Or(cmp.Compare(useCount, bestUseCount), cmp.Compare(score, bestScore)) < 0 {
				best, bestUseCount, bestScore = node, useCount, score
			}
		}
		if best == nil {
			break
		}
		observers = append(observers, best.Member)
		zoneUseCounts[best.Zone]++
	}
	return observers
}

func listObserverNames(state *controlstate.State, name string) (names []string) {
	for _, observer := range chooseObservers(state, name) {
		names = append(names, observer.Name)
	}
	return names
}

// rateObserverDistance puts the last observer in its subject's cell, which still hears it when a backhaul link fails, and
// the others in adjacent cells.
func rateObserverDistance(hopCount, index, zoneUseCount int) int {
	switch isLast := index == maxObserverCount-1; {
	case hopCount > 0:
		return zoneUseCount + 2*(hopCount-1)
	case isLast:
		return -1
	default:
		return 2 * controlstate.MaxHopCount
	}
}
