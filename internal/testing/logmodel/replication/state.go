// Package replication models the entries of one log on its replicas.
//
// Any request may be lost, delayed or duplicated, and a replaced owner keeps running. Owners are numbered in the order
// of their epochs, and the value of an entry is the owner that created it. The witnesses are one register with the
// guarantee that package ownership checks: a new owner finds any sent manifest from the last durable one on, and no
// manifest of an earlier owner becomes durable afterwards.
package replication

import "furrow.example/furrow/internal/testing/logmodel/explorer"

const (
	maxNodeCount     = 6
	maxEntryCount    = 3
	maxOwnerCount    = 3
	versionsPerOwner = 4
	maxVersionCount  = maxOwnerCount * versionsPerOwner
	copyCount        = 3
)

// A bitSet holds indexes of entries or of nodes.
type bitSet uint8

func (set bitSet) contains(value uint8) bool { return set>>value&1 != 0 }

// buildPrefix returns the values below end.
func buildPrefix(end uint8) bitSet { return 1<<end - 1 }

// A version names a manifest and the replica set of its last segment. Its order is that of (owner, counter).
type version = uint8

func getWriter(v version) uint8 { return v / versionsPerOwner }

type role uint8

const (
	noRole role = iota
	ownerRole
	// requiredRole is the standby, or either follower of a segment without a spare.
	requiredRole
	// alternateRole is the other follower or the spare. The rules do not distinguish these two.
	alternateRole
)

// membership is the relation of a node to the replica set of one version.
type membership struct {
	role                role
	isRestarted, isLost bool
	// acknowledged is what the owner has heard from the incarnation that joined.
	acknowledged bitSet
}

func (m membership) isUnrestarted() bool { return m.role != noRole && !m.isRestarted }

// fenceReply is a reply in step 5.2.
type fenceReply struct {
	isReceived, isRestarted bool
	held                    bitSet
	firstIndex              uint8
}

// A replica includes all references to its node, so that nodes are interchangeable.
type replica struct {
	memberships [maxVersionCount]membership
	replies     [maxOwnerCount]fenceReply
	// held and synced have the indexes of each creating owner. held includes synced.
	held, synced [maxOwnerCount]bitSet
	// fence is fsynced together with entries or a trim, but not in step 5.2.
	fence, syncedFence uint8
	accepted           version
	firstIndex         uint8
	// announcedCount entries are committed, according to the owner announcer.
	announcer, announcedCount uint8
	// hasLostData is a history variable: the disk was rolled back or replaced.
	hasLostData bool
}

type manifest struct {
	// firstOpenIndex starts the last segment. locations has the replica set of each index before it.
	firstOpenIndex    uint8
	locations         [maxEntryCount]version
	isSent, isDurable bool
}

type phase uint8

const (
	phaseAdopting phase = iota
	phaseCopying
	phasePublishing
	phaseOpen
)

// An owner has appended all entries from adoptedCount on as soon as it has adopted the log.
type owner struct {
	phase phase
	// latest is the manifest that step 5.1 has found, until the adoption.
	latest, durable                       version
	creators                              [maxEntryCount]uint8
	firstIndex, commitCount, adoptedCount uint8
}

// operationCounts limits or counts the steps that make the model infinite.
type operationCounts struct{ takeovers, followerChanges, repairs, trims, powerLosses, rollbacks, diskLosses uint8 }

// commit is a history variable: the value of a committed entry, and the earliest owner that has committed it.
type commit struct {
	isCommitted        bool
	creator, committer uint8
}

type sharedState struct {
	owners          [maxOwnerCount]owner
	manifests       [maxVersionCount]manifest
	lastDurable     version
	used            operationCounts
	commits         [maxEntryCount]commit
	trimmedCount    uint8
	hasDisagreement bool
}

type state struct {
	sharedState
	replicas [maxNodeCount]replica
}

// commitRule selects the replica sets that owners may choose.
type commitRule uint8

const (
	withoutSpare commitRule = iota
	withSpare
	// withEither starts without a spare. Any later segment may have one.
	withEither
)

type bounds struct {
	rule                  commitRule
	nodeCount, entryCount uint8
	limits                operationCounts
	hasFollowerDelivery   bool
	// endsAtAdoption stops the last owner after step 5.2, where no-loss already applies to it. That allows more faults.
	endsAtAdoption bool
}

type model struct {
	bounds
	defect defect
	// replicaSets has each assignment of roles that the commit rule allows.
	replicaSets [][maxNodeCount]role
}

func newModel(b bounds, d defect) explorer.Model[state] {
	m := &model{bounds: b, defect: d}
	for encoded := range 1 << (2 * b.nodeCount) {
		var roles [maxNodeCount]role
		var counts [alternateRole + 1]int
		for node := range b.nodeCount {
			roles[node] = role(encoded >> (2 * node) & 3)
			counts[roles[node]]++
		}
		shape := [...]int{counts[ownerRole], counts[requiredRole], counts[alternateRole]}
		if shape == [...]int{1, 2, 0} && b.rule != withSpare || shape == [...]int{1, 1, 2} && b.rule != withoutSpare {
			m.replicaSets = append(m.replicaSets, roles)
		}
	}
	return m
}

func (m *model) NewInitialState() (s state) {
	roles := []role{ownerRole, requiredRole, requiredRole}
	if m.rule == withSpare {
		roles = []role{ownerRole, requiredRole, alternateRole, alternateRole}
	}
	for node, assigned := range roles {
		s.replicas[node].memberships[0].role = assigned
	}
	s.owners[0].phase, s.manifests[0] = phaseOpen, manifest{isSent: true, isDurable: true}
	return s
}

func (m *model) ComputeFingerprint(s *state) uint64 {
	fingerprint := explorer.ComputeHash(s.sharedState)
	for node := range m.nodeCount {
		fingerprint += explorer.ComputeHash(s.replicas[node])
	}
	return fingerprint
}

// listQuorums returns the sets of three nodes on which an entry can commit in replica set v. They are equal without a spare.
func (s *state) listQuorums(v version) (quorums [2]bitSet) {
	alternateCount := 0
	for node := range s.replicas {
		switch s.replicas[node].memberships[v].role {
		case ownerRole, requiredRole:
			quorums[0] |= 1 << node
			quorums[1] |= 1 << node
		case alternateRole:
			quorums[alternateCount] |= 1 << node
			alternateCount++
		}
	}
	return quorums
}

func (s *state) includesQuorum(v version, nodes bitSet) bool {
	quorums := s.listQuorums(v)
	return quorums[0]&^nodes == 0 || quorums[1]&^nodes == 0
}

func (s *state) selectNodes(isSelected func(*replica) bool) (nodes bitSet) {
	for node := range s.replicas {
		if isSelected(&s.replicas[node]) {
			nodes |= 1 << node
		}
	}
	return nodes
}

// locateEntry returns the replica set that manifest v names for index.
func (s *state) locateEntry(v version, index uint8) version {
	if index < s.manifests[v].firstOpenIndex {
		return s.manifests[v].locations[index]
	}
	return v
}

// selectEntries returns the indexes at which stored has the entry of this owner's log.
func (o *owner) selectEntries(stored [maxOwnerCount]bitSet) (indexes bitSet) {
	for index, creator := range o.creators {
		indexes |= stored[creator] & (1 << index)
	}
	return indexes
}
