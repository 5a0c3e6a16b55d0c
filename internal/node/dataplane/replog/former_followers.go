package replog

import "slices"

// While the manifest of the last segment is not durable, the next owner may adopt it or any manifest since the last durable
// one. An entry can still commit on the replicas of all their last segments, because that owner fences one of those.

// retainFormerFollowers must precede the change of the followers to next.
func (l *Log) retainFormerFollowers(next []*follower) {
	if l.phase == phaseOpen {
		l.formerFollowers = slices.DeleteFunc(slices.Clone(l.listRequiredFollowers()), func(former *follower) bool {
			return slices.ContainsFunc(next, func(f *follower) bool { return f.member == former.member })
		})
	}
}

func (l *Log) isSegmentDurable() bool {
	return !l.segmentVersion.IsAfter(l.witnesses.findDurableVersion())
}

// listRequiredFollowers returns the followers that must store an entry before it commits.
func (l *Log) listRequiredFollowers() []*follower {
	if len(l.formerFollowers) == 0 || l.isSegmentDurable() {
		l.formerFollowers = nil
		return l.followers
	}
	return slices.Concat(l.followers, l.formerFollowers)
}

// listWrittenFollowers adds the former followers only once the manifest is overdue, and while all of them may be running.
func (l *Log) listWrittenFollowers() []*follower {
	required := l.listRequiredFollowers()
	if len(l.formerFollowers) == 0 || l.witnesses.findOverdueRound() == nil || slices.ContainsFunc(l.formerFollowers, l.selector.hasFailedOrRestarted) {
		return l.followers
	}
	return required
}
