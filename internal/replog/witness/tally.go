package witness

import (
	"slices"

	"furrow.example/furrow/internal/ident"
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
// never shrinks below the size at which every fence quorum intersects every write quorum.
type Tally struct {
	members                          []ident.Member
	missing                          []ident.Member
	unrestartedCount, restartedCount int
}

// NewTally returns a Tally without replies.
func NewTally(members []ident.Member) *Tally {
	return &Tally{members: members, missing: slices.Clone(members)}
}

// Record counts a reply, unless it is a duplicate or comes from a disk that is not in the set.
func (t *Tally) Record(from ident.Member) (isCounted bool) {
	position := slices.IndexFunc(t.missing, from.HasSameDisk)
	switch {
	case position < 0:
		return false
	case t.missing[position] == from:
		t.unrestartedCount++
	default:
		t.restartedCount++
	}
	t.missing = slices.Delete(t.missing, position, position+1)
	return true
}

// Missing returns the members that have not replied.
func (t *Tally) Missing() []ident.Member { return t.missing }

// HasWriteQuorum reports whether the replies make a manifest durable. isLost reports whether a member's disk is gone.
func (t *Tally) HasWriteQuorum(isLost func(ident.Member) bool) bool {
	return t.hasQuorum(t.writeQuorumSize(), t.writeQuorumSize(), isLost)
}

// HasFenceQuorum reports whether the replies include the latest durable manifest and prevent any other of a lower
// epoch. isLost reports whether a member's disk is gone.
func (t *Tally) HasFenceQuorum(isLost func(ident.Member) bool) bool {
	return t.hasQuorum(t.majoritySize(), max(1, len(t.members)-t.writeQuorumSize()+1), isLost)
}

func (t *Tally) majoritySize() int { return len(t.members)/2 + 1 }

func (t *Tally) writeQuorumSize() int { return max(t.majoritySize(), MinSetSize) }

func (t *Tally) hasQuorum(usualSize, leastSize int, isLost func(ident.Member) bool) bool {
	replyCount := t.unrestartedCount + t.restartedCount
	isAwaited := func(member ident.Member) bool { return !isLost(member) }
	return t.unrestartedCount >= usualSize ||
		replyCount >= usualSize+toleratedLossCount ||
		replyCount >= leastSize && !slices.ContainsFunc(t.missing, isAwaited)
}
