package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// largeLogBytes takes over a second to copy at 20 Mbit/s.
const largeLogBytes = 4 << 20

// ListHolders returns the current replicas that store every closed entry, and the former ones that store more of them than
// some current follower does. Both are sorted. The log must be open.
func (l *Log) ListHolders() (complete, former []ident.Member) {
	closedEnd := l.layout.LastSegment().FirstIndex
	if l.layout.FindMissing(l.localExtents(), l.firstIndex) >= closedEnd {
		complete = append(complete, l.env.Self)
	}
	for _, f := range l.followers {
		if !l.lacksClosedEntries(f) {
			complete = append(complete, f.member)
		}
	}
	for _, segment := range l.layout.Segments {
		for _, member := range segment.Replicas {
			isAhead := slices.ContainsFunc(l.followers, func(f *follower) bool { return l.findRepairIndex(f) < l.findNamedEnd(member) })
			if isAhead && member != l.env.Self && !slices.ContainsFunc(slices.Concat(complete, former), member.HasSameDisk) {
				former = append(former, member)
			}
		}
	}
	slices.SortFunc(complete, ident.Member.Compare)
	slices.SortFunc(former, ident.Member.Compare)
	return complete, former
}

// findRepairIndex returns the first index that the repair has yet to copy to f.
func (c *content) findRepairIndex(f *follower) uint64 {
	return c.layout.FindMissing(f.held, c.findRepairStart())
}

// findNamedEnd returns the first index of a repair for which the manifest does not name the disk of member, or the start
// of the last segment.
func (c *content) findNamedEnd(member ident.Member) uint64 {
	index := c.findRepairStart()
	for index < c.layout.LastSegment().FirstIndex {
		replicas, lastIndex := c.layout.FindSegment(index)
		if !slices.ContainsFunc(replicas[:], member.HasSameDisk) {
			break
		}
		index = lastIndex + 1
	}
	return index
}

// shouldAbandonRepair reports whether the repair of f should yield to that of candidate, which placement prefers: candidate
// has more of the log already, or both would receive most of a large one.
func (c *content) shouldAbandonRepair(f *follower, candidate ident.Member) bool {
	repairIndex, closedEnd := c.findRepairIndex(f), c.layout.LastSegment().FirstIndex
	return repairIndex < c.findNamedEnd(candidate) || c.local.ByteCount() >= largeLogBytes && repairIndex < (c.findRepairStart()+closedEnd)/2
}
