package spool

import (
	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/task"
)

// payloadHash is the running hash after a message whose payload has its own stream.
type payloadHash struct {
	*payloadReader
	partition    int
	previousHash uint64
	digest       *xxhash.Digest
}

// hashPayload reports whether readBatch and addMessage may be called for a batch that follows positions. If not, it has read
// a part of the batch's payload, and must be called again.
func (s *session) hashPayload(info batchInfo, positions []position) (isHashed bool) {
	if info.payloadID == 0 {
		return true
	}
	if h := s.hashed; h == nil || h.payloadID != info.payloadID || h.previousHash != positions[h.partition].hash {
		batch := s.spool.readBatch(info.number)
		if batch == nil {
			return true
		}
		key := string(batch.Messages[0].Key)
		partition := task.SelectPartition(key, len(s.tasks))
		s.hashed = &payloadHash{s.spool.newPayloadReader(batch), partition, positions[partition].hash, producerhash.NewDigest(positions[partition].hash, key)}
	}
	return s.hashed.scan(func(data []byte) { _, _ = s.hashed.digest.Write(data) })
}

// readBatch returns nil if the batch or its payload is damaged.
func (s *session) readBatch(number uint64) *spoolpb.Batch {
	batch := s.spool.readBatch(number)
	if id := batch.GetPayloadId(); id != 0 && (s.hashed == nil || s.hashed.payloadID != id || s.hashed.isDamaged) {
		return nil
	}
	return batch
}

// addMessage returns the position after a message of the batch that was read last.
func (s *session) addMessage(previous position, message *proxypb.Message) position {
	if message.StagedBytes == 0 {
		return previous.addMessage(string(message.Key), message.Payload)
	}
	return position{previous.sequence + 1, s.hashed.digest.Sum64()}
}

// describeMessage returns a message of the batch that was read last, as the gateway takes it.
func (s *session) describeMessage(batch *spoolpb.Batch, message *proxypb.Message) gateway.Message {
	described := gateway.Message{Key: string(message.Key), Payload: message.Payload, Destination: message.Destination, Metadata: message.Metadata}
	described.AgeMilliseconds = s.spool.measureAge(batch, message)
	if message.StagedBytes != 0 {
		described.Staged, described.ReadAt = gateway.StagedPayload{Size: int(message.StagedBytes), Checksum: message.StagedChecksum}, s.hashed.readAt
	}
	return described
}
