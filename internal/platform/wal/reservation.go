package wal

import (
	"errors"

	"furrow.example/furrow/errcode"
)

// ReserveBytes sets aside a part of Options.LimitBytes for files outside the WAL, until release is called. It refuses
// with BACKPRESSURE if the WAL would have too little room to compact. Both functions may be called on any goroutine.
func (s *Store) ReserveBytes(byteCount int64) (release func(), err error) {
	release = func() { _, _ = s.pool.adjustLimit(byteCount) } // Raising the limit cannot fail.
	excess, err := s.pool.adjustLimit(-byteCount)
	if err != nil {
		return nil, err
	}
	if err := s.pool.removeFiles(excess); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// adjustLimit adds deltaBytes to the limit, and returns the unused files that the caller must remove to meet it.
func (p *filePool) adjustLimit(deltaBytes int64) (excess []*segmentFile, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if availableBytes := max(0, p.limitBytes-(p.usedCount+reserveSegments+2)*p.segmentBytes); -deltaBytes > availableBytes {
		return nil, errcode.New(errcode.Backpressure, "%d bytes are needed, but only %d bytes of the disk limit are available",
			-deltaBytes, availableBytes)
	}
	p.limitBytes += deltaBytes
	if deltaBytes < 0 {
		excess, p.obsolete = p.obsolete, nil
		for p.usedCount+int64(len(p.spares)) > p.getMaxFileCount() {
			excess, p.spares = append(excess, p.spares[0]), p.spares[1:]
		}
	}
	sendSignal(p.wakeup)
	return excess, nil
}

// getMaxFileCount requires the mutex. The remainder of the limit is for directories and the node's small files.
func (p *filePool) getMaxFileCount() int64 { return p.limitBytes/p.segmentBytes - 1 }

func (p *filePool) removeFiles(files []*segmentFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close(), p.fs.Remove(file.path))
	}
	return err
}
