package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/pki"
	"furrow.example/furrow/internal/radioquic"
)

// After the TLS handshake, the dialer opens the control stream and sends its hello, and the acceptor answers with its
// own. The dialer sends messages without waiting for the answer. The acceptor ignores a connection until the hello
// arrives, so the surplus connections of a hedged dial have no effect.
//
// The functions in this file take the mutex.

const helloTimeout = 5 * time.Second

var errDialedSelf = errors.New("the peer has this node's name")

// connect dials the node expectedName, or any node if that is empty, and returns its name after its hello.
func (t *Transport) connect(ctx context.Context, expectedName string, plan dialPlan) (name string, err error) {
	conn, err := t.endpoint.Dial(ctx, plan.addresses, plan.hedgeInterval, t.buildTLSConfig(expectedName))
	if err != nil {
		return "", err
	}
	return t.establishConnection(conn, true)
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.endpoint.Accept(t.ctx)
		if err != nil {
			if t.ctx.Err() == nil {
				t.logger.Error("node socket failed", "address", t.socket.LocalAddr(), "error", err)
			}
			return
		}
		t.goroutines.Go(func() {
			if _, err := t.establishConnection(conn, false); err != nil {
				t.logger.Debug("inbound connection failed", "address", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

// establishConnection exchanges hellos on conn and starts to serve it.
func (t *Transport) establishConnection(conn *radioquic.Conn, isDialer bool) (name string, err error) {
	c, err := t.registerConnection(conn, isDialer)
	if err != nil {
		return "", err
	}
	timeout := time.AfterFunc(helloTimeout, func() { closeConn(conn, closeProtocolError) })
	if isDialer {
		err = c.greetAcceptor()
	} else {
		err = c.greetDialer()
	}
	timeout.Stop()
	if err != nil {
		closeConn(conn, closeProtocolError)
		c.unregister()
		return "", fmt.Errorf("exchange hellos with node %q: %w", c.peer.name, err)
	}
	t.goroutines.Go(c.serve)
	return c.peer.name, nil
}

func (t *Transport) registerConnection(conn *radioquic.Conn, isDialer bool) (*connection, error) {
	state := conn.ConnectionState().TLS
	name := pki.GetPeerName(state)
	if name == t.self.Name {
		closeConn(conn, closeIdle)
		return nil, errDialedSelf
	}
	secret, err := state.ExportKeyingMaterial(sessionExporterLabel, nil, sessionSecretBytes)
	if err != nil {
		closeConn(conn, closeProtocolError)
		return nil, fmt.Errorf("export the session keys for node %q: %w", name, err)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	p, now := t.getPeer(name), time.Now()
	c := &connection{
		peer:         p,
		conn:         conn,
		session:      newSession(p, conn.RemoteAddr(), secret, isDialer),
		isDialer:     isDialer,
		openTime:     now,
		activityTime: now,
		stopShutdown: context.AfterFunc(t.ctx, func() { closeConn(conn, closeShutdown) }),
	}
	p.connections = append(p.connections, c)
	t.stats.ConnectionCount++
	if p.isRevoked {
		c.close(closeRevoked)
	}
	return c, nil
}

func (c *connection) greetAcceptor() (err error) {
	if c.control, err = c.conn.OpenStream(); err != nil {
		return err
	}
	err = c.updateIfOpen(func() error { return c.sendHelloAndActivate(!c.peer.needsConnection()) })
	if err != nil {
		return err
	}
	received, err := readHello(c.control)
	if err != nil {
		return err
	}
	return c.updateIfOpen(func() error {
		c.peer.recordHello(c, received.buildMember(c.peer.name))
		if c.isSessionOnly && c.peer.needsConnection() {
			c.upgrade()
		} else if c.isSessionOnly {
			c.close(closeIdle)
		}
		c.finishHandshake()
		return nil
	})
}

func (c *connection) greetDialer() (err error) {
	if c.control, err = c.conn.AcceptStream(context.Background()); err != nil {
		return err
	}
	received, err := readHello(c.control)
	if err != nil {
		return err
	}
	return c.updateIfOpen(func() error {
		c.peer.recordHello(c, received.buildMember(c.peer.name))
		if err := c.sendHelloAndActivate(received.isSessionOnly); err != nil {
			return err
		}
		c.finishHandshake()
		return nil
	})
}

// updateIfOpen runs update with the mutex held. If this node is closing c, it returns the reason instead.
func (c *connection) updateIfOpen(update func() error) error {
	mutex := &c.peer.transport.mutex
	mutex.Lock()
	if c.isClosing {
		mutex.Unlock()
		<-c.conn.Context().Done()
		return context.Cause(c.conn.Context())
	}
	defer mutex.Unlock()
	return update()
}

// sendHelloAndActivate starts to send on the session and, unless isSessionOnly, on the lanes. It needs the mutex.
func (c *connection) sendHelloAndActivate(isSessionOnly bool) error {
	self := c.peer.transport.self
	if err := c.control.TryWriteAll(hello{self.Disk, self.Incarnation, isSessionOnly}.encode()); err != nil {
		return err
	}
	c.peer.addSession(c.session)
	if c.isSessionOnly = isSessionOnly; !isSessionOnly {
		c.peer.adoptConnection(c)
	}
	return nil
}

// finishHandshake needs the mutex.
func (c *connection) finishHandshake() {
	p := c.peer
	p.dialer.needsContact = false
	p.recordRTT(c.conn.ConnectionStats().MinRTT)
	p.recordHeard(time.Now())
	p.recordReachable()
	if p.needsHandshake() {
		p.skipDialBackoff()
	} else {
		p.restartDial() // ends a dial loop that has become redundant
	}
}

func (h hello) buildMember(name string) ident.Member {
	return ident.Member{Name: name, Disk: h.disk, Incarnation: h.incarnation}
}
