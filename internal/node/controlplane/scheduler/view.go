package scheduler

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
)

const (
	minBackoff        = 250 * time.Millisecond
	backoffRoundTrips = 6
	// restartSettleTime is how long a node that has rejoined waits before it acts. After a power cut the records of
	// most nodes name incarnations that have ended, until their joins arrive.
	restartSettleTime = 2 * time.Second
)

// view is what all parts of a Scheduler know about the cluster and about this node's turn to act.
type view struct {
	env      platform.Env
	control  Control
	state    *controlstate.State
	detector Detector
	history  *membershipHistory
	moves    *moveTracker
	// suspicionTimes holds when this node learned of each current suspicion.
	suspicionTimes map[string]time.Duration
	// checkOwner may be nil.
	checkOwner OwnerCheck
}

// canAct reports whether this node may propose commands of its own accord.
func (v *view) canAct() bool {
	return v.control.IsVoter() && v.state.IsLive(v.env.Self) && v.getRemainingSettleTime() == 0
}

// getRemainingSettleTime returns what is left of restartSettleTime after this node has joined again.
func (v *view) getRemainingSettleTime() time.Duration {
	if own, found := v.state.Node(v.env.Self.Name); !found || own.JoinCount == 1 {
		return 0
	}
	return max(0, restartSettleTime-v.history.getUptime(v.env.Self.Name))
}

// getBackoff returns the time within which another voter's command normally reaches this node's state.
func (v *view) getBackoff() time.Duration {
	return platform.ComputeTimeout(v.env.Network, "", backoffRoundTrips, minBackoff)
}

// rankSelf returns the number of voters that act on subject before this node.
func (v *view) rankSelf(subject string) int {
	voters := detector.RankVoters(v.state, subject)
	if rank := slices.Index(voters, v.env.Self.Name); rank >= 0 {
		return rank
	}
	return len(voters)
}

// newPipelineRanker returns the equivalent of rankSelf for pipelines. Pipeline ids are random, so it can rotate one
// order of the voters instead of hashing, which makes it cheap enough to call for every pipeline.
// All pipelines that wait for cpu or memory share one order, so that two voters do not hand out the same capacity.
func (v *view) newPipelineRanker() func(ident.PipelineID) int {
	ownRank, voterCount := uint64(v.rankSelf("")), uint64(max(1, len(detector.RankVoters(v.state, ""))))
	awaitsCapacity := func(task *controlstate.Task) bool { return task.Owner.IsZero() && v.reservesCapacity(task.ID) }
	hasUnplacedTask := len(v.state.TasksOwnedBy("")) > 0
	return func(id ident.PipelineID) int {
		if hasUnplacedTask && slices.ContainsFunc(v.state.TasksOfPipeline(id), awaitsCapacity) {
			return int(ownRank)
		}
		return int((uint64(id) + ownRank) % voterCount)
	}
}

func (v *view) reservesCapacity(task ident.TaskID) bool {
	return placement.ReservesCapacity(placement.FindStage(v.state, task))
}

func (v *view) getCondition(name string) placement.Condition {
	switch health := v.detector.Health(name); {
	case health == detector.Failed, v.isVerdictImminent(name):
		return placement.Failed
	case health == detector.Suspected, v.detector.IsAwaitingRejoin(name):
		return placement.Suspected
	case v.history.isFlapping(name):
		return placement.Flapping
	default:
		return placement.Stable
	}
}

func (v *view) recordHealth(name string, health detector.Health) {
	if health == detector.Suspected {
		v.suspicionTimes[name] = v.env.Clock.Now()
	} else {
		delete(v.suspicionTimes, name)
	}
}

// isVerdictImminent reports whether the suspicion of the named node has outlasted most fades. When nodes fail together,
// the failover of one must not choose another, whose verdict may be a few milliseconds behind.
func (v *view) isVerdictImminent(name string) bool {
	suspicionTime, isSuspected := v.suspicionTimes[name]
	return isSuspected && (v.env.Clock.Now()-suspicionTime >= v.getBackoff()/3 || v.detector.IsVerdictImminent(name))
}

func (v *view) newPlanner() *placement.Planner { return placement.NewPlanner(v.state, v.getCondition) }

// logAssignment writes the trace event of an Assign that has executed. Its task was previous before.
func (v *view) logAssignment(previous *controlstate.Task, assign controlstate.Assign, isPlanned bool) {
	// The previous owner may have renewed its range of ballots since previous was read, which raises the epoch.
	assigned, found := v.state.Task(previous.ID)
	if !found || assigned.Owner != assign.Owner {
		assigned = v.state.PredictAssignment(previous, assign)
	}
	v.env.Logger.Info("task assigned",
		"task", previous.ID.String(), "epoch", assigned.Epoch,
		"node", assign.Owner.Name, "previous", previous.Owner.Name, "planned", isPlanned)
}
