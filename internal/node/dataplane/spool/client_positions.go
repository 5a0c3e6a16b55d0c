package spool

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// A fault of the disk can lower a producer's count, so that it repeats input which the tasks have. They therefore store the
// highest number that they have of each named producer. On an intact disk, every message that they lack has a higher one.
// Any other is held, unless its producer has declared that it appends.
//
// repetition.go holds more, but only if the tasks have messages without such a position.

func hashClientName(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// clientLabel identifies the first message of a batch to the tasks. It is zero if they store no position for that.
type clientLabel struct {
	nameHash      uint32
	firstSequence uint64
}

func (l clientLabel) labelMessage(message gateway.Message, index int) gateway.Message {
	if l.firstSequence != 0 {
		message.ClientHash, message.ClientSequence = l.nameHash, l.firstSequence+uint64(index)
	}
	return message
}

// describeClient returns the label of batch, which may be nil, or else any short hash that the tasks store instead. The
// numbers of a released batch are upper bounds, because it may lack some of the original's messages.
func (s *session) describeClient(batch *spoolpb.Batch) (_ clientLabel, shortHashes []uint32) {
	name, isLasting := batch.GetProducer().GetName(), batch.GetMayRepeat() || batch.GetIsAppending()
	switch hasProtocol4 := s.spool.control.State().HasProtocol4(); {
	case batch == nil || findSender(name) != "": // A task may emit other outputs after a rollback, so their numbers prove nothing.
	case hasProtocol4 && (isLasting || !strings.HasPrefix(name, ident.UnnamedProducerPrefix)):
		return clientLabel{hashClientName(name), batch.Producer.Position.Sequence + 1 - uint64(len(batch.Messages))}, nil
	case isLasting:
		shortHashes = []uint32{steplog.ShortenClientHash(hashClientName(name))}
	}
	return clientLabel{}, shortHashes
}

func (s *session) addClientPositions(partition int, clients []*steplogpb.ClientPosition) {
	for _, client := range clients {
		if s.clientSequences[client.NameHash] == nil {
			s.clientSequences[client.NameHash] = make([]uint64, len(s.tasks))
		}
		sequences := s.clientSequences[client.NameHash]
		sequences[partition] = max(sequences[partition], client.Sequence)
	}
}

// mayRepeatClientPosition spares most batches a second read. An operator has decided about those of a released spool.
func (s *session) mayRepeatClientPosition(batch batchInfo) bool {
	return !s.spool.state.IsClosed && batch.producer != nil &&
		slices.ContainsFunc(s.clientSequences[hashClientName(batch.producer.Name)], func(sequence uint64) bool { return batch.firstSequence <= sequence })
}

// markRepeatedMessages reports whether it has changed the RepeatedIndexes of the next unsent batch. They must be durable
// before the batch is sent, because a later comparison must leave out the same messages.
func (s *session) markRepeatedMessages() bool {
	next := s.spool.batches[s.sentBatchCount]
	if !s.mayRepeatClientPosition(next) {
		return false
	}
	stream, recordIndex := nameStream(s.spool.id, batchStream), next.number<<chunkBits
	batch := readRecord[spoolpb.Batch](s.spool.env.Store, stream, recordIndex)
	if batch == nil || batch.IsAppending && !batch.MayRepeat {
		return false
	}
	var added []uint32
	sequences, counts := s.clientSequences[hashClientName(next.producer.Name)], make([]uint64, len(s.tasks))
	for index := range batch.Messages {
		if partition, isCertain := s.routeMessage(next.number, batch, index); isCertain {
			counts[partition]++
			isUploaded := s.sent[partition].sequence+counts[partition] <= s.stored[partition].sequence
			if !isUploaded && next.firstSequence+uint64(index) <= sequences[partition] {
				added = append(added, uint32(index))
			}
		}
	}
	if len(added) > 0 {
		batch.RepeatedIndexes = slices.Sorted(slices.Values(append(added, batch.RepeatedIndexes...)))
		s.spool.env.Store.Put(stream, recordIndex, platform.Encode(batch))
	}
	return len(added) > 0
}
