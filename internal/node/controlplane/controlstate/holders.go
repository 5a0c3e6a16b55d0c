package controlstate

import (
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
)

// RankLiveNodes returns the nodes that are not Down, in the rendezvous order of the object with that kind and name.
func (s *State) RankLiveNodes(kind, name string) []*Node {
	key := rendezvous.NewKey(kind, name)
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes()), func(node *Node) bool { return node.Status == NodeDown })
	rendezvous.Sort(key, nodes, func(node *Node) string { return node.Member.Name })
	return nodes
}

// SelectHolders returns up to count of ranked. It prefers nodes that are Up, and then distinct zones.
func SelectHolders(ranked []*Node, count int) (holders []ident.Member) {
	isZoneUsed := map[string]bool{}
	for _, isEligible := range []func(*Node) bool{
		func(node *Node) bool { return node.Status == NodeUp && !isZoneUsed[node.Zone] },
		func(node *Node) bool { return node.Status == NodeUp },
		func(*Node) bool { return true },
	} {
		for _, node := range ranked {
			if len(holders) < count && isEligible(node) && !slices.Contains(holders, node.Member) {
				holders, isZoneUsed[node.Zone] = append(holders, node.Member), true
			}
		}
	}
	return holders
}
