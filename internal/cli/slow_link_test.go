package cli

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/server/api/wire"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

// largePayloadBytes takes 32 s at 500 kbit/s, which exceeds defaultTimeout.
const largePayloadBytes = 2_000_000

// slowLinkNode is the API of a healthy stage. Partition 0 has one small result, and partition 1 one of largePayloadBytes.
type slowLinkNode struct {
	furrowv1connect.UnimplementedFurrowServiceHandler
}

func (slowLinkNode) Discover(context.Context, *connect.Request[furrowv1.DiscoverRequest]) (*connect.Response[furrowv1.DiscoverResponse], error) {
	return connect.NewResponse(&furrowv1.DiscoverResponse{}), nil
}

func (slowLinkNode) GetPipeline(context.Context, *connect.Request[furrowv1.GetPipelineRequest]) (*connect.Response[furrowv1.Pipeline], error) {
	stages := []*furrowv1.StageSpec{{Name: "copy", Parallelism: 2}}
	return connect.NewResponse(&furrowv1.Pipeline{Id: 1, Spec: &furrowv1.PipelineSpec{Stages: stages}}), nil
}

func (slowLinkNode) PublishStream(_ context.Context, stream *connect.BidiStream[furrowv1.PublishStreamRequest, furrowv1.PublishStreamResponse]) error {
	keepalive := &furrowv1.PublishStreamResponse{Route: &furrowv1.Route{}}
	return serveStream(stream, keepalive, func(request *furrowv1.PublishStreamRequest) *furrowv1.PublishStreamResponse {
		return &furrowv1.PublishStreamResponse{AcknowledgedSequence: request.GetPrevious().GetSequence() + uint64(len(request.GetMessages()))}
	})
}

func (slowLinkNode) ConsumeStream(_ context.Context, stream *connect.BidiStream[furrowv1.ConsumeStreamRequest, furrowv1.ConsumeStreamResponse]) error {
	keepalive := &furrowv1.ConsumeStreamResponse{Route: &furrowv1.Route{}}
	return serveStream(stream, keepalive, func(request *furrowv1.ConsumeStreamRequest) *furrowv1.ConsumeStreamResponse {
		if request.GetTask() == nil {
			return &furrowv1.ConsumeStreamResponse{AcknowledgedSequence: request.GetAcknowledgeSequence()}
		}
		result := &furrowv1.Result{Id: "0/1", Sequence: 1, Payload: []byte("small")}
		if request.GetTask().GetPartition() == 1 {
			result.Id, result.Payload = "1/1", make([]byte, largePayloadBytes)
		}
		return &furrowv1.ConsumeStreamResponse{IsRegistered: true, Results: []*furrowv1.Result{result}}
	})
}

// serveStream answers each request with buildResponse, and sends keepalive while it has no other response.
func serveStream[Request, Response any](stream *connect.BidiStream[Request, Response], keepalive *Response, buildResponse func(*Request) *Response) error {
	responses := make(chan *Response, 16)
	go func() {
		defer close(responses)
		for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
			responses <- buildResponse(request)
		}
	}()
	for response := keepalive; response != nil; {
		if err := stream.Send(response); err != nil {
			return err
		}
		select {
		case response = <-responses:
		case <-time.After(wire.KeepaliveInterval):
			response = keepalive
		}
	}
	return nil
}

// runOverSlowLink runs command in virtual time against node, at 500 kbit/s and a round trip time of 400 ms.
func runOverSlowLink(
	t *testing.T, node furrowv1connect.FurrowServiceHandler, command *cobra.Command, timeout time.Duration, run func(context.Context, *invocation) error,
) (runErr error) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var network radio.MemoryNetwork
		openSocket := func(port uint16) net.PacketConn {
			device := radio.New(uint64(port), radio.Conditions{RoundTripTime: 400 * time.Millisecond, BitsPerSecond: 500e3})
			socket := device.Wrap(network.Listen(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)))
			t.Cleanup(func() {
				_ = socket.Close()
				device.Close()
			})
			return socket
		}
		authority, err := pki.GenerateAuthority()
		require.NoError(t, err)
		credentials, err := authority.IssueCredentials("node")
		require.NoError(t, err)
		socket := openSocket(1)
		_, handler := furrowv1connect.NewFurrowServiceHandler(node)
		server, err := radioquic.ServeHTTP3(socket, credentials.APIServerTLS(), handler, nil)
		require.NoError(t, err)
		defer server.Close()
		connection, err := client.New(client.Config{
			Addresses: []string{socket.LocalAddr().String()}, Authority: string(authority.Trust().Encode()), PacketConn: openSocket(2),
		})
		require.NoError(t, err)
		defer connection.Close()
		command.SetContext(t.Context())
		runErr = run(t.Context(), &invocation{Command: command, arguments: []string{"pipeline"}, client: connection, timeout: timeout})
		time.Sleep(time.Second) // publisher.monitorProgress must end before the virtual clock stops.
	})
	return runErr
}

func TestConsumeWithCountSucceedsWhileOtherResultsArrive(t *testing.T) {
	// The command subscribes to SIGPIPE. The runtime's signal goroutine must neither start in virtual time nor keep its channel.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	defer signal.Reset(syscall.SIGPIPE)
	consumeOneResult := func(timeout time.Duration) error {
		var output strings.Builder
		command, printer := &cobra.Command{}, &resultPrinter{config: client.ConsumerConfig{Name: "reader"}}
		command.SetOut(&output)
		command.Flags().Uint64Var(&printer.count, "count", 0, "")
		require.NoError(t, command.Flags().Set("count", "1"))
		err := runOverSlowLink(t, slowLinkNode{}, command, timeout, printer.run)
		require.Equal(t, "small\n", output.String())
		return err
	}
	require.NoError(t, consumeOneResult(defaultTimeout))
}

func TestPublishWaitsWhileItsFirstUploadProgresses(t *testing.T) {
	command := &cobra.Command{}
	command.SetIn(strings.NewReader(strings.Repeat("x", largePayloadBytes) + "\n"))
	require.NoError(t, runOverSlowLink(t, slowLinkNode{}, command, defaultTimeout, (&publisher{}).run))
}
