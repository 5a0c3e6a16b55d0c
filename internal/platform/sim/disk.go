package sim

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

// DiskImage is the content of a disk.
type DiskImage struct {
	id        uint64
	streams   map[platform.Stream]map[uint64][]byte
	isDamaged map[recordID]bool
	liveBytes int64
}

func (d *DiskImage) clone() DiskImage {
	cloned := *d
	cloned.streams, cloned.isDamaged = maps.Clone(d.streams), maps.Clone(d.isDamaged)
	for stream, records := range d.streams {
		cloned.streams[stream] = maps.Clone(records)
	}
	return cloned
}

// Get returns the record at index, unless it is damaged.
func (d *DiskImage) Get(stream platform.Stream, index uint64) (value []byte, found bool) {
	value, found = d.streams[stream][index]
	return value, found && !d.isDamaged[recordID{stream, index}]
}

// ListStreams returns the non-empty streams of space, sorted by ID.
func (d *DiskImage) ListStreams(space platform.Space) []platform.Stream {
	return platform.SelectStreams(maps.Keys(d.streams), space)
}

// ListIndexes returns the indexes of the records in stream, in increasing order.
func (d *DiskImage) ListIndexes(stream platform.Stream) []uint64 {
	return slices.Sorted(maps.Keys(d.streams[stream]))
}

// IterateIndexes returns the elements of ListIndexes.
func (d *DiskImage) IterateIndexes(stream platform.Stream) iter.Seq[uint64] {
	return slices.Values(d.ListIndexes(stream))
}

func (d *DiskImage) put(stream platform.Stream, index uint64, value []byte) {
	records := d.streams[stream]
	if records == nil {
		records = map[uint64][]byte{}
		d.streams[stream] = records
	}
	d.liveBytes += int64(len(value) - len(records[index]))
	records[index] = value
	delete(d.isDamaged, recordID{stream, index})
}

func (d *DiskImage) deleteRange(stream platform.Stream, from, to uint64) {
	records := d.streams[stream]
	for index, value := range records {
		if from <= index && index < to {
			d.liveBytes -= int64(len(value))
			delete(records, index)
			delete(d.isDamaged, recordID{stream, index})
		}
	}
	if len(records) == 0 {
		delete(d.streams, stream)
	}
}

// SyncedDisk returns the durable content of the host's disk, for inspection.
func (h *Host) SyncedDisk() *DiskImage { return &h.disk }

// CopyDisk returns a copy of the durable content of the host's disk.
func (h *Host) CopyDisk() DiskImage { return h.disk.clone() }

// RestoreDisk crashes the host and replaces its disk with a copy of image.
func (h *Host) RestoreDisk(image DiskImage) {
	h.Crash()
	h.disk, h.HasDiskFault = image.clone(), true
}

// WipeDisk crashes the host and gives it an empty disk.
func (h *Host) WipeDisk() {
	h.Crash()
	h.HasDiskFault = true
	h.disk = DiskImage{id: h.world.Random.Uint64(), streams: map[platform.Stream]map[uint64][]byte{}, isDamaged: map[recordID]bool{}}
}

// CorruptDisk crashes the host and leaves what the WAL salvages from a corrupt disk: a new disk id and a subset of
// platform.SalvagedSpaces.
func (h *Host) CorruptDisk() {
	h.Crash()
	corrupted := h.disk
	h.WipeDisk()
	survivalChance := h.world.Random.Float64()
	for _, space := range platform.SalvagedSpaces {
		for _, id := range corrupted.listRecords(space) {
			if value, isIntact := corrupted.Get(id.stream, id.index); isIntact && h.world.DrawChance(survivalChance) {
				h.disk.put(id.stream, id.index, value)
			}
		}
	}
}

// store implements platform.Store with group commit: one fsync at a time covers the writes that preceded its start.
type store struct {
	DiskImage // includes the unsynced writes

	process   *process
	unsynced  []func(*DiskImage)
	waiting   []func()
	isSyncing bool
	// deadline is when the fsync for waiting must start.
	deadline  time.Duration
	syncAlarm *platform.Alarm

	damageListeners map[platform.Space]func(platform.Stream, uint64)
	// maxLiveBytes is the end of the reserve, which is fixed when the capacity changes to lastCapacityBytes.
	lastCapacityBytes, maxLiveBytes int64
}

func newStore(owner *process) *store {
	s := &store{DiskImage: owner.host.disk.clone(), process: owner, damageListeners: map[platform.Space]func(platform.Stream, uint64){}}
	s.syncAlarm = platform.NewAlarm(owner, s.startSync)
	return s
}

func (s *store) Put(stream platform.Stream, index uint64, value []byte) {
	if len(value) > platform.MaxValueBytes {
		panic(fmt.Sprintf("put record: value of %d bytes exceeds MaxValueBytes", len(value)))
	}
	s.process.host.DiskWrittenBytes += int64(len(value))
	s.write(func(disk *DiskImage) { disk.put(stream, index, value) })
}

func (s *store) Delete(stream platform.Stream, from, to uint64) {
	s.write(func(disk *DiskImage) { disk.deleteRange(stream, from, to) })
}

func (s *store) write(apply func(*DiskImage)) {
	apply(&s.DiskImage)
	s.unsynced = append(s.unsynced, apply)
}

func (s *store) Usage() platform.DiskUsage {
	const reserveBytes = 1 << 20
	capacityBytes := s.process.host.DiskCapacity
	fullBytes := max(capacityBytes, s.liveBytes)
	if capacityBytes != s.lastCapacityBytes {
		s.lastCapacityBytes, s.maxLiveBytes = capacityBytes, fullBytes+min(capacityBytes, reserveBytes)
	}
	return platform.DiskUsage{LiveBytes: s.liveBytes, CapacityBytes: capacityBytes, ReserveBytes: min(reserveBytes, max(0, s.maxLiveBytes-fullBytes))}
}

func (s *store) Sync(done func()) { s.SyncWithin(0, done) }

func (s *store) SyncWithin(maxDelay time.Duration, done func()) {
	if len(s.unsynced) == 0 {
		maxDelay = 0
	}
	if deadline := s.process.Now() + maxDelay; len(s.waiting) == 0 || deadline < s.deadline {
		s.deadline = deadline
	}
	if s.waiting = append(s.waiting, done); !s.isSyncing {
		s.syncAlarm.FireWithin(maxDelay)
	}
}

func (s *store) startSync() {
	callbacks, writeCount, delay := s.waiting, len(s.unsynced), s.process.host.SyncDelay
	s.waiting, s.isSyncing = nil, true
	if writeCount == 0 {
		delay = 0
	} else {
		s.process.host.SyncCount++
	}
	s.process.AfterFunc(delay, func() {
		s.persist(writeCount)
		for _, done := range callbacks {
			done()
		}
		s.isSyncing = false
		if remaining := s.deadline - s.process.Now(); len(s.waiting) > 0 && remaining > 0 {
			s.syncAlarm.Reset(remaining)
		} else if len(s.waiting) > 0 {
			s.startSync()
		}
	})
}

// persist makes the oldest writeCount unsynced writes durable.
func (s *store) persist(writeCount int) {
	for _, apply := range s.unsynced[:writeCount] {
		apply(&s.process.host.disk)
	}
	s.unsynced = s.unsynced[writeCount:]
}
