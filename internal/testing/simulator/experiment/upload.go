package experiment

import (
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
)

// As in package client, a payload above maxUnstagedBytes travels in ranges.
const (
	maxUnstagedBytes = 1 << 20
	rangeBytes       = 64 << 10
	// maxUnansweredRangeCount stands in for the flow control of a stream.
	maxUnansweredRangeCount = 8
)

// upload is the progress of the active connection with one large payload.
type upload struct {
	header gateway.PayloadRange
	// hasOffset means that the task has reported the offset at which to continue.
	hasOffset                    bool
	offset, unansweredRangeCount int
}

// stageMessage sends ranges of the pending message at index. Once all are sent, it returns the message that names them.
func (p *publisher) stageMessage(index int) (staged gateway.Message, isStaged bool) {
	message, sequence := p.pending[index], uint64(p.acknowledgedCount+index+1)
	if p.upload == nil || p.upload.header.Sequence != sequence {
		payload := gateway.StagedPayload{Size: len(message.Payload), Checksum: producerhash.ComputeChecksum(message.Payload)}
		p.upload = &upload{header: gateway.PayloadRange{StagedPayload: payload, Producer: p.name, Sequence: sequence}}
		p.sendRange(nil)
	}
	for u := p.upload; u.hasOffset && u.offset < u.header.Size && u.unansweredRangeCount < maxUnansweredRangeCount; {
		p.sendRange(message.Payload[u.offset:min(u.header.Size, u.offset+rangeBytes)])
	}
	return gateway.Message{Key: message.Key, Staged: p.upload.header.StagedPayload}, p.upload.offset == len(message.Payload)
}

func (p *publisher) sendRange(data []byte) {
	u := p.upload
	added := u.header
	added.Offset, added.Data = u.offset, data
	u.offset, u.unansweredRangeCount = u.offset+len(data), u.unansweredRangeCount+1
	p.sendRequest(len(data), func(target *node.Node) {
		id := added.Sequence<<32 | uint64(added.Offset+len(data))
		p.cancels[id] = target.Gateway.StageRange(p.task, added, func(stagedBytes int, err error) {
			if delete(p.cancels, id); err == nil && stagedBytes < added.Offset+len(data) {
				err = gateway.ErrLacksPayload
			}
			p.sendResponse(0, err, func() {
				u.hasOffset, u.offset, u.unansweredRangeCount = true, max(u.offset, stagedBytes), u.unansweredRangeCount-1
				p.sendMessages()
			})
		})
	})
}
