package api

import (
	"context"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// askSpoolNodes adds the reports of the live nodes that the owners name as having uploaded from a spool, and that of this node.
// askedNodes is sorted. The cost of a pipeline's status therefore does not grow with the cluster.
func (s *server) askSpoolNodes(ctx context.Context, table *taskTable, nodes []*controlstate.Node, askedNodes []string, pipeline uint64) error {
	hasSpool := map[string]bool{s.node.Env.Self.Name: true}
	for _, report := range table.reports {
		for _, name := range report.GetSpoolNodes() {
			hasSpool[name] = true
		}
	}
	var names []string
	for _, node := range nodes {
		if _, isAsked := slices.BinarySearch(askedNodes, node.Member.Name); hasSpool[node.Member.Name] && !isAsked && node.Status != controlstate.NodeDown {
			names = append(names, node.Member.Name)
		}
	}
	reports, err := s.collectReports(ctx, names, &querypb.Request{Pipeline: pipeline})
	maps.Copy(table.reports, reports)
	return err
}

func (t *taskTable) summarizeLatency(pipeline *controlstate.Pipeline) []*furrowv1.StageLatency {
	owners := map[ident.TaskID]string{}
	for _, row := range t.rows[pipeline.ID] {
		owners[row.Task] = row.GetNode()
	}
	return overview.SummarizeLatency(pipeline, owners, t.reports, t.spools[pipeline.ID])
}

func redactSpools(ctx context.Context, spools []*furrowv1.SpoolBacklog) {
	for _, spool := range spools {
		spool.Health = redactHealth(ctx, spool.GetHealth())
	}
}
