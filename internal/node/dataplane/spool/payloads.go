package spool

import (
	"maps"
	"math"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// A large payload has a stream of its own, which is written before the batch that names it. It moves to a held spool without a
// copy, and is deleted when no batch names it. Only a per-node task or a local consumer gets all of it in memory.

// maxScanBytes bounds what one event reads of such a payload.
const maxScanBytes = 2 << 20

// namePayloadStream returns the stream whose records are the chunks of a payload, from index 0.
func namePayloadStream(id uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceSpool, ID: [3]uint64{0, payloadStream, id}}
}

func (s *Service) drawPayloadID() uint64 { return max(1, s.env.Random.Uint64()) }

// addPayloadReferences deletes a payload without references in a later event, and thus after the records that named it.
func (s *Service) addPayloadReferences(id uint64, count int64) {
	if id == 0 {
		return
	}
	if s.payloadReferences[id] += count; s.payloadReferences[id] == 0 {
		s.payloadAlarm.FireWithin(0)
	}
}

func (s *Service) deleteUnusedPayloads() {
	for _, id := range slices.Sorted(maps.Keys(s.payloadReferences)) {
		if s.payloadReferences[id] == 0 {
			delete(s.payloadReferences, id)
			s.env.Store.Delete(namePayloadStream(id), 0, math.MaxUint64)
		}
	}
}

// findUnusedPayloads follows the load of all spools. A spool of a later release may name any payload.
func (s *Service) findUnusedPayloads() {
	for _, loaded := range s.spools {
		if loaded.state.FormatVersion != formatVersion {
			return
		}
	}
	for _, stream := range s.env.Store.ListStreams(platform.SpaceSpool) {
		if stream.ID[1] == payloadStream {
			s.addPayloadReferences(stream.ID[2], 0)
		}
	}
}

// detachPayload moves the payload of the only message of batch to a stream.
func (s *Service) detachPayload(batch *spoolpb.Batch) {
	message := batch.Messages[0]
	batch.PayloadId = s.drawPayloadID()
	for index, chunk := range slices.Collect(slices.Chunk(message.Payload, chunkBytes)) {
		s.env.Store.Put(namePayloadStream(batch.PayloadId), uint64(index), chunk)
	}
	batch.Messages = []*proxypb.Message{copyWithoutPayload(message)}
	batch.Messages[0].StagedBytes, batch.Messages[0].StagedChecksum = uint32(len(message.Payload)), producerhash.ComputeChecksum(message.Payload)
}

// handlePayloadDamage tells the producer of each batch that names the payload. A client stages an incomplete one again.
func (s *Service) handlePayloadDamage(id uint64) {
	for _, holder := range platform.ListSortedValues(s.spools) {
		for _, batch := range holder.batches {
			if batch.payloadID == id {
				holder.markLost(batch.producer, batch.firstSequence)
			}
		}
	}
	for _, staged := range platform.ListSortedValues(s.stagings) {
		if staged.payloadID == id {
			s.endStaging(staged)
		}
	}
}

// payloadReader reads a payload that has its own stream.
type payloadReader struct {
	store     platform.Store
	payloadID uint64
	size      int
	// chunk is the last one that was read, at chunkIndex.
	chunk      []byte
	chunkIndex int
	// offset follows the bytes that scan has passed on.
	offset    int
	isDamaged bool
}

func (s *Service) newPayloadReader(batch *spoolpb.Batch) *payloadReader {
	return &payloadReader{store: s.env.Store, payloadID: batch.PayloadId, size: int(batch.Messages[0].StagedBytes)}
}

// readAt returns the bytes from offset to the end of their chunk.
func (r *payloadReader) readAt(offset int) ([]byte, error) {
	if index := offset / chunkBytes; r.chunk == nil || index != r.chunkIndex {
		chunk, _ := r.store.Get(namePayloadStream(r.payloadID), uint64(index))
		if len(chunk) != min(chunkBytes, r.size-index*chunkBytes) {
			return nil, errcode.New(errcode.DataUnavailable, "the spooled payload is damaged at offset %d", index*chunkBytes)
		}
		r.chunk, r.chunkIndex = chunk, index
	}
	return r.chunk[offset%chunkBytes:], nil
}

// scan passes use the next maxScanBytes, and reports whether it has reached the end, or damage.
func (r *payloadReader) scan(use func([]byte)) (hasEnded bool) {
	for end := min(r.size, r.offset+maxScanBytes); r.offset < end && !r.isDamaged; {
		data, err := r.readAt(r.offset)
		use(data)
		r.offset, r.isDamaged = r.offset+len(data), err != nil
	}
	return r.offset == r.size || r.isDamaged
}

// payloadLoader brings one payload into memory, over several events. The zero value is ready for use.
type payloadLoader struct {
	reader  *payloadReader
	payload []byte
}

// loadBatch is readBatch with the whole payload. Unless isLoaded, announceProgress follows, and the caller must call again.
func (s *spool) loadBatch(number uint64, loader *payloadLoader) (batch *spoolpb.Batch, isLoaded bool) {
	if batch = s.readBatch(number); batch.GetPayloadId() == 0 {
		return batch, true
	}
	if loader.reader == nil || loader.reader.payloadID != batch.PayloadId {
		*loader = payloadLoader{reader: s.newPayloadReader(batch), payload: make([]byte, 0, batch.Messages[0].StagedBytes)}
	}
	if !loader.reader.scan(func(data []byte) { loader.payload = append(loader.payload, data...) }) {
		s.progressAlarm.FireWithin(0)
		return nil, false
	}
	if batch.Messages[0].Payload = loader.payload; loader.reader.isDamaged {
		batch = nil
	}
	*loader = payloadLoader{}
	return batch, true
}

// readBatchRange is readBatch with the payload's maxScanBytes from offset.
func (s *spool) readBatchRange(number uint64, offset uint32) *spoolpb.Batch {
	batch := s.readBatch(number)
	if batch == nil {
		return nil
	}
	reader, message := s.newPayloadReader(batch), batch.Messages[0]
	reader.offset = int(min(offset, message.StagedBytes))
	message.Payload = make([]byte, 0, min(reader.size-reader.offset, maxScanBytes))
	if reader.scan(func(data []byte) { message.Payload = append(message.Payload, data...) }); reader.isDamaged {
		return nil
	}
	return batch
}
