package control

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/control/view"
	"furrow.example/furrow/internal/node/messaging/transfer"
	"furrow.example/furrow/internal/platform"
)

// chunkTimeout abandons a download. Chunks have the lowest priority, so it is much longer than a reply timeout.
const chunkTimeout = 3 * time.Second

// fetcher applies the entries and snapshots that peers send, and requests what the view is missing, from one peer at
// a time. It does not repeat a Fetch: the next poll reveals the same gap again.
type fetcher struct {
	local
	// busyUntil is the deadline of the outstanding request.
	busyUntil time.Duration
	fetchTime time.Duration
	// lagAlarm is pending while entries that a peer has reported may still be in transit.
	lagAlarm *platform.Alarm
	download *download
	// source is the receiver of the last Fetch. It was first asked for sourcePosition at sourceTime.
	source         string
	sourcePosition view.Position
	sourceTime     time.Duration
}

type download struct {
	snapshotID uint64
	data       []byte
	chunks     *transfer.Download
}

func newFetcher(shared local) *fetcher { return &fetcher{local: shared} }

// notePosition fetches from peer unless the view reaches position within a reply timeout.
func (f *fetcher) notePosition(peer string, position view.Position) {
	if (f.lagAlarm == nil || !f.lagAlarm.IsPending()) && !f.view.Position().Covers(position) {
		f.lagAlarm = platform.NewAlarm(f.env.Clock, func() { f.fetchIfBehind(peer, position) })
		f.lagAlarm.ResetTimeout(f.env.Network, f.getReplyTimeout)
	}
}

func (f *fetcher) fetchIfBehind(peer string, position view.Position) {
	if f.hasOutstandingRequest() || f.view.Position().Covers(position) {
		return
	}
	// Only the source knows whether its answer is still queued. Another peer would send a second copy.
	now := f.env.Clock.Now()
	if f.view.Position().Covers(f.sourcePosition) || now-f.sourceTime >= maxTransferWait || !f.isReceivingFrom(f.source) {
		f.source, f.sourcePosition, f.sourceTime = peer, position, now
	}
	f.sendFetch(f.source)
}

// hasOutstandingRequest also applies the present reply timeout to a Fetch, which may have been sent during an overload.
func (f *fetcher) hasOutstandingRequest() bool {
	now := f.env.Clock.Now()
	return f.download != nil || now < f.busyUntil && now < f.fetchTime+f.getReplyTimeout()
}

func (f *fetcher) sendFetch(peer string) {
	f.fetchTime = f.env.Clock.Now()
	f.busyUntil = f.fetchTime + f.getReplyTimeout()
	fetch := &controlpb.Fetch{Position: f.view.Position().Encode()}
	f.sendUrgent(peer, &controlpb.Envelope{Body: &controlpb.Envelope_Fetch{Fetch: fetch}})
}

func (f *fetcher) handleEntries(from string, message *controlpb.Entries) {
	if base := view.DecodePosition(message.GetBase()); !f.view.Position().Covers(base) {
		if f.view.HasCluster() { // Otherwise the sender is the parent of an earlier incarnation.
			f.fetchIfBehind(from, base)
		}
		return
	}
	for _, entry := range message.GetEntries() {
		f.view.Apply(entry)
	}
}

func (f *fetcher) handleChunk(from string, chunk *controlpb.Chunk) {
	isFirst := chunk.GetOffset() == 0 && f.download == nil
	if isFirst {
		f.download = f.newDownload(from, chunk.GetSnapshotId())
	}
	current := f.download
	if current == nil || chunk.GetSnapshotId() != current.snapshotID || chunk.GetOffset() != uint64(len(current.data)) ||
		len(current.data) > view.MaxSnapshotBytes || !current.chunks.AcceptChunk(chunk.GetOffset()/transfer.ChunkBytes) {
		return
	}
	current.data = append(current.data, chunk.GetData()...)
	if !chunk.GetIsLast() {
		if timeout := 2 * f.getReplyTimeout(); isFirst {
			current.chunks.Start(timeout, int(chunkTimeout/timeout))
		}
		return
	}
	current.chunks.Reset()
	f.download = nil
	if err := f.view.Install(current.data); err != nil {
		f.env.Logger.Warn("ignoring received control snapshot", "from", from, "error", err)
		return
	}
	f.sendFetch(from)
}

// newDownload requests one chunk at a time, because the source may serve many children.
func (f *fetcher) newDownload(source string, snapshotID uint64) *download {
	return &download{snapshotID: snapshotID, chunks: transfer.NewDownload(f.env, transfer.Config{
		WindowChunks: 1,
		RequestChunk: func(index uint64) {
			request := &controlpb.ChunkRequest{SnapshotId: snapshotID, Offset: index * transfer.ChunkBytes}
			f.sendUrgent(source, &controlpb.Envelope{Body: &controlpb.Envelope_ChunkRequest{ChunkRequest: request}})
		},
		GetSource: func() string { return source },
		OnTimeout: func() { f.download = nil },
	})}
}
