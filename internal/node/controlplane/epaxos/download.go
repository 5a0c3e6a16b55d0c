package epaxos

import (
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

const (
	// downloadDelayRounds lets the application reach the configuration from commands, which is far cheaper.
	downloadDelayRounds = 4
	// downloadTimeoutRounds is the time without a chunk after which the requests are repeated.
	downloadTimeoutRounds = 12
	// maxSourceTimeouts is the number of consecutive timeouts after which another source is chosen.
	maxSourceTimeouts = 3
	// downloadWindow is the number of outstanding chunk requests.
	downloadWindow = 4
	// maxChunkCount bounds a downloaded snapshot at 1 GiB.
	maxChunkCount = (1 << 30) / chunkBytes
)

// download fetches a snapshot for the Group's newest configuration, from the first node that announces one.
type download struct {
	group        *Group
	alarm        *platform.Alarm
	isDelayed    bool
	source       string
	timeoutCount int

	// digest is nil until the first chunk arrives. The chunks outlive a change of source if the digest is the same.
	digest *epaxospb.SnapshotDigest
	chunks map[uint32][]byte
	// nextIndex is the lowest index that has not been requested since the last timeout.
	nextIndex uint32
}

func newDownload(g *Group) *download {
	d := &download{group: g, isDelayed: true, chunks: map[uint32][]byte{}}
	d.alarm = platform.NewAlarm(g.env.Clock, d.handleTimeout)
	d.alarm.Reset(downloadDelayRounds * estimateRound(g.env))
	return d
}

func (d *download) offerSource(name string) {
	if d.source != "" {
		return
	}
	d.source, d.timeoutCount = name, 0
	if !d.isDelayed {
		d.requestWindow()
	}
}

func (d *download) handleTimeout() {
	g := d.group
	if g.download != d {
		return
	}
	d.isDelayed = false
	d.timeoutCount++
	if d.source != "" && d.timeoutCount < maxSourceTimeouts {
		d.requestWindow()
		return
	}
	// Former voters that hold the snapshot announce it unasked.
	d.source = ""
	for _, member := range g.config.Voters {
		g.sendAnnouncement(member.Name, true)
	}
	d.resetTimeout()
}

func (d *download) resetTimeout() { d.alarm.Reset(downloadTimeoutRounds * estimateRound(d.group.env)) }

func (d *download) requestWindow() {
	d.nextIndex = 0
	for range downloadWindow {
		d.requestNextChunk()
	}
	d.resetTimeout()
}

func (d *download) requestNextChunk() {
	for ; d.digest == nil || d.nextIndex < d.digest.GetChunkCount(); d.nextIndex++ {
		// Chunk 0 is always requested: every source has it, so it reveals a snapshot with another digest.
		if _, found := d.readChunk(d.nextIndex); !found || d.nextIndex == 0 {
			body := &epaxospb.Envelope_ChunkRequest{ChunkRequest: &epaxospb.ChunkRequest{Index: d.nextIndex}}
			d.group.sendMessage(d.source, platform.ClassUrgent, &epaxospb.Envelope{Epoch: d.group.config.Epoch, Body: body})
			d.nextIndex++
			return
		}
	}
}

func (d *download) readChunk(index uint32) (data []byte, found bool) {
	data, found = d.chunks[index]
	return data, found
}

func (d *download) handleChunk(from string, chunk *epaxospb.Chunk) {
	digest := chunk.GetDigest()
	if from != d.source || chunk.GetIndex() >= digest.GetChunkCount() || digest.GetChunkCount() > maxChunkCount ||
		len(chunk.GetData()) > chunkBytes {
		return
	}
	if d.digest != nil && (digest.GetChecksum() != d.digest.GetChecksum() || digest.GetChunkCount() != d.digest.GetChunkCount()) {
		d.discardChunks()
		d.requestWindow()
	}
	d.digest = digest
	if _, isDuplicate := d.readChunk(chunk.GetIndex()); isDuplicate {
		return
	}
	d.chunks[chunk.GetIndex()] = chunk.GetData()
	d.timeoutCount = 0
	d.resetTimeout()
	if uint32(len(d.chunks)) < digest.GetChunkCount() {
		d.requestNextChunk()
		return
	}
	d.restoreSnapshot()
}

func (d *download) discardChunks() {
	d.digest = nil
	clear(d.chunks)
}

func (d *download) restoreSnapshot() {
	g, config := d.group, d.group.config
	snapshot, err := assembleSnapshot(d.digest, d.readChunk)
	d.discardChunks()
	if err == nil {
		err = g.application.Restore(config, snapshot)
	}
	if err != nil {
		g.env.Logger.Warn("downloaded consensus snapshot is unusable", "epoch", config.Epoch, "source", d.source, "error", err)
		d.source = ""
		return
	}
	g.counters.SnapshotDownloads++
	g.Adopt(config)
}

func (g *Group) serveChunk(to string, epoch uint64, index uint32) {
	if epoch != g.config.Epoch || epoch != g.snapshotEpoch {
		return
	}
	if data, found := g.storage.readChunk(index); found {
		chunk := &epaxospb.Chunk{Digest: g.storage.header.GetSnapshot(), Index: index, Data: data}
		g.sendMessage(to, platform.ClassBulk, &epaxospb.Envelope{Epoch: epoch, Body: &epaxospb.Envelope_Chunk{Chunk: chunk}})
	}
}
