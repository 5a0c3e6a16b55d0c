package epaxos

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/node/messaging/transfer"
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
	group    *Group
	transfer *transfer.Download
	// alarm is pending while no chunks are requested: during the initial delay, and without a source.
	alarm     *platform.Alarm
	isDelayed bool
	source    string

	// digest is nil until the first chunk arrives. The chunks outlive a change of source if the digest is the same.
	digest *epaxospb.SnapshotDigest
	chunks map[uint32][]byte
}

func newDownload(g *Group) *download {
	d := &download{group: g, isDelayed: true, chunks: map[uint32][]byte{}}
	d.transfer = transfer.NewDownload(g.env, transfer.Config{
		WindowChunks: downloadWindow, RequestChunk: d.requestChunk, GetSource: func() string { return d.source }, OnTimeout: d.findSource,
	})
	d.alarm = platform.NewAlarm(g.env.Clock, func() {
		if d.isDelayed = false; d.source == "" {
			d.findSource()
		} else {
			d.startTransfer()
		}
	})
	d.alarm.ResetTimeout(g.env.Network, newRoundsTimeout(g.env, downloadDelayRounds))
	return d
}

func (d *download) offerSource(name string) {
	if d.source != "" {
		return
	}
	d.source = name
	if !d.isDelayed {
		d.startTransfer()
	}
}

func (d *download) findSource() {
	g := d.group
	if g.download != d {
		return
	}
	// Former voters that hold the snapshot announce it unasked.
	d.source = ""
	for _, member := range g.config.Voters {
		g.sendAnnouncement(member.Name, true)
	}
	d.alarm.ResetTimeout(g.env.Network, d.getTimeout)
}

func (d *download) getTimeout() time.Duration {
	return downloadTimeoutRounds * estimateRound(d.group.env)
}

func (d *download) startTransfer() {
	d.alarm.Stop()
	if d.transfer.CountPrefixChunks() > 0 {
		d.requestChunk(0) // Every source has it, so it reveals a shorter snapshot with another digest.
	}
	d.transfer.Start(d.getTimeout(), maxSourceTimeouts)
}

func (d *download) requestChunk(index uint64) {
	if g := d.group; g.download == d {
		body := &epaxospb.Envelope_ChunkRequest{ChunkRequest: &epaxospb.ChunkRequest{Index: uint32(index)}}
		g.sendMessage(d.source, platform.ClassUrgent, &epaxospb.Envelope{Epoch: g.config.Epoch, Body: body})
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
		d.startTransfer()
	}
	d.digest = digest
	d.transfer.SetChunkCount(uint64(digest.GetChunkCount()))
	if d.transfer.AcceptChunk(uint64(chunk.GetIndex())) {
		d.chunks[chunk.GetIndex()] = chunk.GetData()
	}
	if d.transfer.IsComplete() {
		d.restoreSnapshot()
	}
}

func (d *download) discardChunks() {
	d.digest = nil
	clear(d.chunks)
	d.transfer.Reset()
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
		d.alarm.ResetTimeout(g.env.Network, d.getTimeout)
		return
	}
	g.counters.SnapshotDownloads++
	g.Adopt(config)
}
