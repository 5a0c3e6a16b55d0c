// Package availability estimates which tasks and pipelines can run after a simultaneous loss of nodes.
//
// Placement is random, with each replica set and each witness set spread evenly over the zones. The survivors have the
// capacity for all tasks, and neither a restart nor the control plane's quorum is considered.
package availability

import (
	"math/rand/v2"
	"slices"
)

const witnessCount = 11

// The positions in a replica set.
const (
	ownerPosition = iota
	standbyPosition
	followerPosition
	sparePosition
)

// witnessPolicy says which tasks have the same witnesses.
type witnessPolicy int

const (
	witnessesPerOwner witnessPolicy = iota
	witnessesPerPipeline
	// witnessesNeverLost leaves only the replicas' limit.
	witnessesNeverLost
)

// A fleet has node i in zone i % zoneCount.
type fleet struct{ nodeCount, zoneCount, tasksPerPipeline int }

// loss removes nodeCount random nodes, and all nodes of zoneCount random zones.
type loss struct{ nodeCount, zoneCount int }

type design struct {
	witnesses witnessPolicy
	hasSpare  bool
}

// shares are the fractions that can run. A pipeline needs all of its tasks.
type shares struct{ tasks, pipelines float64 }

// chooseNodes appends nodes to chosen until it has count, and puts each into one of the least used zones.
func (f fleet) chooseNodes(random *rand.Rand, chosen []int, count int) []int {
	for len(chosen) < count {
		candidate := random.IntN(f.nodeCount)
		sameZoneCount := 0
		for _, node := range chosen {
			if node%f.zoneCount == candidate%f.zoneCount {
				sameZoneCount++
			}
		}
		if sameZoneCount <= len(chosen)/f.zoneCount && !slices.Contains(chosen, candidate) {
			chosen = append(chosen, candidate)
		}
	}
	return chosen
}

func (f fleet) chooseLostNodes(random *rand.Rand, lost loss) (isLost []bool) {
	isLost = make([]bool, f.nodeCount)
	for _, node := range random.Perm(f.nodeCount)[:lost.nodeCount] {
		isLost[node] = true
	}
	for _, zone := range random.Perm(f.zoneCount)[:lost.zoneCount] {
		for node := zone; node < f.nodeCount; node += f.zoneCount {
			isLost[node] = true
		}
	}
	return isLost
}

// canRun applies rule 3 and step 5.2. An owner that can still commit needs no witness.
func (d design) canRun(replicas []int, isLost []bool, hasWitnessMajority bool) bool {
	isUp := func(position int) bool { return !isLost[replicas[position]] }
	hasOneAlternate, hasAllAlternates := isUp(followerPosition), isUp(followerPosition)
	if d.hasSpare {
		hasOneAlternate, hasAllAlternates = hasOneAlternate || isUp(sparePosition), hasAllAlternates && isUp(sparePosition)
	}
	return isUp(ownerPosition) && isUp(standbyPosition) && hasOneAlternate ||
		hasWitnessMajority && (isUp(ownerPosition) || isUp(standbyPosition) || hasAllAlternates)
}

// estimateShares averages trialCount losses, each with a new placement of pipelinesPerTrial pipelines.
func estimateShares(f fleet, lost loss, d design, trialCount int) shares {
	const pipelinesPerTrial = 100
	random := rand.New(rand.NewPCG(1, 2))
	runningTaskCount, runningPipelineCount := 0, 0
	for range trialCount {
		isLost := f.chooseLostNodes(random, lost)
		drawMajority := func() bool {
			witnesses := f.chooseNodes(random, nil, witnessCount)
			return len(slices.DeleteFunc(witnesses, func(node int) bool { return isLost[node] })) > witnessCount/2
		}
		for range pipelinesPerTrial {
			hasMajority, taskCount := d.witnesses == witnessesNeverLost || drawMajority(), 0
			for range f.tasksPerPipeline {
				if d.witnesses == witnessesPerOwner { // The tasks of a pipeline have different owners.
					hasMajority = drawMajority()
				}
				if d.canRun(f.chooseNodes(random, nil, sparePosition+1), isLost, hasMajority) {
					taskCount++
				}
			}
			runningTaskCount += taskCount
			runningPipelineCount += taskCount / f.tasksPerPipeline
		}
	}
	pipelineCount := float64(trialCount * pipelinesPerTrial)
	return shares{
		tasks:     float64(runningTaskCount) / pipelineCount / float64(f.tasksPerPipeline),
		pipelines: float64(runningPipelineCount) / pipelineCount,
	}
}
