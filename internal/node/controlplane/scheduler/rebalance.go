package scheduler

import (
	"errors"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
)

const (
	// rebalancingSubject ranks the voters. No node can have this name.
	rebalancingSubject = "/rebalancing"
	// The cluster is quiet when no node has joined for quietJoinWindow, and none has failed for quietFailureWindow.
	quietJoinWindow    = 20 * time.Second
	quietFailureWindow = time.Minute
	// A move leaves a task without a started standby for its startup time, or for a long replay. Such a task therefore
	// moves only when no node has joined or failed for startedStandbyQuietWindow.
	startedStandbyQuietWindow = 10 * time.Minute

	// maxSourceCount bounds the nodes that one round inspects, and maxCandidateCount the tasks of each.
	maxSourceCount    = 32
	maxCandidateCount = 6
	// nodesPerMove is the cluster size that allows a round one more concurrent move.
	nodesPerMove = 15
	// churnLoadFactor is the multiple of the mean load from which a node is relieved while the cluster is not quiet.
	churnLoadFactor = 1.35
	// An overloaded owner copies its logs slowly, so a move that relieves it waits only for sheddingTimeout.
	sheddingTimeout = 3 * time.Second
	// unreadyTargetPenalty is how long a node that did not become ready gets no optional move. Each attempt copies a log.
	unreadyTargetPenalty = 10 * time.Minute
	// The task may have been the cause instead. Its penalty is longer, so that the node then gets other tasks.
	unreadyTaskPenalty = time.Hour
)

// rebalancer moves a few tasks at a time from loaded nodes to emptier ones. Each move interrupts its task briefly.
// Under churn, new nodes get standbys and failovers bring them tasks at no extra cost, so then it only relieves
// nodes that are far above the mean.
type rebalancer struct {
	*view
	mover *mover
	// sheddingCount is the number of unfinished changes that relieve overloaded nodes.
	sheddingCount int
	// balancingTargets holds the targets of the other unfinished moves. Unlike moveTracker, it has those that have not
	// committed yet, and none that was abandoned.
	balancingTargets map[ident.TaskID]string
	// These hold the end of each penalty.
	targetRetryTimes map[string]time.Duration
	taskRetryTimes   map[ident.TaskID]time.Duration
	nextSourceIndex  int
	// shedRoles is that of the last round's sheddingPlan.
	shedRoles map[nodeRole]bool
	// shedTargets holds, for each task that is still where shedding has moved it, that node's record at the time.
	shedTargets map[ident.TaskID]*controlstate.Node
	// sheddingRetryTimes holds the end of the penalty of each task whose code has not started on the target of its shedding.
	sheddingRetryTimes map[ident.TaskID]time.Duration
}

func newRebalancer(shared *view, mover *mover) *rebalancer {
	return &rebalancer{
		view: shared, mover: mover, balancingTargets: map[ident.TaskID]string{},
		targetRetryTimes: map[string]time.Duration{}, taskRetryTimes: map[ident.TaskID]time.Duration{},
		shedTargets: map[ident.TaskID]*controlstate.Node{}, sheddingRetryTimes: map[ident.TaskID]time.Duration{},
	}
}

// startRound acts on one voter only, because concurrent rounds would choose the same targets.
func (r *rebalancer) startRound() {
	if r.sheddingCount > 0 || r.rankSelf(rebalancingSubject) != 0 {
		return
	}
	deleteExpired(r.targetRetryTimes, r.env.Clock.Now())
	deleteExpired(r.taskRetryTimes, r.env.Clock.Now())
	deleteExpired(r.sheddingRetryTimes, r.env.Clock.Now())
	r.reviewShedTasks()
	nodes, planner := placement.ListUpNodes(r.state), placement.NewPlanner(r.state, r.getTargetCondition)
	for _, id := range slices.Sorted(maps.Keys(r.balancingTargets)) {
		_, hasTask := r.state.Task(id)
		if target, hasTarget := r.state.Node(r.balancingTargets[id]); hasTask && hasTarget {
			planner.SetOwner(id, target.Member)
		}
	}
	r.startShedding(planner, nodes)
	r.startBalancing(planner, nodes)
}

func deleteExpired[K comparable](retryTimes map[K]time.Duration, now time.Duration) {
	maps.DeleteFunc(retryTimes, func(_ K, retryTime time.Duration) bool { return now >= retryTime })
}

func (r *rebalancer) getTargetCondition(name string) placement.Condition {
	condition := r.getCondition(name)
	if condition == placement.Stable && r.targetRetryTimes[name] != 0 {
		return placement.Flapping
	}
	return condition
}

// startBalancing starts optional moves, up to the cluster's limit of concurrent moves.
func (r *rebalancer) startBalancing(planner *placement.Planner, nodes []*controlstate.Node) {
	isQuiet := !r.history.hasChangeWithin(quietJoinWindow) && !r.history.hasFailureWithin(quietFailureWindow)
	for _, source := range r.chooseSources(planner, nodes) {
		if r.sheddingCount+len(r.balancingTargets) > len(nodes)/nodesPerMove {
			return
		}
		if planned, found := planRebalancingMove(planner, r.drawCandidates(source), isQuiet); found {
			if !r.env.Budget.AdmitOptional(platform.WorkMove) {
				return
			}
			planned.deadline, planned.isOptional = r.env.Clock.Now()+maxReadinessTimeout, true
			r.balancingTargets[planned.task] = planned.target
			delete(r.shedTargets, planned.task)
			r.mover.startMove(planned, func(err error) {
				delete(r.balancingTargets, planned.task)
				if now := r.env.Clock.Now(); r.mover.isTargetAtFault(planned, err) {
					r.targetRetryTimes[planned.target], r.taskRetryTimes[planned.task] = now+unreadyTargetPenalty, now+unreadyTaskPenalty
				}
			})
		}
	}
}

// startShedding replaces overloaded standbys, and moves tasks from overloaded owners.
func (r *rebalancer) startShedding(planner *placement.Planner, nodes []*controlstate.Node) {
	shedding := newSheddingPlan(planner, r.shedRoles)
	for _, source := range r.selectMostLoaded(nodes, r.state.TasksOwnedBy, planner.GetOwnedLoad) {
		name := source.Member.Name
		hasPenalty := func(task *controlstate.Task) bool { return r.sheddingRetryTimes[task.ID] != 0 }
		shedding.shedIfOverloaded(nodeRole{name, roleOwner}, slices.DeleteFunc(r.selectMovable(r.state.TasksOwnedBy(name)), hasPenalty))
	}
	for _, source := range r.selectMostLoaded(nodes, r.state.TasksWithStandby, planner.GetStandbyLoad) {
		name := source.Member.Name
		shedding.shedIfOverloaded(nodeRole{name, roleStandby}, r.selectMovable(r.state.TasksWithStandby(name)))
	}
	for _, source := range r.listFullNodes(nodes) {
		name := source.Member.Name
		shedding.shedIfOverloaded(nodeRole{name, roleSecondStandby}, r.selectMovable(r.state.TasksWithSecondStandby(name)))
	}
	r.shedRoles, r.sheddingCount = shedding.shedRoles, len(shedding.standbyChanges)+len(shedding.moves)
	finishChange := func(error) { r.sheddingCount-- }
	for _, change := range shedding.standbyChanges {
		r.mover.submitOperation(change, finishChange)
	}
	for _, planned := range shedding.moves {
		planned.deadline = r.env.Clock.Now() + sheddingTimeout
		if placement.FindStage(r.state, planned.task).GetStandby() {
			planned.deadline = r.env.Clock.Now() + maxReadinessTimeout
		}
		delete(r.shedTargets, planned.task)
		r.mover.startMove(planned, func(err error) {
			finishChange(err)
			if target, found := r.state.Node(planned.target); found && err == nil {
				r.shedTargets[planned.task] = target
			} else if errors.Is(err, errLaunchFailed) {
				r.sheddingRetryTimes[planned.task] = r.env.Clock.Now() + unreadyTargetPenalty
			}
		})
	}
}

// reviewShedTasks penalizes the tasks that have left an intact target. A shedding move does not wait for a slow launch,
// and the target passes the task on if that fails.
func (r *rebalancer) reviewShedTasks() {
	for id, target := range r.shedTargets {
		task, found := r.state.Task(id)
		if node, _ := r.state.Node(target.Member.Name); !found || node != target {
			delete(r.shedTargets, id)
		} else if task.Owner != target.Member {
			delete(r.shedTargets, id)
			r.sheddingRetryTimes[id] = r.env.Clock.Now() + unreadyTaskPenalty
		}
	}
}

func (r *rebalancer) listFullNodes(nodes []*controlstate.Node) []*controlstate.Node {
	full := slices.DeleteFunc(slices.Clone(nodes), func(node *controlstate.Node) bool { return !r.state.LinkReport(node.Member.Name).IsFull() })
	return full[:min(len(full), maxSourceCount/2)]
}

// selectMostLoaded adds the nodes with full links. It preselects the others by their recorded tasks,
// because the planned load of a node costs much more to compute.
func (r *rebalancer) selectMostLoaded(
	nodes []*controlstate.Node, listTasks func(name string) []*controlstate.Task, getLoad func(name string) int,
) []*controlstate.Node {
	preselected := selectHighest(nodes, 2*maxSourceCount, func(name string) int { return placement.SumLoads(listTasks(name)) })
	selected := selectHighest(preselected, maxSourceCount/2, getLoad)
	for _, node := range r.listFullNodes(nodes) {
		if !slices.Contains(selected, node) {
			selected = append(selected, node)
		}
	}
	return selected
}

// selectHighest returns the count nodes with the highest loads, in descending order. It calls getLoad once for each node.
func selectHighest(nodes []*controlstate.Node, count int, getLoad func(name string) int) []*controlstate.Node {
	var selected []*controlstate.Node
	var negatedLoads []int
	for _, node := range nodes {
		negatedLoad := -getLoad(node.Member.Name)
		if index, _ := slices.BinarySearch(negatedLoads, negatedLoad+1); index < count {
			length := min(len(selected), count-1)
			selected, negatedLoads = slices.Insert(selected[:length], index, node), slices.Insert(negatedLoads[:length], index, negatedLoad)
		}
	}
	return selected
}

// chooseSources returns the most loaded nodes, and then others in turn: the most loaded may have nothing to give away.
func (r *rebalancer) chooseSources(planner *placement.Planner, nodes []*controlstate.Node) []*controlstate.Node {
	sources := r.selectMostLoaded(nodes, r.state.TasksOwnedBy, planner.GetOwnedLoad)
	for range min(len(nodes), maxSourceCount/2) {
		r.nextSourceIndex = (r.nextSourceIndex + 1) % len(nodes)
		if next := nodes[r.nextSourceIndex]; !slices.Contains(sources, next) {
			sources = append(sources, next)
		}
	}
	return sources
}

func (r *rebalancer) selectMovable(tasks []*controlstate.Task) []*controlstate.Task {
	return slices.DeleteFunc(slices.Clone(tasks), func(task *controlstate.Task) bool {
		return hasCostlyStandby(r.state, task) && r.history.hasChangeWithin(startedStandbyQuietWindow) || placement.HasLostMostWitnesses(r.state, task)
	})
}

// hasCostlyStandby reports whether a new standby of task needs a start of its code, or a long replay.
func hasCostlyStandby(state *controlstate.State, task *controlstate.Task) bool {
	recovery := task.GetRecovery()
	return placement.FindStage(state, task.ID).GetStandby() || recovery.HasLargeState && recovery.NeedsHotStandby
}

// drawCandidates returns a random range of those tasks of source that have no penalty, and that no operator is moving.
func (r *rebalancer) drawCandidates(source *controlstate.Node) []*controlstate.Task {
	tasks := r.selectMovable(r.state.TasksOwnedBy(source.Member.Name))
	tasks = slices.DeleteFunc(tasks, func(task *controlstate.Task) bool {
		return r.taskRetryTimes[task.ID] != 0 || r.moves.mayBeMoving(task.ID)
	})
	if len(tasks) > maxCandidateCount {
		return tasks[r.env.Random.IntN(len(tasks)-maxCandidateCount+1):][:maxCandidateCount]
	}
	return tasks
}

// planRebalancingMove plans the move of the busiest of tasks whose owner is overloaded, and for which there is a target.
// Under churn, a task that is idle or not measured yet stays: its move relieves nothing, and its state may be large.
func planRebalancingMove(planner *placement.Planner, tasks []*controlstate.Task, isQuiet bool) (planned move, found bool) {
	for _, task := range sortBusiestFirst(tasks) {
		if isPlanned(planner, task) || !isQuiet && task.Load() == controlstate.MinLoad {
			continue
		}
		load, threshold := planner.GetOwnedLoad(task.Owner.Name), planner.ComputeMeanLoad(task)
		if !isQuiet {
			threshold = churnLoadFactor*threshold + 2*controlstate.MinLoad
		}
		if float64(load) <= threshold {
			continue
		}
		if target := planner.ChooseLessLoadedOwner(task, computeMaxTargetLoad(load, task)); target != nil {
			planner.SetOwner(task.ID, target.Member)
			return move{task: task.ID, target: target.Member.Name}, true
		}
	}
	return move{}, false
}

func sortBusiestFirst(tasks []*controlstate.Task) []*controlstate.Task {
	return slices.SortedStableFunc(slices.Values(tasks), func(a, b *controlstate.Task) int { return b.Load() - a.Load() })
}

// computeMaxTargetLoad returns the most load that a node may have to take a role for task from a node with sourceLoad. It
// ends up with less than sourceLoad, so every change reduces the imbalance and rebalancing ends.
func computeMaxTargetLoad(sourceLoad int, task *controlstate.Task) int {
	return min(sourceLoad-task.Load()-controlstate.MinLoad, sourceLoad*3/4)
}

func isPlanned(planner *placement.Planner, task *controlstate.Task) bool {
	return planner.Task(task.ID) != task
}
