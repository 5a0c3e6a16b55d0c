package spool

import (
	"encoding/binary"

	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// No output of a per-node task names its input, and a barrier passes a damaged batch like an uploaded one. So damage concerns
// every input that is processed and not yet acknowledged.

// GetDamageCount changes whenever damage may have removed outputs of per-node tasks. A barrier proves nothing about a step
// that saw another count.
func (s *Service) GetDamageCount() uint64 { return s.damageCount }

// markLostOutputs tells the producers and sources of the pipeline of target, or of all pipelines if that is nil.
func (s *Service) markLostOutputs(target *spoolpb.Target) {
	s.countDamage()
	for _, input := range platform.ListSortedValues(s.spools) {
		if target != nil && !input.concernsPipeline(target.PipelineId) {
			continue
		}
		for _, producer := range platform.ListSortedValues(input.producers) {
			if producer.PendingCount > 0 {
				input.markLost(producer, producer.AcknowledgedCount-producer.PendingCount+1)
			}
		}
	}
}

func (s *Service) countDamage() {
	s.damageCount++
	s.writeDamageCount()
}

func (s *Service) writeDamageCount() {
	s.env.Store.Put(nameStream(0, damageCountStream), 0, binary.AppendUvarint(nil, s.damageCount))
}

// loadDamageCount replaces a damaged record with a count that no step has seen.
func (s *Service) loadDamageCount() {
	stream := nameStream(0, damageCountStream)
	if encoded, found := s.env.Store.Get(stream, 0); found {
		s.damageCount, _ = binary.Uvarint(encoded)
	} else if len(s.env.Store.ListIndexes(stream)) > 0 {
		s.damageCount = s.env.Random.Uint64()
		s.writeDamageCount()
	}
}
