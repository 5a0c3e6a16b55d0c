package overview

import (
	"cmp"
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
)

const (
	// The budget gains one query per queryInterval, and holds at most maxBurstCount.
	queryInterval = 100 * time.Millisecond
	maxBurstCount = 50
	// minSampleAge lets viewers share samples, and keeps a rate from being measured over a few messages.
	minSampleAge = time.Second
	// maxSampleAge keeps the samples from before a time without viewers from being shown, or used for a rate.
	maxSampleAge = 5 * time.Minute
)

// sampler keeps the last report of each node, and replaces the oldest ones when it is asked to.
type sampler struct {
	clock    platform.Clock
	state    *controlstate.State
	reporter Reporter

	nodes map[string]*nodeSample
	tasks map[ident.TaskID]taskSample
	// spentUntil is the time up to which the budget has been used.
	spentUntil time.Duration
	// isPreferredTurn persists between refreshes, so that frequent refreshes of one node each still alternate.
	isPreferredTurn bool
}

type nodeSample struct {
	queryTime time.Duration
	// report is nil if the node did not answer. Both fields are valid if hasOutcome.
	report      *querypb.Report
	outcomeTime time.Duration
	hasOutcome  bool
}

type taskSample struct {
	status                *querypb.TaskStatus
	queryTime             time.Duration
	inputRate, outputRate float32
	hasRates              bool
	// reporter is the node that sent status. isWithdrawn means that a later report of that node lacks the task.
	reporter    string
	isWithdrawn bool
}

func newSampler(clock platform.Clock, state *controlstate.State, reporter Reporter) *sampler {
	return &sampler{
		clock: clock, state: state, reporter: reporter,
		nodes: map[string]*nodeSample{}, tasks: map[ident.TaskID]taskSample{}, spentUntil: math.MinInt64,
	}
}

// refreshSamples spends the budget, and calls done when the queried nodes have answered or timed out.
func (s *sampler) refreshSamples(preferredNodes []string, done func()) {
	now := s.clock.Now()
	s.spentUntil = max(s.spentUntil, now-maxBurstCount*queryInterval)
	names := s.selectNodes(preferredNodes, int((now-s.spentUntil)/queryInterval))
	s.spentUntil += time.Duration(len(names)) * queryInterval
	for _, name := range names {
		s.nodes[name] = cmp.Or(s.nodes[name], &nodeSample{})
		s.nodes[name].queryTime = now
	}
	s.reporter.CollectReports(names, &querypb.Request{AllTasks: true, WithLatency: true}, func(reports map[string]*querypb.Report) {
		for _, name := range names {
			s.storeReport(name, now, reports[name])
		}
		done()
	})
}

// selectNodes alternates between preferredNodes and the others, so that a wide pipeline cannot starve the rest.
func (s *sampler) selectNodes(preferredNodes []string, maxCount int) (names []string) {
	slices.Sort(preferredNodes)
	var preferred, others []string
	for _, name := range s.listDueNodes() {
		if _, found := slices.BinarySearch(preferredNodes, name); found {
			preferred = append(preferred, name)
		} else {
			others = append(others, name)
		}
	}
	for len(names) < maxCount && len(preferred)+len(others) > 0 {
		s.isPreferredTurn = !s.isPreferredTurn
		if len(others) == 0 || s.isPreferredTurn && len(preferred) > 0 {
			names, preferred = append(names, preferred[0]), preferred[1:]
		} else {
			names, others = append(names, others[0]), others[1:]
		}
	}
	return names
}

// listDueNodes returns the live nodes that may be queried again, oldest sample first.
func (s *sampler) listDueNodes() (names []string) {
	getQueryTime := func(name string) time.Duration {
		if sample := s.nodes[name]; sample != nil {
			return sample.queryTime
		}
		return math.MinInt64
	}
	latestDueTime := s.clock.Now() - minSampleAge
	for _, node := range s.state.Nodes() {
		if node.Status != controlstate.NodeDown && getQueryTime(node.Member.Name) <= latestDueTime {
			names = append(names, node.Member.Name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(getQueryTime(a), getQueryTime(b)) })
	return names
}

func (s *sampler) storeReport(name string, queryTime time.Duration, report *querypb.Report) {
	node := s.nodes[name]
	if node == nil {
		return
	}
	node.report, node.outcomeTime, node.hasOutcome = report, queryTime, true
	for _, status := range report.GetTasks() {
		id := ident.TaskID(status.GetTask())
		previous, isSampled := s.tasks[id]
		_, exists := s.state.Task(id)
		if !exists || isSampled && (status.GetEpoch() < previous.status.GetEpoch() || queryTime <= previous.queryTime) {
			continue
		}
		sample := taskSample{status: status, queryTime: queryTime, reporter: name}
		// Counts continue across owners, but are zero until an owner has recovered the log.
		if interval := queryTime - previous.queryTime; previous.status.GetHasCounts() && status.GetHasCounts() && interval <= maxSampleAge {
			sample.hasRates = true
			sample.inputRate = computeRate(previous.status.GetInputCount(), status.GetInputCount(), interval)
			sample.outputRate = computeRate(previous.status.GetOutputCount(), status.GetOutputCount(), interval)
		}
		s.tasks[id] = sample
	}
	// Without a quorum, the record of a task still names an owner that has restarted.
	for _, task := range s.state.TasksOwnedBy(name) {
		if sample := s.tasks[task.ID]; report != nil && sample.reporter == name && sample.queryTime < queryTime {
			sample.isWithdrawn = true
			s.tasks[task.ID] = sample
		}
	}
}

// computeRate returns zero if the count fell, as it does when a failover discards uncommitted steps.
func computeRate(previousCount, count uint64, interval time.Duration) float32 {
	return float32(float64(count-min(count, previousCount)) / interval.Seconds())
}

// forgetDeletedRecords also drops the sample of a node whose record changed, because it may describe another process.
func (s *sampler) forgetDeletedRecords(change controlstate.Change) {
	for _, name := range change.Nodes {
		delete(s.nodes, name)
	}
	if len(change.Pipelines) == 0 {
		return
	}
	for _, id := range change.Tasks {
		if _, exists := s.state.Task(id); !exists {
			delete(s.tasks, id)
		}
	}
}

func (s *sampler) isCurrent(sampleTime time.Duration) bool {
	return s.clock.Now()-sampleTime <= maxSampleAge
}

// findReport returns nil and true for a node that did not answer.
func (s *sampler) findReport(name string) (report *querypb.Report, isSampled bool) {
	if sample := s.nodes[name]; sample != nil && sample.hasOutcome && s.isCurrent(sample.outcomeTime) {
		return sample.report, true
	}
	return nil, false
}

// listReports returns the current report of each node that answers.
func (s *sampler) listReports() map[string]*querypb.Report {
	reports := make(map[string]*querypb.Report, len(s.nodes))
	for name := range s.nodes {
		if report, _ := s.findReport(name); report != nil {
			reports[name] = report
		}
	}
	return reports
}

func (s *sampler) isSilent(name string) bool {
	report, isSampled := s.findReport(name)
	return isSampled && report == nil
}

func (s *sampler) getMaxAge() (age time.Duration) {
	for name, sample := range s.nodes {
		if report, _ := s.findReport(name); report != nil {
			age = max(age, s.clock.Now()-sample.outcomeTime)
		}
	}
	return age
}
