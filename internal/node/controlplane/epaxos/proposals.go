package epaxos

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	// maxQueueBytes bounds the commands that have been accepted but neither executed nor abandoned.
	maxQueueBytes = 8 << 20
	// entryOverheadBytes is charged for each entry of a queue besides its encoding.
	entryOverheadBytes = 256
)

// Errors of Group.Propose. After any of them the command has not been proposed.
var (
	ErrNotVoter       = errors.New("this node is not a voter")
	ErrQueueFull      = errors.New("proposal queue is full")
	ErrInvalidCommand = errors.New("invalid command")
)

// Propose starts to order command, and calls no method of the application before it returns.
//
// The command executes at most once. It is resubmitted if it is aborted or ordered after a Reconfigure, until it is
// passed to Application.Execute or Application.Abandon. A Reconfigure applies only to the current Config, and is
// abandoned if another one ends that epoch.
func (g *Group) Propose(command Command) error {
	if err := command.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidCommand, err)
	}
	if !g.IsVoter() {
		return fmt.Errorf("%w of epoch %d", ErrNotVoter, g.config.Epoch)
	}
	size := command.encode().SizeVT() + entryOverheadBytes
	if g.proposals.size+size > maxQueueBytes {
		return fmt.Errorf("%w: %d of %d bytes are in use", ErrQueueFull, g.proposals.size, maxQueueBytes)
	}
	g.proposals.push(proposal{command: command, size: size, epoch: g.config.Epoch})
	g.submitProposals()
	return nil
}

// submitProposals moves waiting commands into the proposal window, and abandons those that can no longer execute.
func (g *Group) submitProposals() {
	queue := &g.proposals
	for len(queue.waiting) > 0 {
		switch next := queue.waiting[0]; {
		case !g.IsVoter() || (next.command.IsReconfigure() && next.epoch != g.config.Epoch):
			g.abandonProposal(next)
		case g.hasCurrentReplica() && g.replica.canPropose():
			queue.inFlight[g.replica.proposeCommand(next.command)] = next
		default:
			return
		}
		queue.waiting[0] = proposal{}
		queue.waiting = queue.waiting[1:]
	}
	if g.restart != nil {
		g.restart.submitReconfigure()
	}
}

// abandonProposal calls the application from a separate event, when the Group is not in the middle of a transition.
func (g *Group) abandonProposal(abandoned proposal) {
	g.proposals.size -= abandoned.size
	g.env.Clock.AfterFunc(0, func() { g.application.Abandon(abandoned.command) })
}

type proposal struct {
	command Command
	size    int
	// epoch is that of the Config at the time of Propose.
	epoch uint64
}

// proposalQueue holds this node's commands until they execute. It outlives configurations.
type proposalQueue struct {
	waiting []proposal
	// inFlight maps the indexes of this voter's instances in the current replica to their commands.
	inFlight map[uint64]proposal
	// size is the total of both.
	size     int
	counters *Counters
}

func (q *proposalQueue) push(added proposal) {
	q.waiting = append(q.waiting, added)
	q.size += added.size
}

// complete records that this voter's instance at index has executed, either with its command or as Nop.
func (q *proposalQueue) complete(index uint64, isAborted bool) {
	completed, found := q.inFlight[index]
	if !found {
		return
	}
	delete(q.inFlight, index)
	if isAborted {
		q.resubmit(completed)
	} else {
		q.size -= completed.size
	}
}

func (q *proposalQueue) resubmit(proposals ...proposal) {
	q.counters.Resubmissions += uint64(len(proposals))
	q.waiting = slices.Insert(q.waiting, 0, proposals...)
}

// takeInFlight removes the commands in the proposal window, and returns them in the order of their submission.
func (q *proposalQueue) takeInFlight() []proposal {
	taken := make([]proposal, 0, len(q.inFlight))
	for _, index := range slices.Sorted(maps.Keys(q.inFlight)) {
		taken = append(taken, q.inFlight[index])
	}
	clear(q.inFlight)
	return taken
}
