package witness

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestQuorums(t *testing.T) {
	// Each letter is one member: u replied unrestarted, r replied restarted, w replied from a wiped disk, x was removed,
	// - is silent, a is absent, i replied restarted from a disk that is confirmed to be intact, and n replied restarted
	// but is not admitted.
	for _, test := range []struct {
		members                        string
		hasFenceQuorum, hasWriteQuorum bool
	}{
		{"uuuuuu-----", true, true},
		{"uuuuu------", false, false},
		{"uuuuur-----", false, false},
		{"uuuuurr----", false, false},
		{"rrrrrrrr---", true, true},
		{"rrrrrrrww--", false, false},
		{"rrrrrrwwxxx", true, true},
		{"uuuuuxxxxxx", false, false},
		{"rrrr-", false, false},
		{"rrrra", false, false},
		{"iiii-", false, false},
		{"iirra", false, false},
		{"uiiaa", true, true},
		{"rrrrx", true, true},
		{"uu--", false, false},
		{"uuxw", true, false},
		{"uuaw", true, false},
		{"uu-", true, false},
		{"uur", true, true},
		{"urr", true, true},
		{"unn", true, false},
		{"uunn", true, false},
		{"uunnx", true, false},
		{"nnnnn", true, true},
		{"uuw", true, false},
		{"ur-", false, false},
		{"ux-", false, false},
		{"uxw", true, false},
		{"www", false, false},
	} {
		members := make([]ident.Member, len(test.members))
		for position := range members {
			members[position] = ident.Member{Name: strconv.Itoa(position), Disk: uint64(test.members[position])}
		}
		tally := NewTally(members)
		for _, from := range append(members, members...) {
			switch from.Disk {
			case 'r', 'i', 'n':
				from.Incarnation++
			case 'w':
				from.Disk++
			case 'x', '-', 'a':
				continue
			}
			tally.Record(from)
		}
		isLost := func(member ident.Member) bool { return member.Disk == 'w' || member.Disk == 'x' }
		evidence := Evidence{
			IsLost:     isLost,
			IsAbsent:   func(member ident.Member) bool { return isLost(member) || member.Disk == 'a' },
			IsIntact:   func(earlier, _ ident.Member) bool { return earlier.Disk == 'i' },
			IsAdmitted: func(member ident.Member) bool { return member.Disk != 'n' },
		}
		require.Equal(t, test.hasFenceQuorum, tally.HasFenceQuorum(evidence), "fence quorum of %s", test.members)
		require.Equal(t, test.hasWriteQuorum, tally.HasWriteQuorum(evidence), "write quorum of %s", test.members)
	}
}

func newManifest(epoch, counter uint64) *manifest.Manifest {
	return &manifest.Manifest{Version: manifest.Version{Epoch: epoch, Counter: counter}}
}

func TestStoreKeepsHighestManifestAndFenceEpoch(t *testing.T) {
	const task = ident.TaskID(9)
	host := sim.NewWorld(1).AddHost("n0", func(platform.Env) {})
	host.Start()
	store := Load(host.Env().Store)
	require.EqualValues(t, 2, store.Put(task, 2, 4, newManifest(2, 7)))
	require.EqualValues(t, 2, store.Put(task, 2, 3, newManifest(2, 6)))

	store = Load(host.Env().Store)
	store.Release(task, 4)
	stored, _, isAccepted := store.Fence(task, 3, 0)
	require.True(t, isAccepted)
	require.EqualValues(t, 7, stored.GetVersion().GetCounter())

	store.Release(task, 5)
	require.Empty(t, store.ListTasksWithManifest())
	require.EqualValues(t, 3, store.Put(task, 2, 6, newManifest(2, 8)))
	_, _, isAccepted = store.Fence(task, 2, 0)
	require.False(t, isAccepted)
}

func TestStoreGrantsABallotToOneClaimant(t *testing.T) {
	const task = ident.TaskID(9)
	host := sim.NewWorld(1).AddHost("n0", func(platform.Env) {})
	host.Start()
	isGranted := func(ballot, claimant uint64) bool {
		_, _, isAccepted := Load(host.Env().Store).Fence(task, ballot, claimant)
		return isAccepted
	}
	require.True(t, isGranted(101, 7))
	require.True(t, isGranted(101, 7))
	require.False(t, isGranted(101, 8))

	store := Load(host.Env().Store)
	store.Put(task, 102, 100, newManifest(102, 1))
	require.False(t, isGranted(102, 7))
}

func TestWitnessThatRestartsAfterItsReplyCanBeConfirmed(t *testing.T) {
	members := []ident.Member{{Name: "n0", Disk: 1}, {Name: "n1", Disk: 2}, {Name: "n2", Disk: 3}}
	ended, running := members[0], members[0]
	ended.Incarnation, running.Incarnation = 1, 2
	evidence := Evidence{
		IsLost:     func(ident.Member) bool { return false },
		IsAbsent:   func(ident.Member) bool { return true },
		IsIntact:   func(earlier, current ident.Member) bool { return earlier == members[0] && current == running },
		IsAdmitted: func(ident.Member) bool { return true },
	}
	tally := NewTally(members)
	require.True(t, tally.Record(ended))
	require.False(t, tally.HasFenceQuorum(evidence))
	require.ElementsMatch(t, members, tally.ListRecipients())

	require.True(t, tally.Record(running))
	require.False(t, tally.Record(running))
	require.True(t, tally.HasFenceQuorum(evidence))
	require.True(t, tally.Record(members[1]))
	require.False(t, tally.HasWriteQuorum(evidence), "two incarnations of n0 must count once")
}
