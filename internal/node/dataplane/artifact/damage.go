package artifact

import "furrow.example/furrow/internal/platform"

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
	for _, existing := range platform.ListSortedValues(s.copies) {
		if existing.stream != stream {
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
