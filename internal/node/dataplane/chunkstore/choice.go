package chunkstore

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/chunkstore/chunkstorepb"
	"furrow.example/furrow/internal/platform"
)

const (
	// A peer is far if its round trip exceeds farFactor times that of the nearest by farMargin.
	farFactor = 3
	farMargin = 20 * time.Millisecond
)

// candidate is a peer that has answered a query.
type candidate struct {
	Peer
	*chunkstorepb.Answer
}

// canSupplyAll reports whether the candidate has all chunks, or will get them without the help of this node.
func (c candidate) canSupplyAll() bool {
	return c.GetAvailability() >= chunkstorepb.Availability_AVAILABILITY_FEED || c.IsPredecessor && c.isDownloading()
}

func (c candidate) isFeed() bool {
	return c.GetAvailability() == chunkstorepb.Availability_AVAILABILITY_FEED
}

func (c candidate) isDownloading() bool {
	return c.GetAvailability() == chunkstorepb.Availability_AVAILABILITY_DOWNLOADING
}

// chooseSource ends the round and returns true, unless that has to go on.
func (s *search) chooseSource() bool {
	r := s.round
	usable := slices.DeleteFunc(slices.Clone(r.candidates), func(c candidate) bool {
		// Nodes whose views differ can wait for each other.
		return !c.canSupplyAll() || c.Name == s.source && c.isDownloading() && s.stallCount > maxStallCount
	})
	s.sortCandidates(usable)
	switch index := slices.IndexFunc(usable, func(c candidate) bool { return c.Name == s.source }); {
	case index >= 0 && !s.isMuchBetter(usable[0], usable[index]):
		current := usable[index]
		isBusy := current.GetIsSending() || s.env.Network.MeasureUplink().IsBehind()
		s.useSource(current, !r.isReview && (!isBusy || s.stallCount%maxStallCount == 0))
	case index < 0 && r.isReview: // The source still sends chunks.
		s.replaceSource(s.source)
		s.expectProgress()
	case len(usable) > 0:
		s.useSource(s.avoidFeed(usable[0]), !r.isReview)
	default:
		return false
	}
	return true
}

// avoidFeed replaces a feed by a node that is far ahead of this one. That serves until it lacks a chunk.
func (s *search) avoidFeed(best candidate) candidate {
	if s.isLarge() && best.isFeed() {
		for _, other := range s.round.candidates {
			if other.GetMissingBytes() > 0 && other.GetMissingBytes()+minChainBytes < s.tree.missingBytes {
				return other
			}
		}
	}
	return best
}

// isMuchBetter reports whether the download should leave its current source for other.
func (s *search) isMuchBetter(other, current candidate) bool {
	replacesFeed := current.isFeed() && other.GetAvailability() == chunkstorepb.Availability_AVAILABILITY_COMPLETE
	return other.Name != current.Name && other.GetReceiverCount() == 0 && (current.GetReceiverCount() > 0 || replacesFeed || s.isMuchFaster(other))
}

func (s *search) isMuchFaster(other candidate) bool {
	return s.round.isReview && s.reviewCount > 0 && other.GetBytesPerSecond() > 2*s.meanBytesPerSecond
}

// sortCandidates puts first an idle source, and then a near one. Among those, a large download follows its predecessor: all
// nodes that start at once would find the same complete source idle. A small one follows its parent, or else uses that source.
func (s *search) sortCandidates(candidates []candidate) {
	nearestTime := platform.MaxIdleTime
	for _, c := range candidates {
		if c.Name != s.env.Self.Name {
			nearestTime = min(nearestTime, s.env.Network.RoundTripTime(c.Name))
		}
	}
	computeCosts := func(c candidate) []int {
		roundTripTime, receiverCount := s.env.Network.RoundTripTime(c.Name), int(c.GetReceiverCount())
		isFar, isFeed := roundTripTime > farFactor*nearestTime+farMargin, c.isFeed()
		if !s.isLarge() {
			return []int{
				countTrue(!c.IsParent || !c.isDownloading()), countTrue(c.isDownloading()), countTrue(isFeed), countTrue(isFar),
				countTrue(!c.IsInSameZone), receiverCount, int(roundTripTime.Milliseconds()),
			}
		}
		order := int(roundTripTime.Milliseconds())
		if c.isDownloading() {
			order = s.round.rankByName[c.Name]
		}
		isSlow := s.round.isReview && !s.isMuchFaster(c)
		return []int{countTrue(isFeed), receiverCount, countTrue(isSlow), countTrue(isFar), countTrue(!c.IsInSameZone), countTrue(!c.isDownloading()), order}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(slices.Compare(computeCosts(a), computeCosts(b)), s.round.rankByName[a.Name]-s.round.rankByName[b.Name])
	})
}

func countTrue(value bool) int {
	if value {
		return 1
	}
	return 0
}

// useSource sends the pending requests to chosen if isRepeated.
func (s *search) useSource(chosen candidate, isRepeated bool) {
	if chosen.Name != s.source {
		s.stallCount = 0
		s.env.Logger.Debug("chunk source chosen", "tree", s.tree.root.FormatID(), "source", chosen.Name, "availability", chosen.GetAvailability())
	}
	s.replaceSource(chosen.Name)
	s.mayWait = chosen.canSupplyAll()
	s.sendRequests(s.pending, func(pendingRequest) bool { return isRepeated })
	s.expectProgress()
	if !s.reviewAlarm.IsPending() {
		s.scheduleReview()
	}
	s.alarm.FireWithin(0)
}
