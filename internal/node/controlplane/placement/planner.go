package placement

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxEligibleSampleSize = 96

// Condition is what the planning node knows about another node beyond the control state.
type Condition uint8

const (
	// Stable nodes are preferred for every role.
	Stable Condition = iota
	// Flapping nodes have failed repeatedly in the last minutes.
	Flapping
	// Suspected nodes are silent now.
	Suspected
	// Failed nodes get no role.
	Failed
)

// Planner chooses owners and standbys. Each choice takes account of the earlier ones that were passed to SetRoles.
// A Planner is valid until the state changes. Its cost depends on the nodes that it considers, not on the task count.
type Planner struct {
	state        *controlstate.State
	getCondition func(name string) Condition
	planned      map[ident.TaskID]*controlstate.Task

	// These maps are filled on demand.
	loads         map[string]*nodeLoad
	eligibleNodes map[*furrowv1.StageSpec][]*controlstate.Node
	// ownerCounts holds, for a pipeline, the number of its tasks on each node.
	ownerCounts map[ident.PipelineID]map[string]int
	// standbyLoads holds, for an owner in the state, the load of its tasks on each planned standby.
	standbyLoads map[string]map[string]int
}

// nodeLoad sums the roles of one node, planned ones included.
type nodeLoad struct {
	// These are sums of controlstate.Task.Load. owned includes the node's vote.
	owned, standby, secondStandby int
	// reserved is that of the owned tasks, and standbyReserved that of the instances which the node runs as a standby.
	reserved, standbyReserved reservation
	// runningReserved is the part of reserved for the tasks of member, the node's current incarnation.
	runningReserved reservation
	member          ident.Member
	// newStandbyCount is the number of planned roles as standby, each of which needs a copy of a log.
	newStandbyCount int
}

// NewPlanner returns a Planner without planned changes.
func NewPlanner(state *controlstate.State, getCondition func(name string) Condition) *Planner {
	return &Planner{
		state:         state,
		getCondition:  getCondition,
		planned:       map[ident.TaskID]*controlstate.Task{},
		loads:         map[string]*nodeLoad{},
		eligibleNodes: map[*furrowv1.StageSpec][]*controlstate.Node{},
		ownerCounts:   map[ident.PipelineID]map[string]int{},
		standbyLoads:  map[string]map[string]int{},
	}
}

// Task returns the record of an existing task with its planned owner and standbys.
func (p *Planner) Task(id ident.TaskID) *controlstate.Task {
	if task, found := p.planned[id]; found {
		return task
	}
	task, _ := p.state.Task(id)
	return task
}

// Standbys names the standby and the second standby of a task. Either may be "".
type Standbys struct{ First, Second string }

// GetStandbys returns the standbys of task.
func GetStandbys(task *controlstate.Task) Standbys { return Standbys{task.Standby, task.SecondStandby} }

// SetOwner plans the owner of an existing task, and no standby.
func (p *Planner) SetOwner(id ident.TaskID, owner ident.Member) { p.SetRoles(id, owner, Standbys{}) }

// SetRoles plans the owner and the standbys of an existing task.
func (p *Planner) SetRoles(id ident.TaskID, owner ident.Member, standbys Standbys) {
	updated := *p.Task(id)
	p.countRoles(&updated, -1)
	recorded, _ := p.state.Task(id)
	if loads := p.standbyLoads[recorded.Owner.Name]; loads != nil {
		loads[updated.Standby] -= updated.Load()
		loads[standbys.First] += updated.Load()
	}
	for _, name := range [...]string{standbys.First, standbys.Second} {
		isNew := !slices.Contains([]string{"", recorded.Standby, recorded.SecondStandby, updated.Standby, updated.SecondStandby}, name)
		if isNew && !recorded.Owner.IsZero() {
			p.getLoad(name).newStandbyCount++
		}
	}
	updated.Owner, updated.Standby, updated.SecondStandby = owner, standbys.First, standbys.Second
	updated.IsLogOnly, updated.FormerOwner = false, ""
	p.countRoles(&updated, 1)
	p.planned[id] = &updated
}

// IsResponsive reports whether the named node is neither suspected nor failed.
func (p *Planner) IsResponsive(name string) bool { return p.getCondition(name) < Suspected }

// HasFailed reports whether the condition of the named node is Failed.
func (p *Planner) HasFailed(name string) bool { return p.getCondition(name) == Failed }

// CanOwn reports whether the named node is eligible for task and has the capacity for it.
func (p *Planner) CanOwn(name string, task *controlstate.Task) bool {
	node, found := p.state.Node(name)
	stage := FindStage(p.state, task.ID)
	return found && isEligible(node, stage) && p.hasCapacity(node, task, stage)
}

func (p *Planner) hasCapacity(node *controlstate.Node, task *controlstate.Task, stage *furrowv1.StageSpec) bool {
	if !ReservesCapacity(stage) {
		return true
	}
	// Log-only tasks and those of an ended incarnation keep their capacity from other tasks, but not from each other: they may not all fit.
	switch load := p.getLoad(node.Member.Name); {
	case cmp.Or(task.FormerOwner, task.Owner.Name) != node.Member.Name:
		return load.reserved.addTasks(stage, 1).fitsNode(node, stage)
	case task.Owner != node.Member || task.IsLogOnly:
		return load.runningReserved.addTasks(stage, 1).fitsNode(node, stage)
	default:
		return load.runningReserved.fitsNode(node, stage)
	}
}

// hasMemoryBesideStandbys is hasCapacity for a node that also keeps the instances of its standbys. Unlike hasCapacity,
// it only guides choices: a task without an owner is worse than an overcommitted node.
func (p *Planner) hasMemoryBesideStandbys(node *controlstate.Node, task *controlstate.Task, stage *furrowv1.StageSpec) bool {
	if stage.GetMemoryBytes() == 0 {
		return true
	}
	name, load, planned := node.Member.Name, p.getLoad(node.Member.Name), p.Task(task.ID)
	reserved := reservation{memoryBytes: load.reserved.memoryBytes + load.standbyReserved.memoryBytes}
	if isCounted := planned.Owner.Name == name && !planned.IsLogOnly || planned.Standby == name && hasStandbyInstance(task, stage); !isCounted {
		reserved = reserved.addMemory(stage, 1)
	}
	return reserved.fitsNode(node, stage)
}

func (p *Planner) countRoles(task *controlstate.Task, delta int) {
	if !task.Owner.IsZero() {
		p.getLoad(task.Owner.Name).countOwnedTask(task, FindStage(p.state, task.ID), delta)
		p.getOwnerCounts(task.ID.Pipeline())[task.Owner.Name] += delta
	}
	if task.FormerOwner != "" {
		load := p.getLoad(task.FormerOwner)
		load.reserved = load.reserved.addTasks(FindStage(p.state, task.ID), delta)
	}
	if task.Standby != "" {
		p.getLoad(task.Standby).countStandbyTask(task, FindStage(p.state, task.ID), delta)
	}
	if task.SecondStandby != "" {
		p.getLoad(task.SecondStandby).secondStandby += delta * task.Load()
	}
}

func (l *nodeLoad) countStandbyTask(task *controlstate.Task, stage *furrowv1.StageSpec, delta int) {
	l.standby += delta * task.Load()
	if hasStandbyInstance(task, stage) {
		l.standbyReserved = l.standbyReserved.addMemory(stage, delta)
	}
}

func (l *nodeLoad) countOwnedTask(task *controlstate.Task, stage *furrowv1.StageSpec, delta int) {
	l.owned += delta * task.Load()
	if !task.IsLogOnly {
		l.reserved = l.reserved.addTasks(stage, delta)
		if task.Owner == l.member {
			l.runningReserved = l.runningReserved.addTasks(stage, delta)
		}
	}
}

// getVoterLoad returns the load of the named node's vote, if it has one. A voter's work grows with the cluster, and a
// queue on its link delays every failover.
func getVoterLoad(state *controlstate.State, name string) int {
	const nodesPerTask = 50
	isVoter := slices.ContainsFunc(state.Voters(), func(voter ident.Member) bool { return voter.Name == name })
	return costIf(isVoter, len(state.Nodes())/nodesPerTask*controlstate.MinLoad)
}

// SumLoads returns the total Load of tasks.
func SumLoads(tasks []*controlstate.Task) (sum int) {
	for _, task := range tasks {
		sum += task.Load()
	}
	return sum
}

func (p *Planner) getLoad(name string) *nodeLoad {
	load := p.loads[name]
	if load == nil {
		load = &nodeLoad{owned: getVoterLoad(p.state, name), secondStandby: SumLoads(p.state.TasksWithSecondStandby(name))}
		if node, found := p.state.Node(name); found {
			load.member = node.Member
		}
		for _, task := range p.state.TasksWithStandby(name) {
			load.countStandbyTask(task, FindStage(p.state, task.ID), 1)
		}
		for _, task := range p.state.TasksOwnedBy(name) {
			load.countOwnedTask(task, FindStage(p.state, task.ID), 1)
		}
		for _, task := range p.state.ListTasksWithFormerOwner(name) {
			load.reserved = load.reserved.addTasks(FindStage(p.state, task.ID), 1)
		}
		p.loads[name] = load
	}
	return load
}

func (p *Planner) getOwnerCounts(pipeline ident.PipelineID) map[string]int {
	counts := p.ownerCounts[pipeline]
	if counts == nil {
		counts = map[string]int{}
		for _, task := range p.state.TasksOfPipeline(pipeline) {
			counts[task.Owner.Name]++
		}
		p.ownerCounts[pipeline] = counts
	}
	return counts
}

func (p *Planner) getStandbyLoads(owner string) map[string]int {
	loads := p.standbyLoads[owner]
	if loads == nil {
		loads = map[string]int{}
		for _, task := range p.state.TasksOwnedBy(owner) {
			loads[p.Task(task.ID).Standby] += task.Load()
		}
		p.standbyLoads[owner] = loads
	}
	return loads
}

func (p *Planner) listProducers(task ident.TaskID) []ident.TaskID {
	return selectNeighbors(p.state.UpstreamTasks(task), task)
}

// sampleEligibleNodes returns the same nodes while the membership stays, and all of them in a small fleet.
func (p *Planner) sampleEligibleNodes(stage *furrowv1.StageSpec) []*controlstate.Node {
	nodes, found := p.eligibleNodes[stage]
	if !found {
		for node := range shuffleEligibleNodes(p.state.Nodes(), stage, 0) {
			if nodes = append(nodes, node); len(nodes) == maxEligibleSampleSize {
				break
			}
		}
		p.eligibleNodes[stage] = nodes
	}
	return nodes
}

// listZones returns the zones of those of the named nodes that exist.
func (p *Planner) listZones(names ...string) []string {
	var zones []string
	for _, name := range names {
		if node, found := p.state.Node(name); found {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}
