package manifest

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
)

// Encode returns the wire form of v.
func (v Version) Encode() *replogpb.Version {
	return &replogpb.Version{Epoch: v.Epoch, Counter: v.Counter}
}

// DecodeVersion is the inverse of Version.Encode.
func DecodeVersion(encoded *replogpb.Version) Version {
	return Version{Epoch: encoded.GetEpoch(), Counter: encoded.GetCounter()}
}

// Encode returns the wire form of m.
func (m *Manifest) Encode() *replogpb.Manifest {
	encoded := &replogpb.Manifest{Version: m.Version.Encode(), FirstIndex: m.FirstIndex, CommitIndex: m.CommitIndex}
	for _, run := range m.Runs {
		encoded.Runs = append(encoded.Runs, &replogpb.Manifest_Run{FirstIndex: run.FirstIndex, Epoch: run.Epoch})
	}
	for _, segment := range m.Segments {
		encoded.Segments = append(encoded.Segments, &replogpb.Manifest_Segment{
			FirstIndex: segment.FirstIndex,
			Replicas:   ident.EncodeMembers(segment.Replicas[:]),
		})
	}
	return encoded
}

// Decode is the inverse of Manifest.Encode. isValid is false if encoded is nil or breaks an invariant of Manifest.
func Decode(encoded *replogpb.Manifest) (decoded *Manifest, isValid bool) {
	if encoded == nil {
		return nil, false
	}
	decoded = &Manifest{Version: DecodeVersion(encoded.Version), FirstIndex: encoded.FirstIndex, CommitIndex: encoded.CommitIndex}
	for _, run := range encoded.Runs {
		decoded.Runs = append(decoded.Runs, Run{FirstIndex: run.GetFirstIndex(), Epoch: run.GetEpoch()})
	}
	for _, segment := range encoded.Segments {
		if len(segment.GetReplicas()) != ReplicaCount {
			return nil, false
		}
		replicas := ReplicaSet(ident.DecodeMembers(segment.Replicas))
		decoded.Segments = append(decoded.Segments, Segment{FirstIndex: segment.FirstIndex, Replicas: replicas})
	}
	return decoded, decoded.isValid()
}

func (m *Manifest) isValid() bool {
	var lastRun Run
	for _, run := range m.Runs {
		if run.FirstIndex <= lastRun.FirstIndex || run.Epoch <= lastRun.Epoch {
			return false
		}
		lastRun = run
	}
	var lastSegment Segment
	for _, segment := range m.Segments {
		if segment.FirstIndex <= lastSegment.FirstIndex {
			return false
		}
		lastSegment = segment
	}
	return len(m.Runs) > 0 && len(m.Segments) > 0 &&
		lastRun.Epoch <= m.Version.Epoch &&
		max(m.Runs[0].FirstIndex, m.Segments[0].FirstIndex) <= m.FirstIndex &&
		max(m.CommitIndex, lastRun.FirstIndex) < MaxIndex &&
		max(m.FirstIndex, lastSegment.FirstIndex) <= m.CommitIndex+1
}

// Holdings is what a replica stores and knows of one log.
type Holdings struct {
	Extents Extents
	// Damaged is the part of Extents that cannot be read. Only the reply to a fence lists such entries.
	Damaged Extents
	// FirstIndex is the first index that the replica does not know to be trimmed.
	FirstIndex uint64
	// CommitIndex is a lower bound of the commit index, and at least FirstIndex-1.
	CommitIndex uint64
	// LacksHistory means that the replica may have deleted the log before a forced recovery. Only the reply to a fence sets it.
	LacksHistory bool
}

const numbersPerExtent = 3

// Encode returns the wire form of h.
func (h Holdings) Encode() *replogpb.Holdings {
	return &replogpb.Holdings{
		Extents: h.Extents.encode(), DamagedExtents: h.Damaged.encode(), FirstIndex: h.FirstIndex, CommitIndex: h.CommitIndex, LacksHistory: h.LacksHistory,
	}
}

func (x Extents) encode() []uint64 {
	numbers := make([]uint64, 0, numbersPerExtent*len(x))
	for _, extent := range x {
		numbers = append(numbers, extent.Epoch, extent.First, extent.Last)
	}
	return numbers
}

// DecodeHoldings is the inverse of Holdings.Encode. isValid is false if encoded is nil or breaks an invariant.
func DecodeHoldings(encoded *replogpb.Holdings) (decoded Holdings, isValid bool) {
	decoded = Holdings{FirstIndex: encoded.GetFirstIndex(), CommitIndex: encoded.GetCommitIndex(), LacksHistory: encoded.GetLacksHistory()}
	isValid = encoded != nil && decoded.Extents.addEncoded(encoded.Extents) && decoded.Damaged.addEncoded(encoded.DamagedExtents)
	return decoded, isValid && AreValidBounds(decoded.FirstIndex, decoded.CommitIndex)
}

func (x *Extents) addEncoded(encoded []uint64) (isValid bool) {
	if len(encoded)%numbersPerExtent != 0 {
		return false
	}
	for numbers := range slices.Chunk(encoded, numbersPerExtent) {
		extent := Extent{Epoch: numbers[0], First: numbers[1], Last: numbers[2]}
		if !extent.IsValid() {
			return false
		}
		x.Add(extent)
	}
	return true
}

// AreValidBounds reports whether a log can have this first index and this commit index.
func AreValidBounds(firstIndex, commitIndex uint64) bool {
	return commitIndex < MaxIndex && firstIndex <= commitIndex+1
}
