package artifact

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/artifact/artifactpb"
	"furrow.example/furrow/internal/platform"
)

const (
	offerInterval       = 250 * time.Millisecond
	maxUnansweredOffers = int(responseTimeout / offerInterval)
)

// replication offers a local archive to its holders, which may include this node, until all have stored it. It
// replaces a holder that is full or silent, and sends nothing while the holders stay the same.
type replication struct {
	service *Service
	hash    string
	alarm   *platform.Alarm
	waiters []func(error)
	holders []ident.Member
	// peers is keyed by incarnation, because a restarted node may have lost its copy.
	peers map[ident.Member]peerState
}

type peerState struct {
	status          artifactpb.Status
	unansweredCount int
}

func (p peerState) isExcluded() bool {
	return p.status == artifactpb.Status_STATUS_DISK_FULL || p.unansweredCount > maxUnansweredOffers
}

// getReplication requires a local copy.
func (s *Service) getReplication(hash string) *replication {
	if s.replications[hash] == nil {
		r := &replication{service: s, hash: hash, peers: map[ident.Member]peerState{}}
		r.alarm = platform.NewAlarm(s.env.Clock, r.sendOffers)
		s.replications[hash] = r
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
	return chooseHolders(r.service.control.State(), r.hash, func(member ident.Member) bool { return r.peers[member].isExcluded() })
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
	r.alarm.FireWithin(offerInterval)
}

func (r *replication) sendOffers() {
	s := r.service
	if _, isReferenced := s.references[r.hash]; !isReferenced && len(r.waiters) == 0 {
		delete(s.replications, r.hash)
		return
	}
	r.holders = r.chooseHolders()
	// A former holder may delete its copy.
	maps.DeleteFunc(r.peers, func(member ident.Member, peer peerState) bool {
		return !peer.isExcluded() && !slices.Contains(r.holders, member)
	})
	offer := &artifactpb.Envelope{Hash: r.hash, Body: &artifactpb.Envelope_OfferedBytes{OfferedBytes: s.copies[r.hash].sizeBytes}}
	for _, holder := range r.holders {
		if r.isUnconfirmed(holder) {
			if !s.isLinkBusy(holder.Name) {
				r.peers[holder] = peerState{unansweredCount: r.peers[holder].unansweredCount + 1}
			}
			s.sendMessage(holder.Name, offer)
			r.alarm.FireWithin(offerInterval)
		}
	}
	if !r.alarm.IsPending() {
		r.notifyWaiters()
	} else if len(r.holders) == holderCount && r.hasSilentPeer() && !s.control.IsConnected() {
		// Trying each unreachable member in turn would take minutes.
		r.finishWaiters(errcode.New(errcode.NoQuorum, "artifact %s is not stored: node %q reaches neither its holders nor a quorum", r.hash, s.env.Self.Name))
	}
}

// isLinkBusy reports whether a transfer in progress may delay an offer to the named node, or its answer.
func (s *Service) isLinkBusy(name string) bool {
	data, bulk := s.env.Network.MeasureProgress(name, platform.ClassData), s.env.Network.MeasureProgress(name, platform.ClassBulk)
	return min(data.SendIdleTime, data.ReceiveIdleTime, bulk.SendIdleTime) < responseTimeout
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
	return r.peers[holder].status != artifactpb.Status_STATUS_STORED
}

func (r *replication) handleStatus(from ident.Member, status artifactpb.Status) {
	if slices.Contains(r.holders, from) && r.isUnconfirmed(from) {
		r.peers[from] = peerState{status: status}
		if !slices.ContainsFunc(r.holders, r.isUnconfirmed) {
			r.alarm.Reset(0)
		}
	}
}

func (r *replication) notifyWaiters() {
	var err error
	if len(r.holders) < holderCount {
		err = errcode.New(errcode.InsufficientReplicas, "artifact %s is stored on %d nodes, expected %d; the others are unreachable or full",
			r.hash, len(r.holders), holderCount)
	}
	r.finishWaiters(err)
}

func (r *replication) finishWaiters(err error) {
	waiters := r.waiters
	r.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}
