// Package manifest describes which entries form a log and where they are stored. It holds values only.
//
// An epoch has one owner, which never reuses an index, so the pair (creating epoch, index) names the content of an
// entry for all time. A manifest maps each index to a creating epoch through its runs, and to three nodes through its
// segments.
package manifest

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

const (
	// ReplicaCount is the size of a replica set.
	ReplicaCount = 3
	// MaxIndex exceeds every valid index, and is far enough from the end of uint64 that index arithmetic cannot wrap.
	MaxIndex uint64 = 1 << 62
)

// Version orders the manifests and replica sets of one log. Epoch is the ballot of their owner at that time.
type Version struct{ Epoch, Counter uint64 }

// IsAfter reports whether v is newer than other.
func (v Version) IsAfter(other Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Counter, other.Counter)) > 0
}

// ReplicaSet is an owner followed by its two followers.
type ReplicaSet [ReplicaCount]ident.Member

// Run says that the owner of Epoch created the entries from FirstIndex up to the next run.
type Run struct{ FirstIndex, Epoch uint64 }

// Segment says that each of Replicas stores every committed entry from FirstIndex up to the next segment.
type Segment struct {
	FirstIndex uint64
	Replicas   ReplicaSet
}

// Manifest is the layout of a log. Its methods never modify it, so copies may share Runs and Segments.
type Manifest struct {
	Version Version
	// FirstIndex is a lower bound of the first index that is not trimmed.
	FirstIndex uint64
	// CommitIndex is a lower bound of the commit index. It covers every segment but the last.
	CommitIndex uint64
	// Runs and Segments are sorted and start at or before FirstIndex. The last of each has no end.
	Runs     []Run
	Segments []Segment
}

// NewEmpty returns the starting point of a log that has had no owner. It has no run and no segment.
func NewEmpty() *Manifest { return &Manifest{FirstIndex: 1} }

// FindRun returns the creating epoch of the entry at index and the last index of its run. The epoch is 0 before the
// first run.
func (m *Manifest) FindRun(index uint64) (epoch, lastIndex uint64) {
	lastIndex = MaxIndex
	for _, run := range slices.Backward(m.Runs) {
		if run.FirstIndex <= index {
			return run.Epoch, lastIndex
		}
		lastIndex = run.FirstIndex - 1
	}
	return 0, lastIndex
}

// FindSegment returns the replicas of the entry at index and the last index of its segment. The replicas are zero
// before the first segment.
func (m *Manifest) FindSegment(index uint64) (replicas ReplicaSet, lastIndex uint64) {
	lastIndex = MaxIndex
	for _, segment := range slices.Backward(m.Segments) {
		if segment.FirstIndex <= index {
			return segment.Replicas, lastIndex
		}
		lastIndex = segment.FirstIndex - 1
	}
	return ReplicaSet{}, lastIndex
}

// WriterEpoch returns the creating epoch of the owner that wrote the manifest. Version.Epoch may be higher.
func (m *Manifest) WriterEpoch() uint64 { return m.Runs[len(m.Runs)-1].Epoch }

// LastSegment returns the only segment in which entries can commit, or the zero Segment if there is none.
func (m *Manifest) LastSegment() Segment {
	if len(m.Segments) == 0 {
		return Segment{}
	}
	return m.Segments[len(m.Segments)-1]
}

// NamesNode reports whether any segment has a replica on the named node, with whatever disk.
func (m *Manifest) NamesNode(name string) bool {
	return slices.ContainsFunc(m.Segments, func(segment Segment) bool {
		return slices.ContainsFunc(segment.Replicas[:], func(replica ident.Member) bool { return replica.Name == name })
	})
}

// FindMissing returns the first index at or after from whose entry is not in held.
func (m *Manifest) FindMissing(held Extents, from uint64) uint64 {
	for {
		epoch, runEnd := m.FindRun(from)
		extent, found := held.FindNext(epoch, from)
		if !found || extent.First > from {
			return from
		}
		from = min(extent.Last, runEnd) + 1
	}
}

// FindHeld returns the first index at or after from whose entry is in held, or MaxIndex.
func (m *Manifest) FindHeld(held Extents, from uint64) uint64 {
	for from < MaxIndex {
		epoch, runEnd := m.FindRun(from)
		if extent, found := held.FindNext(epoch, from); found && extent.First <= runEnd {
			return max(from, extent.First)
		}
		from = runEnd + 1
	}
	return MaxIndex
}

// WithRun returns a copy in which the owner of epoch creates all entries from firstIndex.
func (m Manifest) WithRun(firstIndex, epoch uint64) *Manifest {
	m.Runs = slices.DeleteFunc(slices.Clone(m.Runs), func(run Run) bool { return run.FirstIndex >= firstIndex })
	m.Runs = append(m.Runs, Run{FirstIndex: firstIndex, Epoch: epoch})
	return &m
}

// WithSegment returns a copy whose last segment is closed at commitIndex and followed by one on replicas.
func (m Manifest) WithSegment(commitIndex uint64, replicas ReplicaSet) *Manifest {
	closed := slices.DeleteFunc(slices.Clone(m.Segments), func(segment Segment) bool { return segment.FirstIndex > commitIndex })
	m.Segments = mergeSegments(append(closed, Segment{FirstIndex: commitIndex + 1, Replicas: replicas}))
	m.CommitIndex = commitIndex
	return &m
}

// WithRepairs returns a copy that names the replicas of the last segment for each closed segment for which isCopied
// holds. It returns m itself if that changes nothing.
func (m *Manifest) WithRepairs(isCopied func(firstIndex, lastIndex uint64) bool) *Manifest {
	var segments []Segment
	current := m.LastSegment().Replicas
	for position, segment := range m.Segments {
		if segment.Replicas != current && isCopied(segment.FirstIndex, m.Segments[position+1].FirstIndex-1) {
			if segments == nil {
				segments = slices.Clone(m.Segments)
			}
			segments[position].Replicas = current
		}
	}
	if segments == nil {
		return m
	}
	repaired := *m
	repaired.Segments = mergeSegments(segments)
	return &repaired
}

// WithVersion returns a copy with a new version and new bounds, without the runs and segments before firstIndex.
func (m Manifest) WithVersion(version Version, firstIndex, commitIndex uint64) *Manifest {
	m.Version, m.FirstIndex, m.CommitIndex = version, firstIndex, commitIndex
	for len(m.Runs) > 1 && m.Runs[1].FirstIndex <= firstIndex {
		m.Runs = m.Runs[1:]
	}
	for len(m.Segments) > 1 && m.Segments[1].FirstIndex <= firstIndex {
		m.Segments = m.Segments[1:]
	}
	return &m
}

func mergeSegments(segments []Segment) []Segment {
	return slices.CompactFunc(segments, func(a, b Segment) bool { return a.Replicas == b.Replicas })
}
