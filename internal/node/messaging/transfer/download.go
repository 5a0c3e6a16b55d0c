// Package transfer pulls a large value from another node in chunks: it decides which chunks to request, and when to repeat
// a request or give up on the source. Its users keep their own messages, storage and checksums.
package transfer

import (
	"math"
	"time"

	"furrow.example/furrow/internal/platform"
)

// ChunkBytes is the size of every chunk but the last. It is part of the disk and wire formats.
const ChunkBytes = 64 << 10

// maxChunkInterval bounds how long the progress of the source's link postpones a timeout. It may be that of other messages.
const maxChunkInterval = time.Minute

// Config connects a Download to its user.
type Config struct {
	// WindowChunks bounds how far requests may precede the first missing chunk.
	WindowChunks uint64
	// RequestChunk asks the current source for a chunk. Indexes count from 0.
	RequestChunk func(index uint64)
	// GetSource returns the name of the current source, which sends the chunks as platform.ClassBulk.
	GetSource func() string
	// OnTimeout runs when the source has missed all attempts. The Download has stopped, and keeps its chunks.
	OnTimeout func()
}

// Download tracks the chunks of one value, which may come from several sources in turn.
type Download struct {
	config  Config
	network platform.Network
	clock   platform.Clock
	alarm   *platform.Alarm

	isRunning                  bool
	attemptTimeout             time.Duration
	attemptCount, timeoutCount int

	// chunkCount is math.MaxUint64 while it is unknown.
	chunkCount uint64
	// All chunks before prefixCount have arrived, and of the later ones those in hasArrived.
	prefixCount uint64
	hasArrived  map[uint64]bool
	// nextIndex is the first chunk that the current attempt has not considered.
	nextIndex uint64

	// progressTime is that of the last new chunk, or of Start. hasProbed means that sendProbe has run since.
	progressTime time.Duration
	hasProbed    bool
	// probedIndex is the chunk of the last probe, or 0.
	probedIndex uint64
}

// NewDownload returns a stopped Download of an unknown number of chunks.
func NewDownload(env platform.Env, config Config) *Download {
	d := &Download{config: config, network: env.Network, clock: env.Clock, chunkCount: math.MaxUint64, hasArrived: map[uint64]bool{}}
	d.alarm = platform.NewAlarm(env.Clock, d.handleTimeout)
	return d
}

// Start requests the missing chunks from a new source. It repeats the requests after attemptTimeout without any part
// of a chunk, and gives up after attemptCount consecutive timeouts.
func (d *Download) Start(attemptTimeout time.Duration, attemptCount int) {
	d.isRunning, d.attemptTimeout, d.attemptCount, d.timeoutCount, d.nextIndex = true, attemptTimeout, attemptCount, 0, 0
	d.progressTime, d.hasProbed, d.probedIndex = d.clock.Now(), false, 0
	d.requestChunks()
}

// Reset stops the Download, and forgets its chunks and their number.
func (d *Download) Reset() {
	d.stop()
	d.chunkCount, d.prefixCount = math.MaxUint64, 0
	clear(d.hasArrived)
}

// SetChunkCount records the size of the value. Until then, requests may exceed it.
func (d *Download) SetChunkCount(chunkCount uint64) { d.chunkCount = chunkCount }

// AcceptChunk records the arrival of a chunk and requests further ones. It returns false, and the caller must discard the
// chunk, if that is a duplicate or outside the window.
func (d *Download) AcceptChunk(index uint64) bool {
	if index < d.prefixCount || index >= d.getWindowEnd() || d.hasArrived[index] {
		return false
	}
	for d.hasArrived[index] = true; d.hasArrived[d.prefixCount]; d.prefixCount++ {
		delete(d.hasArrived, d.prefixCount)
	}
	d.timeoutCount, d.progressTime, d.hasProbed = 0, d.clock.Now(), false
	if d.IsComplete() {
		d.stop()
	} else if d.isRunning {
		if index == d.probedIndex { // The source answers in order, so the earlier requests were lost.
			d.requestMissingChunks(d.prefixCount, index)
		}
		d.requestChunks()
	}
	return true
}

// CountPrefixChunks returns the number of chunks before the first missing one.
func (d *Download) CountPrefixChunks() uint64 { return d.prefixCount }

// IsComplete reports whether all chunks have arrived.
func (d *Download) IsComplete() bool { return d.prefixCount >= d.chunkCount }

func (d *Download) getWindowEnd() uint64 {
	return min(d.prefixCount+d.config.WindowChunks, d.chunkCount)
}

func (d *Download) requestChunks() {
	d.requestMissingChunks(max(d.nextIndex, d.prefixCount), d.getWindowEnd())
	d.nextIndex = max(d.nextIndex, d.getWindowEnd())
	d.alarm.Reset(d.attemptTimeout)
}

func (d *Download) requestMissingChunks(startIndex, endIndex uint64) {
	for index := startIndex; index < endIndex; index++ {
		if !d.hasArrived[index] {
			d.config.RequestChunk(index)
		}
	}
}

// sendProbe repeats only the last unanswered request, so that a slow link carries at most one duplicate per chunk.
func (d *Download) sendProbe() {
	for index := d.getWindowEnd(); index > d.prefixCount && !d.hasProbed; index-- {
		if !d.hasArrived[index-1] {
			d.hasProbed, d.probedIndex = true, index-1
			d.config.RequestChunk(d.probedIndex)
		}
	}
}

func (d *Download) handleTimeout() {
	idleTime, waitTime := d.network.MeasureProgress(d.config.GetSource(), platform.ClassBulk).ReceiveIdleTime, d.clock.Now()-d.progressTime
	if idleTime < d.attemptTimeout && waitTime < maxChunkInterval {
		if waitTime >= 2*d.attemptTimeout {
			d.sendProbe()
		}
		d.alarm.Reset(d.attemptTimeout - idleTime)
		return
	}
	if d.timeoutCount++; d.timeoutCount >= d.attemptCount {
		d.stop()
		d.config.OnTimeout()
		return
	}
	d.nextIndex = 0
	d.requestChunks()
}

func (d *Download) stop() {
	d.isRunning = false
	d.alarm.Stop()
}
