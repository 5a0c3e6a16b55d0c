package witness

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

const (
	// toleratedLossCount is the number of disks that may be lost or rolled back at one time.
	toleratedLossCount = 2
	// MinSetSize is the smallest witness set, and the least number of copies of a durable manifest.
	MinSetSize = toleratedLossCount + 1
)

// Tally counts the replies of a witness set to one request.
//
// A quorum grows by one for each restarted member in it, because that member's disk may have been rolled back. It grows
// by at most toleratedLossCount, and at most to all members that are not lost: waiting for those gains nothing. It
// never shrinks below the size at which every fence quorum intersects every write quorum. Once all silent members
// are absent, a restarted member whose disk is confirmed to be intact counts as unrestarted.
//
// A manifest has at least MinSetSize copies, so one of all members that are not lost still has it. A fence may have only
// two, and can vanish entirely. A write quorum that cannot grow fully therefore counts only admitted restarted members.
type Tally struct {
	members     []ident.Member
	missing     []ident.Member
	unrestarted []ident.Member
	restarts    []restart
}

// restart is a reply from current, a later incarnation of the member earlier.
type restart struct{ earlier, current ident.Member }

// Evidence is what the caller knows about the members besides their replies.
type Evidence struct {
	// IsLost reports whether the disk of a silent member is gone.
	IsLost func(ident.Member) bool
	// IsAbsent reports whether a silent member is lost, or is not expected to return soon.
	IsAbsent func(ident.Member) bool
	// IsIntact reports whether current is confirmed to have what earlier wrote.
	IsIntact func(earlier, current ident.Member) bool
	// IsAdmitted reports whether consensus admitted an incarnation before it assigned any epoch above the caller's.
	// The owner of such an epoch counts no fence on an earlier incarnation; see DiscardEnded.
	IsAdmitted func(ident.Member) bool
}

// NewTally returns a Tally without replies.
func NewTally(members []ident.Member) *Tally {
	return &Tally{members: members, missing: slices.Clone(members)}
}

// Record counts a reply, unless it is a duplicate or comes from a disk that is not in the set. It replaces the
// reply of another restarted incarnation on the same disk.
func (t *Tally) Record(from ident.Member) (isCounted bool) {
	for index, restarted := range t.restarts {
		if from.IsRestartOf(restarted.current) && from != restarted.earlier {
			t.restarts[index].current = from
			return true
		}
	}
	position := slices.IndexFunc(t.missing, from.HasSameDisk)
	switch {
	case position < 0:
		return false
	case t.missing[position] == from:
		t.unrestarted = append(t.unrestarted, from)
	default:
		t.restarts = append(t.restarts, restart{earlier: t.missing[position], current: from})
	}
	t.missing = slices.Delete(t.missing, position, position+1)
	return true
}

// DiscardEnded discards the replies of unrestarted members for which hasEnded holds, so that they are asked again.
func (t *Tally) DiscardEnded(hasEnded func(ident.Member) bool) {
	for _, member := range t.unrestarted {
		if hasEnded(member) {
			t.missing = append(t.missing, member)
		}
	}
	t.unrestarted = slices.DeleteFunc(t.unrestarted, hasEnded)
}

// Missing returns the members that have not replied.
func (t *Tally) Missing() []ident.Member { return t.missing }

// ListRecipients returns the members to which the request must be repeated: the missing and the restarted ones. Only
// a running incarnation can be confirmed to be intact, and the one that has replied may have ended.
func (t *Tally) ListRecipients() []ident.Member {
	recipients := slices.Clip(t.missing)
	for _, restarted := range t.restarts {
		recipients = append(recipients, restarted.earlier)
	}
	return recipients
}

// HasWriteQuorum reports whether the replies make a manifest durable.
func (t *Tally) HasWriteQuorum(evidence Evidence) bool {
	admittedCount := t.countReplies(func(_, current ident.Member) bool { return evidence.IsAdmitted(current) })
	return t.hasQuorum(t.writeQuorumSize(), t.writeQuorumSize(), admittedCount, evidence)
}

// HasFenceQuorum reports whether the replies include the latest durable manifest and prevent any other of a lower
// epoch.
func (t *Tally) HasFenceQuorum(evidence Evidence) bool {
	return t.hasQuorum(t.majoritySize(), max(1, len(t.members)-t.writeQuorumSize()+1), len(t.members)-len(t.missing), evidence)
}

// HasUnconditionalQuorum reports whether the replies are both quorums without any Evidence. A node that has no
// assignment needs that, because Evidence.IsAdmitted relies on the order of assignments.
func (t *Tally) HasUnconditionalQuorum() bool { return t.reachesSize(t.writeQuorumSize()) }

// HasIntactQuorum reports whether the unrestarted members and those for which isIntact holds are both quorums.
func (t *Tally) HasIntactQuorum(isIntact func(earlier, current ident.Member) bool) bool {
	return len(t.unrestarted)+len(t.restarts) >= t.writeQuorumSize() && t.countReplies(isIntact) >= t.writeQuorumSize()
}

// IsHalfUnrestarted reports whether every majority includes an unrestarted member that has replied.
func (t *Tally) IsHalfUnrestarted() bool { return 2*len(t.unrestarted) >= len(t.members) }

func (t *Tally) reachesSize(size int) bool {
	return len(t.unrestarted) >= size || len(t.unrestarted)+len(t.restarts) >= size+toleratedLossCount
}

func (t *Tally) majoritySize() int { return len(t.members)/2 + 1 }

func (t *Tally) writeQuorumSize() int { return max(t.majoritySize(), MinSetSize) }

// hasQuorum takes in eligibleCount the number of replies that count once all silent members are lost.
func (t *Tally) hasQuorum(usualSize, leastSize, eligibleCount int, evidence Evidence) bool {
	replyCount := len(t.unrestarted) + len(t.restarts)
	return t.reachesSize(usualSize) ||
		eligibleCount >= leastSize && t.AreAllMissing(evidence.IsLost) ||
		replyCount >= leastSize && t.AreAllMissing(evidence.IsAbsent) && t.countReplies(evidence.IsIntact) >= leastSize
}

// AreAllMissing reports whether condition holds for every member that has not replied.
func (t *Tally) AreAllMissing(condition func(ident.Member) bool) bool {
	return !slices.ContainsFunc(t.missing, func(member ident.Member) bool { return !condition(member) })
}

// countReplies counts the unrestarted members, and the restarted ones for which isEligible holds.
func (t *Tally) countReplies(isEligible func(earlier, current ident.Member) bool) int {
	count := len(t.unrestarted)
	for _, restarted := range t.restarts {
		if isEligible(restarted.earlier, restarted.current) {
			count++
		}
	}
	return count
}
