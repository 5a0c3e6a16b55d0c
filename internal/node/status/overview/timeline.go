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
	maxEventCount    = 100
	maxNewOwnerCount = 3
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
	kindMoved     = "moved"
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
	failoverCount uint64
}

type event struct {
	time           time.Duration
	kind, node     string
	movedTaskCount uint32
	newOwners      []string
	// unrecovered holds the new records of the moved tasks whose recovery time has not been sampled.
	unrecovered []*controlstate.Task
	recoveryMs  uint64
}

func newTimeline(env platform.Env, state *controlstate.State) *timeline {
	t := &timeline{env: env, state: state}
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
	node, exists := t.state.Node(name)
	if kind := classifyNodeChange(t.nodes[name], node); kind != "" {
		t.addEvent(kind, name)
	}
	if t.nodes[name] = node; !exists {
		delete(t.nodes, name)
	}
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
	t.tasks[id] = task
	if previous == nil || previous.Owner.IsZero() || task.Owner.IsZero() || previous.Epoch == task.Epoch {
		return
	}
	isFailover := !t.state.IsLive(previous.Owner)
	if isFailover {
		t.failoverCount++
	}
	cause := t.findCause(previous.Owner.Name, isFailover)
	cause.movedTaskCount++
	cause.unrecovered = append(cause.unrecovered, task)
	if !slices.Contains(cause.newOwners, task.Owner.Name) {
		cause.newOwners = append(cause.newOwners, task.Owner.Name)
	}
}

// findCause returns the event because of which a task has left the named node, and adds it if there is none.
func (t *timeline) findCause(node string, isFailover bool) *event {
	for _, latest := range slices.Backward(t.events) {
		if latest.node != node {
			continue
		}
		isRecentMove := latest.kind == kindMoved && t.env.Clock.Now()-latest.time < moveMergeInterval
		if isFailover && slices.Contains([]string{kindFailed, kindRestarted, kindLeft, kindRejoined}, latest.kind) ||
			!isFailover && (latest.kind == kindDraining || isRecentMove) {
			return latest
		}
		break
	}
	if isFailover {
		return t.addEvent(kindFailed, node)
	}
	return t.addEvent(kindMoved, node)
}

func (t *timeline) addEvent(kind, node string) *event {
	added := &event{time: t.env.Clock.Now(), kind: kind, node: node}
	if len(t.events) == maxEventCount {
		t.events = slices.Delete(t.events, 0, 1)
	}
	t.events = append(t.events, added)
	return added
}

func (t *timeline) describeEvents(samples *sampler) (descriptions []*furrowv1.Event) {
	now := t.env.Clock.Now()
	for _, e := range slices.Backward(t.events) {
		description := &furrowv1.Event{
			AgeMs: uint64((now - e.time).Milliseconds()), Kind: e.kind, Node: e.node, MovedTaskCount: e.movedTaskCount,
			NewOwners: e.newOwners[:min(len(e.newOwners), maxNewOwnerCount)], HasMoreOwners: len(e.newOwners) > maxNewOwnerCount,
		}
		if e.collectRecoveryTimes(samples); e.movedTaskCount > 0 && len(e.unrecovered) == 0 {
			description.RecoveryMs = new(e.recoveryMs)
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func (e *event) collectRecoveryTimes(samples *sampler) {
	e.unrecovered = slices.DeleteFunc(e.unrecovered, func(task *controlstate.Task) bool {
		status := samples.tasks[task.ID].status
		hasRecovered := status.GetEpoch() == task.Epoch && status.GetRecoveryMs() > 0
		if hasRecovered {
			e.recoveryMs = max(e.recoveryMs, status.GetRecoveryMs())
		}
		return hasRecovered
	})
}
