package api

import (
	"context"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// taskTable joins the records of tasks with the reports of their owners.
type taskTable struct {
	rows map[ident.PipelineID][]*overview.TaskRow
	// byOwner holds the rows of live owners.
	byOwner map[string]map[ident.TaskID]*overview.TaskRow
	reports map[string]*querypb.Report
	// perNode holds the per-node stages of the pipelines that have any.
	perNode map[ident.PipelineID][]*furrowv1.PerNodeStatus
	spools  map[ident.PipelineID]overview.SpoolList
	// hasQuorum describes this node.
	hasQuorum bool
}

func (t *taskTable) summarizeHealth(pipeline *controlstate.Pipeline) *furrowv1.Health {
	var parts []*furrowv1.Health
	for _, row := range t.rows[pipeline.ID] {
		parts = append(parts, row.GetHealth())
	}
	return overview.CompleteHealth(health.Summarize(parts), t.perNode[pipeline.ID], t.spools[pipeline.ID], t.hasQuorum)
}

// visitPipelines calls visit on the event loop. Several short events keep a large cluster's status from delaying heartbeats.
func (s *server) visitPipelines(ctx context.Context, pipelines []*controlstate.Pipeline, visit func(chunk []*controlstate.Pipeline)) error {
	const pipelinesPerEvent = 32
	for chunk := range slices.Chunk(pipelines, pipelinesPerEvent) {
		if err := s.loop.Call(ctx, func() { visit(chunk) }); err != nil {
			return err
		}
	}
	return nil
}

// describeTasks sends request to the live nodes that run tasks of pipelines and to otherNodes, and returns the status of
// every task.
func (s *server) describeTasks(
	ctx context.Context, pipelines []*controlstate.Pipeline, request *querypb.Request, otherNodes ...string,
) (*taskTable, error) {
	table := &taskTable{rows: map[ident.PipelineID][]*overview.TaskRow{}, byOwner: map[string]map[ident.TaskID]*overview.TaskRow{}}
	var nodes []*controlstate.Node
	err := s.visitPipelines(ctx, pipelines, func(chunk []*controlstate.Pipeline) {
		s.addTaskRecords(table, chunk)
		nodes, table.hasQuorum = s.node.Control.State().Nodes(), s.node.Control.IsConnected()
	})
	if err != nil {
		return nil, err
	}
	for _, pipeline := range pipelines {
		otherNodes = append(otherNodes, overview.ListPerNodeHosts(nodes, pipeline)...)
	}
	for owner := range table.byOwner {
		otherNodes = append(otherNodes, owner)
	}
	otherNodes = slices.Compact(slices.Sorted(slices.Values(otherNodes)))
	if table.reports, err = s.collectReports(ctx, otherNodes, request); err == nil && request.GetWithLatency() {
		err = s.askSpoolNodes(ctx, table, nodes, otherNodes, request.GetPipeline())
	}
	if err != nil {
		return nil, err
	}
	for _, report := range table.reports {
		redactSpools(ctx, report.GetSpoolBacklogs())
	}
	table.spools = overview.GroupSpools(table.reports)
	for owner, rows := range table.byOwner {
		applyReport(rows, table.reports[owner])
		for _, row := range rows {
			redactTaskStatus(ctx, row.TaskStatus)
		}
	}
	table.addPerNodeStages(ctx, nodes, pipelines)
	return table, nil
}

// addTaskRecords runs on the event loop.
func (s *server) addTaskRecords(table *taskTable, pipelines []*controlstate.Pipeline) {
	state := s.node.Control.State()
	for _, pipeline := range pipelines {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			row := overview.DescribeTask(state, s.node.Scheduler, task)
			table.rows[pipeline.ID] = append(table.rows[pipeline.ID], row)
			switch owner := task.Owner.Name; {
			case !state.IsLive(task.Owner):
			case table.byOwner[owner] == nil:
				table.byOwner[owner] = map[ident.TaskID]*overview.TaskRow{task.ID: row}
			default:
				table.byOwner[owner][task.ID] = row
			}
		}
	}
}

// applyReport completes the rows of one owner. report is nil if the owner did not answer.
func applyReport(rows map[ident.TaskID]*overview.TaskRow, report *querypb.Report) {
	for index, id := range report.GetHealthyTasks() {
		var lagMs *uint64
		if index < len(report.GetHealthyLagsMs()) {
			lagMs = &report.HealthyLagsMs[index]
		}
		if row, found := rows[ident.TaskID(id)]; found {
			row.MarkHealthy(lagMs)
		}
	}
	for _, task := range report.GetTasks() {
		if row, found := rows[ident.TaskID(task.GetTask())]; found && task.GetEpoch() >= row.GetEpoch() {
			row.ApplyStatus(task)
		}
	}
	for _, row := range rows {
		switch {
		case report == nil:
			row.MarkUnanswered()
		case row.GetState() == "":
			row.MarkUnstarted()
		}
	}
}

func (s *server) collectReports(ctx context.Context, nodes []string, request *querypb.Request) (map[string]*querypb.Report, error) {
	return awaitResult(ctx, s, func(done func(map[string]*querypb.Report, error)) func() {
		var delegates []string
		if state := s.node.Control.State(); state.HasProtocol4() {
			delegates = detector.RankVoters(state, "")
		}
		s.node.Query.CollectReportsThrough(delegates, nodes, request, func(reports map[string]*querypb.Report) { done(reports, nil) })
		return nil
	})
}
