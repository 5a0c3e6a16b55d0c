package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// mergeTimeout bounds the time to fetch what the reachable nodes know.
	mergeTimeout = 10 * time.Second
	// maxGenerationStep bounds the random increase of the generation. If both sides of a partition are recovered,
	// they almost certainly draw different generations, and the higher one replaces the other when they meet.
	maxGenerationStep = 4096
	// maxListedTaskCount bounds the tasks that a report names.
	maxListedTaskCount = 20
)

// RecoveryReport describes a forced recovery, or what one would do.
type RecoveryReport struct {
	// Generation is the cluster generation afterwards. A dry run leaves it unchanged.
	Generation uint64
	// ReachableNodes answered. The recovered state includes every command that any of them had executed.
	ReachableNodes []string
	// MissingNodes did not answer, and are marked Down.
	MissingNodes []string
	// MissingVoters did not answer, or have lost their disks.
	MissingVoters []string
	// PipelineCount is the number of pipelines in the recovered state.
	PipelineCount int
	// PossibleLosses says, in sentences for the operator, what the recovery may lose.
	PossibleLosses []string
}

// ForceRecovery ends a permanent quorum loss. It merges the views of all reachable nodes, and makes this node the only
// voter of a higher generation, which replaces the old one on every node that hears of it. Each task then resumes from its
// surviving witnesses and replicas. It fails with CONFLICT if a quorum answers and no task has lost its witness
// majority. With isDryRun it only reports.
func (s *Service) ForceRecovery(isDryRun bool, done func(RecoveryReport, error)) {
	attempt := &recovery{Service: s, isDryRun: isDryRun, done: done}
	var names []string
	for _, node := range s.state.Nodes() {
		names = append(names, node.Member.Name)
	}
	attempt.surveyedNames = names
	s.prober.start(&survey{
		targets:       names,
		send:          s.sendUrgent,
		requiredCount: len(names),
		deadline:      s.env.Clock.Now() + surveyTimeout,
		done: func(replies map[string]surveyReply) {
			attempt.replies = replies
			attempt.mergeViews(s.env.Clock.Now() + mergeTimeout)
		},
	})
}

// recovery is one call of ForceRecovery.
type recovery struct {
	*Service
	isDryRun      bool
	done          func(RecoveryReport, error)
	surveyedNames []string
	replies       map[string]surveyReply
}

func (r *recovery) fail(code errcode.Code, format string, arguments ...any) {
	r.done(RecoveryReport{}, errcode.New(code, "recover: "+format, arguments...))
}

func (r *recovery) mergeViews(deadline time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(r.replies)) {
		switch position := r.replies[name].position; {
		case r.view.Position().Covers(position):
			continue
		case r.env.Clock.Now() >= deadline:
			r.fail(errcode.Unavailable, "node %q has newer control state, and did not send it within %s", name, mergeTimeout)
		default:
			r.fetcher.fetchIfBehind(name, position)
			r.env.Clock.AfterFunc(r.getReplyTimeout(), func() { r.mergeViews(deadline) })
		}
		return
	}
	isUnsurveyed := func(node *controlstate.Node) bool { return !slices.Contains(r.surveyedNames, node.Member.Name) }
	switch {
	case !r.view.HasCluster():
		r.fail(errcode.NotFound, "node %q knows no cluster", r.env.Self.Name)
	case r.state.IsRevoked(r.env.Self.Name):
		r.fail(errcode.PermissionDenied, "node %q is revoked", r.env.Self.Name)
	default:
		epoch := r.state.ConfigEpoch()
		r.CheckQuorum(func(hasQuorum bool) {
			switch {
			case hasQuorum && len(r.listEndangeredTasks()) == 0 || r.state.ConfigEpoch() != epoch:
				r.fail(errcode.Conflict, "the cluster has a quorum of the voters %v", listNames(r.state.Voters()))
			case slices.ContainsFunc(r.state.Nodes(), isUnsurveyed):
				// The merged view names further members, which may know more.
				r.ForceRecovery(r.isDryRun, r.done)
			default:
				r.finish()
			}
		})
	}
}

func (r *recovery) finish() {
	report := r.buildReport()
	if r.isDryRun {
		r.done(report, nil)
		return
	}
	report.Generation = max(report.Generation+1, controlstate.MinTaggedGeneration) + r.env.Random.Uint64N(maxGenerationStep)
	r.env.Logger.Warn("forcing recovery", "generation", report.Generation, "missing_voters", report.MissingVoters)
	r.view.Fork(func(state *controlstate.State) {
		// The next voters are chosen among the nodes that are Up, and too many absent ones would lose the quorum again.
		for _, node := range state.Nodes() {
			if r.replies[node.Member.Name].member != node.Member {
				markDown := controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount}
				state.Execute(controlstate.Request{Operations: []controlstate.Operation{markDown}})
			}
		}
		state.StartGeneration(report.Generation, r.joiner.node)
	})
	r.announceChange()
	r.env.Store.Sync(func() {
		r.uplink.pollCandidates(report.ReachableNodes)
		r.done(report, nil)
	})
}

func (r *recovery) buildReport() RecoveryReport {
	report := RecoveryReport{Generation: r.state.Generation(), PipelineCount: len(r.state.Pipelines())}
	for _, name := range r.surveyedNames {
		if _, found := r.replies[name]; found {
			report.ReachableNodes = append(report.ReachableNodes, name)
		} else {
			report.MissingNodes = append(report.MissingNodes, name)
		}
	}
	for _, voter := range r.state.Voters() {
		if !r.replies[voter.Name].member.HasSameDisk(voter) {
			report.MissingVoters = append(report.MissingVoters, voter.Name)
		}
	}
	report.PossibleLosses = []string{
		fmt.Sprintf("Submissions, updates, deletions and revocations that none of the %d reachable nodes has seen are undone. "+
			"The stored messages of a pipeline whose submission is undone are deleted. Repeat undone updates before any other.",
			len(report.ReachableNodes)),
		"A task whose last witness change is undone may resume from an older log, without its latest acknowledged messages.",
		"A task that has lost all three replicas, or whose recovered log lacks messages that a connected consumer or " +
			"producer has seen, stays data_unavailable.",
		fmt.Sprintf("If the missing voters %v are still running in another partition, "+
			"whatever that partition has accepted is discarded when it reconnects. If it was recovered too, both may stay apart until "+
			"you empty the data directories of one.", report.MissingVoters),
	}
	if tasks := r.listEndangeredTasks(); len(tasks) > 0 {
		report.PossibleLosses = append(report.PossibleLosses, fmt.Sprintf(
			"%d tasks have lost their witness majority, among them %s. Each resumes from the newest replica set that a "+
				"reachable node knows, and loses its latest acknowledged messages if only missing nodes knew a newer one.",
			len(tasks), strings.Join(tasks[:min(len(tasks), maxListedTaskCount)], ", ")))
	}
	if tasks := r.listTaskNames(func(task *controlstate.Task) bool { return task.Witnesses.Generation == 0 }); len(tasks) > 0 {
		report.PossibleLosses = append(report.PossibleLosses, fmt.Sprintf(
			"%d tasks have no log that a reachable node knows of, among them %s. Each starts anew. If it has run on the missing nodes, "+
				"the messages that were published to it are lost, and it handles its other inputs again, with new result ids.",
			len(tasks), strings.Join(tasks[:min(len(tasks), maxListedTaskCount)], ", ")))
	}
	return report
}

// listEndangeredTasks names the tasks of whose witnesses no majority has answered.
func (r *recovery) listEndangeredTasks() []string {
	return r.listTaskNames(func(task *controlstate.Task) bool {
		missing := slices.DeleteFunc(slices.Clone(task.Witnesses.Members), func(witness ident.Member) bool {
			return r.replies[witness.Name].member.HasSameDisk(witness)
		})
		return len(missing) > 0 && 2*len(missing) >= len(task.Witnesses.Members)
	})
}

// listTaskNames names the matching tasks as pipeline/stage/partition.
func (r *recovery) listTaskNames(isMatch func(*controlstate.Task) bool) (names []string) {
	for _, pipeline := range r.state.Pipelines() {
		for _, task := range r.state.TasksOfPipeline(pipeline.ID) {
			if isMatch(task) {
				names = append(names, fmt.Sprintf("%s/%s/%d", pipeline.Spec.Name, pipeline.Spec.Stages[task.ID.StageIndex()].Name, task.ID.Partition()))
			}
		}
	}
	return names
}
