package mesh

import (
	"math"
	"time"
)

// This file lets several machines, each with a Mesh of its own, act as if they shared the queues. To a machine, the
// traffic of the others is a steady flow at its recent rate: that slows the draining of a queue, but does not delay a
// packet that is already in it. journal/decisions/mesh-emulation.md compares the alternatives.

// minShare lets a machine that has not used an overloaded hop start to do so.
const minShare = 0.02

// Sample is the state of one machine's hops.
type Sample struct {
	Usage Usage
	// Backlogs holds the airtime in each queue.
	Backlogs []time.Duration
}

// Allocation is what one machine gets of one hop.
type Allocation struct {
	// Share is the fraction of the hop that the other machines leave.
	Share float64
	// BacklogCorrection is added to the machine's queue.
	BacklogCorrection time.Duration
}

// ReadSample returns the totals since the creation of the mesh, and the present backlogs.
func (m *Mesh) ReadSample(now time.Duration) Sample {
	sample := Sample{Usage: m.ReadUsage()}
	for index := range m.hops {
		sample.Backlogs = append(sample.Backlogs, m.hops[index].readBacklog(now))
	}
	return sample
}

// SetAllocations takes this machine's result of AllocateHops.
func (m *Mesh) SetAllocations(allocations []Allocation, now time.Duration) {
	for index, allocation := range allocations {
		hop := &m.hops[index]
		backlog := max(0, hop.readBacklog(now)+allocation.BacklogCorrection)
		hop.shareBits.Store(math.Float64bits(allocation.Share))
		hop.endTime.Store(computeEndTime(backlog, allocation.Share, now))
	}
}

// AllocateHops divides each hop among machines. The Usage of each sample covers the last period.
//
// A machine gets what the others have left. An overloaded hop is divided in proportion to the demand, as a tail-drop
// queue does. All machines continue from one backlog: the mean of theirs, weighted by their demand.
func AllocateHops(samples []Sample, period time.Duration) [][]Allocation {
	allocations, demands := make([][]Allocation, len(samples)), make([]float64, len(samples))
	for index := range samples[0].Usage {
		var totalDemand, weightedBacklog float64
		for machine, sample := range samples {
			demands[machine] = float64(sample.Usage[index].Airtime+sample.Usage[index].DroppedAirtime) / float64(period)
			totalDemand += demands[machine]
			weightedBacklog += demands[machine] * float64(sample.Backlogs[index])
		}
		for machine, demand := range demands {
			share := 1 - (totalDemand - demand)
			if totalDemand > 1 {
				share = demand / totalDemand
			}
			allocation := Allocation{Share: max(share, minShare)}
			if totalDemand > 0 {
				allocation.BacklogCorrection = time.Duration(weightedBacklog/totalDemand) - samples[machine].Backlogs[index]
			}
			allocations[machine] = append(allocations[machine], allocation)
		}
	}
	return allocations
}
