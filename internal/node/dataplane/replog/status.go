package replog

import (
	"fmt"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/witness"
)

// Status returns the state of the log, and why it makes no progress if that is so.
func (l *Log) Status() Status {
	status := Status{Phase: l.formatPhase(), Replicas: l.listReplicaNames()}
	status.IsUnderReplicated = l.isUnderReplicated() || l.isReplacingLostWitness() || l.mayGainDrainingWitness() || l.hasDamagedReplica()
	if l.phase != phaseClosed {
		status.Code, status.Reason = l.explainStall()
		status.IsDeleted = status.Code == errcode.DataUnavailable && l.isDeletedByAllReplicas()
		status.IsWaitingForDisk = l.findFollowerWithoutSpace() != ""
	}
	return status
}

// isReplacingLostWitness is false for a set that placement keeps, because it tolerates the loss or has no successor.
func (l *Log) isReplacingLostWitness() bool {
	members := l.witnesses.current.Members
	if !slices.ContainsFunc(members, l.peers.isLost) {
		return false
	}
	preferred := l.service.placement.ChooseWitnesses(l.task)
	return len(preferred) >= witness.MinSetSize && !haveSameMembers(members, preferred)
}

// mayGainDrainingWitness reports whether a set that was chosen before a drain can still commit. That drain must wait.
func (l *Log) mayGainDrainingWitness() bool {
	next := l.witnesses.next
	return next != nil && slices.ContainsFunc(next.Members, func(member ident.Member) bool {
		node, found := l.service.control.State().Node(member.Name)
		return found && node.Status == controlstate.NodeDraining
	})
}

func (l *Log) explainStall() (code errcode.Code, reason string) {
	round := l.witnesses.findOverdueRound()
	if l.phase == phaseFencing && round != nil {
		return errcode.DataUnavailable, "the manifest cannot be read: " + describeRound(round)
	}
	if index, found := l.fetcher.findUnavailable(); found {
		replicas, _ := l.layout.FindSegment(index)
		return errcode.DataUnavailable, fmt.Sprintf("no reachable node has entry %d, which was stored on %s", index, joinNames(replicas[:]))
	}
	if l.phase == phaseAdopting && l.isWaitingForReplica() {
		replicas := l.layout.LastSegment().Replicas
		if l.isDeletedByAllReplicas() {
			return errcode.DataUnavailable, fmt.Sprintf(
				"the replicas %s have deleted the log, and a forced recovery has undone the task's deletion", joinNames(replicas[:]))
		}
		return errcode.DataUnavailable, fmt.Sprintf(
			"the entries after index %d are stored on %s; one whose disk is known to be intact must be reachable",
			l.commitIndex, joinNames(replicas[:]))
	}
	if !l.isAdopted() {
		return "", ""
	}
	if l.vacancyCount > 0 {
		return errcode.InsufficientReplicas, fmt.Sprintf(
			"%d of the required %d nodes can store the log", manifest.ReplicaCount-l.vacancyCount, manifest.ReplicaCount)
	}
	if round != nil && !l.isSegmentDurable() && (l.phase != phaseOpen || slices.ContainsFunc(l.formerFollowers, l.selector.isUnavailable)) {
		return errcode.InsufficientReplicas, "the manifest cannot be written: " + describeRound(round)
	}
	if l.service.proposer.isStalled() && !l.witnesses.hasMembers() {
		return errcode.NoQuorum, fmt.Sprintf("the first witness set has not been committed within %s; that needs a quorum of voters", stallTimeout)
	}
	if name := l.findFollowerWithoutSpace(); name != "" {
		usage := l.peers.get(name).usage
		return errcode.Backpressure, fmt.Sprintf("the disk of node %s is too full for the %d uncommitted bytes of this log: %d of %d bytes are used",
			name, l.uncommittedBytes, usage.UsedBytes, usage.CapacityBytes)
	}
	if space := l.disks.measureSpace(); space.QuotaBytes <= 0 {
		return errcode.Backpressure, fmt.Sprintf(
			"the disk of node %s is too full for this log, which retains %d bytes", space.QuotaNode, l.RetainedBytes())
	}
	return "", ""
}

func (l *Log) isDeletedByAllReplicas() bool {
	return l.phase == phaseAdopting && !slices.ContainsFunc(l.failover.replies[:], func(reply *fencedReplica) bool { return !l.hasDeletedLog(reply) })
}

// findFollowerWithoutSpace returns the name of a follower whose disk cannot take the uncommitted entries, or "".
func (l *Log) findFollowerWithoutSpace() string {
	for _, f := range l.listWrittenFollowers() {
		if f.isWaitingForDisk {
			return f.member.Name
		}
	}
	return ""
}

func (l *Log) isWaitingForReplica() bool {
	_, isKnown := l.findRequiredIndex()
	return !isKnown && l.failover.fenceRequest.isOverdue()
}

func (l *Log) formatPhase() string {
	if l.failover.isCreation && l.phase < phaseOpen {
		return "creating"
	}
	return [...]string{"fencing", "adopting", "copying", "publishing", "open", "closed"}[l.phase]
}

func (l *Log) listReplicaNames() []string {
	names := []string{l.env.Self.Name}
	for _, f := range l.followers[:min(len(l.followers), followerCount)] {
		names = append(names, f.member.Name)
	}
	return names
}

func describeRound(round *witnessRound) string {
	missing := round.replies.Missing()
	if len(missing) == 0 {
		return fmt.Sprintf("none of the witnesses (%s) has it", joinNames(round.Members))
	}
	return fmt.Sprintf("%d of %d witnesses do not reply (%s)", len(missing), len(round.Members), joinNames(missing))
}

func joinNames(members []ident.Member) string {
	names := make([]string, len(members))
	for position, member := range members {
		names[position] = member.Name
	}
	return strings.Join(names, ", ")
}
