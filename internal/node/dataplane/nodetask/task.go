package nodetask

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/dataplane/nodetask/nodetaskpb"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// adoptionPollInterval separates the checks whether the artifacts and secrets of a new revision have arrived.
const adoptionPollInterval = 250 * time.Millisecond

// task decides whether this node runs a per-node stage, and at which revision.
type task struct {
	node      *Service
	id        ident.TaskID
	stageName string
	feed      *spool.Feed
	// definition is nil if the node has never met the stage's constraints. run is nil while the task has ended.
	definition    *nodetaskpb.Definition
	run           *run
	adoptionAlarm *platform.Alarm
	// removedReader is a per-node reader that only definition still has, or "". The task waits, because its outputs would be held.
	removedReader string
}

func newTask(node *Service, id ident.TaskID, pipelineName, stageName string) *task {
	t := &task{node: node, id: id, stageName: stageName}
	t.feed = node.Spools.OpenFeed(id.Pipeline(), pipelineName, stageName, t.updateRun)
	t.feed.ExplainStall, t.feed.OnUncertainRelease = t.explainStall, t.trustInheritedTimers
	t.feed.MayHoldMessages, t.feed.HasPendingStep = t.mayHoldMessages, t.hasPendingStep
	t.adoptionAlarm = platform.NewAlarm(node.env.Clock, t.followView)
	if stored := node.storages[id]; stored != nil {
		t.definition = stored.readDefinition()
		if t.definition != nil && t.definition.Spec.Stages[id.StageIndex()].Name != stageName { // A forced recovery has given the index to another stage.
			node.reportUndoneStage(stored, t.definition)
			node.deleteStorage(stored)
			t.definition = nil
		} else {
			node.withdrawReport(stored)
		}
	}
	return t
}

func (t *task) findPipeline() (*controlstate.Pipeline, bool) {
	return t.node.Control.State().Pipeline(t.id.Pipeline())
}

// findStage returns the stage in the view, or nil if it was removed.
func (t *task) findStage() *furrowv1.StageSpec {
	if pipeline, found := t.findPipeline(); found && pipeline.IsCollector(t.id) && pipeline.Spec.Stages[t.id.StageIndex()].Name == t.stageName {
		return pipeline.Spec.Stages[t.id.StageIndex()]
	}
	return nil
}

func (t *task) getStorage() *storage {
	if t.node.storages[t.id] == nil {
		t.node.storages[t.id] = &storage{store: t.node.env.Store, task: t.id, logID: t.node.env.Random.Uint64()}
	}
	return t.node.storages[t.id]
}

// followView adopts a revision only with its artifacts and secrets, so that the task also runs if the node leaves range during their download.
func (t *task) followView() {
	pipeline, _ := t.findPipeline()
	stage := t.findStage()
	isEligible := t.node.Node.MeetsConstraints(stage)
	isViewOlder := !t.node.isMember && pipeline.Revision < t.definition.GetClusterRevision()
	switch t.removedReader = ""; {
	case !isEligible || isViewOlder || isAdopted(t.definition, pipeline, t.id.StageIndex(), t.node.env.Self.Name):
	case t.definition != nil && (!t.node.Artifacts.HasArtifacts(stage) || t.node.Secrets.ExplainMissingValue(stage) != ""):
		t.removedReader = findRemovedReader(t.definition, pipeline, t.id.StageIndex())
		t.adoptionAlarm.Reset(adoptionPollInterval)
	default:
		t.setDefinition(adoptRevision(t.definition, pipeline, t.id.StageIndex(), t.node.env.Self.Name))
	}
	if generation := t.node.Control.State().Generation(); t.definition != nil && t.definition.Generation < generation {
		t.definition.Generation = generation
		t.setDefinition(t.definition)
	}
	t.feed.Refusal = t.findRefusal(stage, isEligible)
	t.updateRun()
	if t.run != nil {
		t.run.updatePipeline(newPipeline(t.id, t.definition, pipeline.IsPaused || t.removedReader != ""))
	}
}

func (t *task) findRefusal(stage *furrowv1.StageSpec, isEligible bool) error {
	switch self := t.node.env.Self.Name; {
	case t.node.isRevoked:
		return errcode.New(errcode.PermissionDenied, "node %s was revoked", self)
	case !isEligible:
		return errcode.New(errcode.InvalidArgument, "stage %q has placement: per_node, and node %s does not meet its constraints %v, or lacks the architecture "+
			"or the disk limit for its artifacts; use a node that runs it", stage.Name, self, spec.FormatConstraints(stage))
	case t.node.isDraining:
		return errcode.New(errcode.InvalidArgument, "node %s is draining, so its task of stage %q accepts no new message", self, stage.Name)
	}
	return nil
}

func (t *task) setDefinition(definition *nodetaskpb.Definition) {
	t.definition = definition
	t.getStorage().writeDefinition(definition)
}

// updateRun lets a task that accepts no new message finish its backlog. It keeps its state when it ends.
func (t *task) updateRun() {
	t.markUncertainTimers()
	mustRun := t.definition != nil && !t.node.isRevoked && (t.feed.Refusal == nil || t.feed.CountBacklog() > 0)
	switch {
	case !mustRun:
		t.endRun()
	case t.run == nil:
		pipeline, _ := t.findPipeline()
		t.run = startRun(t, newPipeline(t.id, t.definition, pipeline.IsPaused || t.removedReader != ""))
	default:
		t.run.ScheduleAdvance()
	}
}

// markUncertainTimers lets the hold after a loss cover the timers that a stale disk has restored, or that repeated input has set.
func (t *task) markUncertainTimers() {
	switch stored := t.node.storages[t.id]; {
	case stored == nil || !t.feed.IsCatchingUp():
	case t.run != nil:
		stored.setUncertainIndex(t.run.log.LastIndex())
	default:
		stored.setUncertainIndex(stored.findLastEntry())
	}
}

// trustInheritedTimers ends the hold of a periodic timer, which would otherwise pass its uncertainty on without end.
func (t *task) trustInheritedTimers() {
	if stored := t.node.storages[t.id]; stored != nil {
		stored.replaceInheritingIndexes(0)
	}
}

func (t *task) endRun() {
	if ended := t.run; ended != nil {
		t.run = nil
		ended.close()
	}
}

// restartRun replaces the run after the current event. If loss is not nil, the next one starts from an empty log.
func (t *task) restartRun(failed *run, loss error) {
	t.node.env.Clock.AfterFunc(0, func() {
		if t.run != failed {
			return
		}
		if t.endRun(); loss != nil {
			t.feed.ReportLoss(fmt.Sprintf("the log of stage %q on node %s is damaged, so its task has lost its state and timers, and starts again without them: %v",
				t.stageName, t.node.env.Self.Name, loss))
			t.node.deleteStorage(t.getStorage())
			t.setDefinition(t.definition)
		}
		t.updateRun()
	})
}

// releaseCode forgets the code from before revision.
func (t *task) releaseCode(revision uint64) {
	needed := slices.DeleteFunc(slices.Clone(t.definition.RetiredCode), func(code *controlstatepb.StageCode) bool { return code.LastRevision < revision })
	if len(needed) < len(t.definition.RetiredCode) {
		t.definition.RetiredCode = needed
		t.setDefinition(t.definition)
	}
}

// handleDamage replaces a record that is also in memory. A checkpoint makes a damaged entry obsolete, unless it has keyed state.
func (t *task) handleDamage(stream platform.Stream, index uint64) {
	switch {
	case t.definition == nil || stream.ID[1] != t.getStorage().logID:
	case stream.ID[2] == definitionStream:
		t.setDefinition(t.definition)
	case stream.ID[2] == progressStream && index == uncertainRecord:
		t.getStorage().writeNumber(progressStream, index, t.getStorage().uncertainIndex)
	case stream.ID[2] == progressStream && index == inheritedRecord:
		t.getStorage().writeNumber(progressStream, index, t.getStorage().inheritedIndex)
	case stream.ID[2] == progressStream && index >= firstInheritingRecord:
		if t.getStorage().isTimerUncertain(index - firstInheritingRecord) {
			t.getStorage().writeNumber(progressStream, index, 0)
		}
	case t.run == nil || t.run.parts == nil:
	case stream.ID[2] == progressStream:
		t.run.outputs.writeProgress()
	case index >= t.run.log.FirstIndex():
		t.run.retention.RequestCheckpointAfter(t.run.log.LastIndex())
		t.run.ScheduleAdvance()
	}
}

func (t *task) close() {
	t.endRun()
	t.adoptionAlarm.Stop()
	t.feed.Close()
}
