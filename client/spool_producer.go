package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// DefaultSpoolAddress is the default API address of a node on this machine.
const DefaultSpoolAddress = "127.0.0.1:7401"

// spoolBatchBytes keeps a request below the limit of 10,000 messages.
const spoolBatchBytes = 1 << 20

// SpoolConfig configures a SpoolProducer.
type SpoolConfig struct {
	// Address is the API address of the node that spools. The default is DefaultSpoolAddress. No other node is contacted.
	Address string
	// Pipeline, Stage, Name and Append are as in ProducerConfig. A Name belongs to the node at Address.
	Pipeline, Stage, Name string
	Append                bool
	// MinSpooledCount is the SpooledCount of an earlier run, if the program has kept it on another disk. With it, the node
	// detects a rollback of its disk even if no other node has seen the lost messages.
	MinSpooledCount uint64
	// MinSpooledPipelineID is the PipelineID of that run. It tells a count of a deleted pipeline of the same name from a lost one.
	MinSpooledPipelineID uint64
}

// SpoolProducer hands messages to one node, which needs no other node to accept them, and uploads them exactly once and in
// order. A spooled message is fsynced on that one node. It is acknowledged only later, when three nodes have fsynced it.
//
// A SpoolProducer is not safe for concurrent use.
type SpoolProducer struct {
	client      *Client
	config      SpoolConfig
	isAnonymous bool
	pipelineID  uint64
	runID       uint64
	// hasProtocol4 is that of the node, which may have missed the upgrade of the others.
	hasProtocol4 atomic.Bool

	spooled producerPosition
	// repeated is how far this run has repeated the spooled messages, while isRepeating.
	repeated    producerPosition
	isRepeating bool

	pending      []*furrowv1.Message
	pendingBytes int
	// large is the pending message, if its payload must be staged.
	large            Message
	isOutcomeUnknown bool
	// remainder holds the messages of the last call of Spool that are not in a batch yet.
	remainder []Message
}

// NewSpoolProducer returns a SpoolProducer. It needs only the node at config.Address, which must have had contact with the
// cluster since the pipeline was submitted.
func (c *Client) NewSpoolProducer(ctx context.Context, config SpoolConfig) (*SpoolProducer, error) {
	p := &SpoolProducer{client: c, config: config, isAnonymous: config.Name == "", runID: rand.Uint64()}
	p.config.Address, p.config.Name = cmp.Or(config.Address, DefaultSpoolAddress), cmp.Or(config.Name, wire.DrawProducerName())
	if _, _, err := net.SplitHostPort(p.config.Address); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "address %q is not HOST:PORT", p.config.Address)
	}
	if p.isAnonymous && config.MinSpooledCount > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "a minimum spooled count of %d needs a producer name", config.MinSpooledCount)
	}
	if err := p.sendMessages(ctx, nil); err != nil {
		return nil, err
	}
	p.config.MinSpooledCount, p.config.MinSpooledPipelineID = 0, 0 // The response has replaced them.
	p.isRepeating = !config.Append && p.spooled.sequence > 0
	return p, nil
}

// Spool is Enqueue of each message, and Flush. If one of the messages is invalid, it enqueues none.
func (p *SpoolProducer) Spool(ctx context.Context, messages ...Message) error {
	if err := p.checkMessages(ctx, messages...); err != nil {
		return err
	}
	p.remainder = slices.Clone(messages)
	return p.Flush(ctx)
}

// Enqueue adds message to the next batch, and sends that if it is full. The message is known to be spooled only after Flush.
// The caller must not modify the payload until then.
func (p *SpoolProducer) Enqueue(ctx context.Context, message Message) error {
	if err := p.checkMessages(ctx, message); err != nil {
		return err
	}
	return p.addMessage(ctx, message)
}

func (p *SpoolProducer) checkMessages(ctx context.Context, messages ...Message) error {
	for _, message := range messages {
		if err := message.validate(); err != nil {
			return err
		}
		if err := p.client.checkMetadataSupport(ctx, message, &p.hasProtocol4, p.selectNode); err != nil {
			return err
		}
	}
	if p.isOutcomeUnknown {
		return errcode.New(errcode.Conflict, "messages of a failed call are pending; call Flush to retry them. This call added none")
	}
	return nil
}

func (p *SpoolProducer) addMessage(ctx context.Context, message Message) error {
	staged, err := prepareMessage(&message)
	if err != nil {
		return err
	}
	if p.isRepeating {
		p.repeated = p.repeated.addMessage(message)
		if p.isRepeating = p.repeated != p.spooled; p.isRepeating && p.repeated.sequence >= p.spooled.sequence {
			return p.newMismatchError()
		}
		return nil
	}
	added := message.encode(nil)
	if size := message.countPayloadBytes(); size <= task.MaxInlineBytes {
		added.Payload, err = message.readPayload(0, size)
	} else if err = p.sendPending(ctx); err == nil {
		added.Staged, p.large = staged, message
	} else if p.isOutcomeUnknown { // The next Flush continues with this message.
		p.remainder = append([]Message{message}, p.remainder...)
	}
	if err != nil {
		return err
	}
	p.pending = append(p.pending, added)
	if p.pendingBytes += message.getSize(); p.pendingBytes >= spoolBatchBytes {
		return p.sendPending(ctx)
	}
	return nil
}

// Flush returns nil when all enqueued messages are spooled.
//
// After SPOOL_FULL, the messages beyond SpooledCount are dropped, and later ones may succeed. After any other error they stay
// pending, and the next Flush retries them. SPOOL_LOST is permanent: create a new SpoolProducer with Append.
func (p *SpoolProducer) Flush(ctx context.Context) error {
	if p.isOutcomeUnknown {
		if err := p.sendPending(ctx); err != nil {
			return err
		}
	}
	for len(p.remainder) > 0 {
		message := p.remainder[0]
		p.remainder = p.remainder[1:]
		if err := p.addMessage(ctx, message); err != nil {
			return err
		}
	}
	p.remainder = nil
	if p.isRepeating && p.repeated.sequence > 0 {
		return p.newMismatchError()
	}
	return p.sendPending(ctx)
}

func (p *SpoolProducer) sendPending(ctx context.Context) error {
	if len(p.pending) == 0 {
		return nil
	}
	err := p.sendMessages(ctx, p.pending)
	if errcode.Of(err) == errcode.SpoolFull { // An earlier attempt may have spooled the first of the refused messages.
		err = cmp.Or(p.sendMessages(ctx, nil), err)
	}
	p.isOutcomeUnknown = err != nil && errcode.Of(err) != errcode.SpoolFull
	if !p.isOutcomeUnknown {
		p.pending, p.pendingBytes, p.large = nil, 0, Message{}
		if err != nil {
			p.remainder = nil
		}
	}
	return err
}

// Name returns the producer's name. That of a producer without SpoolConfig.Name is random.
func (p *SpoolProducer) Name() string { return p.config.Name }

// IsRepeating reports whether the producer still expects messages that an earlier run has spooled. Flush fails meanwhile.
func (p *SpoolProducer) IsRepeating() bool { return p.isRepeating }

// SpooledCount returns the number of messages that are known to be spooled under the producer's name, in all of its runs.
func (p *SpoolProducer) SpooledCount() uint64 { return p.spooled.sequence }

// PipelineID returns the id of the pipeline to which SpooledCount refers.
func (p *SpoolProducer) PipelineID() uint64 { return p.pipelineID }

// GetAcknowledgedCount asks the node how many of those messages three nodes have fsynced.
func (p *SpoolProducer) GetAcknowledgedCount(ctx context.Context) (uint64, error) {
	response, err := p.sendRequest(ctx, &furrowv1.SpoolRequest{})
	return response.GetAcknowledgedCount(), err
}

// Close flushes, and checks that the node still has all spooled messages or has uploaded them. It does not wait for the upload.
func (p *SpoolProducer) Close(ctx context.Context) error {
	if err := p.Flush(ctx); err != nil {
		return err
	}
	_, err := p.sendRequest(ctx, &furrowv1.SpoolRequest{})
	if err == nil && p.isAnonymous { // After an error the caller may repeat the run, so the node must keep the name.
		finalCtx, cancel := context.WithTimeout(ctx, forgetTimeout)
		defer cancel()
		_, _ = p.sendRequest(finalCtx, &furrowv1.SpoolRequest{IsFinal: true})
	}
	return err
}

func (p *SpoolProducer) newMismatchError() error {
	return errcode.New(errcode.ProducerMismatch, "producer %q has %d messages spooled, and the %d of this run are not the same; "+
		"repeat the complete input, or append new messages (--append, SpoolConfig.Append)", p.config.Name, p.spooled.sequence, p.repeated.sequence)
}

func (p *SpoolProducer) sendMessages(ctx context.Context, messages []*furrowv1.Message) error {
	request := &furrowv1.SpoolRequest{Messages: messages, FirstSequence: p.spooled.sequence + 1, PreviousHash: new(p.spooled.hash)}
	send := func() (*furrowv1.SpoolResponse, error) {
		if len(messages) > 0 && messages[0].GetStaged() != nil {
			if err := p.stagePayload(ctx, p.large, messages[0].GetStaged()); err != nil {
				return nil, err
			}
		}
		return p.sendRequest(ctx, request)
	}
	response, err := send()
	for errcode.Of(err) == errcode.Conflict && len(messages) > 0 { // Another run may only have read the count, or the node lacks the staged payload.
		if _, err = p.sendRequest(ctx, &furrowv1.SpoolRequest{}); err != nil {
			return err
		}
		response, err = send()
	}
	if err == nil {
		p.pipelineID, p.config.Stage = response.GetPipelineId(), response.GetStage()
		p.spooled = producerPosition{response.GetSpooledCount(), response.GetHash()}
	}
	return err
}

func (p *SpoolProducer) sendRequest(ctx context.Context, request *furrowv1.SpoolRequest) (*furrowv1.SpoolResponse, error) {
	request.Pipeline, request.PipelineId, request.Stage, request.Producer = p.config.Pipeline, p.pipelineID, p.config.Stage, p.config.Name
	request.MinSpooledCount, request.MinSpooledPipelineId = max(p.config.MinSpooledCount, p.spooled.sequence), p.config.MinSpooledPipelineID
	request.MayRepeat, request.IsAppending, request.RunId = !p.isAnonymous && !p.config.Append, !p.isAnonymous && p.config.Append, p.runID
	return callSelectedNode(ctx, p.client, p.selectNode, p.client.spoolRPC.Spool, request, wire.IsRetryable)
}

func (p *SpoolProducer) selectNode(context.Context) (string, error) { return p.config.Address, nil }
