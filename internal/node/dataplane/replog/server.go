package replog

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/node/dataplane/replog/witness"
	"furrow.example/furrow/internal/platform"
)

// server answers the requests of owners to this node's replicas and witnesses. It drops malformed requests.
type server struct {
	// recentReads holds the latest requests for entries, oldest first.
	recentReads      []servedRead
	recovery         flowcontrol.RecoveryBudget
	downlink         flowcontrol.RecoveryWindow
	followedBacklogs flowcontrol.BacklogShares

	env       platform.Env
	state     *controlstate.State
	outbox    *outbox
	replicas  *replica.Store
	disk      *localDisk
	witnesses *witness.Store
	collector *collector
	marks     DiskMarks
	pacer     syncPacer
}

// request identifies the owner that sent a message.
type request struct {
	from  string
	task  ident.TaskID
	epoch uint64
}

// resolveBallot returns the value of a ballot field.
func (r request) resolveBallot(encoded uint64) uint64 { return cmp.Or(encoded, r.epoch) }

// serveRequest handles message and returns true, if it is a request of an owner or a claimant.
func (s *server) serveRequest(from string, message *replogpb.Message) (isRequest bool) {
	origin := request{from: from, task: ident.TaskID(message.GetTask()), epoch: message.GetEpoch()}
	switch body := message.GetBody().(type) {
	case *replogpb.Message_Write:
		origin.from = cmp.Or(body.Write.GetOwner(), from)
		s.serveWrite(origin, body.Write)
	case *replogpb.Message_Read:
		s.serveRead(origin, body.Read)
	case *replogpb.Message_FenceReplica:
		s.serveFenceReplica(origin, body.FenceReplica)
	case *replogpb.Message_FenceWitness:
		s.serveFenceWitness(origin, body.FenceWitness)
	case *replogpb.Message_StoreManifest:
		s.serveStoreManifest(origin, body.StoreManifest)
	case *replogpb.Message_Release:
		if stored, found := s.replicas.Find(origin.task); found {
			stored.Release(manifest.Version{Epoch: origin.resolveBallot(body.Release.GetBallot()), Counter: body.Release.GetCounter()})
		}
	case *replogpb.Message_Probe:
		s.serveProbe(origin, body.Probe.GetReservation())
	default:
		return false
	}
	return true
}

func (s *server) serveWrite(origin request, write *replogpb.Write) {
	extent, byteCount, isValid := measureEntries(write.GetEntries())
	if !isValid || extent.Epoch > origin.epoch || !manifest.AreValidBounds(write.GetFirstIndex(), write.GetCommitIndex()) {
		return
	}
	if write.GetIncarnation() != s.env.Self.Incarnation {
		// This disk may have lost entries and its fence epoch since it joined the replica set. The reply shows the
		// owner the new incarnation.
		s.serveProbe(origin, nil)
		return
	}
	if s.rejectIfDeleted(origin) {
		return
	}
	target := s.replicas.GetOrCreate(origin.task)
	if target.IsFenced(origin.epoch) {
		s.sendRejection(origin, &replogpb.Rejection{})
		return
	}
	if !write.IsPreparation {
		target.Fence(origin.epoch)
	}
	if write.ReplacesEarlierBounds && target.HasEarlierBounds(origin.epoch) {
		target.ReplaceEarlierBounds(origin.epoch, write.FirstIndex, write.CommitIndex)
	}
	target.Accept(manifest.Version{Epoch: origin.resolveBallot(write.Ballot), Counter: write.Counter})

	s.followedBacklogs.SetWeight(origin.task, int64(write.BacklogWeight), s.env.Clock.Now())
	if write.ForwardTo != nil {
		s.forwardWrite(origin, write)
	}
	if sent, isValid := manifest.Decode(write.Manifest); isValid && sent.WriterEpoch() == origin.epoch {
		target.NoteManifest(sent)
	}
	target.NoteCommit(origin.epoch, write.CommitIndex)
	target.Trim(write.FirstIndex)
	class := platform.Class(write.Class)
	reply := &replogpb.WriteReply{Counter: write.Counter}
	reply.IsRefused = byteCount > 0 && !admitsBytes(s.disk.measureFor(origin.task), class, target.ByteCount(), byteCount, 0)
	if !reply.IsRefused {
		storeEntries(target, write.Entries)
	}
	if class == platform.ClassBulk {
		reply.StoredBytes, reply.RepairWindowBytes = target.ByteCount(), uint32(s.recordCopy(origin.task, write.IsMove, byteCount))
	} else if !reply.IsRefused {
		s.disk.recordWrite(origin.task, byteCount)
	}

	reply.Holdings = target.Holdings().Encode()
	if known, _ := target.KnownManifest(); known != nil && known.WriterEpoch() == origin.epoch {
		reply.ManifestCounter = known.Version.Counter
	}
	if class != platform.ClassUrgent {
		class = platform.ClassData
	}
	s.pacer.recordBytes(int64(byteCount))
	message := &replogpb.Message{Body: &replogpb.Message_WriteReply{WriteReply: reply}}
	s.replyAfterDelayedSync(origin, class, s.pacer.chooseFollowerDelay(origin.from, s.state.GetPriority(origin.task.Pipeline()), write), message)
}

// serveRead ignores the fence epoch: the request names immutable content.
func (s *server) serveRead(origin request, read *replogpb.Read) {
	extent := manifest.Extent{Epoch: read.GetEntryEpoch(), First: read.GetFirstIndex(), Last: read.GetLastIndex()}
	class := platform.ClassData
	if read.GetIsBulk() {
		class = platform.ClassBulk
	}
	if read.GetIsSuffix() {
		s.serveSuffix(origin, read)
		return
	}
	if !extent.IsValid() || isQueueFull(s.env, origin.from, class) || s.isReplyQueued(servedRead{origin, extent, class}) {
		return
	}
	reply := &replogpb.ReadReply{Entries: &replogpb.Entries{Epoch: extent.Epoch, FirstIndex: extent.First}}
	if source, found := s.replicas.Find(origin.task); found {
		if !source.HasEarlierBounds(origin.epoch) {
			reply.FirstIndex = source.Holdings().FirstIndex
		}
		reply.Entries.Data = source.Read(extent, int(min(read.MaxBytes, maxFetchBytes)))
	}
	s.sendReply(origin, class, &replogpb.Message{Body: &replogpb.Message_ReadReply{ReadReply: reply}})
}

// maxRecentReadCount exceeds the number of logs that one node's failure makes its successors read from this one.
const maxRecentReadCount = 32

type servedRead struct {
	origin request
	extent manifest.Extent
	class  platform.Class
}

// isReplyQueued records read, and reports whether it repeats one whose reply may still wait for a slow link.
func (s *server) isReplyQueued(read servedRead) bool {
	if slices.Contains(s.recentReads, read) {
		return s.env.Network.QueuedBytes(read.origin.from) > maxRepairWriteBytes
	}
	s.recentReads = append(s.recentReads[max(0, len(s.recentReads)+1-maxRecentReadCount):], read)
	return false
}

// serveFenceReplica does not wait for an fsync. Only a restart can lose the fence epoch, and a restarted replica
// accepts no write for its earlier replica sets.
func (s *server) serveFenceReplica(origin request, request *replogpb.FenceReplica) {
	if s.rejectIfDeleted(origin) {
		return
	}
	target := s.replicas.GetOrCreate(origin.task)
	if !target.Fence(origin.epoch) {
		s.sendRejection(origin, &replogpb.Rejection{})
		return
	}
	target.ReplaceEarlierBounds(min(request.GetWriterEpoch(), origin.epoch), 1, 0)
	holdings := target.ReportToFailover(origin.epoch)
	holdings.LacksHistory = target.LacksHistory(request.GetWriterEpoch(), origin.epoch)
	reply := &replogpb.Message_FenceReplicaReply{FenceReplicaReply: holdings.Encode()}
	s.sendReply(origin, platform.ClassUrgent, &replogpb.Message{Body: reply})
}

func (s *server) serveFenceWitness(origin request, request *replogpb.FenceWitness) {
	if s.rejectIfDeleted(origin) {
		return
	}
	ballot := origin.resolveBallot(request.GetBallot())
	stored, fence, isAccepted := s.witnesses.Fence(origin.task, ballot, request.GetClaimant())
	if !isAccepted {
		s.sendRejection(origin, &replogpb.Rejection{Ballot: ballot, WitnessFence: fence})
		return
	}
	if local, found := s.replicas.Find(origin.task); found && request.GetIsSalvage() {
		if recorded := local.GetRecordedManifest(); manifest.DecodeVersion(recorded.GetVersion()).IsAfter(manifest.DecodeVersion(stored.GetVersion())) {
			stored = recorded
		}
	}
	reply := &replogpb.Message_FenceWitnessReply{FenceWitnessReply: &replogpb.FenceWitnessReply{Ballot: request.GetBallot(), Manifest: stored}}
	s.replyAfterSync(origin, platform.ClassUrgent, &replogpb.Message{Body: reply})
}

func (s *server) serveStoreManifest(origin request, store *replogpb.StoreManifest) {
	written, isValid := manifest.Decode(store.GetManifest())
	ballot := origin.resolveBallot(store.GetBallot())
	isValid = isValid && written.Version.Epoch <= ballot && store.SizeVT() <= MaxEntryBytes
	if !isValid || s.rejectIfDeleted(origin) {
		return
	}
	if fence := s.witnesses.Put(origin.task, ballot, store.Generation, written); fence > ballot {
		s.sendRejection(origin, &replogpb.Rejection{Ballot: ballot, WitnessFence: fence})
		return
	}
	reply := &replogpb.Message_StoreManifestReply{
		StoreManifestReply: &replogpb.StoreManifestReply{Generation: store.Generation, Version: written.Version.Encode()},
	}
	s.replyAfterSync(origin, platform.ClassUrgent, &replogpb.Message{Body: reply})
}

func (s *server) serveProbe(origin request, reservation *replogpb.Reservation) {
	isRefused := reservation != nil && !s.disk.reserveSpace(origin.task, origin.epoch, reservation)
	reply := &replogpb.Message_ProbeReply{ProbeReply: &replogpb.ProbeReply{ReservationId: reservation.GetId(), IsRefused: isRefused}}
	s.replyAfterSync(origin, platform.ClassUrgent, &replogpb.Message{Body: reply})
}

// rejectIfDeleted takes the place of the fence epochs that were deleted with a pipeline. Like those, it stops no owner of
// a later cluster generation.
func (s *server) rejectIfDeleted(origin request) (isRejected bool) {
	isRejected = s.collector.isDeleted(origin.task) && controlstate.GenerationOf(origin.epoch) <= s.collector.generation
	if isRejected {
		s.sendRejection(origin, &replogpb.Rejection{})
	}
	return isRejected
}

func (s *server) sendRejection(origin request, rejection *replogpb.Rejection) {
	s.sendReply(origin, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_Rejection{Rejection: rejection}})
}

func (s *server) replyAfterSync(origin request, class platform.Class, reply *replogpb.Message) {
	s.replyAfterDelayedSync(origin, class, 0, reply)
}

func (s *server) replyAfterDelayedSync(origin request, class platform.Class, maxDelay time.Duration, reply *replogpb.Message) {
	s.marks.NoteWrite()
	s.env.Store.SyncWithin(maxDelay, func() { s.sendReply(origin, class, reply) })
}

func (s *server) sendReply(origin request, class platform.Class, reply *replogpb.Message) {
	reply.Task, reply.Epoch = uint64(origin.task), origin.epoch
	s.outbox.queueMessage(origin.from, class, reply)
}

// measureEntries returns the extent and the size of entries. No entries are valid and have the zero extent.
func measureEntries(entries *replogpb.Entries) (extent manifest.Extent, byteCount int, isValid bool) {
	if len(entries.GetData()) == 0 {
		return manifest.Extent{}, 0, true
	}
	for _, data := range entries.Data {
		if len(data) > MaxEntryBytes {
			return manifest.Extent{}, 0, false
		}
		byteCount += replica.MeasureEntry(data)
	}
	extent = manifest.Extent{Epoch: entries.Epoch, First: entries.FirstIndex, Last: entries.FirstIndex + uint64(len(entries.Data)) - 1}
	return extent, byteCount, extent.IsValid()
}

func storeEntries(target *replica.Replica, entries *replogpb.Entries) {
	for offset, data := range entries.GetData() {
		target.Put(entries.Epoch, entries.FirstIndex+uint64(offset), data)
	}
}
