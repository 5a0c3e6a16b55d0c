package chunkstore

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/node/dataplane/chunkstore/chunkstorepb"
	"furrow.example/furrow/internal/platform"
)

const (
	// These bound the chunks that the network holds for one receiver, and for all that acknowledge.
	maxReceiverBytes = 1 << 20
	maxSenderBytes   = 4 << 20
	// receiverTimeout is how long a node still counts as a receiver after its last chunk, at the base time scale.
	receiverTimeout = 2 * time.Second
	// estimatedChunkBytes stands for the size of a chunk that only a receiver has named.
	estimatedChunkBytes = chunktree.MaxChunkBytes / 2
)

// sender answers the requests of other nodes, in turn.
type sender struct {
	store     *Store
	env       platform.Env
	receivers []*receiver
	alarm     *platform.Alarm
}

// receiver holds the unanswered requests of one node for one tree.
type receiver struct {
	name string
	root chunktree.Hash
	// mayWait and isLarge are those of the last request.
	mayWait, isLarge bool
	// The chunks in waiting have yet to arrive at this node. Its download has taken over the first demandCount.
	ready, waiting []chunktree.Hash
	demandCount    int
	// isRefused makes a refusal follow the chunks that are ready, so that the next source is not asked for those too.
	isRefused    bool
	pacer        pacer
	activityTime time.Duration
}

func newSender(store *Store) *sender {
	s := &sender{store: store, env: store.env}
	s.alarm = platform.NewAlarm(s.env.Clock, s.sendChunks)
	return s
}

func (s *sender) describeSource(to string, root chunktree.Hash) *chunkstorepb.Answer {
	answer := &chunkstorepb.Answer{IsSending: s.env.Network.MeasureDelivery(to).IsHolding(platform.ClassBulk)}
	s.removeIdleReceivers()
	others := map[string]bool{}
	for _, current := range s.receivers {
		if current.isLarge && current.name != to && current.name != s.env.Self.Name {
			others[current.name] = true
		}
	}
	answer.ReceiverCount = uint32(len(others))
	answer.BytesPerSecond = s.env.Network.MeasureUplink().BytesPerSecond / int64(len(others)+1)
	retained, feed := s.store.findTree(root), s.store.findFeed(root)
	switch {
	case retained != nil && retained.isComplete:
		answer.Availability = chunkstorepb.Availability_AVAILABILITY_COMPLETE
	case feed != nil:
		answer.Availability, answer.BytesPerSecond, answer.StoredBytes = chunkstorepb.Availability_AVAILABILITY_FEED, 0, feed.storedBytes
	case retained != nil && retained.download != nil:
		answer.Availability = chunkstorepb.Availability_AVAILABILITY_DOWNLOADING
		answer.BytesPerSecond = min(answer.BytesPerSecond, retained.download.bytesPerSecond)
	case retained != nil:
		answer.Availability = chunkstorepb.Availability_AVAILABILITY_PARTIAL
	}
	if retained != nil {
		answer.StoredBytes, answer.MissingBytes = max(answer.StoredBytes, retained.storedBytes), retained.missingBytes
	}
	return answer
}

func (s *sender) removeIdleReceivers() {
	oldestTime := s.env.Clock.Now() - s.env.Network.TimeScale().ScaleInterval(receiverTimeout)
	s.receivers = slices.DeleteFunc(s.receivers, func(r *receiver) bool {
		delivery := s.env.Network.MeasureDelivery(r.name)
		return r.activityTime < oldestTime && (s.isSilent(delivery) || len(r.ready)+len(r.waiting) == 0 && !r.isRefused && !delivery.IsHolding(platform.ClassBulk))
	})
}

func (s *sender) isSilent(delivery platform.Delivery) bool {
	return delivery.Silence > s.env.Network.TimeScale().ScaleInterval(receiverTimeout)
}

func (s *sender) removeReceiver(name string, root chunktree.Hash) {
	s.receivers = slices.DeleteFunc(s.receivers, func(r *receiver) bool { return r.name == name && r.root == root })
}

func (s *sender) handleRequest(from string, root chunktree.Hash, request *chunkstorepb.Request) {
	index := slices.IndexFunc(s.receivers, func(r *receiver) bool { return r.name == from && r.root == root })
	if index < 0 {
		index, s.receivers = len(s.receivers), append(s.receivers, &receiver{name: from, root: root})
	}
	r := s.receivers[index]
	r.mayWait, r.isLarge, r.activityTime = request.GetMayWait(), request.GetIsLarge(), s.env.Clock.Now()
	var hashes []chunktree.Hash
	for _, encoded := range request.GetHashes() {
		hash, isValid := chunktree.ParseHash(encoded)
		if isValid && len(r.ready)+len(r.waiting)+len(hashes) < 2*maxRequestCount && !slices.Contains(r.ready, hash) && !slices.Contains(r.waiting, hash) {
			hashes = append(hashes, hash)
		}
	}
	s.routeRequests(r, hashes)
}

// routeRequests makes each of hashes ready or waiting, or refuses it.
func (s *sender) routeRequests(r *receiver, hashes []chunktree.Hash) {
	retained, feed := s.store.findTree(r.root), s.store.findFeed(r.root)
	for _, hash := range hashes {
		switch {
		case s.store.markChunk(hash) || feed.findChunk(hash) != nil:
			r.ready = append(r.ready, hash)
			s.alarm.FireWithin(0)
		case feed != nil:
			r.waiting = append(r.waiting, hash)
			feed.requestChunk(hash)
		case r.mayWait && retained != nil && retained.download != nil:
			r.waiting = append(r.waiting, hash)
			retained.download.alarm.FireWithin(0)
		default:
			r.isRefused = true
			s.alarm.FireWithin(0)
		}
	}
}

// rerouteRequests follows the start or end of whatever supplies this node with a tree.
func (s *sender) rerouteRequests(root chunktree.Hash) {
	for _, r := range slices.Clone(s.receivers) {
		if hashes := r.waiting; r.root == root {
			r.waiting, r.demandCount = nil, 0
			s.routeRequests(r, hashes)
		}
	}
}

// takeDemand returns the chunks of a tree for which receivers have begun to wait since the last call.
func (s *sender) takeDemand(root chunktree.Hash) (demand []chunktree.Reference) {
	for _, r := range s.receivers {
		if r.root == root {
			for _, hash := range r.waiting[r.demandCount:] {
				demand = append(demand, chunktree.Reference{Hash: hash, SizeBytes: estimatedChunkBytes})
			}
			r.demandCount = len(r.waiting)
		}
	}
	return demand
}

func (s *sender) handleArrival(hash chunktree.Hash) {
	for _, r := range s.receivers {
		if index := slices.Index(r.waiting, hash); index >= 0 {
			if r.ready, r.waiting = append(r.ready, hash), slices.Delete(r.waiting, index, index+1); index < r.demandCount {
				r.demandCount--
			}
			s.alarm.FireWithin(0)
		}
	}
}

// sendChunks sends one chunk to each receiver that has room for it, so that one event stays short.
func (s *sender) sendChunks() {
	s.removeIdleReceivers()
	heldBytes, totalBytes := make([]int, len(s.receivers)), 0
	for index, r := range s.receivers {
		delivery := s.env.Network.MeasureDelivery(r.name)
		if heldBytes[index] = delivery.HeldBytes[platform.ClassBulk]; !s.isSilent(delivery) {
			totalBytes += heldBytes[index]
		}
	}
	for index, r := range slices.Clone(s.receivers) {
		switch delay := r.pacer.nextSendTime - s.env.Clock.Now(); {
		case len(r.ready) > 0 && delay > 0:
			s.alarm.FireWithin(delay)
		case len(r.ready) > 0 && heldBytes[index] < maxReceiverBytes && totalBytes < maxSenderBytes:
			totalBytes += s.sendNextChunk(r)
			s.alarm.FireWithin(0)
		case len(r.ready) > 0:
			s.alarm.FireWithin(s.computePollInterval())
		case r.isRefused:
			r.isRefused = false
			s.store.sendMessage(r.name, r.root, platform.ClassBulk, &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Refusal{Refusal: true}})
		}
	}
	if len(s.receivers) > 1 { // The next turn starts with another one.
		s.receivers = append(s.receivers[1:], s.receivers[0])
	}
}

// computePollInterval returns a time in which the link carries a small part of what the network holds.
func (s *sender) computePollInterval() time.Duration {
	return min(s.env.Network.MeasureUplink().ComputeSendTime(maxReceiverBytes/8), platform.CongestionPollInterval)
}

func (s *sender) sendNextChunk(r *receiver) (byteCount int) {
	hash := r.ready[0]
	r.ready, r.activityTime = r.ready[1:], s.env.Clock.Now()
	encoded := s.store.findFeed(r.root).findChunk(hash)
	if encoded == nil {
		encoded = s.store.ReadChunk(hash)
	}
	if encoded == nil {
		s.routeRequests(r, []chunktree.Hash{hash})
		return 0
	}
	s.store.sendMessage(r.name, r.root, platform.ClassBulk, &chunkstorepb.Envelope{Body: &chunkstorepb.Envelope_Chunk{Chunk: encoded}})
	r.pacer.recordChunk(s.env.Clock.Now(), s.env.Network.RoundTripTime(r.name), len(encoded))
	return len(encoded)
}
