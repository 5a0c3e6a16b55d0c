package steplog

import (
	"slices"
	"strings"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// maxClientPositions bounds those of one spool. Each takes about 10 bytes of a checkpoint.
	maxClientPositions = 256
	// shortHashCount bounds the short hashes of one spool. Each takes at most two bytes.
	shortHashCount = 1 << 14
)

// ShortenClientHash returns the element of Producer.ClientHashes for a Producer.ClientHash.
func ShortenClientHash(nameHash uint32) uint32 { return nameHash % shortHashCount }

// clientTable holds what a task knows of the clients of one spool. It outlasts the spool's disk.
type clientTable struct {
	// positions is in the order of the clients' last messages.
	positions []clientPosition
	// coveredCount equals the number of the spool's messages only if positions covers them all.
	coveredCount uint64
	// shortHashes is sorted and immutable.
	shortHashes []uint32
}

type clientPosition struct {
	nameHash uint32
	sequence uint64
}

// apply takes a message of a step, or the producer of a checkpoint.
func (t *clientTable) apply(producer *steplogpb.Producer) {
	t.shortHashes, t.coveredCount = MergeClientHashes(t.shortHashes, producer.ClientHashes), t.coveredCount+producer.CoveredCount
	for _, client := range producer.Clients {
		t.positions = append(t.positions, clientPosition{client.NameHash, client.Sequence})
	}
	if producer.ClientSequence == 0 {
		return
	}
	last := clientPosition{producer.ClientHash, producer.ClientSequence}
	for index, earlier := range slices.Backward(t.positions) {
		if earlier.nameHash == last.nameHash {
			last.sequence, t.positions = max(last.sequence, earlier.sequence), slices.Delete(t.positions, index, index+1)
			break
		}
	}
	t.positions, t.coveredCount = append(t.positions, last), t.coveredCount+1
	if len(t.positions) > maxClientPositions {
		t.shortHashes = MergeClientHashes(t.shortHashes, []uint32{ShortenClientHash(t.positions[0].nameHash)})
		t.positions, t.coveredCount = slices.Delete(t.positions, 0, 1), 0
	}
}

// addTo is the inverse of apply for an encoded producer that has no clients yet.
func (t *clientTable) addTo(encoded *steplogpb.Producer) {
	encoded.ClientHashes, encoded.CoveredCount = MergeClientHashes(encoded.ClientHashes, t.shortHashes), encoded.CoveredCount+t.coveredCount
	for _, client := range t.positions {
		encoded.Clients = append(encoded.Clients, &steplogpb.ClientPosition{NameHash: client.nameHash, Sequence: client.sequence})
	}
}

// GetClientHashes returns the ClientHashes of all messages of the named producer, sorted. The caller must not modify them.
func (s *State) GetClientHashes(name string) []uint32 {
	return s.producers.entries[name].clients.shortHashes
}

// DescribeClients adds to reply the clients of the producer name, and of the producers whose names start with releasedPrefix.
// It returns the number of messages of the latter.
func (s *State) DescribeClients(name, releasedPrefix string, reply *steplogpb.Producer) (releasedCount uint64) {
	var names []string
	for other, entry := range s.producers.entries {
		if strings.HasPrefix(other, releasedPrefix) {
			names, releasedCount = append(names, other), releasedCount+entry.last.Sequence
		}
	}
	slices.Sort(names)
	for _, described := range append(names, name) {
		clients := s.producers.entries[described].clients
		clients.addTo(reply)
	}
	return releasedCount
}

// MergeClientHashes returns the sorted union of sorted and added, and modifies neither.
func MergeClientHashes(sorted, added []uint32) []uint32 {
	if len(added) == 0 {
		return sorted
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sorted, added))))
}
