package overview

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxEventCount = 100
	// moveMergeInterval joins the planned moves of one rebalancing step into one event.
	moveMergeInterval = 2 * time.Second
)

// The values of furrowv1.Event.Kind.
const (
	kindJoined    = "joined"
	kindRejoined  = "rejoined"
	kindFailed    = "failed"
	kindRestarted = "restarted"
	kindDraining  = "draining"
	kindDegraded  = "degraded"
	kindRecovered = "recovered"
	kindLeft      = "left"
	kindStopping  = "stopping"
	kindStopped   = "stopped"
	kindMoved     = "moved"
	kindDetached  = "detached"
)

// timeline derives events from the differences between successive records of the control state.
type timeline struct {
	env   platform.Env
	state *controlstate.State

	// nodes and tasks hold the previous records. They are nil until this node first becomes a member, because what it
	// learns while it catches up did not happen at that time.
	nodes map[string]*controlstate.Node
	tasks map[ident.TaskID]*controlstate.Task

	events        []*event
	lastEventID   uint64
	failoverCount uint64
	absentNodes   absentNodes
	// departedNodes holds the Down nodes that were drained. Their absence is intended.
	departedNodes map[string]bool
	// lastLoss is nil until the first loss of the quorum.
	lastLoss  *quorumLoss
	startTime time.Duration
}

func newTimeline(env platform.Env, state *controlstate.State) *timeline {
	t := &timeline{env: env, state: state, absentNodes: absentNodes{}, departedNodes: map[string]bool{}, startTime: env.Clock.Now()}
	t.recordChange(controlstate.Change{})
	return t
}

func (t *timeline) recordChange(change controlstate.Change) {
	if t.nodes == nil {
		if t.state.IsLive(t.env.Self) {
			t.copyRecords()
		}
		return
	}
	for _, name := range change.Nodes {
		t.recordNode(name)
	}
	for _, id := range change.Tasks {
		t.recordTask(id)
	}
}

func (t *timeline) copyRecords() {
	t.nodes, t.tasks = map[string]*controlstate.Node{}, map[ident.TaskID]*controlstate.Task{}
	for _, node := range t.state.Nodes() {
		t.nodes[node.Member.Name] = node
	}
	for _, pipeline := range t.state.Pipelines() {
		for _, task := range t.state.TasksOfPipeline(pipeline.ID) {
			t.tasks[task.ID] = task
		}
	}
}

func (t *timeline) recordNode(name string) {
	previous := t.nodes[name]
	node, exists := t.state.Node(name)
	switch kind := classifyNodeChange(previous, node); kind {
	case "":
	case kindFailed, kindLeft, kindRestarted, kindStopped:
		t.departedNodes[name] = kind == kindLeft
		t.addEvent(kind, previous.Member).addStrandedTasks(t.state)
	default:
		if _, wasAbsent := t.absentNodes[name]; wasAbsent {
			kind = kindRejoined
		}
		if failure := t.findFailure(node.Member); failure != nil && t.state.IsLive(node.Member) {
			failure.recordReturn(t.env.Clock.Now())
		}
		t.addEvent(kind, node.Member)
	}
	if exists {
		t.nodes[name] = node
		delete(t.absentNodes, name)
		return
	}
	if previous != nil && !t.departedNodes[name] {
		t.absentNodes.addNode(previous, t.env.Clock.Now())
	}
	delete(t.nodes, name)
	delete(t.departedNodes, name)
}

// classifyNodeChange returns "" for a change of no interest. Either record may be nil.
func classifyNodeChange(previous, current *controlstate.Node) string {
	wasLive := previous != nil && previous.Status != controlstate.NodeDown
	isLive := current != nil && current.Status != controlstate.NodeDown
	switch {
	case !isLive && !wasLive:
		return ""
	case !isLive && previous.Status == controlstate.NodeDraining:
		return kindLeft
	case !isLive && previous.IsStopping:
		return kindStopped
	case !isLive:
		return kindFailed
	case previous == nil:
		return kindJoined
	case !wasLive:
		return kindRejoined
	case previous.Member != current.Member:
		return kindRestarted
	case previous.Status == current.Status:
		return ""
	case current.Status == controlstate.NodeDraining:
		return kindDraining
	case current.Status == controlstate.NodeDegraded && current.IsStopping:
		return kindStopping
	case current.Status == controlstate.NodeDegraded:
		return kindDegraded
	}
	return kindRecovered
}

func (t *timeline) recordTask(id ident.TaskID) {
	previous := t.tasks[id]
	task, exists := t.state.Task(id)
	if !exists {
		delete(t.tasks, id)
		return
	}
	if task.IsLogOnly && previous != nil {
		return // The task stays stranded until a node runs it.
	}
	t.tasks[id] = task
	if previous == nil || previous.Owner.IsZero() || task.Owner.IsZero() || previous.Epoch == task.Epoch {
		return
	}
	isFailover := !t.state.IsLive(previous.Owner)
	if isFailover {
		t.failoverCount++
	}
	t.findCause(previous.Owner, isFailover).recordMove(task, t.env.Clock.Now())
}

// findFailure returns the last event in which owner stopped, or nil.
func (t *timeline) findFailure(owner ident.Member) *event {
	for _, latest := range slices.Backward(t.events) {
		if latest.member == owner && latest.isFailure() {
			return latest
		}
	}
	return nil
}

// findCause returns the event because of which a task has left owner, and adds it if there is none.
func (t *timeline) findCause(owner ident.Member, isFailover bool) *event {
	if isFailover {
		if failure := t.findFailure(owner); failure != nil {
			return failure
		}
		return t.addEvent(kindFailed, owner)
	}
	for _, latest := range slices.Backward(t.events) {
		if latest.member.Name != owner.Name {
			continue
		}
		if latest.kind == kindDraining || latest.kind == kindMoved && t.env.Clock.Now()-latest.time < moveMergeInterval {
			return latest
		}
		break
	}
	return t.addEvent(kindMoved, owner)
}

func (t *timeline) addEvent(kind string, member ident.Member) *event {
	t.lastEventID++
	added := &event{id: t.lastEventID, time: t.env.Clock.Now(), kind: kind, member: member, quorumLoss: t.findRecentLoss()}
	added.uptime = added.time - t.startTime
	if len(t.events) == maxEventCount {
		t.events = slices.Delete(t.events, 0, 1)
	}
	t.events = append(t.events, added)
	return added
}

func (t *timeline) describeEvents(samples *sampler, expandedID uint64) (descriptions []*furrowv1.Event) {
	for _, e := range slices.Backward(t.events) {
		e.collectMeasurements(samples)
		description := e.describeEvent(t.state, t.env.Clock.Now())
		if e.id == expandedID {
			description.Tasks = e.describeTasks(t.state)
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}
