package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxFetchBytes bounds the entries of one reply, unless it has only one.
	maxFetchBytes = 256 << 10
	// maxReadAheadCount bounds the concurrent fetches that precede the calls of Log.Read.
	maxReadAheadCount = 4
	// maxTransferTime is how long a fetch of maxFetchBytes waits for a source that answers probes. That source may
	// be one of dozens that share this node's downlink.
	maxTransferTime = 4 * maxTransferAllowance
)

// fetcher copies entries from other replicas to the local one, for adoption, repair and Log.Read. A fetch tries its
// sources in turn, and then all of them repeatedly. It waits longer for a source that answers probes: the
// reply is then slow because a link is full, and a second copy would add to that.
type fetcher struct {
	*session
	*content
	disk *localDisk
	// listSources names the other nodes that should store the entry at index, the most promising first.
	listSources     func(index uint64) []string
	getSourceHealth func(name string) detector.Health
	fetches         []*fetch
}

// fetch asks for the entry at index, and for further ones within lastIndex and maxBytes.
type fetch struct {
	index, lastIndex uint64
	maxBytes         int
	isRepair         bool
	// prefersSecondSource spreads concurrent fetches over two uplinks.
	prefersSecondSource bool
	// done is set for Log.Read.
	done func([]Entry)

	request retry
	// askedSources names the nodes that have had their turn. The order of sources changes with their health.
	askedSources []string
	// source is the node of the last attempt. It is empty once every source has failed.
	source string
	// sourceHealth is that of source when it was asked.
	sourceHealth  detector.Health
	requestTime   time.Duration
	isUnavailable bool
	// transferDeadline is how long source is awaited if it answers probes. It last got the request at sendTime.
	transferDeadline, sendTime time.Duration
}

func (f *fetcher) startFetch(started *fetch) { f.fetches = append(f.fetches, started) }

// startRead starts the fetches for Log.Read. If maxBytes exceeds one reply, done gets the first entry alone, and the
// missing entries after it are fetched in concurrent parts for the next calls.
func (f *fetcher) startRead(from uint64, maxBytes int, done func([]Entry)) {
	lastIndex, partCount := min(f.lastIndex, f.layout.FindHeld(f.localExtents(), from)-1), maxReadAheadCount
	isRequested := false
	for _, pending := range f.fetches {
		isRequested = isRequested || !pending.isRepair && pending.index == from && pending.maxBytes >= maxFetchBytes
		if !pending.isRepair && pending.index > from {
			lastIndex, partCount = min(lastIndex, pending.index-1), partCount-1
		}
	}
	if maxBytes <= maxFetchBytes || partCount <= 0 || isRequested || !f.canStore(maxBytes) {
		f.startFetch(&fetch{index: from, lastIndex: lastIndex, maxBytes: maxBytes, done: done})
		return
	}
	f.startFetch(&fetch{index: from, lastIndex: from, done: done})
	for index := from + 1; index <= lastIndex; partCount-- {
		partEnd := index + (lastIndex-index)/uint64(partCount)
		f.startFetch(&fetch{index: index, lastIndex: partEnd, maxBytes: maxFetchBytes, prefersSecondSource: partCount%2 == 1})
		index = partEnd + 1
	}
}

func (f *fetcher) canStore(byteCount int) bool {
	return admitsBytes(f.disk.measure(), platform.ClassBulk, f.local.ByteCount(), byteCount, f.estimateRepairBytes(f.localExtents()))
}

func (f *fetcher) cancelAll() { f.fetches = nil }

func (f *fetcher) isFetching(index uint64) bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool { return pending.index == index && !pending.isRepair })
}

func (f *fetcher) isFetchingAny(firstIndex, lastIndex uint64) bool {
	return slices.ContainsFunc(f.fetches, func(pending *fetch) bool {
		return pending.index <= lastIndex && firstIndex <= pending.lastIndex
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
	for position, pending := range f.fetches {
		isDuplicate := slices.ContainsFunc(f.fetches[:position], func(earlier *fetch) bool {
			return earlier.index == pending.index && !earlier.isRepair
		})
		if !isDuplicate && (f.hasSourceFailed(pending) || f.hasPassed(pending.request.deadline) && !f.extendDeadline(pending)) {
			f.askNextSource(pending)
		}
	}
}

// hasSourceFailed reports whether the source of pending has failed since it was asked.
func (f *fetcher) hasSourceFailed(pending *fetch) bool {
	return pending.source != "" && pending.sourceHealth != detector.Failed && f.detector.Health(pending.source) == detector.Failed
}

func (f *fetcher) askNextSource(pending *fetch) {
	sources, timeout := f.listSources(pending.index), computeRetryDelay(f.env, 1)
	if pending.prefersSecondSource && len(sources) > 1 && f.getSourceHealth(sources[1]) == detector.Alive {
		sources[0], sources[1] = sources[1], sources[0]
	}
	pending.source, pending.isUnavailable = "", pending.request.attemptCount > len(pending.askedSources)
	if next := slices.IndexFunc(sources, func(name string) bool { return !slices.Contains(pending.askedSources, name) }); next >= 0 {
		pending.source, sources = sources[next], sources[next:next+1]
		pending.askedSources, pending.sourceHealth = append(pending.askedSources, pending.source), f.detector.Health(pending.source)
		if !pending.isRepair {
			timeout = 2 * computeReplyTimeout(f.env, pending.source)
			if !f.env.Network.HasSession(pending.source) && f.detector.Health(pending.source) == detector.Alive {
				timeout *= 2 // The request waits for a handshake.
			}
			pending.transferDeadline = f.env.Clock.Now() + maxTransferAllowance
			if pending.maxBytes >= maxFetchBytes {
				pending.transferDeadline = f.env.Clock.Now() + maxTransferTime
			}
			pending.requestTime = f.env.Clock.Now()
			f.peers.sendProbe(pending.source)
		}
	}
	f.recordAttempt(&pending.request, timeout)
	f.sendRequest(pending, sources...)
}

func (f *fetcher) sendRequest(pending *fetch, sources ...string) {
	pending.sendTime = f.env.Clock.Now()
	epoch, runEnd := f.layout.FindRun(pending.index)
	message := &replogpb.Message{Body: &replogpb.Message_Read{Read: &replogpb.Read{
		EntryEpoch: epoch,
		FirstIndex: pending.index,
		LastIndex:  min(pending.lastIndex, runEnd, f.layout.FindHeld(f.localExtents(), pending.index)-1),
		MaxBytes:   uint32(min(max(pending.maxBytes, 0), maxFetchBytes)),
		IsBulk:     pending.isRepair,
	}}}
	for _, source := range sources {
		f.sendMessage(source, platform.ClassUrgent, message)
	}
}

// extendDeadline postpones the next attempt of pending and returns true, if its source sends data or answers probes.
func (f *fetcher) extendDeadline(pending *fetch) bool {
	now, timeout := f.env.Clock.Now(), 2*computeReplyTimeout(f.env, pending.source)
	source := f.peers.get(pending.source)
	// A reply in transit fills the downlink, and delays the answers of all sources.
	mayBeDelayed := slices.ContainsFunc(f.fetches, f.isInTransit) && f.detector.Health(pending.source) == detector.Alive
	hasExpired := now >= pending.transferDeadline || !mayBeDelayed && source.answerTime < min(source.probeTime, now-timeout)
	isReceiving := f.isReceivingFrom(pending, timeout)
	if hasExpired && !isReceiving {
		return false
	}
	if now >= pending.sendTime+maxTransferAllowance && !isReceiving {
		f.sendRequest(pending, pending.source) // Unlike another source, this one ignores it while the reply is queued.
	}
	f.peers.sendProbe(pending.source)
	pending.request.deadline = now + timeout
	f.alarm.FireWithin(timeout)
	return true
}

// isReceivingFrom reports whether a part of the reply to pending, or of a message before it, has arrived within timeout.
// A degraded source is not awaited for that.
func (f *fetcher) isReceivingFrom(pending *fetch, timeout time.Duration) bool {
	class := platform.ClassData
	if pending.isRepair {
		class = platform.ClassBulk
	}
	return pending.source != "" && f.env.Clock.Now() < pending.sendTime+maxQueueTime && f.getSourceHealth(pending.source) == detector.Alive &&
		f.env.Network.MeasureProgress(pending.source, class).ReceiveIdleTime < max(timeout, computeRetryDelay(f.env, 1))
}

// isInTransit reports whether the source of pending has answered the probe that accompanied the request.
func (f *fetcher) isInTransit(pending *fetch) bool {
	return !pending.isRepair && f.peers.get(pending.source).answerTime > pending.requestTime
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
				pending.source, pending.request.deadline, pending.transferDeadline = "", 0, 0
			}
		}
	case f.fetches[position].done == nil || f.canStore(byteCount):
		storeEntries(f.local, entries)
		f.needsSync = true
	default:
		f.takeFetch(position).done(decodeEntries(entries))
	}
}

// finishNext ends one fetch whose first entry has been stored or whose range has been trimmed, if there is one.
func (f *fetcher) finishNext() (found bool) {
	for position, pending := range f.fetches {
		if pending.index < f.firstIndex {
			pending.index, pending.source, pending.request, pending.transferDeadline = f.firstIndex, "", retry{}, 0
			pending.askedSources = nil
			if pending.done != nil {
				pending.lastIndex = f.lastIndex
			}
		}
		if pending.index <= pending.lastIndex && !f.isStoredLocally(pending.index) {
			continue
		}
		if pending.done == nil {
			f.takeFetch(position)
			return true
		}
		if entries := f.readLocal(pending.index, pending.maxBytes); len(entries) > 0 || pending.index > f.lastIndex {
			f.takeFetch(position).done(entries)
			return true
		}
	}
	return false
}

func (f *fetcher) takeFetch(position int) *fetch {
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
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(l.getSourceHealth(a), l.getSourceHealth(b)) })
	return names
}

// getSourceHealth counts a degraded node as suspected: it answers probes, but its entries may take seconds. So are
// the suspects of a claim, until they answer.
func (l *Log) getSourceHealth(name string) detector.Health {
	health := l.detector.Health(name)
	isPassed := l.claim != nil && slices.Contains(l.claim.suspects, name) && l.peers.get(name).answerTime < l.failover.startTime
	if health == detector.Alive && (isPassed || l.selector.isDegraded(name)) {
		return detector.Suspected
	}
	return health
}
