package epaxos

import "math/bits"

// maxRollbacks is the number of voters of one configuration that may lose fsynced state.
const maxRollbacks = 2

// quorums holds the quorum sizes of one configuration. All sizes include the sender of the request.
//
//	voters      1  2  3  4  5  7  9  11  13  15
//	majority    1  2  2  3  3  4  5   6   7   8
//	regular     1  2  3  3  3  4  5   6   7   8
//	enlarged    1  2  3  4  5  6  7   8   9  10
//	fast        1  2  3  4  4  6  7   9  10  12
type quorums struct {
	majority int
	// regular is the size of a quorum of unrestarted voters: a majority that outlasts maxRollbacks losses. See
	// absence.go for the exception.
	regular int
	// enlarged is the size of a quorum that needs restarted voters. Its intersection with any other quorum contains
	// a voter that has lost nothing.
	enlarged int
	// fast is the number of fast votes that commit an instance in one round trip.
	fast int
	// fastSlack is the number of voters that a fast quorum omits.
	fastSlack int
	// wiped and absent are the voters that count towards an enlarged quorum without answering; see wiped.go and
	// absence.go. Together they are at most enlarged-majority.
	wiped, absent voterSet
}

// newQuorums chooses the smallest fast quorum for which recovery can always decide.
//
// Of two conflicting instances without a dependency edge, no voter casts a fast vote for both. A recovery quorum has
// enlarged-maxRollbacks reliable answers. If those are more than 2*fastSlack, they prove for one of the two that it
// had no fast quorum. The optimized variant of EPaxos* needs one vote fewer because it relies on the coordinators to
// remember their commits, which a rolled-back coordinator does not.
func newQuorums(voterCount int) quorums {
	majority := voterCount/2 + 1
	regular := min(voterCount, max(majority, maxRollbacks+1))
	enlarged := min(voterCount, majority+maxRollbacks)
	fastSlack := max(0, enlarged-maxRollbacks-1) / 2
	return quorums{majority: majority, regular: regular, enlarged: enlarged, fast: voterCount - fastSlack, fastSlack: fastSlack}
}

func (q quorums) isQuorum(voters tally) bool {
	return voters.unrestarted.count() >= q.regular || (voters.all|q.wiped|q.absent).count() >= q.enlarged
}

// completeWithAbsentVoters makes responders, which must be a majority, an enlarged quorum with no voter to spare.
func (q *quorums) completeWithAbsentVoters(responders voterSet) {
	for index := 0; (responders | q.wiped | q.absent).count() < q.enlarged; index++ {
		q.absent = q.absent.with(index) &^ (responders | q.wiped)
	}
}

// voterSet is a set of indexes into Config.Voters.
type voterSet uint16

func (s voterSet) with(index int) voterSet { return s | 1<<index }
func (s voterSet) contains(index int) bool { return s&(1<<index) != 0 }
func (s voterSet) count() int              { return bits.OnesCount16(uint16(s)) }

// tally is the set of voters that gave some answer.
type tally struct {
	all, unrestarted voterSet
}

func (t *tally) add(from voter) {
	t.all = t.all.with(from.index)
	if !from.isRestarted {
		t.unrestarted = t.unrestarted.with(from.index)
	}
}

// countReliable returns a lower bound on the number of voters in t that have lost no state.
func (t *tally) countReliable() int {
	return max(t.unrestarted.count(), t.all.count()-maxRollbacks)
}
