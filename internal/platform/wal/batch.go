package wal

import (
	"context"
	"fmt"
	"time"
)

// maxRetainedBufferBytes is the largest buffer that a batch keeps for reuse while it uses under a quarter of it.
// A busy store keeps any buffer, because the sizes of its batches vary widely.
const maxRetainedBufferBytes = 256 << 10

// batch is the writes that share one fsync, or one for each segment that they touch. While a batch is being
// written, the event loop only reads its data and extents.
type batch struct {
	data    []byte
	extents []extent
	// callbacks run when the batch is durable. Only the event loop uses them.
	callbacks []func()
	// deadline is when the commit must start, if there are callbacks.
	deadline time.Duration
	// payloadBytes counts the new values in repairable spaces, until it exceeds maxUncheckedPayloadBytes.
	// followsCompactableGarbage is Store.isWorthCompacting at that time.
	payloadBytes              int
	followsCompactableGarbage bool
	requiredSpareCount        int
	// err is the failure of an asynchronous commit, after which the batch must not be written again.
	err error
}

// extent is the part of a batch's data that belongs in one segment. It ends where the next one starts.
type extent struct {
	segment    *segment
	fileOffset int64
	start      int
}

func (b *batch) getExtentData(extentIndex int) []byte {
	end := len(b.data)
	if extentIndex+1 < len(b.extents) {
		end = b.extents[extentIndex+1].start
	}
	return b.data[b.extents[extentIndex].start:end]
}

// padToPage ends the last extent. Writing whole pages also saves the kernel from reading the rest of a recycled one.
func (b *batch) padToPage() {
	b.data = append(b.data, make([]byte, int(alignToPage(int64(len(b.data))))-len(b.data))...)
}

// copyRecord fills buffer with the record at source, if it is part of this batch.
func (b *batch) copyRecord(buffer []byte, source location) bool {
	for extentIndex, candidate := range b.extents {
		if candidate.segment == source.segment && int64(source.offset) >= candidate.fileOffset {
			copy(buffer, b.getExtentData(extentIndex)[int64(source.offset)-candidate.fileOffset:])
			return true
		}
	}
	return false
}

// write makes the batch durable. Each segment is synced before the header of the next one is written.
func (b *batch) write(ctx context.Context, pool *filePool) (err error) {
	if b.err != nil {
		return b.err
	}
	if err = pool.allocateSpares(b.requiredSpareCount); err != nil {
		return err
	}
	for extentIndex, current := range b.extents {
		if current.fileOffset == 0 {
			if current.segment.file, err = pool.takeFile(ctx); err != nil {
				return err
			}
		}
		file := current.segment.file
		err = pool.retryOverwrite(ctx, func() error {
			if _, err := file.WriteAt(b.getExtentData(extentIndex), current.fileOffset); err != nil {
				return err
			}
			return file.Sync()
		})
		if err != nil {
			return fmt.Errorf("commit to %s: %w", file.path, err)
		}
		if err = file.checkPath(pool.fs); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) reset(isStoreBusy bool) {
	if !isStoreBusy && cap(b.data) > max(maxRetainedBufferBytes, 4*len(b.data)) {
		b.data = nil
	}
	*b = batch{data: b.data[:0], extents: b.extents[:0]}
}
