package replog

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// phase is the progress of a Log. It only grows.
type phase uint8

const (
	// phaseFencing waits for a witness quorum to reject older epochs and report the highest manifest.
	phaseFencing phase = iota
	// phaseAdopting waits for a fenced replica of that manifest's last segment, and for its entries.
	phaseAdopting
	// phaseCopying waits until three nodes have fsynced the adopted entries that may be uncommitted.
	phaseCopying
	// phasePublishing waits until the first manifest of this epoch is durable.
	phasePublishing
	phaseOpen
	phaseClosed
)

// Log is the owner's handle of one log in one epoch.
type Log struct {
	session
	content
	service  *Service
	observer Observer

	phase       phase
	isScheduled bool
	isFenced    bool
	// counter is the last one used for a version.
	counter  uint64
	failover failover
	// claim is nil if the Log started with its assignment.
	claim *claim

	// followers has two elements from phasePublishing on. Before that it holds any number of candidates.
	followers []*follower
	// lastForwarder is the follower that chooseForwarder has last preferred, or nil.
	lastForwarder *follower
	// formerFollowers have been replaced in manifests that may not be durable.
	formerFollowers []*follower
	// anticipation is nil unless a follower was replaced whose verdict is imminent.
	anticipation *anticipation
	// hasWrittenFormerFollower means that one may have accepted a write with the version of the latest manifest, or a higher one.
	hasWrittenFormerFollower bool
	// vacancyCount is the number of followers that are missing or broken and for which there is no candidate.
	vacancyCount int
	// segmentVersion is the version of the manifest that opened the last segment.
	segmentVersion manifest.Version
	// holders names the nodes that may store entries and have not been sent a Release.
	holders          []string
	repairStartTime  time.Duration
	isRepairReported bool
	// damageReportDeadline is until when another node counts as having a damaged entry.
	damageReportDeadline time.Duration

	selector  followerSelector
	witnesses *witnessClient
	fetcher   *fetcher
	window    flowcontrol.SendWindow
	disks     diskAdmission
	capacity  capacityState
	load      loadMeter

	confirmations []confirmation
}

func newLog(service *Service, task *controlstate.Task, epoch uint64, observer Observer) *Log {
	l := &Log{
		session: session{
			env:           service.env,
			task:          task.ID,
			epoch:         epoch,
			assignedEpoch: task.Epoch,
			ballot:        epoch,
			outbox:        service.outbox,
			peers:         service.peers,
			detector:      service.detector,
			marks:         service.marks,
		},
		content:  content{local: service.replicas.GetOrCreate(task.ID), firstIndex: 1},
		service:  service,
		observer: observer,
	}
	l.isSalvaging = isSalvage(task)
	l.updatePriority()
	l.alarm = platform.NewAlarm(l.env.Clock, l.scheduleAdvance)
	l.witnesses = newWitnessClient(&l.session, task, service.proposer)
	l.fetcher = &fetcher{session: &l.session, content: &l.content, disk: service.disk, listSources: l.listSources, getSourceHealth: l.getSourceHealth}
	l.disks = diskAdmission{session: &l.session, content: &l.content, local: service.disk, listFollowers: l.listWrittenFollowers}
	l.selector = followerSelector{
		session: &l.session, content: &l.content, disks: &l.disks, witnesses: l.witnesses,
		control: service.control, placement: service.placement, repairs: &service.repairs,
		reviewAlarm: service.reviewAlarm, addFollower: l.addFollower,
		isWithinLargeMessage: func() bool {
			observer, hasTransfers := l.observer.(TransferObserver)
			return hasTransfers && observer.IsWithinLargeMessage()
		},
	}
	return l
}

// Append adds an entry and returns its index. It retains data, which must not be modified afterwards. It is allowed
// from Observer.OnAdopted until the Log is closed, and never refuses: callers pace themselves with HasCapacity.
func (l *Log) Append(data []byte) (index uint64) {
	if !l.isAdopted() || len(data) > MaxEntryBytes {
		panic(fmt.Sprintf("append %d bytes to the log of task %v in phase %s", len(data), l.task, l.formatPhase()))
	}
	l.appendEntry(l.epoch, data)
	l.disks.recordAppend(replica.MeasureEntry(data))
	l.addUncommittedBytes(int64(replica.MeasureEntry(data)))
	l.scheduleAdvance()
	return l.lastIndex
}

// Read passes done the consecutive entries from index max(from, FirstIndex): at least one, and further ones within
// maxBytes. If this node stores the first, done runs before Read returns. Otherwise Read asks other replicas until it
// succeeds or the Log is closed. done gets no entry only if that index exceeds LastIndex.
func (l *Log) Read(from uint64, maxBytes int, done func([]Entry)) {
	if l.phase == phaseClosed {
		return
	}
	if !l.isAdopted() {
		panic(fmt.Sprintf("read the log of task %v in phase %s", l.task, l.formatPhase()))
	}
	from = max(from, l.firstIndex)
	if entries := l.readLocal(from, maxBytes); len(entries) > 0 || from > l.lastIndex {
		done(entries)
		return
	}
	l.fetcher.startRead(from, maxBytes, done)
	l.scheduleAdvance()
}

// Trim deletes the entries before firstIndex on all replicas. They, and whatever makes them obsolete, must be committed.
func (l *Log) Trim(firstIndex uint64) {
	if l.phase == phaseClosed || l.isFenced || firstIndex <= l.firstIndex {
		return
	}
	if firstIndex > l.CommitIndex()+1 {
		panic(fmt.Sprintf("trim the log of task %v: firstIndex %d exceeds commitIndex %d + 1", l.task, firstIndex, l.CommitIndex()))
	}
	l.capacity.isPressured = false
	l.trimEntries(firstIndex)
	l.env.Logger.Debug("log trimmed", "task", l.task, "first_index", firstIndex)
	l.scheduleAdvance()
}

// FirstIndex returns the first index that is not trimmed. It also grows when a trim of an earlier owner is discovered.
func (l *Log) FirstIndex() uint64 { return l.hideBeforeAdoption(l.firstIndex-1) + 1 }

// LastIndex returns the index of the last adopted or appended entry.
func (l *Log) LastIndex() uint64 { return l.hideBeforeAdoption(l.lastIndex) }

// CommitIndex returns the last index that is known to be committed. It is valid from Observer.OnAdopted on.
func (l *Log) CommitIndex() uint64 { return l.hideBeforeAdoption(l.commitIndex) }

// UncommittedBytes returns the size of the appended entries that are not committed.
func (l *Log) UncommittedBytes() int64 { return l.uncommittedBytes }

// RetainedBytes returns the size of the entries that this node stores, which after repair are all untrimmed ones.
func (l *Log) RetainedBytes() int64 { return l.local.ByteCount() }

// HasReplica reports whether the named node is a current replica that stores the entry at index. During a failover, it
// trusts the manifest about a node that has not answered yet.
func (l *Log) HasReplica(node string, index uint64) bool {
	if !l.isAdopted() || index < l.firstIndex {
		return false
	}
	if node == l.env.Self.Name {
		return l.isStoredLocally(index)
	}
	named := l.findFollower(node)
	if l.phase != phaseOpen && (named == nil || !named.hasAnswered) {
		replicas, _ := l.layout.FindSegment(index)
		return slices.ContainsFunc(replicas[:], func(member ident.Member) bool { return member.Name == node })
	}
	return named != nil && l.layout.FindMissing(named.held, index) > index
}

// Close ends this node's use of the log. The entries stay on its replicas. No callback runs afterwards.
func (l *Log) Close() {
	if l.phase == phaseClosed {
		return
	}
	l.phase = phaseClosed
	l.addUncommittedBytes(-l.uncommittedBytes)
	l.alarm.Stop()
	l.fetcher.cancelAll()
	l.service.repairs.remove(l)
	if l.service.logs[l.task] == l {
		delete(l.service.logs, l.task)
	}
}

// EndEpoch treats the log as fenced. Unless another node takes over, this one is assigned a new epoch.
func (l *Log) EndEpoch() { l.markFenced() }

// scheduleAdvance makes advanceProtocol run in this loop iteration.
func (l *Log) scheduleAdvance() {
	if !l.isScheduled && l.phase != phaseClosed {
		l.isScheduled = true
		l.service.scheduled = append(l.service.scheduled, l)
		l.service.flushAlarm.FireWithin(0)
	}
}

// advanceProtocol takes every step that the recorded state allows. The steps that call the observer come first, so that what
// it appends, trims or reads is sent by the same call. The observer may close the Log in any of them.
func (l *Log) advanceProtocol() {
	for _, step := range [...]func(*Log){
		(*Log).restoreTail, (*Log).advanceBallot, (*Log).reportFence, (*Log).advanceClaim, (*Log).advanceFailover,
		(*Log).advanceReservation, (*Log).advanceCommit, (*Log).advanceConfirmations, (*Log).finishFetches, (*Log).reportCapacity,
	} {
		if l.phase != phaseClosed {
			step(l)
		}
	}
	l.isScheduled = false
	if l.phase == phaseClosed {
		return
	}
	if l.layout != nil {
		// A write replaces the bounds of earlier generations, which a salvage needs until it has adopted the log.
		if !precedesGeneration(l.layout, l.epoch) {
			l.maintainFollowers()
			l.advanceRepair()
			l.replicateTail()
		}
		l.fetcher.sendRequests()
	}
	l.witnesses.sendRequests(l.isManifestDeferred())
}

func (l *Log) handleReply(from ident.Member, message *replogpb.Message) {
	l.scheduleAdvance()
	switch body := message.GetBody().(type) {
	case *replogpb.Message_WriteReply:
		l.handleWriteReply(from, body.WriteReply)
	case *replogpb.Message_ReadReply:
		if body.ReadReply.GetIsSuffix() {
			l.storeSuffix(body.ReadReply.GetEntries())
			return
		}
		l.noteTrim(body.ReadReply.GetFirstIndex())
		l.fetcher.handleReply(from.Name, body.ReadReply.GetEntries())
	case *replogpb.Message_FenceReplicaReply:
		l.handleFenceReplicaReply(from, body.FenceReplicaReply)
	case *replogpb.Message_FenceWitnessReply:
		l.peers.noteAnswer(from.Name)
		l.witnesses.handleFenceReply(from, body.FenceWitnessReply)
	case *replogpb.Message_StoreManifestReply:
		l.witnesses.handleStoreReply(from, body.StoreManifestReply)
	case *replogpb.Message_Rejection:
		if !l.witnesses.handleRejection(body.Rejection) {
			l.markFenced()
		}
	}
}

// applyRecord follows a change of the task's record.
func (l *Log) applyRecord() {
	switch record, found := l.service.control.State().Task(l.task); {
	case found && record.Epoch < l.assignedEpoch:
	case !found || record.Epoch > l.assignedEpoch || record.Owner != l.env.Self:
		l.markFenced()
	case l.witnesses.isAssigned:
		l.witnesses.noteCommitted(record.Witnesses.Generation)
		l.scheduleAdvance()
	case !l.isOpenedFor(record) || l.claim != nil && l.claim.isRepeated: // Another epoch moves the subscribers of the earlier claim.
		l.markFenced()
	case !l.isPreparing():
		l.witnesses.confirmAssignment()
		l.scheduleAdvance()
	}
}

func (l *Log) markFenced() {
	l.isFenced = true
	// The alarm also works from within a callback of this Log, where schedule has no effect.
	l.alarm.Reset(0)
	l.scheduleAdvance()
}

func (l *Log) reportFence() {
	if !l.isFenced {
		return
	}
	isPassedEarly := l.isPassedEarly()
	l.Close()
	if l.isPreparing() {
		l.reportClaim()
		l.repeatRejectedClaim()
		return
	}
	l.service.renewer.renewIfUnreplaced(l.task, l.assignedEpoch, isPassedEarly)
	l.observer.OnFenced()
}

// noteTrim takes a first index that a replica reports. One above this owner's comes from an earlier owner, which had
// committed the entries before it.
func (l *Log) noteTrim(firstIndex uint64) {
	if l.isAdopted() && firstIndex <= l.failover.adoptedIndex+1 {
		l.raiseBounds(firstIndex, 0)
	}
}

func (l *Log) nextVersion() manifest.Version {
	l.counter++
	return manifest.Version{Epoch: l.ballot, Counter: l.counter}
}

func (l *Log) isAdopted() bool { return l.phase >= phaseCopying && l.phase != phaseClosed }

func (l *Log) hideBeforeAdoption(index uint64) uint64 {
	if l.phase < phaseCopying {
		return 0
	}
	return index
}
