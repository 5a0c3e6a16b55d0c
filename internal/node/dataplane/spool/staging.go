package spool

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// stagingTimeout is how long a payload keeps its space without a call of its client.
	stagingTimeout = time.Minute
	// A client waits for an fsync after each stagingSyncBytes, which bounds the memory of the store.
	stagingSyncBytes = 4 << 20
)

// stagedHeader identifies the message to which a staged payload belongs.
type stagedHeader struct {
	gateway.StagedPayload
	start position
	key   string
}

// staging is a payload that a client sends in ranges, ahead of the Append that names it. It ends with the node's run.
type staging struct {
	stagedHeader
	name      string
	payloadID uint64
	// The first byteCount bytes have arrived. The stream has all of them but tail.
	byteCount int
	tail      []byte
	checksum  producerhash.Checksum
	digest    *xxhash.Digest
	expiry    *platform.Alarm
}

func (r Request) nameStaging() string { return fmt.Sprint(r.PipelineID, "/", r.Stage, "/", r.Producer) }

// StageRange writes a part of the payload of the message with key to the disk. request names its spool, and has its PreviousHash.
// done receives the offset of the next range. The first call reserves the space of the whole payload, or fails with SPOOL_FULL.
func (s *Service) StageRange(request Request, key string, added gateway.PayloadRange, done func(stagedBytes int, err error)) {
	staged, err := s.findStaging(request, key, added)
	if err != nil {
		s.env.Clock.AfterFunc(0, func() { done(0, err) })
		return
	}
	staged.expiry.Reset(stagingTimeout)
	previousCount := staged.byteCount
	if knownBytes := staged.byteCount - added.Offset; knownBytes >= 0 && knownBytes < len(added.Data) {
		s.appendStaged(staged, added.Data[knownBytes:])
	}
	byteCount := staged.byteCount
	if byteCount/stagingSyncBytes > previousCount/stagingSyncBytes {
		s.env.Store.Sync(func() { done(byteCount, nil) })
	} else {
		s.env.Clock.AfterFunc(0, func() { done(byteCount, nil) })
	}
}

// findStaging replaces the producer's staging if that belongs to another message.
func (s *Service) findStaging(request Request, key string, added gateway.PayloadRange) (*staging, error) {
	if _, err := s.selectToken(request); err != nil {
		return nil, err
	}
	if err := s.gateway.CheckRange(added); err != nil {
		return nil, err
	}
	name, header := request.nameStaging(), stagedHeader{added.StagedPayload, position{added.Sequence - 1, *request.PreviousHash}, key}
	if previous := s.stagings[name]; previous != nil && previous.stagedHeader == header {
		return previous, nil
	} else if previous != nil {
		s.endStaging(previous)
	}
	if err := s.checkFeed(request); err != nil {
		return nil, err
	}
	if err := s.checkSpace([]*spoolpb.Batch{{Messages: []*proxypb.Message{{Key: []byte(key), StagedBytes: uint32(added.Size)}}}}); err != nil {
		return nil, err
	}
	staged := &staging{stagedHeader: header, name: name, payloadID: s.drawPayloadID(), digest: producerhash.NewDigest(header.start.hash, key)}
	staged.checksum = producerhash.NewChecksum(nil)
	staged.expiry = platform.NewAlarm(s.env.Clock, func() { s.endStaging(staged) })
	s.stagings[name], s.stagedBytes = staged, s.stagedBytes+int64(added.Size)
	s.addPayloadReferences(staged.payloadID, 1)
	return staged, nil
}

func (s *Service) appendStaged(staged *staging, data []byte) {
	_, _ = staged.checksum.Write(data)
	_, _ = staged.digest.Write(data)
	for len(data) > 0 {
		index, count := staged.byteCount/chunkBytes, min(len(data), chunkBytes-len(staged.tail))
		staged.tail, staged.byteCount, data = append(staged.tail, data[:count]...), staged.byteCount+count, data[count:]
		if len(staged.tail) == chunkBytes || staged.byteCount == staged.Size {
			s.env.Store.Put(namePayloadStream(staged.payloadID), uint64(index), staged.tail)
			staged.tail = nil
		}
	}
}

func (s *Service) endStaging(staged *staging) {
	staged.expiry.Stop()
	delete(s.stagings, staged.name)
	s.stagedBytes -= int64(staged.Size)
	s.addPayloadReferences(staged.payloadID, -1)
}

// buildStagedBatch is buildBatches for the only message of request, which follows start. It ends the staging of its payload.
func (s *Service) buildStagedBatch(request Request, start, stored position) (batches []*spoolpb.Batch, err error) {
	message, staged := request.Messages[0], s.stagings[request.nameStaging()]
	if staged == nil || staged.stagedHeader != (stagedHeader{message.Staged, start, message.Key}) || staged.byteCount < staged.Size {
		return nil, gateway.ErrLacksPayload
	}
	s.endStaging(staged)
	end := position{start.sequence + 1, staged.digest.Sum64()}
	switch {
	case staged.checksum.Sum32() != staged.Checksum:
		return nil, errcode.New(errcode.InvalidArgument, "the payload of message %d of producer %q has the checksum %d, expected %d; "+
			"it may have changed during its upload",
			end.sequence, request.Producer, staged.checksum.Sum32(), staged.Checksum)
	case stored == end:
		return nil, nil
	case stored != start:
		return nil, s.newMismatchError(request, end, stored)
	}
	added := encodeMessage(message)
	added.StagedBytes, added.StagedChecksum = uint32(staged.Size), staged.Checksum
	batches = s.splitIntoBatches(request.getTarget(), []*proxypb.Message{added})
	batches[0].PayloadId = staged.payloadID
	request.labelBatch(batches[0], start, end)
	return batches, nil
}
