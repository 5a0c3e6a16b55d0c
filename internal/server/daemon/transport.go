package daemon

import (
	"fmt"
	"math/rand/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/handshake/quichandshake"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/network/udpbatch"
)

// startTransport connects the node's socket, the transport and its handshakes to the event loop.
func (d *Daemon) startTransport(self ident.Member, random *rand.Rand) error {
	address := d.sockets.node.LocalAddr()
	socket, err := udpbatch.Adapt(d.sockets.node)
	if err != nil {
		return err
	}
	d.resources = append(d.resources, socket)
	handshaker := quichandshake.New(quichandshake.Config{
		Self: self, Credentials: d.credentials, LocalAddress: address, Loop: d.Loop, Logger: d.config.Logger,
	})
	d.Transport = transport.New(transport.Config{
		Self: self, Loop: d.Loop, Socket: socket, Handshaker: handshaker, Random: random, Logger: d.config.Logger,
		IsRevoked: d.readRevocation(), OnRevocationChange: d.storeRevocation,
	})
	if err := handshaker.Listen(d.Transport); err != nil {
		return err
	}
	d.resources = append(d.resources, handshaker)
	if err := socket.StartReading(d.Loop, d.Transport.HandlePackets); err != nil {
		return fmt.Errorf("read the socket of %s: %w", address, err)
	}
	return nil
}
