package gateway

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// requestBytes is the size at which a call of Publish is split into several requests.
const requestBytes = 256 << 10

// Message is a published message.
type Message struct {
	Key     string
	Payload []byte
	// Metadata and AgeMilliseconds are those of proxypb.Message.
	Metadata        []byte
	AgeMilliseconds uint64
	// Staged, if not zero, replaces Payload by one that StageRange has sent. The message must be the only one of its call,
	// which may fail with ErrLacksPayload.
	Staged StagedPayload
	// ReadAt, if not nil, lets the gateway send that payload. It returns at least one byte from offset.
	ReadAt func(offset int) ([]byte, error)
	// ClientHash and ClientSequence are those of steplogpb.Producer. Only a spool sets them.
	ClientHash     uint32
	ClientSequence uint64
	// Destination is that of proxypb.Message. Only a spool sets it.
	Destination string
}

// ProducerPosition is the last committed message of one producer in one partition.
type ProducerPosition struct {
	// Sequence counts the producer's messages to the partition from 1. It is 0 for an unknown producer.
	Sequence uint64
	// Hash is the running hash of package producerhash.
	Hash uint64
	// RequestStart is the position before the request of that message, if that had Batch.StoresStart.
	RequestStart *ProducerPosition
	// StagedHash is the producerhash.IdentifyStaged of that message if it was staged, and otherwise 0.
	StagedHash uint64
}

type producerKey struct {
	task     ident.TaskID
	producer string
	// hasRanges selects the queue of StageRange, whose replies wait for no commit.
	hasRanges bool
}

// Publish sends consecutive messages of a producer to a task without inputs. The caller must not modify their
// payloads before done. previousHash, if not nil, is the running hash before the first of them.
//
// Success means that the sequence numbers have committed, in this call or an earlier one, and reports the producer's
// committed position. The caller compares that with its own messages, because another run of the producer may have used
// the same numbers.
//
// Calls for one task and producer take effect and complete in order, and an error also ends those that follow. After an
// error or a cancellation the messages may still commit; repeating the call is always safe.
func (g *Gateway) Publish(
	id ident.TaskID, producer string, firstSequence uint64, previousHash *uint64, messages []Message, done func(ProducerPosition, error),
) (cancel func()) {
	return g.PublishBatch(id, Batch{Producer: producer, FirstSequence: firstSequence, PreviousHash: previousHash, Messages: messages}, done)
}

// Batch holds the arguments of Publish, and the optional ones.
type Batch struct {
	Producer      string
	FirstSequence uint64
	PreviousHash  *uint64
	Messages      []Message
	// RunID, if not 0, is the ProducerRun.ID of the sender. The task refuses the batch once that run has been ended.
	RunID uint64
	// StoresStart is for a client that does not know its hash. The task stores the position before the batch as
	// RequestStart, so that a retry can be verified through any gateway, and after a failover. It needs PreviousHash.
	StoresStart bool
	// OnProgress, if not nil, receives the committed position while a slow task has yet to commit the whole batch. The caller
	// must compare it with its own messages, as it does the final one.
	OnProgress func(ProducerPosition)
	// ClientCell is the cell in which the producer has found itself, or "".
	ClientCell string
	// origin, if not 0, is stored in place of RequestStart. See ProducerPosition.GetOrigin.
	origin uint64
	// clientHashes are added to ProducerRun.Spool no later than the first of Messages.
	clientHashes []uint32
}

// PublishInBackground is Publish at the priority of bulk transfers, which then applies to all requests of the producer.
func (g *Gateway) PublishInBackground(
	id ident.TaskID, producer string, start ProducerPosition, origin uint64, clientHashes []uint32, messages []Message,
	done func(ProducerPosition, error),
) (cancel func()) {
	g.getProducerQueue(id, producer).class = platform.ClassBulk
	return g.PublishBatch(id, Batch{
		Producer: producer, FirstSequence: start.Sequence + 1, PreviousHash: &start.Hash, Messages: messages, origin: origin, clientHashes: clientHashes,
	}, done)
}

// GetOrigin returns the origin with which PublishInBackground sent the last message, or 0 if that is unknown.
func (p ProducerPosition) GetOrigin() uint64 {
	if p.RequestStart == nil || p.RequestStart.Sequence > 0 {
		return 0
	}
	return p.RequestStart.Hash
}

func (g *Gateway) getProducerQueue(id ident.TaskID, producer string) *requestQueue {
	return g.getQueue(producerKey{task: id, producer: producer})
}

func (g *Gateway) getQueue(key producerKey) *requestQueue {
	if g.producers[key] == nil {
		g.producers[key] = g.newRequestQueue(key.task, key.producer)
		g.producers[key].hasRanges = key.hasRanges
	}
	return g.producers[key]
}

// PublishBatch is Publish with the optional fields of Batch.
func (g *Gateway) PublishBatch(id ident.TaskID, batch Batch, done func(ProducerPosition, error)) (cancel func()) {
	if err := g.checkPublish(id, batch.Producer, batch.FirstSequence, batch.Messages); err != nil {
		return g.failLater(err, func(err error) { done(ProducerPosition{}, err) })
	}
	queue := g.getProducerQueue(id, batch.Producer)

	var requests []*request
	cancel = func() {
		for _, queued := range requests {
			queued.cancel()
		}
	}
	publishes := splitMessages(batch.Producer, batch.FirstSequence, batch.PreviousHash, batch.Messages)
	for index, publish := range publishes {
		detached := g.detachPayload(publish, batch.Messages)
		if g.OnPublish != nil {
			g.OnPublish(id, batch.ClientCell, publish.SizeVT()+countStagedBytes(publish))
		}
		publish.RunId, publish.ClientHashes, publish.Revision = batch.RunID, batch.clientHashes, g.findCollectorRevision(id)
		if batch.StoresStart {
			publish.RequestStart = &steplogpb.Producer{Sequence: batch.FirstSequence - 1, Hash: *batch.PreviousHash}
		} else if batch.origin != 0 {
			publish.RequestStart = &steplogpb.Producer{Hash: batch.origin}
		}
		content := &proxypb.Request{Operation: &proxypb.Request_Publish{Publish: publish}}
		requests = append(requests, queue.add(content, func(reply *proxypb.Reply, err error) {
			if err != nil {
				cancel()
			}
			if err != nil || index == len(publishes)-1 {
				done(decodePosition(reply), err)
			}
		}))
		requests[index].onProgress = batch.OnProgress
		if detached != nil {
			requests[index].upload, detached.request = detached, requests[index]
			g.addQueuedBytes(id.Pipeline(), detached.heldBytes)
		}
	}
	queue.advanceRequests()
	return cancel
}

func countStagedBytes(publish *proxypb.Publish) (byteCount int) {
	for _, message := range publish.Messages {
		byteCount += int(message.StagedBytes)
	}
	return byteCount
}

// findCollectorRevision returns the Revision of a proxypb.Publish to a task.
func (g *Gateway) findCollectorRevision(id ident.TaskID) uint64 {
	if pipeline, found := g.control.State().Pipeline(id.Pipeline()); found && pipeline.IsCollector(id) {
		return pipeline.Revision
	}
	return 0
}

func (g *Gateway) checkPublish(id ident.TaskID, producer string, firstSequence uint64, messages []Message) error {
	if firstSequence == 0 {
		return errcode.New(errcode.InvalidArgument, "first sequence is 0, expected at least 1")
	}
	batchBytes := 0
	for _, message := range messages {
		batchBytes += len(message.Key) + len(message.Metadata) + len(message.Payload)
		isStaged := message.Staged != StagedPayload{}
		if err := g.checkPayloadSize(len(message.Payload)+message.Staged.Size, isStaged); err != nil {
			return err
		}
		if isStaged && (len(messages) > 1 || len(message.Payload) > 0 || message.Staged.Size <= 0) {
			return errcode.New(errcode.InvalidArgument, "a staged message needs a size, no payload, and a request of its own")
		}
		if err := CheckMetadataSupport(g.control.State(), message); err != nil {
			return err
		}
		if len(message.Key) > task.MaxKeyBytes {
			return errcode.New(errcode.TooLarge, "key has %d bytes, limit %d", len(message.Key), task.MaxKeyBytes)
		}
	}
	if !g.hasQueueCapacity(id.Pipeline(), batchBytes) {
		return g.newQueueFullError()
	}
	return checkName("producer", producer)
}

// CheckMetadataSupport refuses an event time and headers while a member would drop them.
func CheckMetadataSupport(state *controlstate.State, message Message) error {
	if len(message.Metadata) > 0 && !state.HasProtocol4() {
		return metadata.ErrUnsupported
	}
	return nil
}

func (g *Gateway) newQueueFullError() error {
	return errcode.New(errcode.Backpressure, "node %s holds %d bytes of unacknowledged messages, limit %d", g.env.Self.Name, g.queuedBytes, maxQueuedBytes)
}

// hasQueueCapacity keeps stalled pipelines from blocking the others. Up to twice maxQueuedBytes, an idle pipeline may
// also queue one batch that exceeds its reserve.
func (g *Gateway) hasQueueCapacity(pipeline ident.PipelineID, batchBytes int) bool {
	ownBytes := g.pipelineBytes[pipeline]
	return g.queuedBytes < maxQueuedBytes || ownBytes+batchBytes <= reservedPipelineBytes ||
		ownBytes < reservedPipelineBytes && g.queuedBytes < 2*maxQueuedBytes
}

func (g *Gateway) addQueuedBytes(pipeline ident.PipelineID, byteCount int) {
	g.queuedBytes += byteCount
	if g.pipelineBytes[pipeline] += byteCount; g.pipelineBytes[pipeline] == 0 {
		delete(g.pipelineBytes, pipeline)
	}
}

// splitMessages returns at least one request. Each has a previous hash if the first one's is known.
func splitMessages(producer string, firstSequence uint64, previousHash *uint64, messages []Message) []*proxypb.Publish {
	current := &proxypb.Publish{Producer: producer, FirstSequence: firstSequence}
	if previousHash != nil {
		current.PreviousHash = new(*previousHash)
	}
	publishes := []*proxypb.Publish{current}
	currentBytes := 0
	for _, message := range messages {
		size := steplog.Message{Key: message.Key, Payload: message.Payload, Metadata: message.Metadata}.Size()
		if currentBytes > 0 && currentBytes+size > requestBytes {
			current, currentBytes = continuePublish(current), 0
			publishes = append(publishes, current)
		}
		current.Messages = append(current.Messages, &proxypb.Message{
			Key: []byte(message.Key), Payload: message.Payload, ClientHash: message.ClientHash, ClientSequence: message.ClientSequence,
			Destination: message.Destination, StagedBytes: uint32(message.Staged.Size), StagedChecksum: message.Staged.Checksum,
			Metadata: message.Metadata, AgeMs: message.AgeMilliseconds,
		})
		currentBytes += size
	}
	return publishes
}

func continuePublish(previous *proxypb.Publish) *proxypb.Publish {
	next := &proxypb.Publish{Producer: previous.Producer, FirstSequence: previous.FirstSequence + uint64(len(previous.Messages))}
	if previous.PreviousHash != nil || previous.FirstSequence == 1 {
		hash := previous.GetPreviousHash()
		for _, message := range previous.Messages {
			hash = producerhash.Extend(hash, string(message.Key), message.Payload)
		}
		next.PreviousHash = &hash
	}
	return next
}

// GetProducerPosition returns a position that includes every message that the task accepted before the call.
func (g *Gateway) GetProducerPosition(id ident.TaskID, producer string, done func(ProducerPosition, error)) (cancel func()) {
	return g.GetProducerRun(id, producer, 0, func(run ProducerRun, err error) { done(run.Position, err) })
}

// ProducerRun is the start of a run of a producer in one task.
type ProducerRun struct {
	Position ProducerPosition
	// ID is the task's next log index. Deletions of the producer have ended the runs up to MaxDeletedID.
	ID, MaxDeletedID uint64
	// Spool has the ClientHashes, Clients and CoveredCount of the messages up to Position, if the producer is the open spool of a node.
	Spool *steplogpb.Producer
	// ReleasedCount is the number of messages from the released spools of that node. Spool includes theirs.
	ReleasedCount uint64
}

// GetProducerRun is GetProducerPosition after the task has ended the producer's runs with ids below minRunID.
func (g *Gateway) GetProducerRun(id ident.TaskID, producer string, minRunID uint64, done func(ProducerRun, error)) (cancel func()) {
	return g.ClaimProducerRun(id, producer, minRunID, nil, done)
}

// ClaimProducerRun is GetProducerRun after the task has accepted claim. That may be nil, and is ignored below protocol version 4.
func (g *Gateway) ClaimProducerRun(id ident.TaskID, producer string, minRunID uint64, claim *proxypb.ProducerClaim, done func(ProducerRun, error)) (cancel func()) {
	content := &proxypb.Request{MinRunId: minRunID, Operation: &proxypb.Request_GetProducer{GetProducer: producer}}
	if g.control.State().HasProtocol4() {
		content.Claim = claim
	}
	return g.sendRequest(id, content, func(reply *proxypb.Reply, err error) {
		done(ProducerRun{
			Position: decodePosition(reply), ID: reply.GetNextIndex(), MaxDeletedID: reply.GetMaxDeletedRunId(), Spool: reply.GetProducer(),
			ReleasedCount: reply.GetReleasedCount(),
		}, err)
	})
}

// ClaimProducer asks the task to accept claim. Below protocol version 4, it calls done at once.
func (g *Gateway) ClaimProducer(id ident.TaskID, producer string, claim *proxypb.ProducerClaim, done func(error)) (cancel func()) {
	if !g.control.State().HasProtocol4() {
		done(nil)
		return func() {}
	}
	content := &proxypb.Request{Claim: claim, Operation: &proxypb.Request_ClaimProducer{ClaimProducer: producer}}
	return g.sendRequest(id, content, func(_ *proxypb.Reply, err error) { done(err) })
}

// ReadNextIndex returns a log index that no producer or cursor of the task has started after.
func (g *Gateway) ReadNextIndex(id ident.TaskID, done func(uint64, error)) (cancel func()) {
	return g.GetProducerRun(id, "", 0, func(run ProducerRun, err error) { done(run.ID, err) })
}

func decodePosition(reply *proxypb.Reply) ProducerPosition {
	position := ProducerPosition{Sequence: reply.GetProducer().GetSequence(), Hash: reply.GetProducer().GetHash(), StagedHash: reply.GetProducer().GetStagedHash()}
	if start := reply.GetProducer().GetRequestStart(); start != nil {
		position.RequestStart = &ProducerPosition{Sequence: start.Sequence, Hash: start.Hash}
	}
	return position
}

// ForgetProducer declares that a producer has finished. The task evicts its position after many more have finished.
func (g *Gateway) ForgetProducer(id ident.TaskID, producer string) {
	if checkName("producer", producer) == nil {
		content := &proxypb.Request{Operation: &proxypb.Request_ForgetProducer{ForgetProducer: producer}}
		g.sendRequest(id, content, func(*proxypb.Reply, error) {})
	}
}
