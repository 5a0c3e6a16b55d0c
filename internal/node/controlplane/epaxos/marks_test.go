package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/platform"
)

var markStream = platform.Stream{Space: platform.SpaceDiskMark}

// markObserver stands for the observers of all disks. It misses no fsynced mark.
type markObserver struct {
	// isReachable is false while every verdict is Unknown.
	isReachable bool
	marksByDisk map[uint64][]uint64
	verdicts    map[ident.Member]diskmark.Verdict
}

func newMarkObserver() *markObserver {
	return &markObserver{marksByDisk: map[uint64][]uint64{}, verdicts: map[ident.Member]diskmark.Verdict{}}
}

// startIncarnation compares the disk of env with its marks, and returns the DiskMarks of that incarnation.
func (o *markObserver) startIncarnation(env platform.Env) DiskMarks {
	stored := env.Store.ListIndexes(markStream)
	o.verdicts[env.Self] = diskmark.Intact
	for _, mark := range o.marksByDisk[env.Self.Disk] {
		if _, found := slices.BinarySearch(stored, mark); !found {
			o.verdicts[env.Self] = diskmark.RolledBack
		}
	}
	return &testMarks{markObserver: o, env: env, lastMark: env.Self.Incarnation}
}

func (o *markObserver) VerifyDisk(_, current ident.Member) diskmark.Verdict {
	if !o.isReachable {
		return diskmark.Unknown
	}
	return o.verdicts[current]
}

type testMarks struct {
	*markObserver
	env      platform.Env
	lastMark uint64
}

func (m *testMarks) NoteWrite() {
	m.lastMark++
	mark, disk := m.lastMark, m.env.Self.Disk
	m.env.Store.Put(markStream, mark, []byte{1})
	m.env.Store.Sync(func() { m.marksByDisk[disk] = append(m.marksByDisk[disk], mark) })
}
