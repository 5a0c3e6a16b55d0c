package diskmark

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxHistoryLength bounds the incarnations in the record that each mark rewrites. Older ones move to the archive.
	maxHistoryLength = 16
	// maxArchivePageLength bounds the incarnations in one record of an archive.
	maxArchivePageLength = 64
)

// historyStream holds the recent History of each disk, this node's own included, indexed by the disk id.
var historyStream = platform.Stream{Space: platform.SpaceDiskMark}

// getArchiveStream returns the stream of the History records that precede the recent one of disk, oldest first. They are never
// deleted, because a manifest or a voter configuration can name an incarnation for any number of starts.
func getArchiveStream(disk uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceDiskMark, ID: [3]uint64{1, disk}}
}

func loadHistory(store platform.Store, disk uint64) *diskmarkpb.History {
	return loadRecord(store, historyStream, disk)
}

func loadRecord(store platform.Store, stream platform.Stream, index uint64) *diskmarkpb.History {
	encoded, _ := store.Get(stream, index)
	history := &diskmarkpb.History{}
	if err := history.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode the disk marks at index %x of stream %x: %w", index, stream.ID, err))
	}
	return history
}

// loadQueriedHistory returns the recent history of query.Disk, preceded by the archived marks that query asks for.
func loadQueriedHistory(env platform.Env, query *diskmarkpb.Query) *diskmarkpb.History {
	history, stream := loadHistory(env.Store, query.GetDisk()), getArchiveStream(query.GetDisk())
	var archived []*diskmarkpb.Mark
	for _, index := range env.Store.ListIndexes(stream) {
		archived = append(archived, loadRecord(env.Store, stream, index).Marks...)
	}
	start := slices.IndexFunc(archived, func(mark *diskmarkpb.Mark) bool {
		return slices.Contains(query.GetIncarnations(), mark.Incarnation) ||
			query.GetDisk() != env.Self.Disk && max(mark.StartCount, 1) > query.GetOmittedStartCount()
	})
	if start >= 0 {
		archived[start].Observers = ident.EncodeMembers(findLastObservers(archived[:start+1]))
		history.Marks = slices.Concat(archived[start:], history.Marks)
	}
	return history
}

// storeMark adds mark to the history of disk, unless that holds a higher counter of the same incarnation. A new
// counter moves its incarnation to the end, and thus behind a duplicate agent that it has outlived.
func storeMark(store platform.Store, disk uint64, mark *diskmarkpb.Mark) {
	marks := loadHistory(store, disk).Marks
	switch index := findIncarnation(marks, mark.Incarnation); {
	case index < 0:
		marks = append(marks, mark)
	case marks[index].Counter < mark.Counter:
		marks = append(slices.Delete(marks, index, index+1), mark)
	}
	for ; len(marks) > maxHistoryLength; marks = marks[1:] {
		archiveMark(store, disk, marks[0])
	}
	store.Put(historyStream, disk, platform.Encode(&diskmarkpb.History{Marks: marks}))
}

// archiveMark appends mark to the archive of disk. A crash before the write of the recent history makes it appear twice.
func archiveMark(store platform.Store, disk uint64, mark *diskmarkpb.Mark) {
	stream := getArchiveStream(disk)
	pageIndex := uint64(max(len(store.ListIndexes(stream)), 1))
	page := loadRecord(store, stream, pageIndex).Marks
	if len(page) == maxArchivePageLength {
		page, pageIndex = nil, pageIndex+1
	}
	if slices.Equal(ident.DecodeMembers(mark.Observers), findLastObservers(page)) {
		mark.Observers = nil
	}
	store.Put(stream, pageIndex, platform.Encode(&diskmarkpb.History{Marks: append(page, mark)}))
}

// findLastObservers returns the observers of the last of marks, which may omit them.
func findLastObservers(marks []*diskmarkpb.Mark) []ident.Member {
	for _, mark := range slices.Backward(marks) {
		if len(mark.GetObservers()) > 0 {
			return ident.DecodeMembers(mark.GetObservers())
		}
	}
	return nil
}

// restoreOmittedObservers gives each mark without observers those of the mark before it.
func restoreOmittedObservers(marks []*diskmarkpb.Mark) {
	for index, mark := range marks {
		if index > 0 && len(mark.Observers) == 0 {
			mark.Observers = marks[index-1].Observers
		}
	}
}

func findIncarnation(marks []*diskmarkpb.Mark, incarnation uint64) int {
	return slices.IndexFunc(marks, func(mark *diskmarkpb.Mark) bool { return mark.GetIncarnation() == incarnation })
}
