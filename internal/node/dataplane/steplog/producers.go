package steplog

import (
	"cmp"
	"maps"
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// maxForgottenProducers is how many finished producers are still deduplicated. A paused gateway can deliver a copy
// of a producer's first message after the producer has finished through another gateway.
const maxForgottenProducers = 1024

// producerTable holds the last logged message of each producer. A producer is active until it is forgotten or deleted.
type producerTable struct {
	entries     map[string]producerEntry
	activeCount int
	// forgotten is the eviction order of entries.
	forgotten  []string
	hasDeleted bool
	fences     fenceTable
	tokens     map[string]*steplogpb.ProducerToken
	// maxEvictedRunID bounds the ids of all runs of the evicted producers.
	maxEvictedRunID uint64
}

type producerEntry struct {
	last        *steplogpb.Producer
	unixSeconds int64
	startIndex  uint64
	// forgottenIndex is the index of the record that last forgot the producer, or 0 if that is unknown.
	forgottenIndex uint64
	clients        clientTable
}

func (e producerEntry) isActive() bool { return e.last != nil && !e.last.IsForgotten }

func (e producerEntry) encode() *steplogpb.Producer {
	last := e.last
	encoded := &steplogpb.Producer{
		Name: last.Name, Sequence: last.Sequence, Hash: last.Hash, IsForgotten: last.IsForgotten, RequestStart: last.RequestStart, UnixSeconds: e.unixSeconds,
		StartIndex: e.startIndex, Incarnation: last.Incarnation, FirstRunId: last.FirstRunId, ForgottenIndex: e.forgottenIndex, SpoolPosition: last.SpoolPosition,
		StagedHash: last.StagedHash,
	}
	e.clients.addTo(encoded)
	return encoded
}

func decodeProducers(encoded *steplogpb.State) producerTable {
	table := producerTable{entries: map[string]producerEntry{}, forgotten: encoded.GetForgottenProducers(), hasDeleted: encoded.GetHasDeletedProducers()}
	for _, producer := range encoded.GetProducers() {
		table.storeProducer(producer, producer.UnixSeconds)
	}
	table.fences = fenceTable{indexValues(encoded.GetProducerFences(), (*steplogpb.ProducerFence).GetName), encoded.GetMaxEvictedIncarnation()}
	table.tokens = indexValues(encoded.GetProducerTokens(), (*steplogpb.ProducerToken).GetName)
	table.maxEvictedRunID = encoded.GetMaxEvictedRunId()
	return table
}

func (t *producerTable) listAll() (producers []*steplogpb.Producer) {
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		producers = append(producers, t.entries[name].encode())
	}
	return producers
}

func (t *producerTable) applyMessage(last *steplogpb.Producer, unixSeconds int64, index uint64) {
	if last.IsDeleted {
		return
	}
	if t.storeProducer(last, unixSeconds); last.IsForgotten {
		t.scheduleEviction(last.Name, index)
	}
}

func (t *producerTable) storeProducer(last *steplogpb.Producer, unixSeconds int64) {
	if t.entries[last.Name].isActive() {
		t.activeCount--
	}
	startIndex := cmp.Or(last.StartIndex, t.entries[last.Name].startIndex)
	clients := t.entries[last.Name].clients
	clients.apply(last)
	if t.entries[last.Name] = (producerEntry{last, unixSeconds, startIndex, last.ForgottenIndex, clients}); !last.IsForgotten {
		t.activeCount++
	}
}

func (t *producerTable) forgetProducer(name string, index uint64) {
	entry := t.entries[name]
	if !entry.isActive() {
		return
	}
	t.storeProducer(&steplogpb.Producer{Name: name, Sequence: entry.last.Sequence, Hash: entry.last.Hash, Incarnation: entry.last.Incarnation, IsForgotten: true}, 0)
	t.scheduleEviction(name, index)
}

func (t *producerTable) scheduleEviction(name string, index uint64) {
	entry := t.entries[name]
	entry.forgottenIndex = index
	t.entries[name] = entry
	t.forgotten = append(t.forgotten, name)
	if len(t.forgotten) > maxForgottenProducers {
		oldest := t.forgotten[0]
		t.forgotten = t.forgotten[1:]
		if !t.entries[oldest].isActive() { // A producer that has published again stays.
			t.maxEvictedRunID = max(t.maxEvictedRunID, t.entries[oldest].forgottenIndex, 1)
			delete(t.entries, oldest)
		}
	}
}

func (t *producerTable) deleteProducers(names []string) {
	for _, name := range names {
		if t.entries[name].isActive() {
			t.activeCount--
		}
		delete(t.entries, name)
	}
	t.hasDeleted = true
}

// Producer returns the last logged message of the named producer, or nil.
func (s *State) Producer(name string) *steplogpb.Producer { return s.producers.entries[name].last }

// GetProducerStartIndex returns the StartIndex of the named producer's first message, or 0 if that is unknown.
func (s *State) GetProducerStartIndex(name string) uint64 {
	return s.producers.entries[name].startIndex
}

// CountActiveProducers returns the number of producers that are neither forgotten nor deleted.
func (s *State) CountActiveProducers() int { return s.producers.activeCount }

// ListActiveProducers returns the first maxCount active producers whose names sort after afterName.
func (s *State) ListActiveProducers(afterName string, maxCount int) (producers []*steplogpb.Producer) {
	for _, name := range slices.Sorted(maps.Keys(s.producers.entries)) {
		if entry := s.producers.entries[name]; name > afterName && entry.isActive() && len(producers) < maxCount {
			producers = append(producers, entry.encode())
		}
	}
	return producers
}

// MayHaveEvictedProducers reports whether an unknown producer may have been forgotten.
func (s *State) MayHaveEvictedProducers() bool {
	return len(s.producers.forgotten) >= maxForgottenProducers
}

// HasEvictedProducers reports whether a producer is known to have been evicted.
func (s *State) HasEvictedProducers() bool { return s.producers.maxEvictedRunID > 0 }

// GetMaxEvictedRunID returns the highest run id that an evicted position or fence may have covered.
func (s *State) GetMaxEvictedRunID() uint64 {
	return max(s.producers.maxEvictedRunID, s.producers.fences.maxEvictedIncarnation)
}

// HasDeletedProducers reports whether any producer may have had a higher sequence number before its deletion.
func (s *State) HasDeletedProducers() bool { return s.producers.hasDeleted }
