package client

import (
	"cmp"
	"io"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// maxUnstagedBytes is the largest payload that is sent in one piece. Ranges cost a round trip, but survive a failover.
	maxUnstagedBytes = 1 << 20
	rangeBytes       = 64 << 10
)

func (m Message) measurePayload() int64 {
	if m.Reader != nil {
		return m.Reader.Size()
	}
	return int64(len(m.Payload))
}

// countPayloadBytes requires a valid message.
func (m Message) countPayloadBytes() int { return int(m.measurePayload()) }

// readPayload returns a part of the payload, which the caller must not modify.
func (m Message) readPayload(offset, end int) ([]byte, error) {
	if m.Reader == nil {
		return m.Payload[offset:end], nil
	}
	data := make([]byte, end-offset)
	if count, err := m.Reader.ReadAt(data, int64(offset)); count < len(data) {
		return nil, errcode.New(errcode.InvalidArgument, "read the payload at offset %d: %v", offset, err)
	}
	return data, nil
}

// copyPayload passes the payload to a hash, which returns no error.
func (m Message) copyPayload(hash io.Writer) error {
	for offset, size := 0, m.countPayloadBytes(); offset < size; offset += maxUnstagedBytes {
		data, err := m.readPayload(offset, min(size, offset+maxUnstagedBytes))
		if err != nil {
			return err
		}
		_, _ = hash.Write(data)
	}
	return nil
}

func (m Message) validate() error {
	return cmp.Or(wire.ValidateMessage(m.Key, m.measurePayload()), metadata.Validate(m.EventTime, m.Headers))
}

// prepareMessage validates message. It reads a small payload from its Reader, and returns the name of a large one.
func prepareMessage(message *Message) (staged *furrowv1.StagedPayload, err error) {
	size := message.measurePayload()
	if message.Reader != nil && len(message.Payload) > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the message has both Payload and Reader")
	}
	if err := message.validate(); err != nil {
		return nil, err
	}
	if size <= maxUnstagedBytes {
		message.Payload, err = message.readPayload(0, int(size))
		message.Reader = nil
		return nil, err
	}
	checksum := producerhash.NewChecksum(nil)
	err = message.copyPayload(checksum)
	return &furrowv1.StagedPayload{Size: uint32(size), Checksum: checksum.Sum32()}, err
}

// addMessage returns the position after message. If its Reader fails, no stored position equals that.
func (p producerPosition) addMessage(message Message) producerPosition {
	if message.Reader == nil {
		return producerPosition{p.sequence + 1, producerhash.Extend(p.hash, message.Key, message.Payload)}
	}
	digest := producerhash.NewDigest(p.hash, message.Key)
	_ = message.copyPayload(digest)
	return producerPosition{p.sequence + 1, digest.Sum64()}
}

// stagedUpload is the progress of one stream with a large payload. Producer.mutex guards it.
type stagedUpload struct {
	// hasRoute means that the node has answered. It accepts ranges if isSupported.
	hasRoute, isSupported bool
	// sequence is the message whose offset has been requested. Once isAnswered, its next range starts at offset.
	sequence   uint64
	isAnswered bool
	offset     int
}

// isWaiting reports whether the next request for message needs a response first.
func (u *stagedUpload) isWaiting(message pendingMessage, sequence uint64) bool {
	return message.staged != nil && (!u.hasRoute || u.sequence == sequence && !u.isAnswered)
}

func (u *stagedUpload) handleResponse(response *furrowv1.PublishStreamResponse) {
	if route := response.GetRoute(); route != nil {
		u.hasRoute, u.isSupported = true, route.GetAcceptsRanges()
	}
	if response.GetStagedSequence() == u.sequence && u.sequence != 0 {
		u.isAnswered, u.offset = true, max(u.offset, int(response.GetStagedBytes()))
	}
}

// fillLargeRequest adds the next range of message to request, or the message itself once all ranges are sent. It releases
// Producer.mutex while it reads.
func (q *partitionProducer) fillLargeRequest(request *furrowv1.PublishStreamRequest, attempt *streamAttempt, u *stagedUpload, message pendingMessage) error {
	sequence, size := request.GetPrevious().GetSequence()+1, message.countPayloadBytes()
	readPayload := func(offset, end int) ([]byte, error) {
		q.producer.mutex.Unlock()
		defer q.producer.mutex.Lock()
		return message.readPayload(offset, end)
	}
	if u.sequence != sequence {
		attempt.batchUpload.Store(&batchUpload{partition: q, startTime: time.Now(), offset: message.offset, hasSmallReads: !q.hasAcknowledgement})
	}
	var err error
	switch offset := u.offset; {
	case !u.isSupported:
		if err = wire.ValidateInlineSize(size); err == nil {
			request.Messages = []*furrowv1.Message{message.encode(nil)}
			request.Messages[0].Payload, err = readPayload(0, size)
		}
	case u.sequence != sequence:
		u.sequence, u.isAnswered, u.offset = sequence, false, 0
		request.Range = &furrowv1.PayloadRange{Sequence: sequence, Payload: message.staged}
	case offset < size:
		u.offset = min(size, offset+rangeBytes)
		attempt.batchUpload.Load().sentBytes.Store(int64(offset))
		request.Range = &furrowv1.PayloadRange{Sequence: sequence, Payload: message.staged, Offset: uint32(offset)}
		request.Range.Data, err = readPayload(offset, u.offset)
	default:
		request.Messages = []*furrowv1.Message{message.encode(nil)}
		request.Messages[0].Staged = message.staged
	}
	return err
}
