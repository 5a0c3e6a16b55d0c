package simulator

import (
	"errors"
	"fmt"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

const minStagedBytes = 300_000

// SpoolProducer appends to the spool of one node, one request at a time, and repeats a request when that node restarts.
type SpoolProducer struct {
	// Spooled holds the messages whose requests have succeeded, in order.
	Spooled []gateway.Message
	// Errors holds the errors of the other requests, whose messages the producer gives up.
	Errors []error
	// Position is the answer to the latest successful request.
	Position spool.Position
	// ForgetsPosition makes the producer restart with its node, under a new name.
	ForgetsPosition bool
	// StagesPayloads sends each payload of minStagedBytes in ranges, as real clients do with much larger ones.
	StagesPayloads bool
	// OnLoss, if set, receives the spooled messages of each run that ends with SPOOL_LOST.
	OnLoss func([]gateway.Message)

	cluster   *Cluster
	host      string
	request   spool.Request
	queued    []gateway.Message
	sentTo    *node.Node
	isWaiting bool
	// runStartIndex is the index in Spooled of the first message of the current run.
	runStartIndex int
}

// NewSpoolProducer returns a producer that runs on the named host, for the first stage of pipeline.
func (c *Cluster) NewSpoolProducer(host string, pipeline *controlstate.Pipeline) *SpoolProducer {
	p := &SpoolProducer{cluster: c, host: host, request: spool.Request{
		PipelineID: pipeline.ID, Pipeline: pipeline.Spec.Name, Stage: pipeline.Spec.Stages[0].Name, Producer: "camera", IsAppending: true,
	}}
	p.pollNode()
	return p
}

// Spool queues one message.
func (p *SpoolProducer) Spool(key string, payload []byte) {
	p.SpoolMessage(gateway.Message{Key: key, Payload: payload})
}

// SpoolMessage is Spool for a message with further fields.
func (p *SpoolProducer) SpoolMessage(message gateway.Message) {
	p.queued = append(p.queued, message)
	p.sendRequest()
}

// IsIdle reports whether every message has been spooled or given up.
func (p *SpoolProducer) IsIdle() bool { return len(p.queued)+len(p.request.Messages) == 0 }

func (p *SpoolProducer) pollNode() {
	p.cluster.World.After(clientCheckInterval, p.pollNode)
	p.sendRequest()
}

// sendRequest sends an empty request if there are no messages, which updates Position.
func (p *SpoolProducer) sendRequest() {
	current := p.cluster.Node(p.host)
	if !p.cluster.isActive(current) || p.isWaiting && p.sentTo == current {
		return
	}
	if p.ForgetsPosition && p.sentTo != current {
		p.startRun()
	}
	if len(p.request.Messages) == 0 {
		count := len(p.queued)
		if index := slices.IndexFunc(p.queued, p.needsStaging); index >= 0 {
			count = max(1, index)
		}
		p.request.Messages, p.queued = p.queued[:count:count], p.queued[count:]
	}
	p.request.FirstSequence, p.request.MinSpooledCount, p.request.PreviousHash = p.Position.SpooledCount+1, p.Position.SpooledCount, new(p.Position.Hash)
	p.sentTo, p.isWaiting = current, true
	p.appendMessages(current.Spool, func(position spool.Position, err error) {
		switch {
		case err == nil:
			p.Spooled, p.Position = append(p.Spooled, p.request.Messages...), position
		case errcode.Of(err) != errcode.SpoolFull:
			if errcode.Of(err) == errcode.SpoolLost && p.OnLoss != nil {
				p.OnLoss(p.Spooled[p.runStartIndex:])
			}
			p.startRun()
			fallthrough
		default:
			p.Errors = append(p.Errors, err)
		}
		if p.request.Messages, p.isWaiting = nil, false; len(p.queued) > 0 {
			p.sendRequest()
		}
	})
}

func (p *SpoolProducer) needsStaging(message gateway.Message) bool {
	return p.StagesPayloads && len(message.Payload) >= minStagedBytes
}

// appendMessages sends the payload whole if the spool has refused its ranges. That tells a repetition from a full spool.
func (p *SpoolProducer) appendMessages(service *spool.Service, done func(spool.Position, error)) {
	whole, staged := p.request, p.request
	if len(whole.Messages) != 1 || !p.needsStaging(whole.Messages[0]) {
		service.Append(whole, done)
		return
	}
	message := whole.Messages[0]
	added := gateway.PayloadRange{Producer: whole.Producer, Sequence: whole.FirstSequence}
	added.Size, added.Checksum = len(message.Payload), producerhash.ComputeChecksum(message.Payload)
	for added.Data = range slices.Chunk(message.Payload, 100_000) {
		service.StageRange(whole, message.Key, added, func(int, error) {})
		added.Offset += len(added.Data)
	}
	staged.Messages = []gateway.Message{{Key: message.Key, Metadata: message.Metadata, Staged: added.StagedPayload}}
	service.Append(staged, func(position spool.Position, err error) {
		if errors.Is(err, gateway.ErrLacksPayload) {
			service.Append(whole, done)
		} else {
			done(position, err)
		}
	})
}

func (p *SpoolProducer) startRun() {
	p.runStartIndex = len(p.Spooled)
	p.request.Producer, p.request.Messages, p.Position = fmt.Sprint("camera", p.cluster.World.Now()), nil, spool.Position{}
}
