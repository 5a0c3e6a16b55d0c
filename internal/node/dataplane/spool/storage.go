package spool

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// formatVersion is the version of all records of a spool. A spool of an unknown version is held, and left unchanged.
// Earlier versions only lack fields.
const formatVersion = 3

// The streams of a spool. Writes become durable in order, and each change is ordered so that every prefix of it is valid.
const (
	// stateStream has one State, at index 0.
	stateStream = iota
	// producerStream has a Producer at the hash of its name. A stored batch may have a later position.
	producerStream
	// batchStream has a Batch at number<<chunkBits. The chunks of an external payload follow it, and are written before it.
	batchStream

	// The other streams belong to the node, and have the id 0.

	// retiredProducerStream has the Producers of deleted pipelines and stages, at hashProducerPath.
	retiredProducerStream
	// verifiedRunStream has one Member, at index 0: the last run that has found out whether the disk was rolled back.
	verifiedRunStream
	// commitMarkerStream has one record, at index 0. See commitBatches.
	commitMarkerStream
	// usedTargetStream has the Targets of Service.usedTargets.
	usedTargetStream
	// damageCountStream has Service.damageCount as a varint, at index 0.
	damageCountStream
	// payloadStream has one stream for each Batch.PayloadId. See payloads.go.
	payloadStream
)

const (
	chunkBits  = 8
	chunkBytes = 256 << 10
)

func nameStream(id, kind uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceSpool, ID: [3]uint64{id, kind}}
}

// readRecord returns nil if the record is absent or damaged.
func readRecord[M any, P interface {
	*M
	UnmarshalVT(encoded []byte) error
}](store platform.Store, stream platform.Stream, index uint64) P {
	record := P(new(M))
	if encoded, found := store.Get(stream, index); !found || record.UnmarshalVT(encoded) != nil {
		return nil
	}
	return record
}

func (s *spool) writeState() {
	if s.state.FormatVersion == formatVersion {
		s.state.Writer = s.env.Self.Encode()
		s.env.Store.Put(nameStream(s.id, stateStream), 0, platform.Encode(s.state))
	}
}

func (s *spool) writeProducer(producer *spoolpb.Producer) {
	s.env.Store.Put(nameStream(s.id, producerStream), xxhash.Sum64String(producer.Name), platform.Encode(producer))
}

func (s *spool) deleteProducer(name string) {
	delete(s.producers, name)
	index := xxhash.Sum64String(name)
	s.env.Store.Delete(nameStream(s.id, producerStream), index, index+1)
}

// writeBatch adds batch, which it may modify. number is at least nextBatch.
func (s *spool) writeBatch(number uint64, batch *spoolpb.Batch) {
	stream, index := nameStream(s.id, batchStream), number<<chunkBits
	if first := batch.Messages[0]; len(first.Payload) > task.MaxInlineBytes {
		s.detachPayload(batch)
	} else if len(first.Payload) > chunkBytes {
		for offset, chunk := range slices.Collect(slices.Chunk(first.Payload, chunkBytes)) {
			s.env.Store.Put(stream, index+1+uint64(offset), chunk)
		}
		batch.Messages, batch.ExternalPayloadBytes = []*proxypb.Message{copyWithoutPayload(first)}, uint32(len(first.Payload))
	}
	s.env.Store.Put(stream, index, platform.Encode(batch))
	s.addBatch(number, batch)
}

func copyWithoutPayload(message *proxypb.Message) *proxypb.Message {
	return &proxypb.Message{Key: message.Key, Destination: message.Destination, Metadata: message.Metadata, AgeMs: message.AgeMs}
}

// readBatch returns nil if any record of the batch is damaged. It does not read a payload that has its own stream.
func (s *spool) readBatch(number uint64) *spoolpb.Batch {
	stream, index := nameStream(s.id, batchStream), number<<chunkBits
	batch := readRecord[spoolpb.Batch](s.env.Store, stream, index)
	if payloadBytes := int(batch.GetExternalPayloadBytes()); payloadBytes > 0 {
		payload := make([]byte, 0, payloadBytes)
		for len(payload) < payloadBytes {
			index++
			chunk, found := s.env.Store.Get(stream, index)
			if !found {
				return nil
			}
			payload = append(payload, chunk...)
		}
		batch.Messages[0].Payload, batch.ExternalPayloadBytes = payload, 0
	}
	return batch
}

func (s *spool) deleteBatches(from, to uint64) {
	s.env.Store.Delete(nameStream(s.id, batchStream), from<<chunkBits, to<<chunkBits)
}

// loadSpools returns the runs of the node that last wrote to each of them.
func (s *Service) loadSpools() (writers []ident.Member) {
	for _, stream := range s.env.Store.ListStreams(platform.SpaceSpool) {
		if id := stream.ID[0]; stream.ID[1] <= batchStream && s.spools[id] == nil {
			if writer := s.loadSpool(id); !writer.IsZero() && !slices.Contains(writers, writer) {
				writers = append(writers, writer)
			}
		}
	}
	return writers
}

func (s *Service) loadSpool(id uint64) (writer ident.Member) {
	state := readRecord[spoolpb.State](s.env.Store, nameStream(id, stateStream), 0)
	switch {
	case state == nil:
		loaded := s.addSpool(id, &spoolpb.State{FormatVersion: formatVersion})
		loaded.loadBatches()
		loaded.hold("the record of this spool's progress is damaged, so the pipeline may already have the oldest of its messages")
	case state.FormatVersion == 0 || state.FormatVersion > formatVersion:
		s.addSpool(id, &spoolpb.State{FormatVersion: state.FormatVersion}).hold(
			fmt.Sprintf("the spool has format version %d, and this release reads version %d; upgrade Furrow", state.FormatVersion, formatVersion))
	default:
		state.FormatVersion = formatVersion
		loaded := s.addSpool(id, state)
		s.ageClock.resume(state.ClockMs)
		loaded.loadProducers()
		loaded.loadBatches()
		loaded.markSequenceGaps()
	}
	return ident.DecodeMember(state.GetWriter())
}

func (s *spool) loadProducers() {
	stream := nameStream(s.id, producerStream)
	for _, index := range s.env.Store.ListIndexes(stream) {
		if producer := readRecord[spoolpb.Producer](s.env.Store, stream, index); producer != nil {
			s.addProducer(producer)
			if producer.IsFinished {
				s.finishedProducers = append(s.finishedProducers, producer.Name)
			}
		}
	}
}

func (s *spool) loadBatches() {
	stream := nameStream(s.id, batchStream)
	for _, index := range s.env.Store.ListIndexes(stream) {
		number := index >> chunkBits
		if index != number<<chunkBits || number < s.findFirstStoredBatch() {
			continue
		}
		batch := readRecord[spoolpb.Batch](s.env.Store, stream, index)
		if number < s.state.FirstBatch {
			s.retainBatches(newBatchInfo(number, batch))
			continue
		}
		if batch != nil && !s.state.IsClosed {
			s.advanceProducer(batch.Producer)
		}
		s.ageClock.resume(batch.GetClockMs())
		s.addBatch(number, batch)
		if s.state.Target == nil {
			s.state.Target = batch.GetTarget()
		}
	}
	s.releaseRetainedBatches()
	s.deleteBatches(s.nextBatch, s.nextBatch+1) // A crash may have left the chunks of a batch without its record.
	// The numbers of discarded batches must not be used again where the state gives them a meaning.
	for _, partition := range s.state.Partitions {
		s.nextBatch = max(s.nextBatch, partition.FirstCertainBatch)
	}
	for _, held := range s.state.RepetitionRanges {
		s.nextBatch = max(s.nextBatch, held.Start)
	}
	s.nextBatch = max(s.nextBatch, s.findFirstUnusedBatch())
	s.uploader.firstUnsentBatch, s.uploader.firstDiscardableBatch = s.nextBatch, *cmp.Or(s.state.FirstDiscardableBatch, &s.nextBatch)
	s.uploader.syncBatches()
}

// handleDamage rewrites the records that are also in memory. The uploader reports a damaged batch when it reaches it.
func (s *Service) handleDamage(stream platform.Stream, index uint64) {
	if stream.ID[1] == payloadStream {
		s.handlePayloadDamage(stream.ID[2])
	}
	if stream.ID[1] == damageCountStream {
		s.writeDamageCount()
		return
	} else if stream.ID[1] > batchStream {
		s.env.Store.Delete(stream, index, index+1)
		return
	}
	damaged := s.spools[stream.ID[0]]
	if damaged == nil || damaged.state.FormatVersion != formatVersion {
		return
	}
	switch stream.ID[1] {
	case stateStream:
		damaged.writeState()
	case producerStream:
		for name, producer := range damaged.producers {
			if xxhash.Sum64String(name) == index {
				damaged.writeProducer(producer)
				return
			}
		}
		s.countDamage()
		damaged.reportLostPositions("producer", damaged.uploader.firstUnsentBatch, "the position of a producer was damaged")
		s.env.Store.Delete(stream, index, index+1)
		damaged.uploader.stop() // The next session reads the client positions again.
		damaged.uploader.retryNow()
	case batchStream:
		if batchIndex, found := damaged.searchBatch(index >> chunkBits); found {
			damaged.markLost(damaged.batches[batchIndex].producer, damaged.batches[batchIndex].firstSequence)
		}
	}
}
