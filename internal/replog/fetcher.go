package replog

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/replog/replogpb"
)

// maxFetchBytes bounds the entries of one reply, unless it has only one.
const maxFetchBytes = 256 << 10

// fetcher copies entries from other replicas to the local one, for adoption, repair and Log.Read. A fetch tries its
// sources in turn, and then all of them every maxRetryDelay.
type fetcher struct {
	*session
	*content
	// listSources names the other nodes that should store the entry at index, the most promising first.
	listSources func(index uint64) []string
	fetches     []*fetch
}

// fetch asks for the entry at index, and for further ones within lastIndex and maxBytes.
type fetch struct {
	index, lastIndex uint64
	maxBytes         int
	isRepair         bool
	// done is set for Log.Read.
	done func([]Entry)

	request retry
	// source is the node of the last attempt. It is empty once every source has failed.
	source        string
	isUnavailable bool
}

func (f *fetcher) start(started *fetch) { f.fetches = append(f.fetches, started) }

func (f *fetcher) cancelAll() { f.fetches = nil }

func (f *fetcher) isFetching(index uint64) bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool { return pending.index == index })
}

func (f *fetcher) isRepairing(firstIndex, lastIndex uint64) bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool {
		return pending.isRepair && pending.index <= lastIndex && firstIndex <= pending.lastIndex
	})
}

func (f *fetcher) countRepairBytes() (byteCount int) {
	for _, pending := range f.fetches {
		if pending.isRepair && pending.source != "" {
			byteCount += pending.maxBytes
		}
	}
	return byteCount
}

// findUnavailable returns an index that the log's user waits for and that no source has delivered.
func (f *fetcher) findUnavailable() (index uint64, found bool) {
	for _, pending := range f.fetches {
		if pending.isUnavailable && !pending.isRepair {
			return pending.index, true
		}
	}
	return 0, false
}

func (f *fetcher) sendRequests() {
	for _, pending := range f.fetches {
		if !f.hasPassed(pending.request.deadline) {
			continue
		}
		sources, timeout := f.listSources(pending.index), maxRetryDelay
		attempt := pending.request.attemptCount
		pending.source, pending.isUnavailable = "", attempt > len(sources)
		if attempt < len(sources) {
			pending.source, sources = sources[attempt], sources[attempt:attempt+1]
			if !pending.isRepair {
				timeout = 2 * computeReplyTimeout(f.env, pending.source)
			}
		}
		f.recordAttempt(&pending.request, timeout)

		epoch, runEnd := f.layout.FindRun(pending.index)
		message := &replogpb.Message{Body: &replogpb.Message_Read{Read: &replogpb.Read{
			EntryEpoch: epoch,
			FirstIndex: pending.index,
			LastIndex:  min(pending.lastIndex, runEnd, f.layout.FindHeld(f.localExtents(), pending.index)-1),
			MaxBytes:   uint32(min(max(pending.maxBytes, 0), maxFetchBytes)),
			IsBulk:     pending.isRepair,
		}}}
		for _, source := range sources {
			f.send(source, platform.ClassUrgent, message)
		}
	}
}

// handleReply accepts entries from any node and any attempt, because epoch and index name their content.
func (f *fetcher) handleReply(from string, entries *replogpb.Entries) {
	_, byteCount, isValid := measureEntries(entries)
	isRequested := func(pending *fetch) bool {
		epoch, _ := f.layout.FindRun(pending.index)
		return pending.index == entries.GetFirstIndex() && epoch == entries.GetEpoch() &&
			uint64(len(entries.GetData())) <= pending.lastIndex-pending.index+1
	}
	position := slices.IndexFunc(f.fetches, isRequested)
	switch {
	case !isValid || position < 0:
	case byteCount == 0:
		for _, pending := range f.fetches {
			if isRequested(pending) && pending.source == from {
				pending.request.deadline = 0
			}
		}
	case f.fetches[position].done == nil || admitsBytes(f.env.Store.Usage(), platform.ClassBulk, byteCount):
		storeEntries(f.local, entries)
		f.needsSync = true
	default:
		f.take(position).done(decodeEntries(entries))
	}
}

// finishNext ends one fetch whose first entry has been stored or whose range has been trimmed, if there is one.
func (f *fetcher) finishNext() (found bool) {
	for position, pending := range f.fetches {
		if pending.index < f.firstIndex {
			pending.index, pending.request = f.firstIndex, retry{}
		}
		if pending.index > pending.lastIndex || f.isStoredLocally(pending.index) {
			if f.take(position).done != nil {
				pending.done(f.readLocal(pending.index, pending.maxBytes))
			}
			return true
		}
	}
	return false
}

func (f *fetcher) take(position int) *fetch {
	taken := f.fetches[position]
	f.fetches = slices.Delete(f.fetches, position, position+1)
	return taken
}

// finishFetches ends fetches one at a time, because each callback may start or cancel others.
func (l *Log) finishFetches() {
	for found := true; found; {
		found = l.fetcher.finishNext()
	}
}

func (l *Log) listSources(index uint64) (names []string) {
	for _, f := range l.followers {
		if l.layout.FindMissing(f.held, index) > index {
			names = append(names, f.member.Name)
		}
	}
	// A node with another disk id is still asked: intact entries outlive a corruption.
	replicas, _ := l.layout.FindSegment(index)
	for _, member := range slices.Backward(replicas[:]) {
		if member.Name != l.env.Self.Name && !slices.Contains(names, member.Name) {
			names = append(names, member.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(l.detector.Health(a), l.detector.Health(b)) })
	return names
}
