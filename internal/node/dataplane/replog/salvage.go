package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// A forced recovery is the operator's statement that the missing nodes will not return. The failover that follows it
// salvages the log: it takes the highest manifest that any surviving witness or replica has, and does not wait for
// Down nodes. Witness generations carry the cluster generation, so a failover salvages exactly if its witness set
// predates the recovery. It commits nothing before a new set has committed, so at most one epoch's choice takes effect.

func isSalvage(task *controlstate.Task) bool {
	generation := task.Witnesses.Generation
	return generation > 0 && controlstate.GenerationOf(generation) < controlstate.GenerationOf(task.Epoch)
}

// limitSalvagedCommitIndex returns the part of holdings.CommitIndex that applies to layout. A replica with entries of a
// later epoch may have its commit index from an owner whose manifest no survivor knows.
func (s *session) limitSalvagedCommitIndex(layout *manifest.Manifest, holdings manifest.Holdings) uint64 {
	missingIndex := layout.FindMissing(holdings.Extents, max(layout.CommitIndex+1, holdings.FirstIndex))
	hasUnknownRun := slices.ContainsFunc(holdings.Extents, func(extent manifest.Extent) bool { return extent.Epoch > layout.WriterEpoch() })
	if s.isSalvaging && hasUnknownRun && missingIndex > max(layout.FirstIndex, holdings.FirstIndex) {
		return min(holdings.CommitIndex, missingIndex-1)
	}
	return holdings.CommitIndex
}

// precedesGeneration reports whether layout was written before the cluster generation of epoch. The salvaged log may lack
// entries that it describes as committed.
func precedesGeneration(layout *manifest.Manifest, epoch uint64) bool {
	return layout.WriterEpoch() < controlstate.TruncateToGeneration(epoch)
}

// hasDeletedLog reports whether the replica of reply, which may be nil, counts as lost because it lacks the log's history.
// If an earlier segment exists, it may instead be a new follower that no write has reached. It then counts as restarted, which
// cannot yield an empty log, because the entries of that segment must be fetched.
func (l *Log) hasDeletedLog(reply *fencedReplica) bool {
	return reply != nil && reply.lacksHistory && len(l.layout.Segments) == 1
}

// isManifestDeferred reports whether the manifest must wait for the first reply of a new follower, which hasDeletedLog would
// otherwise take for a replica that has deleted the log. No entry can commit before that reply.
func (l *Log) isManifestDeferred() bool {
	return l.phase == phaseOpen && len(l.layout.Segments) == 1 && slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.hasAnswered })
}

// isAbandoned reports whether a salvaging failover has stopped waiting for member.
func (s *session) isAbandoned(request *retry, member ident.Member) bool {
	return s.isSalvaging && request.isOverdue() && s.peers.isDownFor(member.Name, 0)
}

// askReplicas asks for the manifests that replicas were sent. One is newer than those of the surviving witnesses if
// these all missed the last write.
func (c *witnessClient) askReplicas(request *replogpb.Message) {
	names := []string{c.env.Self.Name}
	if c.latest != nil {
		for _, member := range c.latest.LastSegment().Replicas {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		c.sendMessage(name, platform.ClassUrgent, request)
	}
}

// finishSalvage reports whether the fence has all the replies that it can get. The log then has no witnesses.
func (c *witnessClient) finishSalvage() bool {
	replies, isLost := c.fence.replies, c.newEvidence(c.fence).IsLost
	if !c.fence.request.isOverdue() || !replies.AreAllMissing(isLost) && !replies.HasFenceQuorum(c.newEvidence(c.fence)) {
		return false
	}
	if 2*len(replies.Missing()) >= len(c.fence.Members) {
		c.env.Logger.Warn("log salvaged without a witness majority", "task", c.task.String(), "missing_witnesses", joinNames(replies.Missing()))
	}
	c.current = newWitnessRound(controlstate.WitnessSet{})
	return true
}
