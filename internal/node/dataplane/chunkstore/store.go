// Package chunkstore stores chunk trees on a node, and transfers the chunks that it lacks from other nodes. It knows nothing
// about their content: its user decides which trees to retain, and names the nodes that may have them.
//
// A download asks one source at a time for the missing chunks, in the order of the stream (download.go). It prefers a near
// source that serves nobody else (search.go, choice.go). A node passes chunks on while it is still receiving them (sender.go, pacer.go), so nodes
// that need a tree at the same time form a chain, in which each link carries it once. A client that uploads a tree is the
// head of such a chain (feed.go). Chunks that no retained tree lists are deleted (audit.go).
//
// The package requires protocol version 4.
package chunkstore

import (
	"encoding/binary"
	"slices"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/chunkstore/chunkstorepb"
	"furrow.example/furrow/internal/platform"
)

const (
	// syncBytes bounds how much a commit of the logs has to write besides their entries.
	syncBytes = 512 << 10
	// Downloads request no chunk while maxUnsyncedBytes wait for the disk.
	maxUnsyncedBytes = 4 * syncBytes
)

// chunkStream holds all chunks, each encoded and at the index of getRecordIndex.
var chunkStream = platform.Stream{Space: platform.SpaceChunk}

// Peer is a node that may have a tree.
type Peer struct {
	Name string
	// IsPredecessor allows a download to wait for chunks that the peer has yet to receive. That must not form a cycle.
	IsPredecessor bool
	// IsParent marks the predecessor that a small download prefers, because a chain would delay that more than a wide tree.
	IsParent     bool
	IsInSameZone bool
}

// Config connects a Store to its user.
type Config struct {
	// ListPeers returns the other nodes that may have a tree, the most suitable first.
	ListPeers func(root chunktree.Hash) []Peer
	// HasCapacity reports whether the disk admits further chunks of this total size.
	HasCapacity func(byteCount int64) bool
	// OnDamage runs when a complete tree has lost a chunk. The tree stays retained.
	OnDamage func(root chunktree.Hash)
}

// Store is the chunk state machine of one node.
type Store struct {
	env    platform.Env
	config Config

	// marks has an element for each stored chunk: the last audit that found it in use.
	marks map[uint64]uint8
	trees []*tree
	feeds []*Feed
	audit audit

	sender *sender
	// requestCount numbers the requests to feeds.
	requestCount uint64
	// damageCount counts the discarded chunks.
	damageCount   uint64
	unsyncedBytes int
	isSyncing     bool
}

// tree is a retained tree.
type tree struct {
	root       chunktree.Hash
	isComplete bool
	// storedBytes estimates the size of all its encoded chunks. It is 0 if that is unknown.
	storedBytes int64
	// missingBytes is what the last download has counted and not received, before compression.
	missingBytes int64
	// download is nil unless one is running.
	download *download
}

// New loads the stored chunks. The user calls Retain for each tree that it has stored, before it returns to the event loop.
func New(env platform.Env, config Config) *Store {
	s := &Store{env: env, config: config, marks: map[uint64]uint8{}, requestCount: 1}
	s.sender = newSender(s)
	s.audit.alarm = platform.NewAlarm(env.Clock, s.advanceAudit)
	for index := range env.Store.IterateIndexes(chunkStream) {
		s.marks[index] = s.audit.mark
	}
	if len(s.marks) > 0 {
		s.scheduleAudit(sweepDelay) // A crash may have interrupted one.
	}
	platform.HandleMessages(env, platform.ServiceChunk, s.handleEnvelope)
	env.Store.WatchDamage(platform.SpaceChunk, func(_ platform.Stream, index uint64) { s.readRecord(index) })
	return s
}

// getRecordIndex shortens hash to 63 bits. Every reader verifies the whole hash, so a collision cannot yield wrong content.
func getRecordIndex(hash chunktree.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) >> 1 }

// Retain keeps the chunks of a tree from an earlier run. isComplete requires that the user stored that after Download had ended.
func (s *Store) Retain(root chunktree.Hash, storedBytes int64, isComplete bool) {
	s.retainTree(root, storedBytes).isComplete = isComplete
}

func (s *Store) retainTree(root chunktree.Hash, storedBytes int64) *tree {
	retained := s.findTree(root)
	if retained == nil {
		retained = &tree{root: root}
		s.trees = append(s.trees, retained)
	}
	retained.storedBytes = max(retained.storedBytes, storedBytes)
	return retained
}

func (s *Store) findTree(root chunktree.Hash) *tree {
	if index := slices.IndexFunc(s.trees, func(candidate *tree) bool { return candidate.root == root }); index >= 0 {
		return s.trees[index]
	}
	return nil
}

// Release ends the download of a tree without its callback, and lets the store delete the chunks that no other tree lists.
func (s *Store) Release(root chunktree.Hash) {
	if released := s.findTree(root); released != nil {
		s.StopDownload(root)
		s.trees = slices.DeleteFunc(s.trees, func(candidate *tree) bool { return candidate == released })
		s.scheduleAudit(0)
	}
}

// GetStoredBytes returns the estimated size of a retained tree in the store, or 0 if that is unknown.
func (s *Store) GetStoredBytes(root chunktree.Hash) int64 {
	if retained := s.findTree(root); retained != nil {
		return retained.storedBytes
	}
	return 0
}

// ReadRoot returns the root of a tree, or nil if it is missing or malformed.
func (s *Store) ReadRoot(root chunktree.Hash) *chunktree.Root {
	if content := s.readContent(root); content != nil {
		if parsed, err := chunktree.ParseRoot(content); err == nil {
			return parsed
		}
	}
	return nil
}

// ReadChunk returns an encoded chunk, which the caller must verify and must not modify, or nil if it is missing.
func (s *Store) ReadChunk(hash chunktree.Hash) []byte { return s.readRecord(getRecordIndex(hash)) }

// DiscardChunk reports that a chunk of a tree is missing or does not match its hash. The tree is then no longer complete.
func (s *Store) DiscardChunk(root, hash chunktree.Hash) {
	s.discardRecord(getRecordIndex(hash))
	if retained := s.findTree(root); retained != nil {
		s.markIncomplete(retained)
	}
}

func (s *Store) markIncomplete(damaged *tree) {
	if damaged.isComplete {
		damaged.isComplete = false
		s.config.OnDamage(damaged.root)
	}
}

// markChunk reports whether a chunk is stored, and protects it from the running audit.
func (s *Store) markChunk(hash chunktree.Hash) bool {
	index := getRecordIndex(hash)
	_, found := s.marks[index]
	if found {
		s.marks[index] = s.audit.mark
	}
	return found
}

// readRecord returns nil for a missing record, and deletes a damaged one.
func (s *Store) readRecord(index uint64) []byte {
	if _, found := s.marks[index]; !found {
		return nil
	}
	encoded, isIntact := s.env.Store.Get(chunkStream, index)
	if !isIntact {
		s.discardRecord(index)
		return nil
	}
	return encoded
}

// readContent returns the verified content of a root or page, or nil.
func (s *Store) readContent(hash chunktree.Hash) []byte {
	encoded := s.readRecord(getRecordIndex(hash))
	if encoded == nil {
		return nil
	}
	content, err := chunktree.VerifyChunk(encoded, hash)
	if err != nil {
		s.discardRecord(getRecordIndex(hash))
		return nil
	}
	s.markChunk(hash)
	return content
}

func (s *Store) discardRecord(index uint64) {
	s.env.Logger.Warn("stored chunk is damaged", "index", index)
	s.deleteRecord(index)
	s.damageCount++
	s.scheduleAudit(0) // It finds the trees that list the chunk.
}

func (s *Store) deleteRecord(index uint64) {
	delete(s.marks, index)
	s.env.Store.Delete(chunkStream, index, index+1)
}

func (s *Store) writeChunk(hash chunktree.Hash, encoded []byte) {
	if s.markChunk(hash) {
		return
	}
	s.marks[getRecordIndex(hash)] = s.audit.mark
	s.env.Store.Put(chunkStream, getRecordIndex(hash), encoded)
	s.unsyncedBytes += len(encoded)
	s.syncChunks()
	s.sender.handleArrival(hash)
}

func (s *Store) syncChunks() {
	if s.isSyncing || s.unsyncedBytes < syncBytes {
		return
	}
	byteCount := s.unsyncedBytes
	s.isSyncing = true
	s.env.Store.Sync(func() {
		s.isSyncing, s.unsyncedBytes = false, s.unsyncedBytes-byteCount
		s.syncChunks()
		for _, retained := range s.trees {
			if retained.download != nil {
				retained.download.alarm.FireWithin(0)
			}
		}
	})
}

func (s *Store) handleEnvelope(from ident.Member, envelope *chunkstorepb.Envelope) {
	root, isValid := chunktree.ParseHash(envelope.GetRoot())
	if !isValid {
		return
	}
	switch body := envelope.GetBody().(type) {
	case *chunkstorepb.Envelope_Query:
		answer := &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Answer{Answer: s.sender.describeSource(from.Name, root)}}
		s.sendMessage(from.Name, root, platform.ClassUrgent, answer)
	case *chunkstorepb.Envelope_Request:
		s.sender.handleRequest(from.Name, root, body.Request)
	case *chunkstorepb.Envelope_Cancellation:
		s.sender.removeReceiver(from.Name, root)
	default:
		if retained := s.findTree(root); retained != nil && retained.download != nil {
			retained.download.handleReply(from.Name, envelope)
		}
	}
}

func (s *Store) sendMessage(to string, root chunktree.Hash, class platform.Class, envelope *chunkstorepb.Envelope) {
	envelope.Root = root[:]
	s.env.Network.Send(to, platform.ServiceChunk, class, envelope)
}
