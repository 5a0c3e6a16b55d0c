package chunkstore

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/dataplane/chunkstore/chunkstorepb"
	"furrow.example/furrow/internal/platform"
)

// The durations are those at the base time scale.
const (
	// firstBatchSize is the number of peers among which a download chooses, unless none of them can supply the tree.
	firstBatchSize = 8
	maxBatchSize   = 96
	batchInterval  = 500 * time.Millisecond
	answerTimeout  = 3 * time.Second

	// The time without a chunk after which the peers are queried doubles from minStallTimeout.
	minStallTimeout = 2 * time.Second
	maxStallTimeout = 30 * time.Second
	// After maxStallCount such timeouts, the requests are repeated even if the source seems busy with them.
	maxStallCount = 3

	// The time between two comparisons of a working source with the others doubles from minReviewInterval.
	minReviewInterval = 5 * time.Second
	maxReviewInterval = time.Minute
)

// search chooses the source of a download. It queries peers in growing batches when there is none, when the source has
// stalled, and now and then to find a faster one.
type search struct {
	*download
	env platform.Env
	// source is "" while there is none. mayWait is Request.may_wait for it.
	source  string
	mayWait bool
	// isExcluded marks the peers that have refused a request or sent a wrong chunk. hasProgressed means that a chunk has
	// arrived since the exclusions were last cleared.
	isExcluded    map[string]bool
	hasProgressed bool

	stallAlarm, reviewAlarm *platform.Alarm
	stallCount, reviewCount int
	// reviewedBytes have arrived since reviewStartTime. meanBytesPerSecond is the rate before that.
	reviewedBytes, meanBytesPerSecond int64
	reviewStartTime                   time.Duration

	// round is nil unless a query is running.
	round      *queryRound
	queryAlarm *platform.Alarm
}

type queryRound struct {
	unqueried, unanswered []Peer
	candidates            []candidate
	batchSize             int
	// isOverdue means that the last batch is older than the hedge delay, so its silent peers are no longer awaited.
	isOverdue bool
	// isReview means that the source works, and that only the first batch is queried.
	isReview bool
	// rankByName is the order of Config.ListPeers.
	rankByName map[string]int
}

func newSearch(d *download) *search {
	s := &search{download: d, env: d.store.env, isExcluded: map[string]bool{}}
	s.stallAlarm, s.reviewAlarm = platform.NewAlarm(s.env.Clock, s.handleStall), platform.NewAlarm(s.env.Clock, s.reviewSource)
	s.queryAlarm = platform.NewAlarm(s.env.Clock, s.handleQueryTimeout)
	return s
}

func (s *search) scaleInterval(base time.Duration) time.Duration {
	return s.env.Network.TimeScale().ScaleInterval(base)
}

func (s *search) stop() {
	s.replaceSource("")
	s.reviewAlarm.Stop()
}

// replaceSource ends any query. The former source may still answer its pending requests, so that none is sent twice.
func (s *search) replaceSource(name string) {
	isPending := func(request pendingRequest) bool { return request.source == s.source }
	if s.source != "" && s.source != name && (name == "" || !slices.ContainsFunc(s.pending, isPending)) {
		s.store.sendMessage(s.source, s.tree.root, platform.ClassData, &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Cancellation{Cancellation: true}})
	}
	s.source, s.round = name, nil
	s.queryAlarm.Stop()
	s.stallAlarm.Stop()
}

func (s *search) excludeSource(name string) {
	if name == s.source {
		s.isExcluded[name] = true
		s.replaceSource("")
		s.alarm.FireWithin(0)
	} else if s.source != "" {
		s.sendRequests(s.pending, func(request pendingRequest) bool { return request.source == name })
	}
}

func (s *search) expectProgress() {
	if !s.stallAlarm.IsPending() && len(s.pending) > 0 {
		s.stallAlarm.Reset(s.scaleInterval(backoff.ComputeDelay(minStallTimeout, maxStallTimeout, s.stallCount)))
	}
}

func (s *search) recordProgress(byteCount int64) {
	s.stallCount, s.hasProgressed, s.reviewedBytes = 0, true, s.reviewedBytes+byteCount
	s.stallAlarm.Stop()
	if s.source == "" {
		return
	}
	if s.expectProgress(); s.round != nil {
		s.round.isReview = true
	}
}

func (s *search) handleStall() {
	s.stallCount++
	s.startRound(false)
}

func (s *search) scheduleReview() {
	// The jitter keeps all nodes behind a slow one from choosing the same other source.
	interval := s.scaleInterval(backoff.ComputeDelay(minReviewInterval, maxReviewInterval, s.reviewCount))
	s.reviewedBytes, s.reviewStartTime = 0, s.env.Clock.Now()
	s.reviewAlarm.Reset(interval/2 + time.Duration(s.env.Random.Int64N(int64(interval))))
}

func (s *search) reviewSource() {
	s.reviewCount++
	s.meanBytesPerSecond = int64(float64(s.reviewedBytes) / (s.env.Clock.Now() - s.reviewStartTime).Seconds())
	s.scheduleReview()
	if s.source != "" && s.round == nil {
		s.sendRequests(s.pending, func(request pendingRequest) bool { return request.source != s.source })
		isEnding := s.tree.missingBytes < s.meanBytesPerSecond*int64(minReviewInterval/time.Second)
		if s.isLarge() && !isEnding && s.env.Budget.AdmitOptional(platform.WorkRelaySearch) {
			clear(s.isExcluded) // A peer that lacked a chunk may be complete by now.
			s.startRound(true)
		}
	}
}

func (s *search) ensureRunning() {
	if s.round == nil {
		s.startRound(false)
	}
}

func (s *search) startRound(isReview bool) {
	peers := s.store.config.ListPeers(s.tree.root)
	if s.store.findFeed(s.tree.root) != nil {
		peers = slices.Insert(peers, 0, Peer{Name: s.env.Self.Name, IsInSameZone: true})
	}
	peers = slices.DeleteFunc(peers, func(peer Peer) bool { return s.isExcluded[peer.Name] })
	s.round = &queryRound{unqueried: peers, batchSize: firstBatchSize, isReview: isReview, rankByName: map[string]int{}}
	for index, peer := range peers {
		s.round.rankByName[peer.Name] = index
	}
	if index, found := s.round.rankByName[s.source]; found && index >= firstBatchSize {
		peers[firstBatchSize-1], peers[index] = peers[index], peers[firstBatchSize-1]
	}
	s.queryNextBatch()
}

func (s *search) queryNextBatch() {
	r := s.round
	batch := r.unqueried[:min(r.batchSize, len(r.unqueried))]
	for _, peer := range batch {
		s.store.sendMessage(peer.Name, s.tree.root, platform.ClassUrgent, &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Query{Query: true}})
	}
	r.unanswered, r.unqueried, r.batchSize, r.isOverdue = append(r.unanswered, batch...), r.unqueried[len(batch):], min(2*r.batchSize, maxBatchSize), false
	s.queryAlarm.Reset(s.env.Network.TimeScale().ComputeHedgeDelay(s.env.Network.RoundTripTime("")))
	if len(r.unanswered) == 0 { // No peer is left.
		s.continueRound()
	}
}

func (s *search) handleAnswer(from string, answer *chunkstorepb.Answer) {
	r := s.round
	if r == nil {
		return
	}
	if index := slices.IndexFunc(r.unanswered, func(peer Peer) bool { return peer.Name == from }); index >= 0 {
		r.candidates, r.unanswered = append(r.candidates, candidate{r.unanswered[index], answer}), slices.Delete(r.unanswered, index, index+1)
		s.tree.storedBytes = max(s.tree.storedBytes, answer.GetStoredBytes())
		if (r.isOverdue || len(r.unanswered) == 0) && !s.chooseSource() && len(r.unanswered) == 0 {
			s.continueRound()
		}
	}
}

func (s *search) handleQueryTimeout() {
	switch r := s.round; {
	case r.isOverdue:
		s.continueRound()
	case s.chooseSource():
	case len(r.unqueried) > 0:
		r.isOverdue = true
		s.queryAlarm.Reset(s.scaleInterval(batchInterval))
	default:
		r.isOverdue = true
		s.queryAlarm.Reset(s.scaleInterval(answerTimeout))
	}
}

// continueRound follows a batch without a candidate that can supply all chunks.
func (s *search) continueRound() {
	r := s.round
	partialIndex := slices.IndexFunc(r.candidates, func(c candidate) bool { return c.GetAvailability() != chunkstorepb.Availability_AVAILABILITY_NONE })
	switch {
	case r.isReview:
		s.chooseSource()
	case len(r.unqueried) > 0 && !s.env.Budget.AdmitRepair(platform.WorkRelaySearch):
		r.isOverdue = true
		s.queryAlarm.Reset(s.env.Budget.RetryDelay())
	case len(r.unqueried) > 0:
		s.queryNextBatch()
	case partialIndex >= 0: // Copies that lack different chunks can repair each other.
		s.useSource(r.candidates[partialIndex], true)
	case s.hasProgressed && len(s.isExcluded) > 0:
		s.hasProgressed = false
		clear(s.isExcluded)
		s.startRound(false)
	default:
		s.finish(errcode.New(errcode.DataUnavailable, "no reachable node has all chunks of %s", s.tree.root.FormatID()))
	}
}
