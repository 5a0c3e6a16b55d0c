package sim

import (
	"iter"
	"time"

	"furrow.example/furrow/internal/platform"
)

type recordID struct {
	stream platform.Stream
	index  uint64
}

// DamageRecord makes a durable record of a repairable space unreadable, without stopping the host. Its process learns
// of that when it reads the record, or from its scrub after scrubDelay. CorruptDisk models damage in the other spaces.
func (h *Host) DamageRecord(stream platform.Stream, index uint64, scrubDelay time.Duration) {
	id := recordID{stream, index}
	h.disk.markDamaged(id)
	h.HasDiskFault = true
	if h.IsRunning() {
		h.process.store.markDamaged(id)
		h.process.store.reportDamage(id, scrubDelay)
	}
}

// DamageRandomRecords calls DamageRecord for a random subset of the records, and returns its size.
func (h *Host) DamageRandomRecords(maxScrubDelay time.Duration) (recordCount int) {
	damageChance, scrubDelay := h.world.Random.Float64()*h.world.Random.Float64(), h.world.DrawDuration(maxScrubDelay)
	for _, space := range platform.RepairableSpaces {
		for _, id := range h.disk.listRecords(space) {
			if h.world.DrawChance(damageChance) {
				h.DamageRecord(id.stream, id.index, scrubDelay)
				recordCount++
			}
		}
	}
	return recordCount
}

// ListDamagedRecords returns the damaged records of space that have been neither replaced nor deleted.
func (d *DiskImage) ListDamagedRecords(space platform.Space) iter.Seq2[platform.Stream, uint64] {
	return func(yield func(platform.Stream, uint64) bool) {
		if len(d.isDamaged) == 0 {
			return
		}
		for _, id := range d.listRecords(space) {
			if d.isDamaged[id] && !yield(id.stream, id.index) {
				return
			}
		}
	}
}

func (d *DiskImage) listRecords(space platform.Space) (ids []recordID) {
	for _, stream := range d.ListStreams(space) {
		for _, index := range d.ListIndexes(stream) {
			ids = append(ids, recordID{stream, index})
		}
	}
	return ids
}

func (d *DiskImage) markDamaged(id recordID) {
	if _, found := d.Get(id.stream, id.index); found {
		d.put(id.stream, id.index, nil)
		d.isDamaged[id] = true
	}
}

func (s *store) Get(stream platform.Stream, index uint64) (value []byte, found bool) {
	if value, found = s.DiskImage.Get(stream, index); !found {
		s.reportDamage(recordID{stream, index}, 0)
	}
	s.process.host.DiskReadBytes += int64(len(value))
	return value, found
}

func (s *store) WatchDamage(space platform.Space, listener func(stream platform.Stream, index uint64)) {
	s.damageListeners[space] = listener
	for stream, index := range s.ListDamagedRecords(space) {
		s.reportDamage(recordID{stream, index}, 0)
	}
}

func (s *store) reportDamage(id recordID, delay time.Duration) {
	if !s.isDamaged[id] {
		return
	}
	s.process.AfterFunc(delay, func() {
		if listener := s.damageListeners[id.stream.Space]; listener != nil && s.isDamaged[id] {
			listener(id.stream, id.index)
		}
	})
}
