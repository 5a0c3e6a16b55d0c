package artifact

import (
	"errors"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/node/dataplane/chunkstore"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxQueriedOfferers leaves most of a search's first batch to the holders and the predecessors.
	maxQueriedOfferers = 2
	// A node has maxPredecessorCount predecessors, in case one is silent.
	maxPredecessorCount = 2
	// The first rootCount nodes have no parent, and each parent has childCount children.
	rootCount  = 8
	childCount = 4
)

// selectForwarders returns the nodes that forward chunks to the one that follows earlierNames: in a chain, the closest first,
// and in a tree.
func selectForwarders(earlierNames []string) (predecessors []string, parent string) {
	predecessors = slices.Clone(earlierNames[max(0, len(earlierNames)-maxPredecessorCount):])
	slices.Reverse(predecessors)
	if len(earlierNames) >= rootCount {
		parent = earlierNames[(len(earlierNames)-rootCount)/childCount]
	}
	return predecessors, parent
}

// treeDownload is a running download of the chunk store, with those who wait for it.
type treeDownload struct {
	root    chunktree.Hash
	waiters []*func(error)
	// offerers get the result as a status. offer is the last one of theirs, and wasOffered means that it followed the last collection.
	offerers   []string
	offer      *artifactpb.Envelope
	wasOffered bool
}

// failure is the end of a tree's last download.
type failure struct {
	time time.Duration
	err  error
}

// getTreeDownload starts the download unless it is running. sizeBytes is the estimated size in the store, or 0.
func (s *Service) getTreeDownload(root chunktree.Hash, sizeBytes int64) *treeDownload {
	hash := root.FormatID()
	if s.treeDownloads[hash] == nil {
		s.treeDownloads[hash] = &treeDownload{root: root}
		s.partials[hash] = &localCopy{blob: newBlob(s.env.Store, hash, max(1, sizeBytes, s.chunks.GetStoredBytes(root))), isPartial: true}
		s.partials[hash].writeManifest()
		delete(s.failures, hash)
		s.collectAlarm.FireWithin(collectionInterval)
		s.chunks.Download(root, sizeBytes, func(err error) { s.finishTreeDownload(s.treeDownloads[hash], err) })
	}
	return s.treeDownloads[hash]
}

// checkTreeSpace returns the error of the last download if the disk still lacks the space, which saves fetching the index again.
func (s *Service) checkTreeSpace(hash string) error {
	if refusal, found := errors.AsType[*chunkstore.CapacityError](s.failures[hash].err); found && !hasCapacity(s.env.Store, refusal.RequiredBytes) {
		return refusal
	}
	return nil
}

func (s *Service) fetchTree(root chunktree.Hash, done func(error)) (cancel func()) {
	if err := s.checkTreeSpace(root.FormatID()); err != nil {
		done(err)
		return func() {}
	}
	running := s.getTreeDownload(root, 0)
	running.waiters = append(running.waiters, &done)
	return func() {
		running.waiters = slices.DeleteFunc(running.waiters, func(waiter *func(error)) bool { return waiter == &done })
	}
}

// needsTree reports whether this node's tasks use a tree, or it is a holder that has some of the chunks.
func (s *Service) needsTree(hash string) bool {
	_, isReferenced := s.references[hash]
	return s.isNeeded[hash] || isReferenced && s.partials[hash] != nil && slices.Contains(s.ListHolders(hash, "", 0), s.env.Self.Name)
}

// prefetchTree downloads a referenced tree that this node needs, some time after any failed attempt.
func (s *Service) prefetchTree(root chunktree.Hash) {
	hash := root.FormatID()
	if s.treeDownloads[hash] != nil || !s.needsTree(hash) {
		return
	}
	retryDelay := s.scaleInterval(downloadRetryDelay)
	if failed, found := s.failures[hash]; found && s.env.Clock.Now() < failed.time+retryDelay || s.checkTreeSpace(hash) != nil {
		s.reconcileAlarm.FireWithin(retryDelay)
		return
	}
	s.getTreeDownload(root, 0)
}

func (s *Service) finishTreeDownload(ended *treeDownload, err error) {
	hash := ended.root.FormatID()
	delete(s.treeDownloads, hash)
	isFull := errcode.Of(err) == errcode.Backpressure
	if isFull && s.deleteIdlePartials(hash) {
		s.chunks.AwaitSweep(func() { s.resumeTreeDownload(ended) })
		return
	}
	if err == nil {
		delete(s.partials, hash)
		s.addCopy(newBlob(s.env.Store, hash, max(1, s.chunks.GetStoredBytes(ended.root))))
		s.env.Store.Sync(func() {}) // A prefetch has no other reason to fsync.
	} else {
		s.env.Logger.Warn("artifact download failed", "hash", hash, "error", err)
		s.failures[hash] = failure{time: s.env.Clock.Now(), err: err}
		s.reconcileAlarm.FireWithin(s.scaleInterval(downloadRetryDelay))
		if errcode.Of(err) == errcode.DataUnavailable {
			err = newMissingError(hash)
		} else {
			s.deleteRecords(s.partials[hash])
		}
	}
	s.reportTreeResult(ended, err)
}

func (s *Service) reportTreeResult(ended *treeDownload, err error) {
	for _, name := range ended.offerers {
		s.sendTreeResult(name, ended.root, err)
	}
	for _, done := range slices.Clone(ended.waiters) {
		(*done)(err)
	}
}

// resumeTreeDownload moves the waiters of an ended download to a new one.
func (s *Service) resumeTreeDownload(ended *treeDownload) {
	if s.copies[ended.root.FormatID()] != nil {
		s.reportTreeResult(ended, nil)
		return
	}
	running, forward := s.getTreeDownload(ended.root, 0), func(err error) { s.reportTreeResult(ended, err) }
	running.waiters = append(running.waiters, &forward)
	if running.offer == nil {
		running.offer, running.offerers = ended.offer, slices.Clone(ended.offerers)
	}
}

// deleteIdlePartials reports whether it has deleted the remains of any interrupted download other than that of keptHash.
func (s *Service) deleteIdlePartials(keptHash string) (hasDeleted bool) {
	for _, partial := range platform.ListSortedValues(s.partials) {
		if partial.hash != keptHash && s.treeDownloads[partial.hash] == nil && !s.needsTree(partial.hash) {
			s.deleteRecords(partial)
			hasDeleted = true
		}
	}
	return hasDeleted
}

// sendTreeResult answers an offer with the end of its download.
func (s *Service) sendTreeResult(to string, root chunktree.Hash, err error) {
	answer := &artifactpb.Envelope{Hash: root.FormatID()}
	send := func(status artifactpb.Status) {
		answer.Body = &artifactpb.Envelope_Status{Status: status}
		s.sendMessage(to, answer)
	}
	switch {
	case errcode.Of(err) == errcode.Backpressure:
		if refusal, found := errors.AsType[*chunkstore.CapacityError](err); found {
			answer.StoredBytes = refusal.RequiredBytes
		}
		send(artifactpb.Status_STATUS_DISK_FULL)
	case err != nil:
		send(artifactpb.Status_STATUS_UNAVAILABLE)
	default:
		if parsed := s.chunks.ReadRoot(root); parsed != nil { // Otherwise a repair starts, and the offer is repeated.
			answer.StoredBytes, answer.UnpackedBytes = s.chunks.GetStoredBytes(root), parsed.Archive.GetUnpackedBytes()
			s.env.Store.Sync(func() { send(artifactpb.Status_STATUS_STORED) })
		}
	}
}

func (s *Service) handleTreeEnvelope(from ident.Member, root chunktree.Hash, envelope *artifactpb.Envelope) {
	hash := envelope.GetHash()
	switch envelope.GetBody().(type) {
	case *artifactpb.Envelope_OfferedBytes:
		s.handleTreeOffer(from.Name, root, envelope)
	case *artifactpb.Envelope_Status:
		for _, current := range append(slices.Clone(s.requestedReplications), s.replications[hash]) {
			if current != nil && current.hash == hash {
				current.handleStatus(from, envelope)
			}
		}
		if current := s.uploads[hash]; current != nil && current.hasEnded() {
			current.alarm.FireWithin(0)
		}
	}
}

func (s *Service) handleTreeOffer(from string, root chunktree.Hash, offer *artifactpb.Envelope) {
	hash := offer.GetHash()
	if existing := s.copies[hash]; existing != nil {
		existing.setUnusedCount(0)
		s.sendTreeResult(from, root, nil)
		return
	} else if err := s.checkTreeSpace(hash); err != nil {
		s.sendTreeResult(from, root, err)
		return
	}
	running := s.getTreeDownload(root, max(0, offer.GetOfferedBytes()))
	if running.offer, running.wasOffered = offer, true; !slices.Contains(running.offerers, from) {
		running.offerers = append(running.offerers, from)
	}
	answer := &artifactpb.Envelope{Hash: hash, Body: &artifactpb.Envelope_Status{Status: artifactpb.Status_STATUS_DOWNLOADING}}
	if _, missingBytes, isKnown := s.chunks.MeasureDownload(root); isKnown {
		answer.MissingBytes = &missingBytes
	}
	s.sendMessage(from, answer)
}

// listTreePeers implements chunkstore.Config.ListPeers. The chain is that of the last offer, or else that of the tree's users.
func (s *Service) listTreePeers(root chunktree.Hash) (peers []chunkstore.Peer) {
	hash := root.FormatID()
	running := s.treeDownloads[hash]
	predecessors, parent := running.offer.GetPredecessors(), running.offer.GetParent()
	if running.offer == nil {
		var names []string
		for _, user := range s.listUsers(hash) {
			names = append(names, user.Member.Name)
		}
		predecessors, parent = selectForwarders(names[:max(0, slices.Index(names, s.env.Self.Name))])
	}
	if parent != "" {
		predecessors = append(slices.Clip(predecessors), parent)
	}
	offerers := running.offerers[max(0, len(running.offerers)-maxQueriedOfferers):]
	for _, name := range s.removeRepeatedPeers(slices.Concat(predecessors, offerers, running.offer.GetHolders(), s.listSources(hash))) {
		peers = append(peers, chunkstore.Peer{
			Name: name, IsPredecessor: slices.Contains(predecessors, name), IsParent: name == parent, IsInSameZone: s.isInSameZone(name),
		})
	}
	return peers
}

// ReadTreeChunk returns an encoded chunk, which the caller must verify and must not modify.
func (s *Service) ReadTreeChunk(hash chunktree.Hash) []byte { return s.chunks.ReadChunk(hash) }

// DiscardTreeChunk reports that a chunk is missing or does not match its hash. Fetch then waits for its repair.
func (s *Service) DiscardTreeChunk(root, hash chunktree.Hash) { s.chunks.DiscardChunk(root, hash) }
