package flowcontrol

import (
	"math"

	"furrow.example/furrow/internal/model/ident"
)

// priorityWeightFactor is the ratio of the backlog weights of two logs with the same backlog and adjacent priorities.
const priorityWeightFactor = 256

// ScaleWeight applies priority to a backlog weight. The result is 0 only if weight is.
func ScaleWeight(weight int64, priority ident.Priority) int64 {
	switch priority {
	case ident.PriorityRealtime:
		return min(weight*priorityWeightFactor, math.MaxInt32)
	case ident.PriorityBulk:
		return (weight + priorityWeightFactor - 1) / priorityWeightFactor
	default:
		return weight
	}
}

// getBacklogPurpose makes the backlog of a bulk log leave space for those of other logs.
func (s LogSize) getBacklogPurpose() Purpose {
	if s.Priority == ident.PriorityBulk {
		return PurposeOptional
	}
	return PurposeBacklog
}
