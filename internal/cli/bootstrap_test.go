package cli

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/cli/devcluster"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/server/api/wire"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

// emptyFounder is the API of a node whose disk is wiped after each bootstrap.
type emptyFounder struct {
	furrowv1connect.UnimplementedFurrowServiceHandler
	radio        *radio.Radio
	requestCount atomic.Int32
	// answers has the result of each Bootstrap.
	answers  chan func() error
	location *authorityFlag
	// runBootstrap runs `cluster bootstrap` with a new client.
	runBootstrap func() error
}

func (*emptyFounder) Discover(context.Context, *connect.Request[furrowv1.DiscoverRequest]) (*connect.Response[furrowv1.DiscoverResponse], error) {
	return connect.NewResponse(&furrowv1.DiscoverResponse{IsDetached: true}), nil
}

func (f *emptyFounder) Bootstrap(context.Context, *connect.Request[furrowv1.BootstrapRequest]) (*connect.Response[furrowv1.BootstrapResponse], error) {
	f.requestCount.Add(1)
	select {
	case answer := <-f.answers:
		if err := answer(); err != nil {
			return nil, wire.EncodeError(err)
		}
	default:
	}
	return connect.NewResponse(&furrowv1.BootstrapResponse{}), nil
}

func startEmptyFounder(t *testing.T) *emptyFounder {
	const address = "127.0.0.1:1"
	var network radio.MemoryNetwork
	conditions := radio.Conditions{RoundTripTime: 40 * time.Millisecond, BitsPerSecond: 20e6}
	founder := &emptyFounder{
		radio: radio.New(1, conditions), answers: make(chan func() error, 1),
		location: &authorityFlag{connector: &connector{}, directory: t.TempDir()},
	}
	founder.location.connector.configPath = founder.location.getPath(devcluster.ClientConfigFile)
	require.NoError(t, createCredentials(founder.location.directory, []string{address}))
	authority, err := founder.location.loadAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials("founder")
	require.NoError(t, err)
	socket := founder.radio.Wrap(network.Listen(netip.MustParseAddrPort(address)))
	_, handler := furrowv1connect.NewFurrowServiceHandler(founder)
	server, err := radioquic.ServeHTTP3(socket, credentials.APIServerTLS(), handler, nil)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, _ = server.Close(), socket.Close()
		founder.radio.Close()
	})
	var clientCount atomic.Uint32
	founder.runBootstrap = func() error {
		config, err := client.LoadConfig(founder.location.connector.configPath)
		require.NoError(t, err)
		clientPort := uint16(1 + clientCount.Add(1))
		clientRadio := radio.New(uint64(clientPort), conditions)
		defer clientRadio.Close()
		config.PacketConn = clientRadio.Wrap(network.Listen(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), clientPort)))
		defer config.PacketConn.Close()
		connection, err := client.New(config)
		require.NoError(t, err)
		defer connection.Close()
		command := &cobra.Command{}
		command.SetOut(io.Discard)
		return bootstrapCluster(t.Context(), &invocation{Command: command, client: connection, configuredAddresses: config.Addresses}, founder.location, false)
	}
	return founder
}

func TestFirstBootstrapIsRecordedUnlessItHadNoEffect(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		founder := startEmptyFounder(t)
		founder.radio.SetConnected(false)
		require.Equal(t, errcode.Unavailable, errcode.Of(founder.runBootstrap()))
		founder.radio.SetConnected(true)
		founder.answers <- func() error { return errcode.New(errcode.Unavailable, "join addresses did not answer") }
		require.ErrorContains(t, founder.runBootstrap(), "join addresses")

		founder.answers <- func() error { founder.radio.SetConnected(false); return nil }
		require.Equal(t, errcode.Unavailable, errcode.Of(founder.runBootstrap()))
		require.EqualValues(t, 2, founder.requestCount.Load())
		founder.radio.SetConnected(true)
		require.ErrorContains(t, founder.runBootstrap(), "already founded a cluster")
		require.EqualValues(t, 2, founder.requestCount.Load())
	})
}

func TestConcurrentBootstrapsSendOneRequest(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		founder := startEmptyFounder(t)
		results := make(chan error)
		for range 2 {
			go func() { results <- founder.runBootstrap() }()
		}
		require.ErrorContains(t, errors.Join(<-results, <-results), "already founded a cluster")
		require.EqualValues(t, 1, founder.requestCount.Load())
		require.ErrorContains(t, founder.runBootstrap(), "already founded a cluster")
	})
}

func TestBootstrapWithAnEarlierCopyOfTheRecordCountsAsTheFirst(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		founder := startEmptyFounder(t)
		path := founder.location.getPath(bootstrapRecordFile)
		earlierRecord, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, founder.runBootstrap())
		require.NoError(t, os.WriteFile(path, earlierRecord, 0o600))
		require.NoError(t, founder.runBootstrap())
		require.EqualValues(t, 2, founder.requestCount.Load())
	})
}
