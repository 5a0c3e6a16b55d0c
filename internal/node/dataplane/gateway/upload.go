package gateway

import (
	"cmp"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

const (
	// MaxRangeBytes bounds the data of one call of StageRange.
	MaxRangeBytes = 256 << 10
	// UploadWindowBytes bounds the unanswered ranges of one upload. It is below windowBytes, so that no Publish overtakes them.
	UploadWindowBytes = 1 << 20
	// uploadRangeBytes is small, because other messages to the same node wait for the ranges in flight.
	uploadRangeBytes = 64 << 10
)

// ErrLacksPayload is the error of a Message with Staged, if its receiver has not received all ranges, or has lost them.
var ErrLacksPayload = errcode.New(errcode.Conflict, "a part of the staged payload is missing; request its offset, and send the rest")

// StagedPayload names a payload that travels in ranges.
type StagedPayload struct {
	Size int
	// Checksum is the payload's producerhash.Checksum.
	Checksum uint32
}

// PayloadRange is a part of the payload of a producer's message. Without Data, it asks for the offset at which to continue.
type PayloadRange struct {
	StagedPayload
	Producer string
	Sequence uint64
	Offset   int
	Data     []byte
}

func (g *Gateway) checkPayloadSize(payloadBytes int, isStaged bool) error {
	switch {
	case payloadBytes > task.MaxMessageBytes:
		return errcode.New(errcode.TooLarge, "payload has %d bytes, limit %d", payloadBytes, task.MaxMessageBytes)
	case g.control.State().HasProtocol4():
	case payloadBytes > task.MaxInlineBytes:
		return errcode.New(errcode.TooLarge, "payload has %d bytes, limit %d until every node has protocol version 4", payloadBytes, task.MaxInlineBytes)
	case isStaged:
		return errcode.New(errcode.InvalidArgument, "a payload cannot be staged until every node has protocol version 4")
	}
	return nil
}

// CheckRange returns an error if a range is invalid, or the cluster does not accept its payload.
func (g *Gateway) CheckRange(added PayloadRange) error {
	if added.Sequence == 0 || added.Size <= 0 || added.Offset < 0 || len(added.Data) > min(MaxRangeBytes, added.Size-added.Offset) {
		return errcode.New(errcode.InvalidArgument, "the range of message %d has %d bytes at offset %d of %d; expected a sequence from 1, "+
			"and at most %d bytes within the payload", added.Sequence, len(added.Data), added.Offset, added.Size, MaxRangeBytes)
	}
	return cmp.Or(g.checkPayloadSize(added.Size, true), checkName("producer", added.Producer))
}

// StageRange sends a part of a payload to a task without inputs. done receives the size of the prefix that the task has,
// which is less than the end of the range if the task lacks an earlier one. A Message with Staged may follow the last range at once.
func (g *Gateway) StageRange(id ident.TaskID, added PayloadRange, done func(stagedBytes int, err error)) (cancel func()) {
	err := g.CheckRange(added)
	if err == nil && !g.hasQueueCapacity(id.Pipeline(), len(added.Data)) {
		err = g.newQueueFullError()
	}
	if err != nil {
		return g.failLater(err, func(err error) { done(0, err) })
	}
	return g.sendRange(id, platform.ClassData, added, done)
}

func (g *Gateway) sendRange(id ident.TaskID, class platform.Class, added PayloadRange, done func(stagedBytes int, err error)) (cancel func()) {
	queue := g.getQueue(producerKey{task: id, producer: added.Producer, hasRanges: true})
	queue.class = class
	operation := &proxypb.Request_StageRange{StageRange: &steplogpb.InputRange{
		Producer: added.Producer, Sequence: added.Sequence, PayloadBytes: uint32(added.Size), Checksum: added.Checksum, Offset: uint32(added.Offset), Data: added.Data,
	}}
	queued := queue.add(&proxypb.Request{Operation: operation}, func(reply *proxypb.Reply, err error) { done(int(reply.GetStagedBytes()), err) })
	queue.advanceRequests()
	return queued.cancel
}

// upload stages the payload of a request whose caller does not call StageRange. The request is sent when that is complete.
type upload struct {
	request *request
	header  PayloadRange
	readAt  func(offset int) ([]byte, error)
	// heldBytes is the size of the payload if that is in memory.
	heldBytes int
	// cancels has an element for each unanswered range. sentBytes is the end of the last one.
	cancels   []func()
	sentBytes int
	isStaged  bool
	err       error
}

// detachPayload returns the upload for publish, which is a part of a call with messages, or nil. It replaces a large payload by its name.
func (g *Gateway) detachPayload(publish *proxypb.Publish, messages []Message) *upload {
	if len(publish.Messages) != 1 {
		return nil
	}
	created, message := &upload{readAt: messages[0].ReadAt}, publish.Messages[0]
	if payload := message.Payload; len(payload) > maxOrderedBytes && g.control.State().HasProtocol4() {
		created.heldBytes, created.readAt = len(payload), func(offset int) ([]byte, error) { return payload[offset:], nil }
		message.Payload, message.StagedBytes, message.StagedChecksum = nil, uint32(len(payload)), producerhash.ComputeChecksum(payload)
	}
	if created.readAt == nil {
		return nil
	}
	staged := StagedPayload{Size: int(message.StagedBytes), Checksum: message.StagedChecksum}
	created.header = PayloadRange{StagedPayload: staged, Producer: publish.Producer, Sequence: publish.FirstSequence}
	return created
}

// advance reports whether the task has the payload. Otherwise the request's queue advances when it has, or after an error. u may be nil.
func (u *upload) advance() (isStaged bool) {
	if u != nil && !u.isStaged && u.err == nil && len(u.cancels) == 0 {
		u.sentBytes = 0
		u.sendRange(nil)
	}
	return u == nil || u.isStaged
}

// stop lets the next advance ask again what the task has. u may be nil.
func (u *upload) stop() {
	if u != nil {
		for _, cancel := range u.cancels {
			cancel()
		}
		u.cancels, u.isStaged = nil, false
	}
}

func (u *upload) sendRange(data []byte) {
	added, queue := u.header, u.request.queue
	added.Offset, added.Data = u.sentBytes, data
	u.sentBytes += len(data)
	u.cancels = append(u.cancels, queue.gateway.sendRange(queue.task, queue.class, added, func(stagedBytes int, err error) {
		u.cancels, u.sentBytes = u.cancels[1:], max(u.sentBytes, stagedBytes)
		isContinued := err == nil && stagedBytes >= added.Offset+len(data) && stagedBytes < added.Size
		if isContinued {
			err = u.fillWindow()
		}
		if !isContinued || err != nil {
			u.stop()
			u.isStaged, u.err = err == nil && stagedBytes >= added.Size, err
			queue.advanceRequests()
		}
	}))
}

// fillWindow leaves few ranges in the queue of the network, where they cannot be withdrawn.
func (u *upload) fillWindow() error {
	queue := u.request.queue
	for u.sentBytes < u.header.Size && len(u.cancels) < UploadWindowBytes/uploadRangeBytes &&
		(len(u.cancels) == 0 || queue.gateway.env.Network.QueuedBytes(queue.location.Node) < 2*uploadRangeBytes) {
		data, err := u.readAt(u.sentBytes)
		if err != nil {
			return err
		}
		u.sendRange(data[:min(len(data), uploadRangeBytes)])
	}
	return nil
}
