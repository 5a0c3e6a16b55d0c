package control

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// requiredCopyCount nodes fsync a submission before it is acknowledged.
	requiredCopyCount = 3
	// maxCopyCandidates is how many members besides the voters are asked to.
	maxCopyCandidates = 5
	// firstCopyVoterCount voters are asked before all others, which leaves one to spare.
	firstCopyVoterCount = requiredCopyCount + 1
)

// checkSubmission probes the voters before it sends c, so that it can refuse c without a quorum.
func (r *requester) checkSubmission(c *call, timeout time.Duration) {
	r.burst.recordSubmissions(r.calls)
	if r.burst.hasQuorumProof() {
		r.sendSubmission(c)
		return
	}
	nodeCount := max(len(r.listMembers(requiredCopyCount)), len(r.group.Config().Voters))
	r.group.CountResponders(min(nodeCount, requiredCopyCount), timeout, func(responderCount int, hasQuorum bool) {
		r.admitSubmission(c, responderCount, hasQuorum, timeout)
	})
}

// admitSubmission counts the voters that have answered, and not the members of the view: only votes outlast a rollback,
// and two of three voters mark the third Down late, even after its return.
func (r *requester) admitSubmission(c *call, responderCount int, hasQuorum bool, checkTimeout time.Duration) {
	switch {
	case r.state.HasExecuted(c.ID):
		r.completeRequest(c)
	case !hasQuorum:
		r.refuseRequest(c, errcode.New(errcode.NoQuorum, "no quorum of the voters %v answered within %s; see `furrow cluster status`",
			listNames(r.state.Voters()), checkTimeout))
	case responderCount < requiredCopyCount:
		r.refuseRequest(c, r.newMissingVotersError(responderCount))
	default:
		r.sendSubmission(c)
	}
}

func (r *requester) newMissingVotersError(responderCount int) error {
	liveCount := responderCount
	if responderCount == 1 { // A quorum of one is a founder, whose other members do not vote yet.
		liveCount = len(r.listMembers(requiredCopyCount))
	}
	if liveCount == requiredCopyCount {
		return errcode.New(errcode.Unavailable, "the cluster is still adding voters; a submission needs %d", requiredCopyCount)
	}
	return errcode.New(errcode.InsufficientReplicas, "the cluster has %d live nodes; a submission needs %d", liveCount, requiredCopyCount)
}

// listMembers returns the names of up to limit nodes that are not Down.
func (r *requester) listMembers(limit int) []string {
	var names []string
	for _, node := range r.state.Nodes() {
		if len(names) == limit {
			break
		}
		if node.Status != controlstate.NodeDown {
			names = append(names, node.Member.Name)
		}
	}
	return names
}

// sendSubmission asks for the copies at once. The voters confirm theirs while the tree carries the command to this node.
func (r *requester) sendSubmission(c *call) {
	r.sendRequest(c)
	r.countCopies(c)
}

func (r *requester) countCopies(c *call) {
	if c.survey != nil && c.surveyGeneration == r.state.Generation() { // A forced recovery may have discarded the copies.
		return
	}
	c.surveyGeneration, c.hasCopyCount = r.state.Generation(), false
	started := &survey{
		targets:       slices.Concat([]string{r.env.Self.Name}, r.listOtherVoters(), r.listMembers(maxCopyCandidates)),
		send:          r.sendUrgent,
		requestID:     c.ID,
		requiredCount: requiredCopyCount,
		deadline:      c.deadline,
	}
	if voters := slices.DeleteFunc(r.listOtherVoters(), r.state.IsDown); len(voters) > firstCopyVoterCount {
		offset := rotation(c.ID)
		started.firstTargets = append(offset.takeNext(voters, firstCopyVoterCount), r.env.Self.Name)
	}
	started.done = func(map[string]surveyReply) {
		c.hasCopyCount = c.hasCopyCount || c.survey == started
		r.finishIfCounted(c)
	}
	c.survey = started
	r.prober.start(started)
}

func (r *requester) finishIfCounted(c *call) {
	switch {
	case c.phase != phaseStoring || !c.hasCopyCount:
	case len(c.survey.replies) >= requiredCopyCount:
		r.finishRequest(c, c.results, nil)
	default:
		r.abandonRequest(c, "was executed, but fewer than three nodes stored it before its timeout")
	}
}
