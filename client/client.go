// Package client calls a Furrow cluster.
//
// A Client needs the address of one node. It learns others, and moves to another node when its node fails or is
// silent. Calls retry until their context ends, so give them a deadline. Errors carry a code; see errcode.Of.
//
// A Producer stores each message exactly once, and a Consumer returns each result exactly once, both in order per
// partition, whichever nodes fail meanwhile. A SpoolProducer needs only the node on its own vehicle.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

// ErrClosed is returned by a Client, Producer or Consumer that has been closed.
var ErrClosed = errors.New("furrow client: closed")

// Client is a connection to a cluster. It is safe for concurrent use, and sends nothing while it is unused.
type Client struct {
	config      Config
	rpc         furrowv1connect.FurrowServiceClient
	artifactRPC furrowv1connect.ArtifactServiceClient
	secretRPC   furrowv1connect.SecretServiceClient
	spoolRPC    furrowv1connect.SpoolServiceClient
	stateRPC    furrowv1connect.StateServiceClient
	transport   *radioquic.HTTP3Transport
	endpoints   *endpointSet
	revocations *revocationList
	timeScale   sharedScale
	location    location
	sharedProbe sharedProbe
	// hasProtocol4 is set once a node has announced that version, or accepted an upload in chunks.
	hasProtocol4 atomic.Bool
	// ownSocket is nil if the caller supplied Config.PacketConn.
	ownSocket net.PacketConn

	lifetime context.Context
	cancel   context.CancelCauseFunc
}

// New returns a Client. It contacts no node yet.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "client configuration has no addresses")
	}
	for _, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, errcode.New(errcode.InvalidArgument, "address %q is not HOST:PORT", address)
		}
	}
	trust, err := pki.ParseTrust([]byte(config.Authority))
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "authority in client configuration: %v", err)
	}

	c := &Client{config: config, endpoints: newEndpointSet(config.Addresses), revocations: loadRevocationList(config.RevokedNodesPath, trust)}
	socket := config.PacketConn
	if socket == nil {
		if socket, err = net.ListenUDP("udp", nil); err != nil {
			return nil, fmt.Errorf("open UDP socket: %w", err)
		}
		c.ownSocket = socket
	}
	tlsConfig := trust.APIClientTLS()
	tlsConfig.VerifyConnection = c.revocations.verifyConnection
	c.transport = radioquic.NewHTTP3Transport(socket, tlsConfig, c.timeScale.getScale)
	// The host is a placeholder that exchangeRouter replaces, so that one set of stubs serves all nodes.
	c.rpc = furrowv1connect.NewFurrowServiceClient(exchangeRouter{}, "https://"+pki.APIServerName,
		connect.WithAcceptCompression("gzip", nil, nil))
	c.artifactRPC = furrowv1connect.NewArtifactServiceClient(exchangeRouter{}, "https://"+pki.APIServerName)
	c.secretRPC = furrowv1connect.NewSecretServiceClient(exchangeRouter{}, "https://"+pki.APIServerName, connect.WithAcceptCompression("gzip", nil, nil))
	c.spoolRPC = furrowv1connect.NewSpoolServiceClient(exchangeRouter{}, "https://"+pki.APIServerName, connect.WithAcceptCompression("gzip", nil, nil))
	c.stateRPC = furrowv1connect.NewStateServiceClient(exchangeRouter{}, "https://"+pki.APIServerName)
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

// Addresses returns the API addresses that the client knows, in order of preference.
func (c *Client) Addresses() []string { return c.endpoints.listAddresses() }

// AddAddresses tells the client about more nodes.
func (c *Client) AddAddresses(addresses ...string) { c.endpoints.addAddresses(addresses) }

// Close aborts all calls, producers and consumers. Close those first to keep their pending work.
func (c *Client) Close() error {
	c.cancel(ErrClosed)
	err := c.transport.Close()
	if c.ownSocket != nil {
		err = errors.Join(err, c.ownSocket.Close())
	}
	return err
}

func (c *Client) learnAddresses(addresses ...string) {
	if !c.config.DisableDiscovery {
		c.endpoints.addAddresses(addresses)
	}
}
