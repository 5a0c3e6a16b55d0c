package placement

import (
	"cmp"
	"os"
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// usesThreeCells selects the other replica rule on a mesh: a log has one copy in its home and one in each of two adjacent cells,
// so the loss of a cell leaves two. It is off because it takes more airtime. See journal/decisions/locality.md.
var usesThreeCells = os.Getenv("FURROW_THREE_CELLS") != ""

// roleCells names the cells of a task's copies. The follower's is also that of the next stage's owner.
type roleCells struct{ owner, standby, follower string }

// chooseRoleCells finds nothing unless usesThreeCells, and the pipeline has a home with two adjacent cells.
func chooseRoleCells(state *controlstate.State, task ident.TaskID) (chosen roleCells, found bool) {
	home, hasHome := state.FindHome(task.Pipeline())
	if !usesThreeCells || !hasHome {
		return chosen, false
	}
	cells := slices.DeleteFunc(state.ListCellsByDistance(home), func(cell string) bool { return state.CountHops(home, cell) != 1 })
	if len(cells) < 2 {
		return chosen, false
	}
	key := rendezvous.Key(task.Pipeline())
	slices.SortFunc(cells, func(a, b string) int { return cmp.Compare(key.Score(a), key.Score(b)) })
	return [...]roleCells{
		{home, cells[1], cells[0]}, {cells[0], cells[1], home}, {home, cells[0], cells[1]}, {cells[1], cells[0], home},
	}[task.StageIndex()%4], true
}
