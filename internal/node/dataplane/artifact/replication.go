package artifact

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// offerInterval is that at the base time scale.
	offerInterval       = 250 * time.Millisecond
	maxUnansweredOffers = int(responseTimeout / offerInterval)
	// A node that downloads a tree announces the end by itself. The offers to it only check that it is alive, and get its
	// progress for an upload, so they skip this many intervals.
	uploadSkipCount     = 3
	backgroundSkipCount = 15
	// A node that has failed maxFailureCount downloads is replaced.
	maxFailureCount = 3
	// A tree that takes the link longer than maxEagerRepairTime waits repairDelay for a failed holder to return, if enough
	// other nodes have it. Most return sooner.
	maxEagerRepairTime = 3 * time.Second
	repairDelay        = time.Minute
)

// replication offers an artifact to its holders, which may include this node, until all have stored it. It replaces a
// holder that is full or silent, and sends nothing while the holders stay the same.
type replication struct {
	service   *Service
	hash      string
	sizeBytes int64
	alarm     *platform.Alarm
	waiters   []func(error)
	holders   []ident.Member
	// peers is keyed by incarnation, because a restarted node may have lost its copy.
	peers map[ident.Member]peerState
	// repairTime is repairDelay after the failure of a holder, or 0 if all holders have confirmed since.
	repairTime time.Duration

	// The other fields are for the replication of a tree that one request has started, which needs no local copy.
	isRequested  bool
	pipelineName string
	// prefetchers get the offers too, but no waiter depends on them.
	prefetchers []ident.Member
}

type peerState struct {
	// answer is the last one, or nil.
	answer *artifactpb.Envelope
	// intervalCount is the number of offer intervals since then, and unansweredCount that of those in which the link was not busy.
	intervalCount, unansweredCount int
	skipCount, failureCount        int
}

func (p peerState) isExcluded() bool {
	return p.answer.GetStatus() == artifactpb.Status_STATUS_DISK_FULL || p.unansweredCount > maxUnansweredOffers || p.failureCount >= maxFailureCount
}

func (s *Service) newReplication(hash string, sizeBytes int64) *replication {
	r := &replication{service: s, hash: hash, sizeBytes: sizeBytes, peers: map[ident.Member]peerState{}}
	r.alarm = platform.NewAlarm(s.env.Clock, r.sendOffers)
	return r
}

// getReplication requires a local copy.
func (s *Service) getReplication(hash string) *replication {
	if s.replications[hash] == nil {
		s.replications[hash] = s.newReplication(hash, s.copies[hash].sizeBytes)
	}
	return s.replications[hash]
}

// HasNeededCopy reports whether this node has a referenced archive that three other holders have not confirmed.
func (s *Service) HasNeededCopy() bool {
	for hash := range s.references {
		if s.copies[hash] == nil {
			continue
		}
		r := s.getReplication(hash)
		if holders := r.chooseHolders(); len(holders) < holderCount || slices.Contains(holders, s.env.Self) || slices.ContainsFunc(holders, r.isUnconfirmed) {
			return true
		}
	}
	return false
}

func (r *replication) chooseHolders() []ident.Member {
	return r.service.selectHolders(r.hash, r.pipelineName, r.sizeBytes, func(member ident.Member) bool { return r.peers[member].isExcluded() })
}

// restart discards all answers, and calls done when three holders have confirmed again.
func (r *replication) restart(done func(error)) {
	clear(r.peers)
	r.waiters = append(r.waiters, done)
	r.alarm.Reset(0)
}

// retryExcludedPeers makes full and silent nodes eligible again.
func (r *replication) retryExcludedPeers() {
	maps.DeleteFunc(r.peers, func(_ ident.Member, peer peerState) bool { return peer.isExcluded() })
	r.scheduleOffers()
}

func (r *replication) scheduleOffers() { r.alarm.FireWithin(r.service.scaleInterval(offerInterval)) }

// listRecipients returns the nodes that get offers, in the order in which they forward chunks. This node has the chunks of an
// upload first.
func (r *replication) listRecipients() []ident.Member {
	recipients := slices.Clone(r.holders)
	for _, member := range r.prefetchers {
		if !slices.Contains(r.holders, member) && !r.peers[member].isExcluded() {
			recipients = append(recipients, member)
		}
	}
	if index := slices.Index(recipients, r.service.env.Self); index > 0 {
		recipients = slices.Insert(slices.Delete(recipients, index, index+1), 0, r.service.env.Self)
	}
	return recipients
}

func (r *replication) sendOffers() {
	s := r.service
	if _, isReferenced := s.references[r.hash]; !isReferenced && len(r.waiters) == 0 && !r.isRequested {
		delete(s.replications, r.hash)
		return
	}
	if r.repairTime == 0 && slices.ContainsFunc(r.holders, func(holder ident.Member) bool { return s.control.State().IsDown(holder.Name) }) {
		r.repairTime = s.env.Clock.Now() + repairDelay
	}
	if r.holders = r.chooseHolders(); r.isRepairDeferred() {
		r.alarm.FireWithin(r.repairTime - s.env.Clock.Now())
		return
	}
	recipients := r.listRecipients()
	// A former holder may delete its copy.
	maps.DeleteFunc(r.peers, func(member ident.Member, peer peerState) bool {
		return !peer.isExcluded() && !slices.Contains(recipients, member)
	})
	recipients = slices.DeleteFunc(recipients, func(member ident.Member) bool { return !r.isUnconfirmed(member) })
	names := listNames(recipients)
	for index, recipient := range recipients {
		r.sendOffer(recipient, names[:index])
		r.scheduleOffers()
	}
	if !slices.ContainsFunc(r.holders, r.isUnconfirmed) {
		r.repairTime = 0
		r.notifyWaiters()
	} else if len(r.holders) == holderCount && r.hasSilentPeer() && !s.control.IsConnected() {
		// Trying each unreachable member in turn would take minutes.
		r.finishWaiters(errcode.New(errcode.NoQuorum, "artifact %s is not stored: node %q reaches neither its holders nor a quorum", r.hash, s.env.Self.Name))
	}
}

// isRepairDeferred counts the users of a tree as copies, because they download it anyway.
func (r *replication) isRepairDeferred() bool {
	s := r.service
	if s.env.Clock.Now() >= r.repairTime || r.isRequested || len(r.waiters) > 0 || !chunktree.IsID(r.hash) ||
		s.env.Network.MeasureUplink().ComputeSendTime(r.sizeBytes) <= maxEagerRepairTime {
		return false
	}
	copies := map[ident.Member]bool{}
	for _, user := range s.listUsers(r.hash) {
		copies[user.Member] = true
	}
	for _, holder := range r.holders {
		if !r.isUnconfirmed(holder) {
			copies[holder] = true
		}
	}
	return len(copies) >= holderCount
}

func (r *replication) sendOffer(recipient ident.Member, earlierNames []string) {
	s, peer := r.service, r.peers[recipient]
	if peer.skipCount > 0 {
		peer.skipCount--
	} else {
		if !s.isLinkBusy(recipient.Name) {
			peer.unansweredCount++
		}
		offer := &artifactpb.Envelope{Hash: r.hash, Body: &artifactpb.Envelope_OfferedBytes{OfferedBytes: r.sizeBytes}}
		if chunktree.IsID(r.hash) {
			offer.Holders = listNames(r.holders)
			offer.Predecessors, offer.Parent = selectForwarders(earlierNames)
		}
		// A copy would only queue behind the last offer. The held bytes may be those of other messages, so every fourth is sent.
		if peer.intervalCount++; peer.intervalCount%4 == 1 || !s.env.Network.MeasureDelivery(recipient.Name).IsHolding(platform.ClassData) {
			s.sendMessage(recipient.Name, offer)
		}
	}
	r.peers[recipient] = peer
}

// isLinkBusy reports whether a transfer in progress may delay an offer to the named node, or its answer.
func (s *Service) isLinkBusy(name string) bool {
	data, bulk := s.env.Network.MeasureProgress(name, platform.ClassData), s.env.Network.MeasureProgress(name, platform.ClassBulk)
	return min(data.SendIdleTime, data.ReceiveIdleTime, bulk.SendIdleTime) < s.scaleInterval(responseTimeout)
}

func (r *replication) hasSilentPeer() bool {
	for _, peer := range r.peers {
		if peer.unansweredCount > maxUnansweredOffers {
			return true
		}
	}
	return false
}

func (r *replication) isUnconfirmed(holder ident.Member) bool {
	return r.peers[holder].answer.GetStatus() != artifactpb.Status_STATUS_STORED
}

func (r *replication) handleStatus(from ident.Member, answer *artifactpb.Envelope) {
	if !slices.Contains(r.holders, from) && !slices.Contains(r.prefetchers, from) || !r.isUnconfirmed(from) {
		return
	}
	s, peer := r.service, peerState{answer: answer, failureCount: r.peers[from].failureCount}
	switch status := answer.GetStatus(); {
	case status == artifactpb.Status_STATUS_UNAVAILABLE && s.copies[r.hash] == nil && s.uploads[r.hash] == nil:
		r.finishWaiters(newMissingError(r.hash))
	case status == artifactpb.Status_STATUS_UNAVAILABLE:
		peer.failureCount++
	case status == artifactpb.Status_STATUS_DOWNLOADING && r.isRequested:
		peer.skipCount = uploadSkipCount
	case status == artifactpb.Status_STATUS_DOWNLOADING && chunktree.IsID(r.hash):
		peer.skipCount = backgroundSkipCount
	}
	r.peers[from], r.sizeBytes = peer, max(r.sizeBytes, answer.GetStoredBytes())
	if len(r.waiters) > 0 && !slices.ContainsFunc(r.holders, r.isUnconfirmed) {
		r.alarm.Reset(0)
	}
}

func newMissingError(hash string) error {
	return errcode.New(errcode.DataUnavailable, "no reachable node has artifact %s; upload it with `furrow pipeline update`", hash)
}

func (r *replication) notifyWaiters() {
	var err error
	if len(r.holders) < holderCount {
		err = errcode.New(errcode.InsufficientReplicas, "artifact %s is stored on %d nodes, expected %d; the others are unreachable or full%s",
			r.hash, len(r.holders), holderCount, r.describeFullPeers())
	}
	r.finishWaiters(err)
}

func (r *replication) describeFullPeers() string {
	fullCount := 0
	for _, node := range r.service.control.State().Nodes() {
		if r.peers[node.Member].answer.GetStatus() == artifactpb.Status_STATUS_DISK_FULL || isTooSmall(node, r.hash, r.sizeBytes) {
			fullCount++
		}
	}
	if fullCount == 0 {
		return ""
	}
	return fmt.Sprintf(": %d have no space for its %s; raise their `disk-limit`", fullCount, humanize.IBytes(uint64(r.sizeBytes)))
}

func (r *replication) finishWaiters(err error) {
	waiters := r.waiters
	r.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}
