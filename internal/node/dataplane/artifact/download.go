package artifact

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/node/messaging/transfer"
	"furrow.example/furrow/internal/platform"
)

const (
	windowChunks = 8
	// maxQueuedBytes keeps repeated requests from filling the queue of a slow link.
	maxQueuedBytes    = 2 * windowChunks * chunkBytes
	maxQueryBatchSize = 96

	// These durations are those at the base time scale.
	queryInterval      = 500 * time.Millisecond
	responseTimeout    = 3 * time.Second
	downloadRetryDelay = 15 * time.Second
)

// download pulls one compressed archive from one source at a time. Without a source it queries other nodes in growing batches.
// Chunks are kept when the source changes.
type download struct {
	blob
	service *Service
	chunks  *transfer.Download
	// alarm paces the queries. expiry is pending while the download is suspended.
	alarm, expiry *platform.Alarm
	waiters       []func(error)

	source         string
	unqueried      []string
	queryBatchSize int
	// isCorrupt marks the sources whose content did not match the hash.
	isCorrupt map[string]bool

	// digest covers the first hashedCount chunks.
	digest      hash.Hash
	hashedCount uint64
}

func (s *Service) getDownload(hash string) *download {
	if running := s.downloads[hash]; running != nil {
		return running
	}
	d := s.suspendedDownloads[hash]
	if d == nil {
		d = &download{blob: newBlob(s.env.Store, hash, 0), service: s}
		d.alarm, d.expiry = platform.NewAlarm(s.env.Clock, d.querySources), platform.NewAlarm(s.env.Clock, d.discardChunks)
		d.chunks = transfer.NewDownload(s.env, transfer.Config{
			WindowChunks: windowChunks, RequestChunk: d.requestChunk, GetSource: func() string { return d.source }, OnTimeout: d.querySources,
		})
	}
	delete(s.suspendedDownloads, hash)
	d.waiters, d.queryBatchSize, d.isCorrupt = nil, 0, map[string]bool{}
	d.expiry.Stop()
	d.alarm.Reset(0)
	s.downloads[hash] = d
	return d
}

func (d *download) discardChunks() {
	delete(d.service.suspendedDownloads, d.hash)
	d.expiry.Stop()
	d.chunks.Reset()
	d.deleteRecords()
}

// querySources runs while the download has no source, or when its source has timed out.
func (d *download) querySources() {
	if d.source != "" || d.queryBatchSize == 0 {
		d.source, d.unqueried, d.queryBatchSize = "", d.service.listSources(d.hash), holderCount
	}
	if len(d.unqueried) == 0 {
		d.finish(newMissingError(d.hash))
		return
	}
	batch := d.unqueried[:min(d.queryBatchSize, len(d.unqueried))]
	for _, name := range batch {
		d.service.sendMessage(name, &artifactpb.Envelope{Hash: d.hash, Body: &artifactpb.Envelope_Query{Query: true}})
	}
	d.unqueried, d.queryBatchSize = d.unqueried[len(batch):], min(2*d.queryBatchSize, maxQueryBatchSize)
	if len(d.unqueried) > 0 {
		d.alarm.Reset(d.service.scaleInterval(queryInterval))
	} else {
		d.alarm.Reset(d.service.scaleInterval(responseTimeout))
	}
}

// considerSource starts to pull from the named node, unless there is a source already.
func (d *download) considerSource(name string, sizeBytes int64) {
	if d.source != "" || d.isCorrupt[name] {
		return
	}
	if sizeBytes != d.sizeBytes {
		d.resetContent(sizeBytes)
	}
	if !hasCapacity(d.store, sizeBytes-int64(d.hashedCount)*chunkBytes) {
		d.finish(d.newDiskFullError())
		return
	}
	d.source = name
	d.alarm.Stop()
	d.chunks.Start(d.service.scaleInterval(responseTimeout), 1)
}

func (d *download) resetContent(sizeBytes int64) {
	d.deleteRecords()
	d.sizeBytes, d.digest, d.hashedCount = sizeBytes, sha256.New(), 0
	d.chunks.Reset()
	d.chunks.SetChunkCount(d.countChunks())
}

// requestChunk translates index, because the chunks of a blob count from 1.
func (d *download) requestChunk(index uint64) {
	d.service.sendMessage(d.source, &artifactpb.Envelope{Hash: d.hash, Body: &artifactpb.Envelope_ChunkRequest{ChunkRequest: index + 1}})
}

func (d *download) storeChunk(index uint64, data []byte) {
	if index == 0 || index > d.countChunks() || d.source == d.service.env.Self.Name {
		return
	}
	if start, end := d.getChunkRange(index); int64(len(data)) != end-start || !d.chunks.AcceptChunk(index-1) {
		return
	}
	if !hasCapacity(d.store, int64(len(data))) {
		d.finish(d.newDiskFullError())
		return
	}
	d.store.Put(d.stream, index, data)
	for next := d.readChunk(d.hashedCount + 1); next != nil; next = d.readChunk(d.hashedCount + 1) {
		d.digest.Write(next)
		d.hashedCount++
	}
	switch {
	case !d.chunks.IsComplete():
	case hex.EncodeToString(d.digest.Sum(nil)) == d.hash:
		d.finish(nil)
	default:
		d.service.env.Logger.Warn("artifact does not match its hash", "hash", d.hash, "source", d.source)
		d.isCorrupt[d.source] = true
		d.resetContent(0)
		d.querySources()
	}
}

// provideContent makes verified content the source of the download.
func (d *download) provideContent(content []byte) {
	if self := d.service.env.Self.Name; d.source != self {
		d.source = self
		d.alarm.Stop()
		d.resetContent(int64(len(content)))
		d.writeContent(content, 1)
	}
}

// writeContent writes one window per fsync, so that a large upload delays neither the event loop nor log commits.
func (d *download) writeContent(content []byte, firstIndex uint64) {
	for index := firstIndex; index < firstIndex+windowChunks; index++ {
		if index > d.countChunks() {
			d.finish(nil)
			return
		}
		start, end := d.getChunkRange(index)
		if !hasCapacity(d.store, d.sizeBytes-start) {
			d.finish(d.newDiskFullError())
			return
		}
		d.store.Put(d.stream, index, bytes.Clone(content[start:end])) // A retained subslice would retain all of content.
	}
	d.store.Sync(func() { d.writeContent(content, firstIndex+windowChunks) })
}

func (d *download) newDiskFullError() error {
	return errcode.New(errcode.Backpressure, "node %s has no disk space for an artifact of %d bytes", d.service.env.Self.Name, d.sizeBytes)
}

func (d *download) finish(err error) {
	s := d.service
	d.alarm.Stop()
	delete(s.downloads, d.hash)
	if err == nil {
		d.chunks.Reset()
		s.addCopy(d.blob)
	} else {
		if errcode.Of(err) == errcode.DataUnavailable && d.hashedCount > 0 {
			s.suspendedDownloads[d.hash] = d
			d.expiry.Reset(RetentionPeriod)
		} else {
			d.discardChunks()
		}
		s.env.Logger.Warn("artifact download failed", "hash", d.hash, "error", err)
		s.reconcileAlarm.FireWithin(s.scaleInterval(downloadRetryDelay))
	}
	for _, done := range d.waiters {
		done(err)
	}
}
