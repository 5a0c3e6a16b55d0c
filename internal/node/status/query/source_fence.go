package query

import (
	"maps"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

// releaseAttemptCount attempts at the end of a suspension take about a minute.
const releaseAttemptCount = 64

// FenceSources precedes the deletion of a pipeline. It fails with DATA_UNAVAILABLE unless the deletion will stop every
// source task: one whose replicas are cut off together would keep acknowledging messages that the deletion discards.
//
// A commit needs all replicas, and another replica set needs a witness majority. So it suffices to reach such a majority,
// and one replica of the newest set that it knows. Those replicas refuse publishes until they know the outcome of the
// deletion, in case they are cut off before it reaches them. state must be current.
//
// After a success, the caller calls release if the deletion is definitely refused. The replicas need a quorum to learn that otherwise.
func (s *Service) FenceSources(state *controlstate.State, pipeline *controlstate.Pipeline, done func(error)) (release func()) {
	fence := &sourceFence{service: s, state: state, pipeline: pipeline, replicas: map[ident.TaskID][]string{}}
	request := &querypb.Request{}
	var names []string
	for _, task := range state.TasksOfPipeline(pipeline.ID) {
		if len(pipeline.Spec.GetStages()[task.ID.StageIndex()].GetInputs()) == 0 || pipeline.IsCollector(task.ID) {
			fence.tasks, request.ManifestTasks = append(fence.tasks, task), append(request.ManifestTasks, uint64(task.ID))
			names = append(append(names, task.Owner.Name), listNames(task.Witnesses.Members)...)
		}
	}
	fence.collectReports(names, request, func(reports map[string]*querypb.Report) {
		if err := fence.findReplicas(reports); err != nil {
			done(err)
		} else {
			fence.suspendPublishing(done)
		}
	})
	return func() { fence.releaseSuspension(releaseAttemptCount) }
}

// sourceFence is one call of FenceSources.
type sourceFence struct {
	service  *Service
	state    *controlstate.State
	pipeline *controlstate.Pipeline
	tasks    []*controlstate.Task
	// replicas omits the tasks without a log.
	replicas map[ident.TaskID][]string
	// silentNames holds the nodes that are Down or have not answered.
	silentNames []string
	// suspendedNames holds the nodes that may have the suspension suspensionID.
	suspendedNames []string
	suspensionID   uint64
}

func (f *sourceFence) collectReports(names []string, request *querypb.Request, done func(map[string]*querypb.Report)) {
	names = f.selectReachable(names)
	f.service.CollectReports(names, request, func(reports map[string]*querypb.Report) {
		f.silentNames = append(f.silentNames, slices.DeleteFunc(names, func(name string) bool { return reports[name] != nil })...)
		done(reports)
	})
}

func (f *sourceFence) isUnreachable(name string) bool {
	node, found := f.state.Node(name)
	return !found || node.Status == controlstate.NodeDown || slices.Contains(f.silentNames, name)
}

func (f *sourceFence) selectReachable(names []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), f.isUnreachable)
}

func (f *sourceFence) findReplicas(reports map[string]*querypb.Report) error {
	versions := map[ident.TaskID]manifest.Version{}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, reported := range reports[name].GetReplicaSets() {
			id, version := ident.TaskID(reported.GetTask()), manifest.Version{Epoch: reported.GetBallot(), Counter: reported.GetCounter()}
			if version.IsAfter(versions[id]) {
				versions[id], f.replicas[id] = version, reported.GetReplicas()
			}
		}
	}
	for _, task := range f.tasks {
		if witnesses := listNames(task.Witnesses.Members); len(witnesses) > 0 && 2*len(f.selectReachable(witnesses)) <= len(witnesses) {
			return f.newError(task, "most of its witnesses", witnesses)
		}
	}
	return f.checkReplicas()
}

func (f *sourceFence) suspendPublishing(done func(error)) {
	var names []string
	for _, task := range f.tasks {
		names = append(append(names, task.Owner.Name), f.replicas[task.ID]...)
	}
	f.suspendedNames, f.suspensionID = f.selectReachable(names), f.service.env.Random.Uint64()|1
	f.collectReports(names, &querypb.Request{SuspendedPipeline: uint64(f.pipeline.ID), SuspensionId: f.suspensionID}, func(map[string]*querypb.Report) {
		err := f.checkReplicas()
		if err != nil {
			f.releaseSuspension(releaseAttemptCount)
		}
		done(err)
	})
}

func (f *sourceFence) releaseSuspension(attemptCount int) {
	f.service.CollectReports(f.suspendedNames, &querypb.Request{SuspensionId: f.suspensionID}, func(reports map[string]*querypb.Report) {
		f.suspendedNames = slices.DeleteFunc(f.suspendedNames, func(name string) bool { return reports[name] != nil })
		if len(f.suspendedNames) > 0 && attemptCount > 1 {
			f.releaseSuspension(attemptCount - 1)
		}
	})
}

func (f *sourceFence) checkReplicas() error {
	for _, task := range f.tasks {
		if task.Witnesses.Generation > 0 && len(f.selectReachable(f.replicas[task.ID])) == 0 {
			return f.newError(task, "all of its replicas", f.replicas[task.ID])
		}
	}
	return nil
}

func (f *sourceFence) newError(task *controlstate.Task, subject string, names []string) error {
	return errcode.New(errcode.DataUnavailable, "pipeline %q is not deleted: partition %d of source stage %q may still acknowledge messages, "+
		"because %s %v are unreachable; retry when they return or, if they are gone for good, use `furrow pipeline delete --force`",
		f.pipeline.Spec.GetName(), task.ID.Partition(), spec.GetDefinedName(f.pipeline.Spec.GetStages()[task.ID.StageIndex()]), subject, names)
}

// answerSourceFence handles the parts of request that FenceSources sets.
func (s *Service) answerSourceFence(request *querypb.Request, report *querypb.Report) {
	for _, id := range request.GetManifestTasks() {
		if stored, found := s.FindManifest(ident.TaskID(id)); found {
			replicas := stored.LastSegment().Replicas
			report.ReplicaSets = append(report.ReplicaSets, &querypb.ReplicaSet{
				Task: id, Ballot: stored.Version.Epoch, Counter: stored.Version.Counter, Replicas: listNames(replicas[:]),
			})
		}
	}
	if id := request.GetSuspensionId(); id != 0 {
		s.SuspendPublishing(id, ident.PipelineID(request.GetSuspendedPipeline()))
	}
}

func listNames(members []ident.Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}
