package client

import (
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// rangeWindowBytes is the further credit for the rest of an incomplete result, whose memory is reserved.
const rangeWindowBytes = 1 << 20

// addRange returns the result that a range completes, or nil. The incomplete one outlasts its stream, and the next stream
// continues it. It requires Consumer.mutex.
func (q *partitionConsumer) addRange(added *furrowv1.Result) (complete *furrowv1.Result, err error) {
	data, offset := added.GetPayload(), int(added.GetPayloadOffset())
	if q.partial.GetId() != added.GetId() || q.partial.GetEpoch() != added.GetEpoch() {
		q.partial = nil
		if offset == 0 && added.GetPayloadBytes() <= task.MaxMessageBytes {
			q.partial, added.Payload = added, make([]byte, 0, added.GetPayloadBytes())
		}
	}
	knownBytes := len(q.partial.GetPayload()) - offset
	if q.partial == nil || knownBytes < 0 {
		return nil, errcode.New(errcode.Unavailable, "a range of result %d starts at offset %d, expected %d", added.GetSequence(), offset, offset+knownBytes)
	}
	if q.partial.Payload = append(q.partial.Payload, data[min(knownBytes, len(data)):]...); len(q.partial.Payload) < int(q.partial.PayloadBytes) {
		return nil, nil
	}
	complete, q.partial = q.partial, nil
	complete.PayloadBytes = 0
	return complete, nil
}
