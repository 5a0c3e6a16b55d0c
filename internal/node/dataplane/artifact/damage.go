package artifact

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/platform"
)

// repairTree downloads the chunks that a complete tree has lost.
func (s *Service) repairTree(root chunktree.Hash) {
	hash := root.FormatID()
	damaged := s.copies[hash]
	if damaged == nil {
		return
	}
	if current := s.replications[hash]; current != nil {
		current.finishWaiters(errcode.New(errcode.DataUnavailable, "the copy of artifact %s is damaged", hash))
		current.alarm.Stop()
		delete(s.replications, hash)
	}
	delete(s.copies, hash)
	s.partials[hash], damaged.isPartial = damaged, true
	damaged.writeManifest()
	s.getTreeDownload(root, damaged.sizeBytes)
}

// replaceDamagedCopy deletes the archive that stream holds, and downloads it again. A running download ends first.
func (s *Service) replaceDamagedCopy(stream platform.Stream, index uint64) {
	for _, suspended := range s.suspendedDownloads {
		if suspended.stream == stream {
			suspended.discardChunks()
		}
	}
	for _, current := range platform.ListSortedValues(s.downloads) {
		if current.stream == stream {
			current.waiters = append(current.waiters, func(error) {
				s.env.Clock.AfterFunc(0, func() { s.replaceDamagedCopy(stream, index) })
			})
		}
	}
	if _, isIntact := s.env.Store.Get(stream, index); isIntact {
		return
	}
	for _, existing := range slices.Concat(platform.ListSortedValues(s.copies), platform.ListSortedValues(s.partials)) {
		if existing.stream != stream {
			continue
		} else if chunktree.IsID(existing.hash) {
			existing.writeManifest()
			continue
		}
		pending := s.getReplication(existing.hash)
		waiters := pending.waiters
		pending.waiters = nil
		s.deleteCopy(existing)
		s.Fetch(existing.hash, func(error) { s.env.Store.Sync(func() {}) }) // No offer follows that would cause an fsync.
		for _, done := range waiters {
			s.Replicate(existing.hash, done)
		}
	}
}
