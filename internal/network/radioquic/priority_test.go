package radioquic_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/radioquic"
)

// measureUnderLoad returns the median round-trip time of a realtime stream while another one sends as much as it can, and that one's rate.
func measureUnderLoad(t *testing.T, loadPriority ident.Priority) (roundTripTime time.Duration, bytesPerSecond float64) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		openStream := func(priority ident.Priority) *connect.BidiStreamForClient[message, message] {
			stream := f.client.CallBidiStream(t.Context())
			t.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
			radioquic.SetPriority(stream.RequestHeader(), priority)
			require.NoError(t, exchangeMessage(stream, 1))
			return stream
		}
		var sentBytes atomic.Int64
		light, heavy := openStream(ident.PriorityRealtime), openStream(loadPriority)
		go func() {
			for heavy.Send(&message{Value: make([]byte, 64<<10)}) == nil { // The server compresses the echo.
				sentBytes.Add(64 << 10)
			}
		}()
		go func() {
			for _, err := heavy.Receive(); err == nil; {
				_, err = heavy.Receive()
			}
		}()
		time.Sleep(4 * time.Second)
		var samples []time.Duration
		startTime, initialBytes := time.Now(), sentBytes.Load()
		for range 41 {
			sendTime := time.Now()
			require.NoError(t, exchangeMessage(light, 100))
			samples = append(samples, time.Since(sendTime))
		}
		slices.Sort(samples)
		roundTripTime = samples[len(samples)/2]
		bytesPerSecond = float64(sentBytes.Load()-initialBytes) / time.Since(startTime).Seconds()
		f.transport.CloseConnection(serverAddress)
	})
	return roundTripTime, bytesPerSecond
}

func TestBulkConnectionKeepsShorterQueuesThanANormalOne(t *testing.T) {
	normalTime, normalRate := measureUnderLoad(t, ident.PriorityNormal)
	bulkTime, bulkRate := measureUnderLoad(t, ident.PriorityBulk)
	t.Log(normalTime, normalRate, bulkTime, bulkRate)
	require.Less(t, bulkTime, normalTime-15*time.Millisecond)
	require.Greater(t, bulkRate, 0.7*normalRate)
}
