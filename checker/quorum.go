package checker

import "time"

// quorumChecks checks the behavior without a quorum: P5.
type quorumChecks struct {
	*findings
	maxStall time.Duration
	// refused grows by a few names for each second without a quorum, because they must never appear.
	refused   map[string]bool
	pipelines []pipelineProgress
}

type pipelineProgress struct {
	isUnaffected bool
	// isResultDue means that a message that yields a result was published, at dueSince, after the last result.
	isResultDue bool
	dueSince    time.Duration
}

func newQuorumChecks(findings *findings, maxStall time.Duration) *quorumChecks {
	return &quorumChecks{
		findings:  findings,
		maxStall:  maxStall,
		refused:   map[string]bool{},
		pipelines: make([]pipelineProgress, len(findings.topology.Pipelines)),
	}
}

func (q *quorumChecks) observeSubmission(node string, event *Submitted) {
	if event.Outcome == OutcomeRefused {
		q.refused[event.Pipeline] = true
	}
	if !event.LackedQuorum {
		return
	}
	q.coverage.SubmissionsWithoutQuorum++
	switch event.Outcome {
	case OutcomeAccepted:
		q.report(QuorumLoss, "node %s accepted submission %s without a quorum", node, event.Pipeline)
	case OutcomeNoAnswer:
		q.report(QuorumLoss, "node %s had no quorum, and gave no explicit error for submission %s within %v: %s",
			node, event.Pipeline, event.Elapsed, event.Detail)
	}
}

func (q *quorumChecks) observeListing(names []string) {
	for _, name := range names {
		if q.refused[name] {
			q.report(QuorumLoss, "pipeline %s exists although its submission was refused", name)
		}
	}
}

func (q *quorumChecks) setUnaffected(pipelines []int) {
	isUnaffected := make([]bool, len(q.pipelines))
	for _, pipeline := range pipelines {
		isUnaffected[pipeline] = true
	}
	for pipeline := range q.pipelines {
		if q.pipelines[pipeline].isUnaffected = isUnaffected[pipeline]; !isUnaffected[pipeline] {
			q.endStall(pipeline)
		}
	}
}

func (q *quorumChecks) observePublish(event *Published) {
	progress := &q.pipelines[q.topology.Endpoints[event.Message.Sender].Pipeline]
	if progress.isUnaffected && event.YieldsResult && !progress.isResultDue {
		progress.isResultDue, progress.dueSince = true, q.now
	}
}

func (q *quorumChecks) observeResult(pipeline int) { q.endStall(pipeline) }

func (q *quorumChecks) endStall(pipeline int) {
	progress := &q.pipelines[pipeline]
	if stall := q.now - progress.dueSince; progress.isResultDue && stall > q.maxStall {
		q.report(QuorumLoss, "pipeline %s was unaffected by the loss of the quorum, but delivered nothing for %v",
			q.topology.Pipelines[pipeline].Name, stall.Round(time.Millisecond))
	}
	progress.isResultDue = false
}
