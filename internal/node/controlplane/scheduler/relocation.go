package scheduler

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxRelocationCount bounds the nodes that are tried for code that may start nowhere. Each attempt copies the task's log.
const maxRelocationCount = 8

// relocation is the search for a node that can start one revision of a task.
type relocation struct {
	revision   uint64
	triedNodes []string
	isMoving   bool
}

// relocator moves the tasks whose code does not start on this node, which may lack an interpreter or a device. A move
// completes only when its target has started the code, so a task whose code starts nowhere keeps its owner.
type relocator struct {
	*view
	mover    *mover
	searches map[ident.TaskID]*relocation
}

func (r *relocator) recordChange(id ident.TaskID) {
	if task, found := r.state.Task(id); !found || task.Owner != r.env.Self {
		delete(r.searches, id)
	}
}

func (r *relocator) tryNextNode(id ident.TaskID, failed *furrowv1.StageSpec) {
	task, found := r.state.Task(id)
	if !found || task.Owner != r.env.Self {
		return
	}
	pipeline, _ := r.state.Pipeline(id.Pipeline())
	search := r.searches[id]
	if search == nil || search.revision != pipeline.Revision && !search.isMoving {
		search = &relocation{revision: pipeline.Revision}
		r.searches[id] = search
	}
	if search.isMoving || len(search.triedNodes) >= maxRelocationCount {
		return
	}
	target := r.newPlanner().ChooseOtherOwner(task, func(name string) bool {
		node, _ := r.state.Node(name)
		return !slices.Contains(search.triedNodes, name) && spec.SupportsArchitecture(failed, node.Architecture)
	})
	if target == nil {
		return
	}
	search.isMoving = true
	planned := move{task: id, target: target.Member.Name, deadline: r.env.Clock.Now() + maxReadinessTimeout, isOptional: true}
	r.mover.startMove(planned, func(err error) {
		// A missing quorum or a concurrent move says nothing about the target.
		if search.isMoving = false; r.mover.isTargetAtFault(planned, err) {
			search.triedNodes = append(search.triedNodes, planned.target)
		}
	})
}
