// Package overview summarizes a cluster for dashboards, at a cost to the radio that does not grow with the number of
// nodes, pipelines or viewers.
//
// Membership, assignments and the timeline come from this node's copy of the control state, which costs no message.
// Everything else comes from a sampler with a fixed budget of queries. Nothing is sent while nobody asks.
package overview

import (
	"cmp"
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxListedPipelines = 50
	// pipelinesPerEvent takes about 2 ms.
	pipelinesPerEvent = 200
)

// Control is the part of control.Service that an overview uses.
type Control interface {
	State() *controlstate.State
	Watch(func(controlstate.Change))
	IsConnected() bool
}

// Reporter is query.Service.
type Reporter interface {
	CollectReports(nodes []string, request *querypb.Request, done func(map[string]*querypb.Report))
}

// Scheduler is the part of scheduler.Scheduler that says why a task has no live owner.
type Scheduler interface {
	ExplainUnplaced(task ident.TaskID) string
	ExplainMissingTarget(task *controlstate.Task) string
}

// Service answers requests for an overview.
type Service struct {
	env       platform.Env
	control   Control
	state     *controlstate.State
	scheduler Scheduler
	sampler   *sampler
	timeline  *timeline
	// spools is derived from the samples at each refresh.
	spools map[ident.PipelineID]SpoolList
}

// New starts to record the timeline.
func New(env platform.Env, control Control, reporter Reporter, scheduler Scheduler) *Service {
	s := &Service{env: env, control: control, state: control.State(), scheduler: scheduler}
	s.sampler, s.timeline = newSampler(env.Clock, s.state, reporter), newTimeline(env, s.state)
	control.Watch(s.sampler.forgetDeletedRecords)
	control.Watch(s.timeline.recordChange)
	s.timeline.watchConnection(control)
	return s
}

// FailoverCount returns the number of tasks that this node has seen leave a failed or restarted owner.
func (s *Service) FailoverCount() uint64 { return s.timeline.failoverCount }

// DescribeCluster refreshes as many samples as the budget allows, and then calls done.
func (s *Service) DescribeCluster(request *furrowv1.GetOverviewRequest, done func(*furrowv1.Overview)) {
	var preferredNodes []string
	if pipeline, found := s.state.PipelineByName(request.GetPipeline()); found {
		for _, task := range s.state.TasksOfPipeline(pipeline.ID) {
			preferredNodes = append(preferredNodes, task.Owner.Name)
		}
		preferredNodes = slices.Concat(preferredNodes, ListPerNodeHosts(s.state.Nodes(), pipeline), s.spools[pipeline.ID].listNodes())
	}
	s.sampler.refreshSamples(preferredNodes, func() {
		s.spools = GroupSpools(s.sampler.listReports())
		overview := &furrowv1.Overview{HealthCounts: map[string]uint32{}, Activity: newActivity()}
		s.addPipelines(overview, s.state.Pipelines(), strings.ToLower(request.GetFilter()), func() {
			s.finishOverview(overview, request)
			done(overview)
		})
	})
}

// addPipelines counts each of pipelines, and lists those that match filter. Many take several events, so that they delay no heartbeat.
func (s *Service) addPipelines(overview *furrowv1.Overview, pipelines []*controlstate.Pipeline, filter string, done func()) {
	for _, listed := range pipelines[:min(len(pipelines), pipelinesPerEvent)] {
		pipeline, found := s.state.Pipeline(listed.ID)
		if !found {
			continue
		}
		tasks := s.inspectTasks(pipeline)
		summary := &furrowv1.PipelineSummary{Name: pipeline.Spec.GetName(), Activity: sumPipeline(pipeline, tasks), Health: summarizeHealth(tasks)}
		summary.Health = s.completeHealth(summary.GetHealth(), pipeline)
		s.spools[pipeline.ID].addTo(summary.GetActivity())
		overview.PipelineCount++
		overview.HealthCounts[summary.GetHealth().GetState()]++
		addActivity(overview.GetActivity(), summary.GetActivity())
		if strings.Contains(strings.ToLower(summary.GetName()), filter) {
			overview.Pipelines = append(overview.Pipelines, summary)
		}
	}
	if len(pipelines) <= pipelinesPerEvent {
		done()
		return
	}
	s.env.Clock.AfterFunc(0, func() { s.addPipelines(overview, pipelines[pipelinesPerEvent:], filter, done) })
}

func (s *Service) finishOverview(overview *furrowv1.Overview, request *furrowv1.GetOverviewRequest) {
	overview.Node, overview.IsDetached, overview.VoterCount = s.env.Self.Name, !s.control.IsConnected(), uint32(len(s.state.Voters()))
	overview.MaxSampleAgeMs = uint64(s.sampler.getMaxAge().Milliseconds())
	overview.Nodes, overview.Events = s.describeSampledNodes(), s.timeline.describeEvents(s.sampler, request.GetExpandedEvent())
	overview.Radio = DescribeRadio(s.state)
	matches := slices.DeleteFunc(overview.GetPipelines(), func(summary *furrowv1.PipelineSummary) bool {
		_, found := s.state.PipelineByName(summary.GetName())
		return !found || request.GetHealth() != "" && summary.GetHealth().GetState() != request.GetHealth()
	})
	slices.SortFunc(matches, func(a, b *furrowv1.PipelineSummary) int {
		return cmp.Or(health.CompareSeverity(b.GetHealth(), a.GetHealth()), cmp.Compare(a.GetName(), b.GetName()))
	})
	overview.MatchingPipelineCount, overview.Offset = uint32(len(matches)), request.GetOffset()
	if overview.GetOffset() >= overview.GetMatchingPipelineCount() {
		overview.Offset = uint32(max(0, len(matches)-1) / maxListedPipelines * maxListedPipelines)
	}
	matches = matches[overview.GetOffset():]
	overview.Pipelines = matches[:min(len(matches), maxListedPipelines)]
	for _, summary := range overview.GetPipelines() {
		pipeline, _ := s.state.PipelineByName(summary.GetName())
		summary.Health = s.completeHealth(s.explainHealth(s.inspectTasks(pipeline)), pipeline)
	}

	name := request.GetPipeline()
	if name == "" && len(matches) > 0 {
		name = matches[0].GetName()
	}
	if pipeline, found := s.state.PipelineByName(name); found {
		overview.Detail = s.describePipeline(pipeline)
	}
}
