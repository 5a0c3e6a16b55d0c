package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	localFetchCount = 10_000
	localFetchWait  = 10 * time.Second
)

// LocalConsumerConfig configures a LocalConsumer.
type LocalConsumerConfig struct {
	// Address is the API address of the node whose task is read. The default is DefaultSpoolAddress. No other node is contacted.
	Address  string
	Pipeline string
	// Name selects a cursor on that node. The node retains an output until it is uploaded, and all its local consumers have acknowledged it.
	Name string
	// Stage is required if several per-node stages have results or replicated readers.
	Stage string
	// DeadLetters selects the messages that the task failed to process, instead of its outputs.
	DeadLetters bool
	// StopAtEnd makes Receive return io.EOF instead of waiting.
	StopAtEnd bool
}

// LocalConsumer reads the outputs of a stage with placement: per_node on their node, also while that is out of range. It returns
// each once and in order. The next one of the same name starts after the last committed acknowledgement.
//
// A LocalConsumer is not safe for concurrent use.
type LocalConsumer struct {
	client   *Client
	config   LocalConsumerConfig
	consumer *furrowv1.LocalConsumer

	buffered []*furrowv1.LocalResult
	// fetchedID is that of the last result in buffered, and pendingID that of an acknowledgement which has not committed.
	fetchedID, pendingID string
	transferTime         time.Time
}

func (c *Client) newLocalConsumer(config LocalConsumerConfig) *LocalConsumer {
	config.Address = cmp.Or(config.Address, DefaultSpoolAddress)
	consumer := &furrowv1.LocalConsumer{Pipeline: config.Pipeline, Stage: config.Stage, Name: config.Name, DeadLetters: config.DeadLetters}
	return &LocalConsumer{client: c, config: config, consumer: consumer}
}

// NewLocalConsumer creates the cursor, unless it exists, at the oldest output that the node still has. ctx bounds only this call.
func (c *Client) NewLocalConsumer(ctx context.Context, config LocalConsumerConfig) (*LocalConsumer, error) {
	l := c.newLocalConsumer(config)
	if err := l.fetchResults(ctx, 0); err != nil {
		return nil, err
	}
	return l, nil
}

// DeleteLocalConsumer removes a cursor, so that it retains no output. It succeeds for an unknown name too.
func (c *Client) DeleteLocalConsumer(ctx context.Context, config LocalConsumerConfig) error {
	l := c.newLocalConsumer(config)
	_, err := callSelectedNode(ctx, c, l.selectNode, c.spoolRPC.DeleteLocalConsumer, &furrowv1.DeleteLocalConsumerRequest{Consumer: l.consumer}, wire.IsRetryable)
	return err
}

func (l *LocalConsumer) selectNode(context.Context) (string, error) { return l.config.Address, nil }

func (l *LocalConsumer) fetchResults(ctx context.Context, wait time.Duration) error {
	request := &furrowv1.FetchLocalRequest{Consumer: l.consumer, AfterId: l.fetchedID, MaxCount: localFetchCount, WaitMs: uint32(wait.Milliseconds()), AcceptsRanges: true}
	response, err := callSelectedNode(ctx, l.client, l.selectNode, l.client.spoolRPC.FetchLocal, request, wire.IsRetryable)
	if err != nil {
		return err
	}
	l.consumer.PipelineId, l.consumer.Stage = response.GetPipelineId(), response.GetStage()
	if results := response.GetResults(); len(results) > 0 && results[0].GetPayloadBytes() > 0 {
		if err := l.completePayload(ctx, request, results[0]); err != nil {
			return err
		}
	}
	if l.buffered = response.GetResults(); len(l.buffered) > 0 {
		l.fetchedID, l.transferTime = l.buffered[len(l.buffered)-1].GetId(), time.Now()
	}
	return nil
}

// completePayload adds the later ranges to the result that request has returned.
func (l *LocalConsumer) completePayload(ctx context.Context, request *furrowv1.FetchLocalRequest, result *furrowv1.LocalResult) error {
	size := int(min(result.GetPayloadBytes(), task.MaxMessageBytes))
	for result.Payload = append(make([]byte, 0, size), result.Payload...); len(result.Payload) < size; {
		request.PayloadOffset, request.WaitMs = uint32(len(result.Payload)), 0
		response, err := callSelectedNode(ctx, l.client, l.selectNode, l.client.spoolRPC.FetchLocal, request, wire.IsRetryable)
		if err != nil {
			return err
		}
		results := response.GetResults()
		if len(results) != 1 || results[0].GetId() != result.GetId() {
			return errcode.New(errcode.Conflict, "result %s was acknowledged or lost while it was being read", result.GetId())
		}
		result.Payload, l.transferTime = append(result.Payload, results[0].GetPayload()...), time.Now()
	}
	return nil
}

// Receive returns the next result. Before it asks the node for more, it commits the acknowledgements. It fails with CONFLICT
// if the node has lost results that this consumer has received.
func (l *LocalConsumer) Receive(ctx context.Context) (Result, error) {
	for len(l.buffered) == 0 {
		wait := localFetchWait
		if l.config.StopAtEnd {
			wait = 0
		}
		if err := l.Commit(ctx); err != nil {
			return Result{}, err
		}
		if err := l.fetchResults(ctx, wait); err != nil {
			return Result{}, err
		}
		if l.config.StopAtEnd && len(l.buffered) == 0 {
			return Result{}, io.EOF
		}
	}
	next := l.buffered[0]
	l.buffered = l.buffered[1:]
	return Result{
		Stage: l.consumer.GetStage(), ID: next.GetId(), Key: cmp.Or(next.GetKey(), string(next.GetBinaryKey())), Payload: next.GetPayload(), IsProvisional: true,
		EventTime: metadata.DecodeTime(next.EventTimeUnixNs), Headers: next.GetHeaders(),
	}, nil
}

// Acknowledge marks result and all earlier ones as processed. Call it in the order of the results.
func (l *LocalConsumer) Acknowledge(result Result) { l.pendingID = result.ID }

// Commit returns when the node has fsynced the acknowledgements.
func (l *LocalConsumer) Commit(ctx context.Context) error {
	if l.pendingID == "" {
		return nil
	}
	request := &furrowv1.AcknowledgeLocalRequest{Consumer: l.consumer, ResultId: l.pendingID}
	_, err := callSelectedNode(ctx, l.client, l.selectNode, l.client.spoolRPC.AcknowledgeLocal, request, wire.IsRetryable)
	if err == nil {
		l.pendingID = ""
	}
	return err
}

// Close is Commit.
func (l *LocalConsumer) Close(ctx context.Context) error { return l.Commit(ctx) }

// BufferedCount returns the number of results that Receive can return without a request.
func (l *LocalConsumer) BufferedCount() int { return len(l.buffered) }

// LastTransferTime returns when results last arrived.
func (l *LocalConsumer) LastTransferTime() time.Time { return l.transferTime }
