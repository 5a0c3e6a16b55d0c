package transport

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Each rank keeps 1/starvationDivisor of what the node sends, however much the ranks before it offer.
	starvationDivisor = 16
	// A starving rank sends between these sizes at a time.
	minStarvingTrainBytes = 1 << 10
	maxStarvingTrainBytes = 8 << 10
)

// serveRanks sends what the lanes of peers may send: urgent messages, then the least share of each rank, and then rank by rank.
func (s *scheduler) serveRanks(peers []*peer, now time.Time) {
	s.listPendingPeers(peers)
	s.serveRank(rankUrgent, now)
	hasEarlierRank := false
	for current := rankUrgent + 1; current < rankCount; current++ {
		if hasEarlierRank {
			s.serveStarvingRank(current, now)
		}
		hasEarlierRank = hasEarlierRank || len(s.pendingPeers[current]) > 0
	}
	for current := rankUrgent + 1; current < rankCount; current++ {
		s.serveRank(current, now)
	}
}

// listPendingPeers sets pendingPeers. In each rank, the peer that has waited longest is first.
func (s *scheduler) listPendingPeers(peers []*peer) {
	for current := range s.pendingPeers {
		clear(s.pendingPeers[current])
		s.pendingPeers[current] = s.pendingPeers[current][:0]
	}
	for _, p := range peers {
		for l := p.findPendingLane(rankUrgent); l != nil; l = p.findPendingLane(l.rank + 1) {
			s.pendingPeers[l.rank] = append(s.pendingPeers[l.rank], p)
		}
	}
	for current, pending := range s.pendingPeers {
		slices.SortFunc(pending, func(a, b *peer) int { return cmp.Compare(a.lastTurns[current], b.lastTurns[current]) })
	}
}

// serveRank gives each peer one train of packets at a time.
func (s *scheduler) serveRank(served rank, now time.Time) {
	for hasSent := true; hasSent; {
		hasSent = false
		for _, p := range s.pendingPeers[served] {
			if p.sendTrain(rankUrgent, served, math.MaxUint64, now) {
				p.lastTurns[served], hasSent = s.sentBytes, true
			}
		}
	}
}

// serveStarvingRank gives each peer its part of the least share of what the node has sent since that peer's last turn.
func (s *scheduler) serveStarvingRank(served rank, now time.Time) {
	peers := s.pendingPeers[served]
	for _, p := range peers {
		shareBytes := (s.sentBytes - p.lastTurns[served]) / uint64(starvationDivisor*len(peers))
		if shareBytes >= minStarvingTrainBytes && p.sendTrain(served, served, min(shareBytes, maxStarvingTrainBytes), now) {
			p.lastTurns[served] = s.sentBytes
		}
	}
}
