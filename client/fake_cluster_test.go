package client_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/server/api/wire"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

const (
	roundTripTime  = 40 * time.Millisecond
	partitionCount = 2
)

// fakeCluster is three API servers that share the data of one identity stage. They use the real HTTP/3 stack over
// emulated radios in virtual time, so the durations that tests measure do not depend on the host.
type fakeCluster struct {
	t         *testing.T
	ctx       context.Context
	network   radio.MemoryNetwork
	authority *pki.Authority
	nodes     []*fakeNode
	lastPort  uint16

	mutex         sync.Mutex
	preferredNode int
	spareAddress  string
	timeScale     timescale.Scale
	revokedNodes  []string
	publishError  error
	receivedCount int
	batchCount    int
	results       [partitionCount][]*furrowv1.Result
	producers     [partitionCount]map[string]*furrowv1.ProducerPosition
	cursors       [partitionCount]uint64
	sentCount     int
	trimmedCount  int
	priority      furrowv1.Priority
	// streamCounts, if set, counts the streams by their header Priority.
	streamCounts map[string]int
	// hasCells enables Locate. clientCell is the last one that a producer has announced, and locateCount counts the calls.
	hasCells    bool
	clientCell  string
	locateCount int
	// deletionIndexes holds the scope of each DeleteProducers.
	deletionIndexes []uint64
	// subscribeDelay is the time from the start of a consumer's stream to its first result.
	subscribeDelay time.Duration
	// layout, if set, is that of an update which GetPipeline does not return.
	layout           *furrowv1.PipelineLayout
	subscribedStages []string
	// editResponse, if set, may change each response to a consumer of task.
	editResponse func(task *furrowv1.TaskReference, response *furrowv1.ConsumeStreamResponse)
}

type fakeNode struct {
	furrowv1connect.UnimplementedFurrowServiceHandler
	*fakeCluster
	address string
	radio   *radio.Radio

	isDetached    atomic.Bool
	probeCount    atomic.Int32
	requestEpoch  uint64
	isUnconfirmed bool
	// onMutation receives the request_epoch of a pause, a drain or its cancellation.
	onMutation  func(epoch uint64)
	streamCount int
	onSubmit    func(*furrowv1.SubmitPipelineRequest) error
	// prefersItself overrides preferredNode in this node's routes, like a standby that suspects the owner.
	prefersItself bool
	// acknowledgementCount counts the consumers' requests to this node that move a cursor.
	acknowledgementCount int
}

func runWithCluster(t *testing.T, test func(t *testing.T, cluster *fakeCluster)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority, err := pki.GenerateAuthority()
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cluster := &fakeCluster{t: t, ctx: ctx, authority: authority}
		for partition := range cluster.producers {
			cluster.producers[partition] = map[string]*furrowv1.ProducerPosition{}
		}
		for range 3 {
			cluster.addNode()
		}
		test(t, cluster)
	})
}

func (c *fakeCluster) openSocket() (*radio.Radio, net.PacketConn) {
	c.lastPort++
	device := radio.New(uint64(c.lastPort), radio.Conditions{RoundTripTime: roundTripTime, BitsPerSecond: 20e6})
	socket := device.Wrap(c.network.Listen(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), c.lastPort)))
	c.t.Cleanup(func() {
		_ = socket.Close()
		device.Close()
	})
	return device, socket
}

func (c *fakeCluster) addNode() {
	credentials, err := c.authority.IssueCredentials(fmt.Sprint("node", len(c.nodes)))
	require.NoError(c.t, err)
	device, socket := c.openSocket()
	node := &fakeNode{fakeCluster: c, address: socket.LocalAddr().String(), radio: device}
	_, handler := furrowv1connect.NewFurrowServiceHandler(node)
	server, err := radioquic.ServeHTTP3(socket, credentials.APIServerTLS(), handler, nil)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = server.Close() })
	c.nodes = append(c.nodes, node)
}

// newClient returns a client that knows only the first node.
func (c *fakeCluster) newClient(changes ...func(*client.Config)) *client.Client {
	_, socket := c.openSocket()
	config := client.Config{Addresses: []string{c.nodes[0].address}, Authority: string(c.authority.Trust().Encode()), PacketConn: socket}
	for _, change := range changes {
		change(&config)
	}
	connection, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (c *fakeCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

func (n *fakeNode) Discover(
	context.Context, *connect.Request[furrowv1.DiscoverRequest],
) (*connect.Response[furrowv1.DiscoverResponse], error) {
	n.probeCount.Add(1)
	addresses := []string{n.nodes[0].address, n.nodes[1].address, n.nodes[2].address}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return connect.NewResponse(&furrowv1.DiscoverResponse{
		IsDetached: n.isDetached.Load(), Addresses: addresses, RevokedNodes: n.revokedNodes, RequestEpoch: n.requestEpoch,
		FailureTimeoutMs: wire.EncodeTimeScale(n.timeScale), HasCells: n.hasCells,
	}), nil
}

func (n *fakeNode) SubmitPipeline(
	_ context.Context, request *connect.Request[furrowv1.SubmitPipelineRequest],
) (*connect.Response[furrowv1.Pipeline], error) {
	if err := n.onSubmit(request.Msg); err != nil {
		return nil, wire.EncodeError(err)
	}
	return connect.NewResponse(&furrowv1.Pipeline{}), nil
}

func (n *fakeNode) GetPipeline(context.Context, *connect.Request[furrowv1.GetPipelineRequest]) (*connect.Response[furrowv1.Pipeline], error) {
	stages := []*furrowv1.StageSpec{{Name: "copy", Parallelism: partitionCount}}
	return connect.NewResponse(&furrowv1.Pipeline{IsUnconfirmed: n.isUnconfirmed, Id: 1, Spec: &furrowv1.PipelineSpec{Stages: stages}}), nil
}

func (n *fakeNode) GetProducer(
	_ context.Context, request *connect.Request[furrowv1.GetProducerRequest],
) (*connect.Response[furrowv1.GetProducerResponse], error) {
	response := &furrowv1.GetProducerResponse{}
	n.runLocked(func() {
		n.clientCell = request.Msg.GetClientCell()
		for _, producers := range n.producers {
			response.Positions = append(response.Positions, producers[request.Msg.GetProducer()])
		}
	})
	return connect.NewResponse(response), nil
}

func (n *fakeNode) PublishStream(
	ctx context.Context, stream *connect.BidiStream[furrowv1.PublishStreamRequest, furrowv1.PublishStreamResponse],
) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	var acknowledged uint64
	return serveFakeStream(ctx, n, stream, func(request *furrowv1.PublishStreamRequest) error {
		n.batchCount++
		n.clientCell = request.GetClientCell()
		if n.receivedCount += len(request.GetMessages()); n.publishError != nil {
			return n.publishError
		}
		acknowledged = request.GetPrevious().GetSequence() + uint64(len(request.GetMessages()))
		return n.storeBatch(first.GetTask().GetPartition(), first.GetProducer(), request)
	}, func(route *furrowv1.Route) *furrowv1.PublishStreamResponse {
		defer func() { acknowledged = 0 }()
		response := &furrowv1.PublishStreamResponse{Route: route, AcknowledgedSequence: acknowledged}
		if acknowledged > 0 {
			response.Stored = n.producers[first.GetTask().GetPartition()][first.GetProducer()]
		}
		return response
	})
}

func (c *fakeCluster) storeBatch(partition uint32, producer string, request *furrowv1.PublishStreamRequest) error {
	sequence, hash := request.GetPrevious().GetSequence(), request.GetPrevious().GetHash()
	for _, message := range request.GetMessages() {
		stored := c.producers[partition][producer]
		if sequence > stored.GetSequence() || sequence == stored.GetSequence() && hash != stored.GetHash() {
			return errcode.New(errcode.ProducerMismatch, "sequence %d does not follow %v", sequence+1, stored)
		}
		sequence, hash = sequence+1, producerhash.Extend(hash, message.GetKey(), message.GetPayload())
		if sequence > stored.GetSequence() {
			c.producers[partition][producer] = &furrowv1.ProducerPosition{Sequence: sequence, Hash: hash}
			result := &furrowv1.Result{Sequence: uint64(len(c.results[partition]) + 1), Key: message.GetKey(), Payload: message.GetPayload()}
			result.Id = fmt.Sprintf("%d/%d", partition, result.GetSequence())
			c.results[partition] = append(c.results[partition], result)
		}
	}
	return nil
}

func (n *fakeNode) ConsumeStream(
	ctx context.Context, stream *connect.BidiStream[furrowv1.ConsumeStreamRequest, furrowv1.ConsumeStreamResponse],
) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	partition, sent := first.GetTask().GetPartition(), first.GetAfterSequence()
	creditBytes, acknowledged, hasCaughtUp := 0, uint64(0), false
	handleRequest := func(request *furrowv1.ConsumeStreamRequest) error {
		creditBytes += int(request.GetCreditBytes())
		if request.GetAcknowledgeSequence() > 0 {
			n.acknowledgementCount++
		}
		acknowledged = max(acknowledged, request.GetAcknowledgeSequence())
		n.cursors[partition] = max(n.cursors[partition], acknowledged)
		return nil
	}
	n.runLocked(func() { _, sent = handleRequest(first), max(sent, n.cursors[partition]) })
	if first.AfterSequence != nil && sent > first.GetAfterSequence() {
		n.runLocked(func() { n.trimmedCount++ })
		return wire.EncodeError(errcode.New(errcode.Conflict, "the results up to sequence %d are trimmed", sent))
	}
	n.runLocked(func() { n.subscribedStages = append(n.subscribedStages, first.GetTask().GetStage()) })
	startTime := time.Now()
	return serveFakeStream(ctx, n, stream, handleRequest, func(route *furrowv1.Route) *furrowv1.ConsumeStreamResponse {
		response := &furrowv1.ConsumeStreamResponse{Route: route, AcknowledgedSequence: acknowledged, Layout: n.layout}
		if time.Since(startTime) < n.subscribeDelay {
			return response
		}
		results := n.results[partition]
		for ; creditBytes > 0 && int(sent) < len(results); sent++ {
			response.Results = append(response.Results, results[sent])
			creditBytes -= results[sent].SizeVT()
			n.sentCount++
		}
		response.HasCaughtUp = !hasCaughtUp && int(sent) == len(results)
		if n.editResponse != nil {
			n.editResponse(first.GetTask(), response)
		}
		acknowledged, hasCaughtUp = 0, hasCaughtUp || response.GetHasCaughtUp()
		return response
	})
}

// serveFakeStream calls handleRequest and takeResponse with the cluster's mutex held.
func serveFakeStream[Request, Response any, ResponsePointer interface {
	*Response
	SizeVT() int
}](
	ctx context.Context, n *fakeNode, stream *connect.BidiStream[Request, Response],
	handleRequest func(*Request) error, takeResponse func(*furrowv1.Route) ResponsePointer,
) error {
	n.runLocked(func() {
		if n.streamCount++; n.streamCounts != nil {
			n.streamCounts[stream.RequestHeader().Get("Priority")]++
		}
	})
	defer n.runLocked(func() { n.streamCount-- })
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		for ctx.Err() == nil {
			request, err := stream.Receive()
			if err == nil {
				n.runLocked(func() { err = handleRequest(request) })
			}
			if err != nil {
				fail(err)
			}
		}
	}()
	for keepaliveTime := time.Now(); ; {
		select {
		case <-time.After(5 * time.Millisecond):
		case <-ctx.Done():
			return wire.EncodeError(context.Cause(ctx))
		}
		var response ResponsePointer
		n.runLocked(func() {
			var route *furrowv1.Route
			if !time.Now().Before(keepaliveTime) {
				route = &furrowv1.Route{HasCells: n.hasCells, PreferredAddress: n.nodes[n.preferredNode].address, FallbackAddress: n.nodes[2].address}
				route.SpareAddress, route.FailureTimeoutMs = n.spareAddress, wire.EncodeTimeScale(n.timeScale)
				if n.prefersItself {
					route.PreferredAddress = n.address
				}
				route.IsDetached, route.Priority = n.isDetached.Load(), n.priority
				keepaliveTime = time.Now().Add(n.timeScale.KeepaliveInterval())
			}
			response = takeResponse(route)
		})
		if response.SizeVT() > 0 {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}
