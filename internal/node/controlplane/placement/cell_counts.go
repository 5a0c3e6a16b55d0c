package placement

import "furrow.example/furrow/internal/node/controlplane/controlstate"

// CellCounts counts the members of a quorum that the loss of each measured cell would take.
type CellCounts struct {
	state *controlstate.State
	// cells holds that of each member. counts caches the results of CountMembers.
	cells  []string
	counts map[string]int
}

// NewCellCounts returns the counts of an empty set.
func NewCellCounts(state *controlstate.State) *CellCounts {
	return &CellCounts{state: state, counts: map[string]int{}}
}

// AddMember adds a member in cell.
func (c *CellCounts) AddMember(cell string) {
	c.cells = append(c.cells, cell)
	clear(c.counts)
}

// CountMembers returns the number of members that fail together with cell. It is 0 without geography.
func (c *CellCounts) CountMembers(cell string) int {
	if !c.state.HasGeography() {
		return 0
	}
	count, found := c.counts[cell]
	if !found {
		for _, other := range c.cells {
			count += costIf(c.state.CountHops(cell, other) == 0, 1)
		}
		c.counts[cell] = count
	}
	return count
}
