package radioquic

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/handshake"

	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
)

// handshakeCounter counts the distinct connection ids in the long-header packets written to it.
type handshakeCounter struct {
	net.PacketConn
	mutex         sync.Mutex
	connectionIDs map[string]bool
}

func (c *handshakeCounter) WriteTo(packet []byte, _ net.Addr) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connectionIDs[string(packet[6:6+packet[5]])] = true
	return len(packet), nil
}

func (c *handshakeCounter) countHandshakes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connectionIDs)
}

func TestDialsToSilentNodesAreBoundedAndDoNotStarveLaterOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var network radio.MemoryNetwork
		socket := &handshakeCounter{PacketConn: network.Listen(netip.MustParseAddrPort("127.0.0.1:1")), connectionIDs: map[string]bool{}}
		endpoint := NewEndpoint(socket, Options{})
		defer endpoint.Close()
		var dials sync.WaitGroup
		defer dials.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tlsConfig := withHTTP3Protocol(&tls.Config{ServerName: "node"})
		for range 40 {
			dials.Go(func() {
				_, err := endpoint.Dial(ctx, slices.Repeat([]string{"127.0.0.1:2"}, handshake.HedgeCount), HedgeInterval, tlsConfig)
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
		time.Sleep(dialSlotTimeout - time.Millisecond)
		require.Equal(t, defaultDialSlotCount, socket.countHandshakes())
		time.Sleep(dialSlotTimeout)
		require.Equal(t, 2*defaultDialSlotCount, socket.countHandshakes())
	})
}
