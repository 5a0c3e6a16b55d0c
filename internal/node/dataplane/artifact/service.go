// Package artifact distributes the files of stages. An artifact is a chunk tree, whose chunks package chunkstore stores and
// transfers (tree.go, upload.go), or one compressed archive that is named by its SHA-256 (blob.go, download.go). Only the latter
// exists before protocol version 4.
//
// An artifact that a pipeline references is stored on three holders, which every node computes from its view, and on the
// owners and standbys of the tasks that run it. Each node with a copy offers it to the holders (replication.go). A node
// that lacks a copy downloads it, and a node that no longer needs one deletes it (collect.go).
package artifact

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/node/dataplane/chunkstore"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// reconcileDelay combines changes of the view, and keeps their processing off the failover path.
const reconcileDelay = 200 * time.Millisecond

// Control is the part of the control plane that the service uses.
type Control interface {
	State() *controlstate.State
	Watch(watcher func(controlstate.Change))
	IsConnected() bool
}

// Service is the artifact state machine of one node.
type Service struct {
	env     platform.Env
	control Control
	// ListNodeStages returns the code that the per-node tasks of this node need.
	ListNodeStages func() []*furrowv1.StageSpec

	copies       map[string]*localCopy
	downloads    map[string]*download
	replications map[string]*replication
	// suspendedDownloads have lost all sources. The next attempt continues from their chunks.
	suspendedDownloads map[string]*download

	chunks *chunkstore.Store
	// partials holds the trees that are not in copies, with or without a running download.
	partials      map[string]*localCopy
	treeDownloads map[string]*treeDownload
	failures      map[string]failure
	uploads       map[string]*upload
	// requestedReplications are not in replications.
	requestedReplications []*replication

	// references maps each referenced hash to the pipeline with the lowest name that references it.
	references map[string]reference
	// isNeeded holds the hashes of the tasks of which this node is the owner or the standby.
	isNeeded        map[string]bool
	hasNewPipelines bool
	reconcileAlarm  *platform.Alarm
	collectAlarm    *platform.Alarm
}

type reference struct {
	id   ident.PipelineID
	name string
}

// New loads the stored artifacts and starts the service.
func New(env platform.Env, control Control) *Service {
	s := &Service{
		env: env, control: control, copies: map[string]*localCopy{}, downloads: map[string]*download{}, replications: map[string]*replication{},
		suspendedDownloads: map[string]*download{}, partials: map[string]*localCopy{}, treeDownloads: map[string]*treeDownload{},
		failures: map[string]failure{}, uploads: map[string]*upload{}, ListNodeStages: func() []*furrowv1.StageSpec { return nil },
	}
	s.chunks = chunkstore.New(env, chunkstore.Config{
		ListPeers: s.listTreePeers, HasCapacity: func(byteCount int64) bool { return hasCapacity(env.Store, byteCount) }, OnDamage: s.repairTree,
	})
	s.reconcileAlarm = platform.NewAlarm(env.Clock, s.reconcileArtifacts)
	s.collectAlarm = platform.NewAlarm(env.Clock, s.collectCopies)
	for _, loaded := range loadCopies(env.Store) {
		if root, isTree := chunktree.ParseID(loaded.hash); isTree {
			s.chunks.Retain(root, loaded.sizeBytes, !loaded.isPartial)
		}
		if loaded.isPartial {
			s.partials[loaded.hash] = loaded
		} else {
			s.copies[loaded.hash] = loaded
		}
		s.collectAlarm.FireWithin(collectionInterval)
	}
	platform.HandleMessages(env, platform.ServiceArtifact, s.handleEnvelope)
	env.Store.WatchDamage(platform.SpaceArtifact, s.replaceDamagedCopy)
	control.Watch(s.handleChange)
	return s
}

func (s *Service) scaleInterval(base time.Duration) time.Duration {
	return s.env.Network.TimeScale().ScaleInterval(base)
}

func (s *Service) addCopy(complete blob) {
	s.copies[complete.hash] = &localCopy{blob: complete}
	s.copies[complete.hash].writeManifest()
	s.env.Logger.Info("artifact stored", "hash", complete.hash, "bytes", complete.sizeBytes)
	s.collectAlarm.FireWithin(collectionInterval)
	s.reconcileAlarm.FireWithin(reconcileDelay)
}

// Upload stores the compressed archive content, whose SHA-256 the caller has computed as hash, and then acts as Replicate.
func (s *Service) Upload(hash string, content []byte, done func(error)) {
	s.Replicate(hash, done)
	if current := s.downloads[hash]; current != nil {
		current.provideContent(content)
	}
}

// Replicate calls done when three nodes have fsynced the compressed archive and restarted its RetentionPeriod.
func (s *Service) Replicate(hash string, done func(error)) {
	s.Fetch(hash, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.getReplication(hash).restart(done)
	})
}

// Fetch calls done, possibly at once, when this node has the artifact, unless cancel is called first. The errors are
// DATA_UNAVAILABLE if no reachable node has it, and BACKPRESSURE if the disk is full. hash must be valid in a StageSpec.
func (s *Service) Fetch(hash string, done func(error)) (cancel func()) {
	if existing := s.copies[hash]; existing != nil {
		existing.setUnusedCount(0)
		done(nil)
		return func() {}
	}
	if root, isTree := chunktree.ParseID(hash); isTree {
		return s.fetchTree(root, done)
	}
	current, isCanceled := s.getDownload(hash), false
	current.waiters = append(current.waiters, func(err error) {
		if !isCanceled {
			done(err)
		}
	})
	return func() { isCanceled = true }
}

// ReadChunk returns a part of a compressed archive, which the caller must not modify. Indexes count from 1. It returns nil
// after the last chunk, or if this node has no copy.
func (s *Service) ReadChunk(hash string, index uint64) []byte {
	if existing := s.copies[hash]; existing != nil {
		return existing.readChunk(index)
	}
	return nil
}

func (s *Service) handleChange(change controlstate.Change) {
	s.hasNewPipelines = s.hasNewPipelines || len(change.Pipelines) > 0 || slices.ContainsFunc(change.Tasks, s.hasRetiredCode)
	if len(s.references) > 0 || slices.ContainsFunc(change.Pipelines, s.hasArtifacts) {
		s.reconcileAlarm.FireWithin(reconcileDelay)
	}
}

func (s *Service) hasArtifacts(id ident.PipelineID) bool {
	pipeline, found := s.control.State().Pipeline(id)
	return found && len(listReferencedHashes(s.control.State(), pipeline)) > 0
}

// hasRetiredCode reports whether a change of the task's record can end a reference.
func (s *Service) hasRetiredCode(id ident.TaskID) bool {
	pipeline, found := s.control.State().Pipeline(id.Pipeline())
	return found && len(pipeline.RetiredCode) > 0
}

// reconcileArtifacts starts the downloads and offers that the view calls for.
func (s *Service) reconcileArtifacts() {
	state := s.control.State()
	if s.hasNewPipelines {
		s.hasNewPipelines, s.references = false, map[string]reference{}
		for _, pipeline := range state.Pipelines() {
			for _, hash := range listReferencedHashes(state, pipeline) {
				if known, found := s.references[hash]; !found || pipeline.Spec.GetName() < known.name {
					s.references[hash] = reference{id: pipeline.ID, name: pipeline.Spec.GetName()}
				}
			}
		}
	}
	s.isNeeded = map[string]bool{}
	for _, task := range slices.Concat(state.TasksOwnedBy(s.env.Self.Name), state.TasksWithEitherStandby(s.env.Self.Name)) {
		for _, hash := range listTaskHashes(state, task, s.env.Self.Name) {
			s.isNeeded[hash] = true
		}
	}
	for _, stage := range s.ListNodeStages() {
		for _, entry := range s.selectOwnArtifacts(stage) {
			s.isNeeded[entry.GetHash()] = true
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(s.references)) {
		if root, isTree := chunktree.ParseID(hash); s.copies[hash] != nil {
			s.getReplication(hash).scheduleOffers()
		} else if isTree {
			s.prefetchTree(root)
		} else if s.isNeeded[hash] {
			s.getDownload(hash)
		}
	}
}

func (s *Service) handleEnvelope(from ident.Member, envelope *artifactpb.Envelope) {
	hash := envelope.GetHash()
	if root, isTree := chunktree.ParseID(hash); isTree {
		s.handleTreeEnvelope(from, root, envelope)
		return
	} else if !hashPattern.MatchString(hash) {
		return
	}
	switch body := envelope.GetBody().(type) {
	case *artifactpb.Envelope_Query:
		if existing := s.copies[hash]; existing != nil {
			s.sendMessage(from.Name, &artifactpb.Envelope{Hash: hash, Body: &artifactpb.Envelope_AvailableBytes{AvailableBytes: existing.sizeBytes}})
		}
	case *artifactpb.Envelope_AvailableBytes:
		if current := s.downloads[hash]; current != nil && isValidSize(body.AvailableBytes) {
			current.considerSource(from.Name, body.AvailableBytes)
		}
	case *artifactpb.Envelope_OfferedBytes:
		if isValidSize(body.OfferedBytes) {
			s.handleOffer(from.Name, hash, body.OfferedBytes)
		}
	case *artifactpb.Envelope_Status:
		if current := s.replications[hash]; current != nil {
			current.handleStatus(from, envelope)
		}
	case *artifactpb.Envelope_ChunkRequest:
		s.sendChunk(from.Name, hash, body.ChunkRequest)
	case *artifactpb.Envelope_Chunk:
		if current := s.downloads[hash]; current != nil && current.source == from.Name {
			current.storeChunk(body.Chunk.GetIndex(), body.Chunk.GetData())
		}
	}
}

func (s *Service) handleOffer(from, hash string, sizeBytes int64) {
	reply := func(status artifactpb.Status) {
		s.sendMessage(from, &artifactpb.Envelope{Hash: hash, Body: &artifactpb.Envelope_Status{Status: status}})
	}
	if existing := s.copies[hash]; existing != nil {
		existing.setUnusedCount(0)
		s.env.Store.Sync(func() { reply(artifactpb.Status_STATUS_STORED) })
		return
	}
	s.getDownload(hash).considerSource(from, sizeBytes)
	if s.downloads[hash] == nil {
		reply(artifactpb.Status_STATUS_DISK_FULL)
	} else {
		reply(artifactpb.Status_STATUS_DOWNLOADING)
	}
}

func (s *Service) sendChunk(to, hash string, index uint64) {
	if s.env.Network.QueuedBytes(to) > maxQueuedBytes {
		return
	}
	if data := s.ReadChunk(hash, index); data != nil {
		body := &artifactpb.Envelope_Chunk{Chunk: &artifactpb.Chunk{Index: index, Data: data}}
		s.env.Network.Send(to, platform.ServiceArtifact, platform.ClassBulk, &artifactpb.Envelope{Hash: hash, Body: body})
	}
}

// sendMessage lets the requests of a download overtake the writes of logs, which can take longer than responseTimeout on a slow
// link. Offers are too frequent for that.
func (s *Service) sendMessage(to string, envelope *artifactpb.Envelope) {
	class := platform.ClassUrgent
	switch envelope.Body.(type) {
	case *artifactpb.Envelope_OfferedBytes, *artifactpb.Envelope_Status:
		class = platform.ClassData
	}
	s.env.Network.Send(to, platform.ServiceArtifact, class, envelope)
}

func isValidSize(sizeBytes int64) bool { return sizeBytes > 0 && sizeBytes <= archive.MaxBytes }
