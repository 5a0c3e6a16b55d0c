package mesh

import (
	"math"
	"time"
)

// minShare lets a machine that has not used a hop start to do so.
const minShare = 0.02

// HopUsage counts the traffic of one hop.
type HopUsage struct {
	// Airtime is that of the whole hop, whatever its share. DroppedAirtime is what the dropped packets would have needed.
	Airtime, DroppedAirtime           time.Duration
	ByteCount, AccessCount, DropCount int64
}

// Usage holds the cells, followed by both directions of each link. The zero value is an idle mesh.
type Usage []HopUsage

// ReadUsage returns the totals since the creation of the mesh.
func (m *Mesh) ReadUsage() Usage {
	usage := make(Usage, len(m.hops))
	for index := range m.hops {
		hop := &m.hops[index]
		usage[index] = HopUsage{
			Airtime: time.Duration(hop.airtime.Load()), DroppedAirtime: time.Duration(hop.droppedAirtime.Load()),
			ByteCount: hop.byteCount.Load(), AccessCount: hop.accessCount.Load(), DropCount: hop.dropCount.Load(),
		}
	}
	return usage
}

// Add returns the sum of two usages of the same Config.
func (u Usage) Add(other Usage) Usage { return u.combine(other, 1) }

// Subtract returns the usage since earlier.
func (u Usage) Subtract(earlier Usage) Usage { return u.combine(earlier, -1) }

func (u Usage) combine(other Usage, sign int64) Usage {
	combined := make(Usage, max(len(u), len(other)))
	copy(combined, u)
	for index, term := range other {
		hop := &combined[index]
		hop.Airtime += time.Duration(sign) * term.Airtime
		hop.DroppedAirtime += time.Duration(sign) * term.DroppedAirtime
		hop.ByteCount += sign * term.ByteCount
		hop.AccessCount += sign * term.AccessCount
		hop.DropCount += sign * term.DropCount
	}
	return combined
}

// SetShares limits the users of this Mesh to a fraction of each hop, in the order of Usage.
func (m *Mesh) SetShares(shares []float64) {
	for index, share := range shares {
		m.hops[index].shareBits.Store(math.Float64bits(share))
	}
}

// ComputeShares divides each hop among machines that each have a Mesh of their own, from their usages in the last period.
//
// A machine gets what the others have left. Its queue then has the mean delay that one common queue would have, whereas
// equal or proportional shares would multiply that by the number of machines. An overloaded hop is divided in proportion
// to the demand, as a tail-drop queue does.
func ComputeShares(usages []Usage, period time.Duration) [][]float64 {
	var total Usage
	for _, usage := range usages {
		total = total.Add(usage)
	}
	computeDemand := func(hop HopUsage) float64 { return float64(hop.Airtime+hop.DroppedAirtime) / float64(period) }
	shares := make([][]float64, len(usages))
	for machine, usage := range usages {
		for index, hop := range usage {
			demand, totalDemand := computeDemand(hop), computeDemand(total[index])
			share := 1 - (totalDemand - demand)
			if totalDemand > 1 {
				share = demand / totalDemand
			}
			shares[machine] = append(shares[machine], max(share, minShare))
		}
	}
	return shares
}
