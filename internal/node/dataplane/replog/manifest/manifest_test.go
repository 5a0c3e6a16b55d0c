package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
)

func newReplicaSet(owner, first, second string) ReplicaSet {
	return ReplicaSet{{Name: owner}, {Name: first}, {Name: second}}
}

// newExample has entries 1-10 of epoch 1 and then epoch 2, in segments that start at 1, 9 and 21.
func newExample() *Manifest {
	return NewEmpty().
		WithRun(1, 1).WithSegment(0, newReplicaSet("a", "b", "c")).
		WithRun(11, 2).WithSegment(8, newReplicaSet("b", "c", "d")).
		WithSegment(20, newReplicaSet("b", "c", "e")).
		WithVersion(Version{Epoch: 2, Counter: 5}, 1, 20)
}

func TestExtentsMatchASetOfEntries(t *testing.T) {
	const maxIndex = 30
	layout := newExample()
	rapid.Check(t, func(t *rapid.T) {
		var extents Extents
		var expected [3][maxIndex + 2]bool
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				epoch, first := rapid.Uint64Range(1, 2).Draw(t, "epoch"), rapid.Uint64Range(1, maxIndex).Draw(t, "first")
				last := rapid.Uint64Range(first, maxIndex).Draw(t, "last")
				extents.Add(Extent{Epoch: epoch, First: first, Last: last})
				for index := first; index <= last; index++ {
					expected[epoch][index] = true
				}
			},
			"trim": func(t *rapid.T) {
				firstIndex := rapid.Uint64Range(1, maxIndex).Draw(t, "firstIndex")
				extents.Trim(firstIndex)
				clear(expected[1][:firstIndex])
				clear(expected[2][:firstIndex])
			},
			"": func(t *rapid.T) {
				nextMissing, nextHeld := MaxIndex, MaxIndex
				for index := uint64(maxIndex + 1); index > 0; index-- {
					epoch, _ := layout.FindRun(index)
					if expected[epoch][index] {
						nextHeld = index
					} else {
						nextMissing = index
					}
					require.Equal(t, nextMissing, layout.FindMissing(extents, index))
					require.Equal(t, nextHeld, layout.FindHeld(extents, index))
					require.Equal(t, expected[1][index-1] && expected[1][index], extents.Covers(Extent{Epoch: 1, First: index - 1, Last: index}))
				}
			},
		})
	})
}

func TestReplacementsWithoutCommitsDoNotGrowTheManifest(t *testing.T) {
	replaced := newExample().WithSegment(20, newReplicaSet("b", "c", "f"))
	require.Len(t, replaced.Segments, 3)
	require.False(t, replaced.NamesNode("e"))
}

func TestRepairAndTrimRemoveSegments(t *testing.T) {
	example := newExample()
	require.Same(t, example, example.WithRepairs(func(_, _ uint64) bool { return false }))

	repaired := example.WithRepairs(func(first, last uint64) bool { return first == 9 && last == 20 })
	require.Equal(t, []Segment{{1, newReplicaSet("a", "b", "c")}, {9, newReplicaSet("b", "c", "e")}}, repaired.Segments)

	trimmed := repaired.WithVersion(Version{Epoch: 2, Counter: 6}, 11, 20)
	require.Equal(t, []Run{{11, 2}}, trimmed.Runs)
	require.Len(t, trimmed.Segments, 1)
	require.Equal(t, newExample(), example)
}

func TestDecodeChecksInvariants(t *testing.T) {
	decoded, isValid := Decode(newExample().Encode())
	require.True(t, isValid)
	require.Equal(t, newExample(), decoded)

	for name, corrupt := range map[string]func(*replogpb.Manifest){
		"no runs":              func(m *replogpb.Manifest) { m.Runs = nil },
		"two replicas":         func(m *replogpb.Manifest) { m.Segments[0].Replicas = m.Segments[0].Replicas[:2] },
		"unsorted segments":    func(m *replogpb.Manifest) { m.Segments[1].FirstIndex = 1 },
		"uncovered index":      func(m *replogpb.Manifest) { m.Segments = m.Segments[1:] },
		"uncommitted segment":  func(m *replogpb.Manifest) { m.CommitIndex = 19 },
		"run of a later epoch": func(m *replogpb.Manifest) { m.Version.Epoch = m.Runs[len(m.Runs)-1].Epoch - 1 },
		"index overflow":       func(m *replogpb.Manifest) { m.CommitIndex = MaxIndex },
	} {
		encoded := newExample().Encode()
		corrupt(encoded)
		_, isValid := Decode(encoded)
		require.False(t, isValid, name)
	}
}
