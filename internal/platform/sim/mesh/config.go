// Package mesh models a radio network with geography, for the simulator and the testbed: cells on a grid, in each of
// which all radios share the airtime, and a full-duplex backhaul link between adjacent cells.
//
// A packet uses the sender's cell, each link of a shortest path, and the receiver's cell if that is another. It enters
// the queues of all these hops when it is sent, so it costs no event or timer per hop. The state consists of atomic
// integers, which the processes of one machine can share. See journal/decisions/mesh-emulation.md.
package mesh

import "time"

// MaxQueueDelay bounds the queue of each hop. A packet that would wait longer is dropped.
const MaxQueueDelay = 100 * time.Millisecond

// Hop describes the medium of a cell, or one direction of a backhaul link.
type Hop struct {
	// Delay is the least one-way time, and Jitter the largest random addition to it.
	Delay, Jitter time.Duration
	Loss          float64
	// BitsPerSecond is the bandwidth of one channel. Zero means unlimited.
	BitsPerSecond int64
	// AccessTime is the airtime of a channel access, which the packets that are sent together to one peer share.
	AccessTime time.Duration
	// ChannelCount divides all airtime. It is positive, and may be fractional.
	ChannelCount float64
}

// Config describes a mesh. Cell i is in column i%ColumnCount and row i/ColumnCount.
type Config struct {
	CellCount, ColumnCount int
	Cell, Backhaul         Hop
	// ConvergenceTime is the delay between a change of a link and that of the routes.
	ConvergenceTime time.Duration
}

// Link names the backhaul link between two adjacent cells, in either order.
type Link [2]int

// CountLinksBetween returns the length of the shortest path between two cells while all links are up.
func (c *Config) CountLinksBetween(from, to int) int {
	columnOffset, rowOffset := from%c.ColumnCount-to%c.ColumnCount, from/c.ColumnCount-to/c.ColumnCount
	return max(columnOffset, -columnOffset) + max(rowOffset, -rowOffset)
}

// ListAdjacentCells returns the cells that have a link to cell, in ascending order.
func (c *Config) ListAdjacentCells(cell int) (cells []int) {
	for _, other := range [...]int{cell - c.ColumnCount, cell - 1, cell + 1, cell + c.ColumnCount} {
		isRepeated := len(cells) > 0 && cells[len(cells)-1] == other // In a grid of one column.
		if other >= 0 && other < c.CellCount && c.CountLinksBetween(cell, other) == 1 && !isRepeated {
			cells = append(cells, other)
		}
	}
	return cells
}

// ComputeMeanPath returns the mean Delay, Jitter and Loss between two different cells, or those of the only cell.
func (c *Config) ComputeMeanPath() Hop {
	if c.CellCount == 1 {
		return Hop{Delay: c.Cell.Delay, Jitter: c.Cell.Jitter, Loss: c.Cell.Loss}
	}
	totalLinkCount := 0
	for from := range c.CellCount {
		for to := range c.CellCount {
			totalLinkCount += c.CountLinksBetween(from, to)
		}
	}
	linkCount := float64(totalLinkCount) / float64(c.CellCount*(c.CellCount-1))
	return Hop{
		Delay:  2*c.Cell.Delay + time.Duration(linkCount*float64(c.Backhaul.Delay)),
		Jitter: 2*c.Cell.Jitter + time.Duration(linkCount*float64(c.Backhaul.Jitter)),
		Loss:   min(1, 2*c.Cell.Loss+linkCount*c.Backhaul.Loss),
	}
}
