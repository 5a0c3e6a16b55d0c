package placement

import (
	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/ident"
)

// CellLabel is the node label that divides the fleet into disjoint cells. The owners, standbys and substitutes of a
// pipeline stay in the cell of its first placed task. Without the label, the fleet is one cell.
const CellLabel = "cell"

// isInCell reports whether node belongs to cell. Every node belongs to "".
func isInCell(node *controlstate.Node, cell string) bool {
	return cell == "" || node.Labels[CellLabel] == cell
}

// getNodeCell returns the cell of the named node, or "".
func getNodeCell(state *controlstate.State, name string) string {
	if node, found := state.Node(name); found {
		return node.Labels[CellLabel]
	}
	return ""
}

// findPipelineCell returns the cell of pipeline, or "" if none of its tasks is placed.
func (p *Planner) findPipelineCell(pipeline ident.PipelineID) string {
	for _, task := range p.state.TasksOfPipeline(pipeline) {
		if cell := getNodeCell(p.state, p.Task(task.ID).Owner.Name); cell != "" {
			return cell
		}
	}
	return ""
}
