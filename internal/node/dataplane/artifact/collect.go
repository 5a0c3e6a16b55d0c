package artifact

import (
	"maps"
	"slices"
	"time"
)

const (
	// RetentionPeriod is how long a node keeps a copy for which it has no use. It covers the time between an upload and
	// its submission, and the lag of the node's view.
	RetentionPeriod = 10 * time.Minute

	collectionInterval = 30 * time.Second
	maxUnusedCount     = uint32(RetentionPeriod / collectionInterval)
)

// localCopy is a complete archive on this node.
type localCopy struct {
	blob
	// unusedCount is the number of consecutive collections that found no use. It is stored, so that a node that
	// restarts more often than RetentionPeriod still collects.
	unusedCount uint32
}

func (c *localCopy) setUnusedCount(count uint32) {
	if count != c.unusedCount {
		c.unusedCount = count
		c.writeManifest(count)
		c.store.Sync(func() {}) // An idle node has no other reason to fsync.
	}
}

// collectCopies ages the unused copies. A disconnected node does not, because its view may lack a new pipeline.
func (s *Service) collectCopies() {
	if len(s.copies) > 0 {
		s.collectAlarm.Reset(collectionInterval)
	}
	if !s.control.IsConnected() {
		return
	}
	s.reconcileArtifacts()
	for _, hash := range slices.Sorted(maps.Keys(s.copies)) {
		s.getReplication(hash).retryExcludedPeers()
		s.collectCopy(s.copies[hash])
	}
}

func (s *Service) collectCopy(existing *localCopy) {
	_, isReferenced := s.references[existing.hash]
	switch {
	case isReferenced && s.isUsed(existing.hash):
		existing.setUnusedCount(0)
	case existing.unusedCount < maxUnusedCount:
		existing.setUnusedCount(existing.unusedCount + 1)
	case !isReferenced:
		s.deleteCopy(existing)
	case len(s.getReplication(existing.hash).waiters) == 0:
		// Confirming restarts a holder's retention period, so two nodes never delete on each other's confirmation.
		s.getReplication(existing.hash).restart(func(err error) {
			if err == nil && existing.unusedCount >= maxUnusedCount && !s.isUsed(existing.hash) {
				s.deleteCopy(existing)
			}
		})
	}
}

func (s *Service) isUsed(hash string) bool {
	return s.isNeeded[hash] || slices.Contains(s.getReplication(hash).holders, s.env.Self)
}

// deleteCopy keeps a copy that is the source of a pending Replicate call.
func (s *Service) deleteCopy(existing *localCopy) {
	if current := s.getReplication(existing.hash); len(current.waiters) == 0 {
		current.alarm.Stop()
		delete(s.replications, existing.hash)
		delete(s.copies, existing.hash)
		existing.deleteRecords()
		s.env.Store.Sync(func() { s.env.Logger.Info("artifact deleted", "hash", existing.hash) })
	}
}
