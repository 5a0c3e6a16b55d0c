package scheduler

import (
	"math"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// volatility says how often nodes like a given one have left, relative to the whole fleet.
type volatility int8

const (
	volatilityLow volatility = iota - 1
	volatilityUsual
	volatilityHigh
)

// The leaves of a label are unusual if they differ from the expected count by minRateDeviation of it, and by minDeviationCount
// standard deviations. The voters observe different periods, and would otherwise undo each other's choices.
const (
	minRateDeviation  = 0.25
	minDeviationCount = 3
)

// leaveRates compares how often the nodes with each label leave. One node leaves too rarely for an estimate, but a fleet
// labels its classes of machines.
type leaveRates struct {
	// liveLabels holds the labels of each node that is not Down.
	liveLabels map[string]map[string]string
	labels     map[label]*labelLeaves
	// hazard is the number of leaves that a node would have had by now at the mean rate, had it always been live.
	hazard float64
}

type label struct{ key, value string }

type labelLeaves struct {
	liveCount, leaveCount int
	// expectedCount is the number of leaves at the mean rate, until leaveRates.hazard was lastHazard.
	expectedCount, lastHazard float64
}

func (l *labelLeaves) computeExpectedCount(hazard float64) float64 {
	return l.expectedCount + float64(l.liveCount)*(hazard-l.lastHazard)
}

func newLeaveRates() *leaveRates {
	return &leaveRates{liveLabels: map[string]map[string]string{}, labels: map[label]*labelLeaves{}}
}

// recordJoin ends the previous join of node, if that was live.
func (r *leaveRates) recordJoin(node *controlstate.Node) {
	r.recordLeave(node.Member.Name)
	r.liveLabels[node.Member.Name] = node.Labels
	r.countLabels(node.Labels, 1, 0)
}

func (r *leaveRates) recordLeave(name string) {
	if labels, isLive := r.liveLabels[name]; isLive {
		r.hazard += 1 / float64(len(r.liveLabels))
		delete(r.liveLabels, name)
		r.countLabels(labels, -1, 1)
	}
}

// countLabels forgets a label without live nodes, so that memory does not grow with labels that name single nodes.
func (r *leaveRates) countLabels(labels map[string]string, liveDelta, leaveCount int) {
	for key, value := range labels {
		leaves := r.labels[label{key, value}]
		if leaves == nil {
			leaves = &labelLeaves{}
			r.labels[label{key, value}] = leaves
		}
		leaves.expectedCount, leaves.lastHazard = leaves.computeExpectedCount(r.hazard), r.hazard
		leaves.liveCount, leaves.leaveCount = leaves.liveCount+liveDelta, leaves.leaveCount+leaveCount
		if leaves.liveCount == 0 {
			delete(r.labels, label{key, value})
		}
	}
}

// rateNode returns volatilityHigh if any label of node has unusually many leaves, and otherwise volatilityLow if one has unusually few.
func (r *leaveRates) rateNode(node *controlstate.Node) volatility {
	result := volatilityUsual
	for key, value := range node.Labels {
		leaves := r.labels[label{key, value}]
		if leaves == nil {
			continue
		}
		expected := leaves.computeExpectedCount(r.hazard)
		excess, tolerance := float64(leaves.leaveCount)-expected, max(minRateDeviation*expected, minDeviationCount*math.Sqrt(expected+1))
		if excess > tolerance {
			return volatilityHigh
		} else if excess < -tolerance {
			result = volatilityLow
		}
	}
	return result
}
