package overview

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The values of furrowv1.Node.Status that are no controlstate.NodeStatus.
const (
	NodeSilent  = "silent"
	NodeAbsent  = "absent"
	nodeUnknown = "unknown"
)

const (
	// The newest maxAbsentCount absent nodes are remembered, for maxAbsenceTime.
	maxAbsentCount = 1000
	maxAbsenceTime = 24 * time.Hour
	// maxLinkedNodeCount bounds the API addresses in an overview, because they compress badly.
	maxLinkedNodeCount = 5
)

// absentNodes holds the nodes that failed without a drain, and whose records were removed since.
type absentNodes map[string]absentNode

type absentNode struct {
	zone        string
	removalTime time.Duration
}

func (a absentNodes) addNode(node *controlstate.Node, now time.Duration) {
	a[node.Member.Name] = absentNode{zone: spec.SanitizeText(node.Zone), removalTime: now}
	if len(a) > maxAbsentCount {
		delete(a, slices.MinFunc(slices.Collect(maps.Keys(a)), func(first, second string) int {
			return cmp.Or(cmp.Compare(a[first].removalTime, a[second].removalTime), cmp.Compare(first, second))
		}))
	}
}

// DescribeMembers returns what the control state says about each node.
func DescribeMembers(state *controlstate.State) []*furrowv1.Node {
	nodes := make([]*furrowv1.Node, 0, len(state.Nodes()))
	for _, node := range state.Nodes() {
		nodes = append(nodes, &furrowv1.Node{
			Name:         node.Member.Name,
			Status:       node.Status.String(),
			Version:      node.Release,
			Zone:         spec.SanitizeText(node.Zone),
			Cell:         spec.SanitizeText(node.MeasuredCell),
			Labels:       spec.SanitizeTextMap(node.Labels),
			IsVoter:      slices.Contains(state.Voters(), node.Member),
			Address:      node.Address,
			ApiAddress:   node.APIAddress,
			TaskCount:    uint32(len(state.TasksOwnedBy(node.Member.Name))),
			StandbyCount: uint32(len(state.TasksWithStandby(node.Member.Name))),
		})
	}
	return nodes
}

// DescribeNodes returns the members and the absent nodes, sorted by name.
func (s *Service) DescribeNodes() []*furrowv1.Node {
	nodes := DescribeMembers(s.state)
	for name, absent := range s.timeline.absentNodes {
		if s.env.Clock.Now()-absent.removalTime < maxAbsenceTime && !s.state.IsRevoked(name) {
			nodes = append(nodes, &furrowv1.Node{Name: name, Status: NodeAbsent, Zone: absent.zone, TaskCount: uint32(len(s.state.TasksOwnedBy(name)))})
		}
	}
	slices.SortFunc(nodes, func(a, b *furrowv1.Node) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return nodes
}

// IsLive reports whether nothing says that node has stopped.
func IsLive(node *furrowv1.Node) bool {
	return !slices.Contains([]string{controlstate.NodeDown.String(), NodeSilent, NodeAbsent}, node.GetStatus())
}

// ApplyReport completes a live node with its answer to a query. report is nil if the node did not answer.
func ApplyReport(node *furrowv1.Node, report *querypb.Report) {
	switch {
	case !IsLive(node):
	case report == nil:
		node.Status = NodeSilent
	default:
		node.HasUsage, node.DiskUsedBytes, node.DiskCapacityBytes = true, new(report.GetDiskUsedBytes()), new(report.GetDiskCapacityBytes())
		node.DiskBackpressureBytes = new(ComputeBackpressureBytes(report.GetDiskCapacityBytes()))
	}
}

// ComputeBackpressureBytes returns the use of a disk from which flow control can block the largest backlog on it.
func ComputeBackpressureBytes(capacityBytes int64) int64 {
	return flowcontrol.Disk{CapacityBytes: capacityBytes}.CountAvailableBytes(flowcontrol.PurposeOptional)
}

// describeSampledNodes trusts the record of a node without a sample only while a quorum maintains the records.
func (s *Service) describeSampledNodes() []*furrowv1.Node {
	nodes, isConnected := s.DescribeNodes(), s.control.IsConnected()
	for _, node := range nodes {
		if report, isSampled := s.sampler.findReport(node.GetName()); isSampled {
			ApplyReport(node, report)
		} else if !isConnected && IsLive(node) {
			node.Status = nodeUnknown
		}
		node.Address = ""
	}
	s.removeUnlinkedAddresses(nodes)
	return nodes
}

// removeUnlinkedAddresses keeps the API addresses of a few other nodes that answer. It takes them from each zone in
// turn, because a zone fails together.
func (s *Service) removeUnlinkedAddresses(nodes []*furrowv1.Node) {
	var candidates []*furrowv1.Node
	ranks, zoneCounts := map[*furrowv1.Node]int{}, map[string]int{}
	for _, node := range nodes {
		if node.GetHasUsage() && node.GetName() != s.env.Self.Name {
			candidates, ranks[node] = append(candidates, node), zoneCounts[node.GetZone()]
			zoneCounts[node.GetZone()]++
		} else {
			node.ApiAddress = ""
		}
	}
	slices.SortStableFunc(candidates, func(a, b *furrowv1.Node) int { return cmp.Compare(ranks[a], ranks[b]) })
	for _, node := range candidates[min(len(candidates), maxLinkedNodeCount):] {
		node.ApiAddress = ""
	}
}
