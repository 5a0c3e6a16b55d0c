package mesh

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"
)

// sharedHop is the state of one hop. It fills two cache lines, so that different hops do not contend.
type sharedHop struct {
	// endTime is when the queue will be empty.
	endTime                                                    atomic.Int64
	airtime, droppedAirtime, byteCount, accessCount, dropCount atomic.Int64
	// shareBits holds Allocation.Share as a float64. Zero means the whole hop.
	shareBits atomic.Uint64
	// A link that isDown loses every packet. Routes leave out a link that isAvoided.
	isDown, isAvoided atomic.Bool
	_                 [64]byte
}

// sharedHeader precedes the hops in memory.
type sharedHeader struct {
	// routeVersion counts the changes of isAvoided.
	routeVersion atomic.Int64
	_            [120]byte
}

// Mesh is the state of the hops of a Config. It is safe for concurrent use.
type Mesh struct {
	Config
	header *sharedHeader
	// hops holds the cells, followed by both directions of the links. linksByCell holds those that leave each cell.
	hops        []sharedHop
	linksByCell [][]directedLink
}

type directedLink struct{ to, hopIndex int }

func (c *Config) countHops() int {
	count := c.CellCount
	for cell := range c.CellCount {
		count += len(c.ListAdjacentCells(cell))
	}
	return count
}

// ComputeMemorySize returns the size of the memory that NewShared needs. It is a multiple of 8.
func (c *Config) ComputeMemorySize() int {
	return int(unsafe.Sizeof(sharedHeader{})) + c.countHops()*int(unsafe.Sizeof(sharedHop{}))
}

// New returns an idle mesh with all links up.
func New(config Config) *Mesh { return NewShared(config, make([]byte, config.ComputeMemorySize())) }

// NewShared returns a mesh whose state is in memory, which is aligned to 8 bytes and starts as zeros. Each process that
// shares it must use the same config and the same clock.
func NewShared(config Config, memory []byte) *Mesh {
	memory = memory[:config.ComputeMemorySize()]
	m := &Mesh{
		Config: config, header: (*sharedHeader)(unsafe.Pointer(&memory[0])), linksByCell: make([][]directedLink, config.CellCount),
		hops: unsafe.Slice((*sharedHop)(unsafe.Pointer(&memory[unsafe.Sizeof(sharedHeader{})])), config.countHops()),
	}
	hopIndex := config.CellCount
	for cell := range config.CellCount {
		for _, adjacent := range config.ListAdjacentCells(cell) {
			m.linksByCell[cell] = append(m.linksByCell[cell], directedLink{to: adjacent, hopIndex: hopIndex})
			hopIndex++
		}
	}
	return m
}

// SetDownLinks replaces the set of links that lose every packet. The caller passes the same set to SetAvoidedLinks
// after ConvergenceTime.
func (m *Mesh) SetDownLinks(links []Link) {
	m.markLinks(links, func(hop *sharedHop) *atomic.Bool { return &hop.isDown })
}

// SetAvoidedLinks replaces the set of links that routes leave out.
func (m *Mesh) SetAvoidedLinks(links []Link) {
	m.markLinks(links, func(hop *sharedHop) *atomic.Bool { return &hop.isAvoided })
	m.header.routeVersion.Add(1)
}

func (m *Mesh) markLinks(marked []Link, selectFlag func(*sharedHop) *atomic.Bool) {
	for from, links := range m.linksByCell {
		for _, link := range links {
			selectFlag(&m.hops[link.hopIndex]).Store(slices.Contains(marked, Link{from, link.to}) || slices.Contains(marked, Link{link.to, from}))
		}
	}
}

// FindComponent returns the lowest cell that cell can reach over links that are up.
func (m *Mesh) FindComponent(cell int) int {
	distances := m.measureDistances(cell, func(hop *sharedHop) bool { return !hop.isDown.Load() })
	return slices.IndexFunc(distances, func(distance int) bool { return distance != unreachable })
}

const unreachable = math.MaxInt

// measureDistances returns the number of usable links between origin and each cell.
func (m *Mesh) measureDistances(origin int, isUsable func(*sharedHop) bool) []int {
	distances := slices.Repeat([]int{unreachable}, m.CellCount)
	distances[origin] = 0
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		for _, link := range m.linksByCell[queue[0]] {
			if distances[link.to] == unreachable && isUsable(&m.hops[link.hopIndex]) {
				distances[link.to], queue = distances[queue[0]]+1, append(queue, link.to)
			}
		}
	}
	return distances
}

func (h *sharedHop) getShare() float64 { return cmp.Or(math.Float64frombits(h.shareBits.Load()), 1) }

// computeBacklog returns the airtime in a queue that drains at the rate share, and is empty at endTime.
func computeBacklog(endTime int64, share float64, now time.Duration) time.Duration {
	return time.Duration(float64(max(0, endTime-int64(now))) * share)
}

func computeEndTime(backlog time.Duration, share float64, now time.Duration) int64 {
	return int64(now) + int64(float64(backlog)/share)
}

func (h *sharedHop) readBacklog(now time.Duration) time.Duration {
	return computeBacklog(h.endTime.Load(), h.getShare(), now)
}

// enqueue returns the time until the packet has left the hop.
func (h *sharedHop) enqueue(description *Hop, now time.Duration, size int, needsAccess bool) (delay time.Duration, ok bool) {
	var nanoseconds float64
	if description.BitsPerSecond > 0 {
		nanoseconds = float64(size) * 8e9 / float64(description.BitsPerSecond)
	}
	if needsAccess {
		nanoseconds += float64(description.AccessTime)
	}
	airtime := time.Duration(math.Round(nanoseconds / description.ChannelCount))
	for ok := false; !ok; {
		previousEnd, share := h.endTime.Load(), h.getShare()
		backlog := computeBacklog(previousEnd, share, now)
		if backlog > MaxQueueDelay {
			h.dropCount.Add(1)
			h.droppedAirtime.Add(int64(airtime))
			return MaxQueueDelay, false
		}
		delay = backlog + airtime
		ok = h.endTime.CompareAndSwap(previousEnd, computeEndTime(delay, share, now))
	}
	h.airtime.Add(int64(airtime))
	h.byteCount.Add(int64(size))
	if needsAccess {
		h.accessCount.Add(1)
	}
	return delay, true
}
