// Package ownership models who owns one log: ballots, claims, bids, witness replacement and the task's record.
//
// Any node may reach a verdict at any time, and voters may assign the task to any node at any time. Any request or
// proposal may be lost or delayed, and each node reads a stale record. The replicas are segments with the guarantee
// that package replication checks: a new owner that fences a segment adopts all that commits in it.
package ownership

import "furrow.example/furrow/internal/testing/logmodel/explorer"

const (
	nodeCount = 3
	// There are two disjoint witness sets. Two of three members stand for a majority of at least five.
	witnessSetCount = 2
	witnessSetSize  = 3
	quorumSize      = 2

	ballotRange    = 6
	maxClaimOffset = 3

	// The convergence check needs some of these beyond the bounds of a search.
	maxRecordCount  = 10
	maxSegmentCount = 14
	maxWriteCount   = 8
)

func computeNextRange(ballot uint8) uint8 { return (ballot/ballotRange + 1) * ballotRange }

// A witnessSet with generation 0 is no set.
type witnessSet struct{ id, generation uint8 }

// record is one value of the task's record in the control state.
type record struct {
	epoch, owner uint8
	witnesses    witnessSet
}

func (r record) getBaseBallot() uint8 { return max(r.epoch, r.witnesses.generation) }

// A manifest with ballot 0 is no manifest. Segments are numbered in the order of their creation.
type manifest struct{ ballot, segment uint8 }

func selectHigher(a, b manifest) manifest {
	if b.ballot > a.ballot || b.ballot == a.ballot && b.segment > a.segment {
		return b
	}
	return a
}

type segment struct {
	fence uint8
	// isComplete is a history variable: the segment continues a log with every accepted output.
	isComplete bool
}

// witnessWrite is a StoreManifest request.
type witnessWrite struct {
	ballot   uint8
	target   witnessSet
	manifest manifest
}

type reply uint8

const (
	noReply reply = iota
	unrestartedReply
	restartedReply
)

// A witness includes its replies to the running rounds of each node, so that the members of a set are interchangeable.
type witness struct {
	fence, claimant, generation uint8
	manifest                    manifest
	isRestarted                 bool
	fenceReplies, writeReplies  [nodeCount]reply
}

type phase uint8

const (
	phaseClosed phase = iota
	phaseFencing
	phaseAdopting
	phasePublishing
	phaseOpen
)

// instance is a replog.Log and the task instance that writes it.
type instance struct {
	phase phase
	// claimant is unique. requestedBallot is that of the first fence or of a bid, or 0.
	claimant, epoch, ballot, requestedBallot uint8
	// assignedEpoch is the epoch that the record has, or will have after the assignment of this node.
	assignedEpoch, lastGeneration uint8
	current, next                 witnessSet
	latest                        manifest
	isAssigned, isDurable         bool
	// isCopied means that next has had a quorum.
	isCopied bool
}

type node struct {
	instance
	// view indexes the records. acceptedBallot is the highest ballot that the node has used.
	view, acceptedBallot uint8
	// proposedEpoch, if not 0, is the expected epoch of the node's Assign for itself.
	proposedEpoch uint8
	// proposedWitnesses is the node's SetWitnesses: its expected epoch and its set.
	proposedWitnesses record
	isCrashed         bool
}

// operationCounts limits or counts the steps that make the model infinite.
type operationCounts struct {
	// ownAssignments are proposed by claimants, and assignments by voters.
	claims, ownAssignments, assignments, witnessChanges, deletions, followerChanges, crashes, rollbacks uint8
}

type sharedState struct {
	nodes    [nodeCount]node
	records  [maxRecordCount]record
	segments [maxSegmentCount]segment
	// delayedWrites has requests of rounds that have ended.
	delayedWrites                                          [maxWriteCount]witnessWrite
	recordCount, segmentCount, delayedCount, instanceCount uint8
	used                                                   operationCounts
	// hasLostOutput is a history variable: an instance has committed without an output that was accepted before.
	hasLostOutput bool
}

type state struct {
	sharedState
	witnesses [witnessSetCount][witnessSetSize]witness
}

type bounds struct {
	limits                 operationCounts
	hasDelayedWrites       bool
	claimsOnlyInFirstRange bool
}

type model struct {
	bounds
	defect defect
}

func (m *model) NewInitialState() (s state) {
	first, stored := witnessSet{generation: ballotRange}, manifest{ballot: ballotRange}
	s.records[0], s.segments[0] = record{epoch: ballotRange, witnesses: first}, segment{isComplete: true}
	s.recordCount, s.segmentCount, s.instanceCount = 1, 1, 1
	s.nodes[0] = node{acceptedBallot: ballotRange, instance: instance{
		phase: phaseOpen, claimant: 1, epoch: ballotRange, ballot: ballotRange, assignedEpoch: ballotRange, lastGeneration: ballotRange,
		current: first, latest: stored, isAssigned: true, isDurable: true,
	}}
	for member := range witnessSetSize {
		s.witnesses[0][member] = witness{fence: ballotRange, generation: ballotRange, manifest: stored}
	}
	return s
}

func (m *model) ComputeFingerprint(s *state) uint64 {
	var sums [witnessSetCount]uint64
	for id := range s.witnesses {
		for _, member := range s.witnesses[id] {
			sums[id] += explorer.ComputeHash(member)
		}
	}
	return explorer.ComputeHash(s.sharedState) + explorer.ComputeHash(sums)
}

func (s *state) getRecord() record { return s.records[s.recordCount-1] }

func (s *state) appendRecord(r record) {
	s.records[s.recordCount] = r
	s.recordCount++
}
