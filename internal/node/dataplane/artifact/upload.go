package artifact

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/chunkstore"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// These durations are those at the base time scale. A poll without news returns after pollTimeout, and an upload ends
	// after uploadTimeout without a call.
	pollTimeout   = 500 * time.Millisecond
	uploadTimeout = 8 * time.Second
	// An upload waits for nodes other than its holders only as long as the whole tree takes at minPrefetchBytesPerSecond,
	// plus uploadTimeout.
	minPrefetchBytesPerSecond = 128 << 10
	// From minRedirectBytes, relaying an upload costs more than the client's handshake with another node.
	minRedirectBytes = 4 << 20
)

// Size is the space that an artifact takes on a node.
type Size struct {
	// StoredBytes is an estimate. UnpackedBytes is a lower bound for a compressed archive.
	StoredBytes, UnpackedBytes int64
}

// CountDiskBytes returns the part of a node's disk limit that the artifact needs while a task runs it. The store fills only
// three quarters of its files, and unpacking leaves a quarter of that to the logs.
func (s Size) CountDiskBytes() int64 { return s.UnpackedBytes + s.StoredBytes*16/9 }

// ReplicateForPipeline calls done when three nodes have fsynced an artifact of the named pipeline, and restarted its
// RetentionPeriod. This node downloads no tree for that. cancel may be nil.
func (s *Service) ReplicateForPipeline(hash, pipelineName string, done func(Size, error)) (cancel func()) {
	if !chunktree.IsID(hash) {
		s.Replicate(hash, func(err error) {
			var size Size
			if existing := s.copies[hash]; existing != nil {
				size = Size{existing.sizeBytes, existing.sizeBytes}
			}
			done(size, err)
		})
		return nil
	}
	r := s.requestReplication(hash, pipelineName, 0)
	r.restart(func(err error) {
		var size Size
		for _, holder := range r.holders {
			answer := r.peers[holder].answer
			size = Size{max(size.StoredBytes, answer.GetStoredBytes()), max(size.UnpackedBytes, answer.GetUnpackedBytes())}
		}
		r.close()
		done(size, err)
	})
	return r.close
}

func (s *Service) requestReplication(hash, pipelineName string, sizeBytes int64) *replication {
	r := s.newReplication(hash, sizeBytes)
	r.isRequested, r.pipelineName = true, pipelineName
	s.requestedReplications = append(s.requestedReplications, r)
	return r
}

// close ends a requested replication, without a call of its waiters.
func (r *replication) close() {
	r.alarm.Stop()
	r.waiters = nil
	r.service.requestedReplications = slices.DeleteFunc(r.service.requestedReplications, func(other *replication) bool { return other == r })
}

// upload is a tree that clients of this node supply to its holders, and to the nodes that will need it after an update.
type upload struct {
	service     *Service
	feed        *chunkstore.Feed
	replication *replication
	// alarm answers all polls. expiry ends the upload.
	alarm, expiry *platform.Alarm
	polls         []poll
	// isStored or err is set when the holders have answered. Until prefetchDeadline, the upload also waits for the others.
	isStored         bool
	err              error
	prefetchDeadline time.Duration
}

type poll struct {
	cursor uint64
	done   func(*furrowv1.PollUploadResponse, error)
}

// PollUpload implements the procedure of that name. The hash of request must name a tree.
func (s *Service) PollUpload(request *furrowv1.PollUploadRequest, done func(*furrowv1.PollUploadResponse, error)) {
	u, cursor := s.uploads[request.GetHash()], request.GetCursor()
	if u == nil {
		if address := s.findRedirect(request); address != "" {
			done(&furrowv1.PollUploadResponse{HolderAddress: address}, nil)
			return
		}
		u, cursor = s.openUpload(request), 0
	}
	if cursor == 0 {
		u.restartReplication(request)
	}
	u.polls = append(u.polls, poll{cursor, done})
	u.expiry.Reset(s.scaleInterval(uploadTimeout))
	if hashes, _ := u.feed.ListRequests(cursor); len(hashes) > 0 || u.hasEnded() {
		u.alarm.FireWithin(0)
	} else {
		u.alarm.FireWithin(s.scaleInterval(pollTimeout))
	}
}

// findRedirect returns the API address of the nearest holder, if the client should rather upload there. That saves one transfer.
func (s *Service) findRedirect(request *furrowv1.PollUploadRequest) (address string) {
	if !request.GetAllowsRedirect() || request.GetCursor() != 0 || request.GetStoredBytes() < minRedirectBytes {
		return ""
	}
	holders := s.ListHolders(request.GetHash(), request.GetPipeline(), request.GetStoredBytes())
	if len(holders) == 0 || slices.Contains(holders, s.env.Self.Name) || slices.Contains(s.listPrefetchers(request), s.env.Self) {
		return ""
	}
	nearest, _ := s.control.State().Node(slices.MinFunc(holders, func(a, b string) int { return cmp.Compare(s.measureDistance(a), s.measureDistance(b)) }))
	return nearest.APIAddress
}

// SupplyChunk passes on a chunk that PollUpload has requested. The caller has verified that encoded has this hash.
func (s *Service) SupplyChunk(uploadHash string, hash chunktree.Hash, encoded []byte) {
	if u := s.uploads[uploadHash]; u != nil {
		u.expiry.Reset(s.scaleInterval(uploadTimeout))
		u.feed.SupplyChunk(hash, encoded)
	}
}

func (s *Service) openUpload(request *furrowv1.PollUploadRequest) *upload {
	root, _ := chunktree.ParseID(request.GetHash())
	u := &upload{service: s, replication: s.requestReplication(request.GetHash(), request.GetPipeline(), request.GetStoredBytes())}
	u.alarm, u.expiry = platform.NewAlarm(s.env.Clock, u.answerPolls), platform.NewAlarm(s.env.Clock, u.close)
	u.feed = s.chunks.OpenFeed(root, request.GetStoredBytes(), func() { u.alarm.FireWithin(0) })
	s.uploads[request.GetHash()] = u
	return u
}

func (u *upload) restartReplication(request *furrowv1.PollUploadRequest) {
	s, r := u.service, u.replication
	u.isStored, u.err = false, nil
	u.prefetchDeadline = s.env.Clock.Now() + s.scaleInterval(uploadTimeout) + time.Duration(r.sizeBytes/minPrefetchBytesPerSecond)*time.Second
	r.pipelineName, r.prefetchers, r.waiters = request.GetPipeline(), s.listPrefetchers(request), nil
	r.restart(func(err error) {
		u.isStored, u.err = err == nil, err
		u.alarm.FireWithin(0)
	})
}

// listPrefetchers returns the owners and standbys of the stages that will use the artifact of request.
func (s *Service) listPrefetchers(request *furrowv1.PollUploadRequest) (members []ident.Member) {
	state := s.control.State()
	pipeline, found := state.PipelineByName(request.GetPipeline())
	if !found {
		return nil
	}
	for _, node := range listTaskNodes(state, pipeline.ID, func(task *controlstate.Task, name string) bool {
		return slices.ContainsFunc(request.GetUses(), func(use *furrowv1.ArtifactUse) bool {
			return use.GetStage() == pipeline.GetTaskStage(task.ID).GetName() && (use.GetArch() == "" || use.GetArch() == getArchitecture(state, name))
		})
	}) {
		members = append(members, node.Member)
	}
	return members
}

func (u *upload) listPendingRecipients() []ident.Member {
	if u.isStored && u.service.env.Clock.Now() >= u.prefetchDeadline {
		return nil
	}
	return slices.DeleteFunc(u.replication.listRecipients(), func(member ident.Member) bool {
		return !u.replication.isUnconfirmed(member) || !u.service.control.State().IsLive(member)
	})
}

func (u *upload) hasEnded() bool {
	return u.err != nil || u.isStored && len(u.listPendingRecipients()) == 0
}

func (u *upload) answerPolls() {
	polls, pending := u.polls, u.listPendingRecipients()
	missingBytes := new(int64)
	for _, member := range pending {
		answer := u.replication.peers[member].answer
		if answer == nil || answer.MissingBytes == nil {
			missingBytes = nil
			break
		}
		*missingBytes = max(*missingBytes, answer.GetMissingBytes())
	}
	u.polls = nil
	for _, answered := range polls {
		response := &furrowv1.PollUploadResponse{IsStored: u.isStored, PendingNodes: listNames(pending), MissingBytes: missingBytes}
		var hashes []chunktree.Hash
		hashes, response.Cursor = u.feed.ListRequests(answered.cursor)
		for _, hash := range hashes {
			response.RequestedHashes = append(response.RequestedHashes, hash[:])
		}
		answered.done(response, u.err)
	}
	if len(polls) > 0 && u.hasEnded() {
		u.close()
	}
}

// close requires that no poll waits, which holds at the expiry too.
func (u *upload) close() {
	u.alarm.Stop()
	u.expiry.Stop()
	u.replication.close()
	u.feed.Close()
	delete(u.service.uploads, u.replication.hash)
}
