package wal

import "errors"

// maxUncheckedPayloadBytes is how much payload a batch may have without a check of the spare files. It covers cursors, and
// a larger batch must leave half as much room for them.
const maxUncheckedPayloadBytes = 32 << 10

// ErrSpaceLost ends a store whose pending writes would take the files that deletions and compaction need. Writes become durable
// in order, so only a restart can withdraw them. None of them has been acknowledged.
var ErrSpaceLost = errors.New("another program has taken the disk space of writes that were admitted; the node must restart without them")

// countPayload adds a record that is about to be appended to the payload of the open batch.
func (s *Store) countPayload(put record) {
	if !put.stream.Space.IsRepairable() || s.open.payloadBytes > maxUncheckedPayloadBytes {
		return
	}
	if s.open.payloadBytes += len(put.value); s.open.payloadBytes > maxUncheckedPayloadBytes {
		s.open.followsCompactableGarbage = s.isWorthCompacting()
	}
}

// countRequiredSpares returns how many spare files must exist before the last batch is written: those that it takes, and
// those with which cursors, deletions and compaction can follow it.
func (s *Store) countRequiredSpares(last *batch) (spareCount int) {
	if last.payloadBytes <= maxUncheckedPayloadBytes {
		return 0
	}
	for _, written := range last.extents {
		if written.fileOffset == 0 {
			spareCount++
		}
	}
	segmentBytes, newest := s.pool.segmentBytes, s.segments[len(s.segments)-1]
	roomBytes := max(compactionSegments*segmentBytes-s.countCollectableBytes(), segmentBytes)
	if last.followsCompactableGarbage {
		roomBytes = max(roomBytes, segmentBytes+maxRecordBytes)
	}
	roomBytes += maxUncheckedPayloadBytes/2 - s.releasingBytes - (newest.header.FileBytes - newest.usedBytes)
	return spareCount + int((max(roomBytes, 0)+segmentBytes-1)/segmentBytes)
}

// allocateSpares creates files until there are spareCount spares, or the disk limit is reached. Admission allows for the free
// space that it has measured, so a shortage is an error only if that space has shrunk.
func (p *filePool) allocateSpares(spareCount int) error {
	for p.countSpares() < spareCount {
		isCreated, err := p.adjustFilesTo(spareCount)
		if err != nil {
			return err
		}
		if !isCreated {
			break
		}
	}
	if p.keepSpares(spareCount) {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	missingBytes := int64(spareCount-len(p.spares)) * p.segmentBytes
	if missingBytes > 0 && p.countFileBytes()+missingBytes > p.availableBytes && p.availableBytes+p.segmentBytes <= p.maxAvailableBytes {
		return ErrSpaceLost
	}
	return nil
}

// keepSpares keeps spareCount spares from counting as idle, and reports whether they exist. It does not block.
func (p *filePool) keepSpares(spareCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minSpareCount = min(p.minSpareCount, max(0, len(p.spares)-spareCount+reserveSegments))
	return len(p.spares) >= spareCount
}

func (p *filePool) countSpares() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.spares)
}
