package artifact

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// RetentionPeriod is how long a node keeps a copy for which it has no use. It covers the time between an upload and
	// its submission, and the lag of the node's view.
	RetentionPeriod = 10 * time.Minute

	collectionInterval = 30 * time.Second
	maxUnusedCount     = uint32(RetentionPeriod / collectionInterval)
	// The chunks of an interrupted download stay for an hour, unless another download needs their space.
	maxPartialUnusedCount = uint32(time.Hour / collectionInterval)
)

// localCopy is an artifact on this node.
type localCopy struct {
	blob
	// unusedCount is the number of consecutive collections that found no use. It is stored, so that a node that
	// restarts more often than RetentionPeriod still collects.
	unusedCount uint32
	// isPartial is set for a tree that lacks chunks.
	isPartial bool
}

func (c *localCopy) writeManifest() {
	manifest := &artifactpb.Manifest{Hash: c.hash, SizeBytes: c.sizeBytes, UnusedCount: c.unusedCount, IsPartial: c.isPartial}
	c.store.Put(c.stream, manifestIndex, platform.Encode(manifest))
}

func (c *localCopy) setUnusedCount(count uint32) {
	if count != c.unusedCount {
		c.unusedCount = count
		c.writeManifest()
		c.store.Sync(func() {}) // An idle node has no other reason to fsync.
	}
}

// collectCopies ages the unused copies. A disconnected node does not, because its view may lack a new pipeline.
func (s *Service) collectCopies() {
	if len(s.copies)+len(s.partials)+len(s.failures) > 0 {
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
	for _, partial := range platform.ListSortedValues(s.partials) {
		s.collectPartial(partial)
	}
	maps.DeleteFunc(s.failures, func(_ string, failed failure) bool { return s.env.Clock.Now()-failed.time >= RetentionPeriod })
}

// collectPartial also ends a download for which the node has had no use since the last collection.
func (s *Service) collectPartial(partial *localCopy) {
	running := s.treeDownloads[partial.hash]
	switch {
	case running != nil && (running.wasOffered || len(running.waiters) > 0 || s.needsTree(partial.hash)):
		running.wasOffered = false
	case running != nil:
		s.chunks.StopDownload(running.root)
		delete(s.treeDownloads, partial.hash)
	case partial.unusedCount < maxPartialUnusedCount:
		partial.setUnusedCount(partial.unusedCount + 1)
	default:
		s.deleteRecords(partial)
	}
}

func (s *Service) collectCopy(existing *localCopy) {
	_, isReferenced := s.references[existing.hash]
	switch {
	case s.isNeeded[existing.hash] || isReferenced && s.isUsed(existing.hash): // A per-node task may lag behind the references.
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
		s.deleteRecords(existing)
	}
}

func (s *Service) deleteRecords(existing *localCopy) {
	delete(s.copies, existing.hash)
	delete(s.partials, existing.hash)
	existing.deleteRecords()
	if root, isTree := chunktree.ParseID(existing.hash); isTree {
		s.chunks.Release(root)
	}
	s.env.Store.Sync(func() { s.env.Logger.Info("artifact deleted", "hash", existing.hash) })
}
