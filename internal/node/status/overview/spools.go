package overview

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxListedSpools = 20

// SpoolList holds the reported spools of one pipeline, worst first. Its elements belong to the reports.
type SpoolList []*furrowv1.SpoolBacklog

// GroupSpools returns the spools in reports by pipeline.
func GroupSpools(reports map[string]*querypb.Report) map[ident.PipelineID]SpoolList {
	groups := map[ident.PipelineID]SpoolList{}
	for _, report := range reports {
		for _, spool := range report.GetSpoolBacklogs() {
			id := ident.PipelineID(spool.GetPipelineId())
			groups[id] = append(groups[id], spool)
		}
	}
	for _, spools := range groups {
		slices.SortStableFunc(spools, func(a, b *furrowv1.SpoolBacklog) int {
			return cmp.Or(health.CompareSeverity(b.GetHealth(), a.GetHealth()), cmp.Compare(b.GetHealth().GetLagMs(), a.GetHealth().GetLagMs()), cmp.Compare(a.GetNode(), b.GetNode()))
		})
	}
	return groups
}

// AddHealth returns summary with the lag of the spools. A task that is as late as a spool remains the cause, because it may delay the upload.
func (l SpoolList) AddHealth(summary *furrowv1.Health) *furrowv1.Health {
	if len(l) == 0 {
		return summary
	}
	worst := summary
	if health.CompareSeverity(l[0].GetHealth(), summary) > 0 {
		worst = l[0].GetHealth()
	}
	if worst = proto.CloneOf(worst); worst.LagMs != nil {
		worst.LagMs = new(max(summary.GetLagMs(), l[0].GetHealth().GetLagMs()))
	}
	return worst
}

// CopyWorst returns the spools that a response lists.
func (l SpoolList) CopyWorst() (spools []*furrowv1.SpoolBacklog) {
	for _, spool := range l[:min(len(l), maxListedSpools)] {
		spools = append(spools, proto.CloneOf(spool))
	}
	return spools
}

func (l SpoolList) selectStage(name string) SpoolList {
	return slices.DeleteFunc(slices.Clone(l), func(spool *furrowv1.SpoolBacklog) bool { return spool.GetStage() != name })
}

func (l SpoolList) countMessages() (count uint64) {
	for _, spool := range l {
		count += spool.GetMessageCount()
	}
	return count
}

func (l SpoolList) listNodes() (names []string) {
	for _, spool := range l {
		names = append(names, spool.GetNode())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (l SpoolList) addTo(sum *furrowv1.Activity) {
	count := l.countMessages()
	sum.BacklogCount, sum.SpooledCount = sum.GetBacklogCount()+count, sum.GetSpooledCount()+count
}
