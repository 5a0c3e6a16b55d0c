package wal

import (
	"errors"
	"io/fs"
	"math"
	"time"

	"furrow.example/furrow/errcode"
)

const (
	// smallReservationBytes is always granted, because a task must be able to start in order to drain a full disk.
	smallReservationBytes = 64 << 10
	// workingSegments is the number of free files with which writes and compaction both continue.
	workingSegments = reserveSegments + compactionSegments
	// 1/minHeadroomDivisor of the capacity lets a backlog drain. Admission leaves twice as much, so a store that was filled
	// under its current limit has that headroom.
	minHeadroomDivisor = 32
	// A reservation fails if compaction has released no file for shrinkTimeout.
	shrinkTimeout      = 10 * time.Second
	shrinkPollInterval = 10 * time.Millisecond
)

// ReserveBytes sets aside a part of Options.LimitBytes for files outside the WAL, until release is called. It waits until
// compaction has freed that space, and refuses with BACKPRESSURE if the live records would have too little headroom.
// Both functions may be called on any goroutine but that of the event loop.
func (s *Store) ReserveBytes(byteCount int64) (release func(), err error) {
	mustShrink, err := s.pool.addReservation(byteCount)
	if err != nil {
		return nil, err
	}
	if mustShrink {
		s.options.Post(func() { s.commitAlarm.FireWithin(0) }) // Compaction follows a commit.
		if !s.pool.waitUntilShrunk() {
			err = errcode.New(errcode.Backpressure, "%d bytes of the disk limit are needed, and compaction has not freed them", byteCount)
		}
	}
	if err == nil {
		s.pool.mutex.Lock()
		excess := s.pool.takeExcessFiles()
		s.pool.mutex.Unlock()
		err = s.pool.removeFiles(excess)
	}
	release = func() { s.pool.removeReservation(byteCount) }
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (p *filePool) addReservation(byteCount int64) (mustShrink bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSmall, previousBytes := byteCount <= smallReservationBytes, p.getMaxBytes()
	if !isSmall && !p.leavesHeadroom(byteCount) && !p.fitsAfterDraining(byteCount) {
		return false, errcode.New(errcode.Backpressure, "%d bytes of the disk limit are needed, but %d bytes of its capacity of %d are in use",
			byteCount, p.liveBytes, computeCapacity(p.targetBytes.Load()))
	}
	p.reservedBytes += byteCount
	if mustShrink = !isSmall && !p.meetsLimit(p.usedBytes); mustShrink {
		p.shrinkingBytes = previousBytes
	}
	p.publishLimits()
	return mustShrink, nil
}

// leavesHeadroom admits a reservation like a backlog, like a small repair, or if it takes a quarter of the free capacity.
func (p *filePool) leavesHeadroom(byteCount int64) bool {
	remainingBytes := p.targetBytes.Load() - byteCount
	capacityBytes, lostBytes := computeCapacity(remainingBytes), computeCapacity(byteCount)
	headroomBytes := min(capacityBytes/4, capacityBytes/16+lostBytes/2, 3*lostBytes)
	// The records of the previous run may have been admitted beside the same reservation, whose task must consume them.
	if p.liveBytes <= p.minLiveBytes+capacityBytes/4 {
		headroomBytes = min(headroomBytes, capacityBytes/minHeadroomDivisor)
	}
	return p.liveBytes+workingSegments*p.segmentBytes <= remainingBytes && capacityBytes-p.liveBytes >= headroomBytes
}

// fitsAfterDraining admits a reservation while drainingBytes replaces the limit, because it then takes no capacity.
func (p *filePool) fitsAfterDraining(byteCount int64) bool {
	return p.drainingBytes > 0 && p.getTargetBytes()+byteCount <= p.availableBytes &&
		byteCount+workingSegments*p.segmentBytes <= p.getFileLimitBytes()
}

func (p *filePool) removeReservation(byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservedBytes -= byteCount
	p.publishLimits()
	sendSignal(p.wakeup)
}

func (p *filePool) waitUntilShrunk() bool {
	var deadline time.Time
	for previousCount := uint64(math.MaxUint64); !p.isStopped.Load(); time.Sleep(shrinkPollInterval) {
		p.mutex.Lock()
		isShrunk, returnCount := p.shrinkingBytes == 0, p.returnCount
		p.mutex.Unlock()
		if returnCount != previousCount {
			previousCount, deadline = returnCount, time.Now().Add(shrinkTimeout)
		}
		if isShrunk || time.Now().After(deadline) {
			return isShrunk
		}
	}
	return false
}

// yieldLimit lets a store that has just been opened exceed a limit that was lowered too far for its content to drain.
func (p *filePool) yieldLimit(liveBytes, fileBytes, garbageBytes int64) {
	p.minLiveBytes = liveBytes
	if fileBytes > p.limitBytes || !p.hasMinHeadroom(liveBytes, fileBytes-garbageBytes) {
		p.logger.Warn("the disk limit is exceeded until enough records have been released", "limit_bytes", p.limitBytes, "live_bytes", liveBytes)
		p.drainingBytes, p.shrinkingBytes = math.MaxInt64, math.MaxInt64
	}
	p.recordUsage(liveBytes, fileBytes)
}

// hasMinHeadroom reports whether the limit lets a backlog of liveBytes drain, in files of fileBytes.
func (p *filePool) hasMinHeadroom(liveBytes, fileBytes int64) bool {
	capacityBytes := computeCapacity(p.getFileLimitBytes())
	unreservedBytes := computeCapacity(p.getFileLimitBytes() - fileBytes - compactionSegments*p.segmentBytes)
	return min(capacityBytes-liveBytes, unreservedBytes) >= capacityBytes/minHeadroomDivisor
}

// recordUsage follows each commit. fileBytes is the size of the files that the store needs.
func (p *filePool) recordUsage(liveBytes, fileBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.liveBytes, p.minLiveBytes = liveBytes, min(p.minLiveBytes, liveBytes)
	// About 1/16 of the capacity stays free. That admits no backlog, but the steps that consume one.
	p.drainingBytes = min(p.drainingBytes, liveBytes*16/15*100/capacityPercent+workingSegments*p.segmentBytes)
	if p.drainingBytes <= p.getFileLimitBytes() {
		p.drainingBytes = 0
	}
	if p.shrinkingBytes = min(p.shrinkingBytes, fileBytes+workingSegments*p.segmentBytes); p.meetsLimit(fileBytes) {
		p.shrinkingBytes = 0
	}
	p.publishLimits()
}

// getFileLimitBytes requires the mutex, like the next five functions. One segment of the limit is for directories, the
// node's small files and the first reservations.
func (p *filePool) getFileLimitBytes() int64 {
	fileCount := (p.limitBytes-max(0, p.reservedBytes-p.segmentBytes/2))/p.segmentBytes - 1
	return fileCount * p.segmentBytes
}

func (p *filePool) getTargetBytes() int64 { return max(p.getFileLimitBytes(), p.drainingBytes) }

func (p *filePool) getMaxBytes() int64 { return max(p.getTargetBytes(), p.shrinkingBytes) }

func (p *filePool) meetsLimit(fileBytes int64) bool {
	return fileBytes+reserveSegments*p.segmentBytes <= p.getTargetBytes()
}

func (p *filePool) publishLimits() {
	p.usableBytes.Store(min(p.getMaxBytes(), p.availableBytes))
	p.targetBytes.Store(min(p.getTargetBytes(), p.availableBytes))
	p.maxTargetBytes.Store(min(p.getTargetBytes(), p.totalBytes))
}

// takeExcessFiles returns the unused files that the caller must remove to meet the limit.
func (p *filePool) takeExcessFiles() (excess []*segmentFile) {
	excess, p.obsolete = p.obsolete, nil
	for len(p.spares) > 1 && p.countFileBytes() > p.getMaxBytes() {
		excess, p.spares = append(excess, p.spares[0]), p.spares[1:]
	}
	return excess
}

func (p *filePool) removeFiles(files []*segmentFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, p.closeFile(file))
		if removalError := p.fs.Remove(file.path); !errors.Is(removalError, fs.ErrNotExist) {
			err = errors.Join(err, removalError)
		}
	}
	return err
}
