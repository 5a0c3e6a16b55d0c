package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// ticksPerRank is the time that one replica gets for its takeover before the next one tries.
const ticksPerRank = 3

// ownerWatcher replaces the voters' verdicts while this node has no path to their majority. Once per follower timeout, it
// polls the owner of each idle or stalled log that this node is a replica of. If that owner stays silent while most of
// the log's witnesses answer, it claims the log, and takes over one tick later. It also has the logs of this node poll
// their followers.
type ownerWatcher struct {
	service *Service
	watches map[ident.TaskID]*ownerWatch
	// previousTickTime is when the probes were sent whose answers the running tick counts.
	previousTickTime, tickTime time.Duration
}

// ownerWatch is what a replica has heard of the owner that creates entries in writerEpoch.
type ownerWatch struct {
	writerEpoch, commitIndex uint64
	isPolled                 bool
	silentTickCount          int
	// replacesLogOnlyOwner means that this node can run the task and that owner cannot, so its activity does not count.
	replacesLogOnlyOwner bool
}

func startOwnerWatcher(service *Service) *ownerWatcher {
	w := &ownerWatcher{service: service, watches: map[ident.TaskID]*ownerWatch{}}
	w.handleTick()
	return w
}

func (w *ownerWatcher) handleTick() {
	s := w.service
	s.env.Clock.AfterFunc(s.detector.FollowerTimeout(), w.handleTick)
	w.previousTickTime, w.tickTime = w.tickTime, s.env.Clock.Now()
	if !s.control.IsConnected() {
		for _, log := range s.listLogs() {
			log.pollIdleFollowers()
		}
	}
	if !s.control.IsMember() || s.control.IsConnected() {
		clear(w.watches)
		return
	}
	for _, id := range s.replicas.ListTasks() {
		record, found := s.control.State().Task(id)
		known, commitIndex := s.replicas.GetOrCreate(id).KnownManifest()
		if log := s.logs[id]; !found || !record.HasClaims || known == nil || log != nil && !log.isPreparing() {
			delete(w.watches, id)
			continue
		}
		watch := w.watches[id]
		if watch == nil || watch.writerEpoch != known.WriterEpoch() || watch.commitIndex != commitIndex && !watch.replacesLogOnlyOwner {
			w.watches[id] = &ownerWatch{writerEpoch: known.WriterEpoch(), commitIndex: commitIndex}
		} else if rank := rankCandidate(record, known.LastSegment().Replicas, s.env.Self); rank >= 0 {
			w.checkOwner(watch, record, known.LastSegment().Replicas[0].Name, rank)
		}
	}
}

// rankCandidate orders the standby, then the other followers, then an owner that has ended. It returns -1 for any other node.
func rankCandidate(record *controlstate.Task, replicas manifest.ReplicaSet, candidate ident.Member) int {
	if replicas[2].Name == record.Standby {
		return slices.Index([]ident.Member{replicas[2], replicas[1], replicas[0]}, candidate)
	}
	return slices.Index([]ident.Member{replicas[1], replicas[2], replicas[0]}, candidate)
}

func (w *ownerWatcher) checkOwner(watch *ownerWatch, record *controlstate.Task, owner string, rank int) {
	s := w.service
	poll := &replogpb.Message_OwnerPoll{OwnerPoll: &replogpb.OwnerPoll{}}
	s.outbox.queueMessage(owner, platform.ClassUrgent, &replogpb.Message{Task: uint64(record.ID), Body: poll})
	if !watch.isPolled {
		watch.isPolled = true
		return
	}
	for _, member := range record.Witnesses.Members {
		s.peers.sendProbe(member.Name)
	}
	if !s.peers.hearsMajority(record.Witnesses.Members, w.tickTime-w.previousTickTime) {
		watch.silentTickCount = 0 // This node may be the one that is cut off.
		return
	}
	assign, requiredTickCount := controlstate.Assign{Owner: s.env.Self, IsLogOnly: !s.placement.CanOwn(record)}, 1+rank*ticksPerRank
	if assign.IsLogOnly { // The owner must count as a loss, and every replica that can run the task must have tried.
		requiredTickCount += max(int(computeAbsenceTimeout(s.env)/s.detector.FollowerTimeout()), manifest.ReplicaCount*ticksPerRank)
	}
	watch.silentTickCount++
	if watch.silentTickCount <= requiredTickCount {
		return
	}
	for _, name := range [...]string{record.SecondStandby, record.Standby} {
		if name != "" && name != owner && name != s.env.Self.Name {
			assign.Standby = name
		}
	}
	// A complete claim has shown that the witnesses know no later owner.
	claimed := s.logs[record.ID]
	hasVerdict := claimed != nil && claimed.witnesses.isFenceComplete()
	s.claimLog(record, s.control.State().PredictAssignment(record, assign), owner, hasVerdict, true)
	if claimed = s.logs[record.ID]; claimed != nil {
		claimed.claim.expiry.Reset(s.detector.FollowerTimeout() + renewalDelay) // The next tick gives the verdict.
	}
}

// handlePoll answers if this node runs the task.
func (w *ownerWatcher) handlePoll(from string, task ident.TaskID) {
	if log := w.service.logs[task]; log != nil && !log.isPreparing() && !log.isFenced {
		reply := &replogpb.OwnerPollReply{IsLogOnly: !log.witnesses.isAssigned && log.claim.expected.IsLogOnly}
		log.sendMessage(from, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_OwnerPollReply{OwnerPollReply: reply}})
	}
}

func (w *ownerWatcher) handlePollReply(task ident.TaskID, reply *replogpb.OwnerPollReply) {
	watch := w.watches[task]
	record, found := w.service.control.State().Task(task)
	if watch == nil || !found {
		return
	}
	if watch.replacesLogOnlyOwner = reply.GetIsLogOnly() && w.service.placement.CanOwn(record); !watch.replacesLogOnlyOwner {
		watch.isPolled, watch.silentTickCount = false, 0
		if claimed := w.service.logs[task]; claimed != nil && claimed.isPreparing() && !claimed.claim.hasVerdict {
			claimed.withdrawClaim()
		}
	}
}

// FindWitnessedOwner returns the owner in the manifest that this node stores as a witness of task, and the ballot of
// that manifest. The ballot is 0 if there is no manifest.
func (s *Service) FindWitnessedOwner(task ident.TaskID) (name string, ballot uint64) {
	stored, isValid := manifest.Decode(s.server.witnesses.GetManifest(task))
	if !isValid {
		return "", 0
	}
	return stored.LastSegment().Replicas[0].Name, stored.Version.Epoch
}
