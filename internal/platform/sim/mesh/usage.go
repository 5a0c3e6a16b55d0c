package mesh

import "time"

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
