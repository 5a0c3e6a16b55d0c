package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// addUncommittedBytes updates the sums over the node's logs.
func (l *Log) addUncommittedBytes(delta int64) {
	l.service.uncommittedBytes += delta
	l.service.uncommittedBytesByRank[l.priority.GetRank()] += delta
}

// updatePriority follows a change of the pipeline's record.
func (l *Log) updatePriority() {
	l.addUncommittedBytes(-l.uncommittedBytes)
	l.priority = l.service.control.State().GetPriority(l.task.Pipeline())
	l.addUncommittedBytes(l.uncommittedBytes)
}

// countCompetingBytes returns the uncommitted data of the node's logs, without those that yield to this one.
func (l *Log) countCompetingBytes() (byteCount int64) {
	for _, rankBytes := range l.service.uncommittedBytesByRank[:l.priority.GetRank()+1] {
		byteCount += rankBytes
	}
	return byteCount
}

// isAmongBulkBacklogs reports whether a bulk log shares a link with any backlog. Bulk traffic builds no queue that would show that.
func (l *Log) isAmongBulkBacklogs() bool {
	return l.priority == ident.PriorityBulk && (l.service.ownedBacklogs.GetTotalWeight(l.env.Clock.Now()) > 0 ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return l.peers.get(f.member.Name).followedBacklogWeight > 0 }))
}

// hasSaturatedOwner reports whether the other logs of a task's owner have recently limited it. A bulk task also yields to the
// backlogs on this node's downlink, and a realtime task to none.
func (s *Service) hasSaturatedOwner(record *controlstate.Task) bool {
	now, priority := s.env.Clock.Now(), s.control.State().GetPriority(record.ID.Pipeline())
	return priority != ident.PriorityRealtime && now-s.peers.get(record.Owner.Name).saturationTime < reviewRetryDelay ||
		priority == ident.PriorityBulk && s.server.followedBacklogs.GetTotalWeight(now) > 0
}
