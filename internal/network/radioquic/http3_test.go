package radioquic_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/testing/nettest"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	serverAddress = "127.0.0.1:1000"
	procedure     = "/test.Service/Echo"
)

type message = wrapperspb.BytesValue

// fixture is a Connect echo service and its client, on a radio link in virtual time.
type fixture struct {
	network     radio.MemoryNetwork
	credentials *pki.Credentials
	serverRadio *radio.Radio
	transport   *radioquic.HTTP3Transport
	client      *connect.Client[message, message]
	path        nettest.Path
	timeScale   timescale.Scale
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority, err := pki.GenerateAuthority()
		require.NoError(t, err)
		f := &fixture{}
		f.credentials, err = authority.IssueCredentials("server")
		require.NoError(t, err)
		f.startServer(t)
		_, socket := f.listen(t, "127.0.0.1:2000")
		f.transport = radioquic.NewHTTP3Transport(socket, authority.Trust().APIClientTLS(), func() timescale.Scale { return f.timeScale })
		t.Cleanup(func() { require.NoError(t, f.transport.Close()) })
		f.client = connect.NewClient[message, message](&http.Client{Transport: f.transport}, "https://"+serverAddress+procedure)
		test(t, f)
	})
}

func (f *fixture) listen(t *testing.T, address string) (*radio.Radio, net.PacketConn) {
	link := radio.New(1, radio.Conditions{RoundTripTime: 40 * time.Millisecond, BitsPerSecond: 20e6})
	t.Cleanup(func() { require.NoError(t, link.Close()) })
	return link, f.path.Wrap(link.Wrap(f.network.Listen(netip.MustParseAddrPort(address))))
}

func (f *fixture) startServer(t *testing.T) {
	var socket net.PacketConn
	f.serverRadio, socket = f.listen(t, serverAddress)
	server, err := radioquic.ServeHTTP3(socket, f.credentials.APIServerTLS(), connect.NewBidiStreamHandler(procedure, echoMessages), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
}

func echoMessages(_ context.Context, stream *connect.BidiStream[message, message]) error {
	for {
		received, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(received); err != nil {
			return err
		}
	}
}

// openStream returns a stream on which one message has been echoed.
func (f *fixture) openStream(t *testing.T) *connect.BidiStreamForClient[message, message] {
	stream := f.client.CallBidiStream(t.Context())
	t.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	require.NoError(t, exchangeMessage(stream, 1))
	return stream
}

func exchangeMessage(stream *connect.BidiStreamForClient[message, message], size int) error {
	expected := bytes.Repeat([]byte{byte(size)}, size)
	if err := stream.Send(&message{Value: expected}); err != nil {
		return err
	}
	received, err := stream.Receive()
	if err == nil && !bytes.Equal(expected, received.Value) {
		return errors.New("the echo differs from the message")
	}
	return err
}

func TestStreamIsFullDuplexAndFastUnderLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.serverRadio.SetConditions(radio.Conditions{Loss: 0.05})
		stream, start := f.openStream(t), time.Now()
		for range 3 {
			require.NoError(t, exchangeMessage(stream, 1<<20))
		}
		require.Less(t, time.Since(start), 5*time.Second)
		require.NoError(t, stream.CloseRequest())
		_, err := stream.Receive()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestIdleStreamStaysOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(t)
		time.Sleep(10 * time.Minute)
		require.NoError(t, exchangeMessage(stream, 1))
	})
}

func TestSilentServerFailsTheStream(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, start := f.openStream(t), time.Now()
		f.serverRadio.SetConnected(false)
		require.ErrorContains(t, exchangeMessage(stream, 1), "no acknowledgement")
		require.InEpsilon(t, radioquic.StallTimeout, time.Since(start), 0.1)
	})
}

func TestRestartedServerResetsTheConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, start := f.openStream(t), time.Now()
		f.serverRadio.SetConnected(false)
		f.startServer(t)
		require.Error(t, exchangeMessage(stream, 1))
		f.openStream(t)
		require.Less(t, time.Since(start), 400*time.Millisecond)
	})
}

func TestCloseConnectionFailsOnlyCurrentRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(t)
		f.transport.CloseConnection(serverAddress)
		_, err := stream.Receive()
		require.Error(t, err)
		f.openStream(t)
	})
}

func TestCanceledRequestDoesNotFailASharedDial(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- exchangeMessage(f.client.CallBidiStream(ctx), 1) }()
		synctest.Wait()
		f.openStream(t)
		require.Error(t, <-result)
	})
}

func TestOversizedHeadersAreRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+serverAddress+procedure, nil)
		require.NoError(t, err)
		request.Header.Set("Padding", string(bytes.Repeat([]byte("x"), 9<<10)))
		response, err := f.transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
	})
}
