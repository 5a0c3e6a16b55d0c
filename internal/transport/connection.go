package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/apernet/quic-go"

	"furrow.example/furrow/internal/radioquic"
)

// Two connections in opposite directions that open within simultaneousDialWindow were dialed independently.
const simultaneousDialWindow = 2 * time.Second

// closeCode is the QUIC application error code with which a connection ends. The values are part of the wire format.
type closeCode quic.ApplicationErrorCode

const (
	closeIdle closeCode = iota
	closeShutdown
	closeReplaced
	closeRevoked
	closeProtocolError
)

var closeReasons = [...]string{
	closeIdle:          "idle",
	closeShutdown:      "node is shutting down",
	closeReplaced:      "another process has connected under the same node name",
	closeRevoked:       "node credentials are revoked",
	closeProtocolError: "malformed or missing data",
}

func hasCloseCode(err error, code closeCode) bool {
	closeErr, ok := errors.AsType[*quic.ApplicationError](err)
	return ok && closeCode(closeErr.ErrorCode) == code
}

// closeConn returns when conn has ended.
func closeConn(conn *radioquic.Conn, code closeCode) {
	_ = conn.CloseWithError(quic.ApplicationErrorCode(code), closeReasons[code]) // It always returns nil.
}

// connection is one QUIC connection to a peer. Its methods need the transport's mutex, unless they say otherwise.
//
// Either side retires a connection by closing its half of the control stream. Both then start no further write on it,
// and close it when it is quiet. So replacing or releasing a working connection loses no message.
type connection struct {
	peer    *peer
	conn    *radioquic.Conn
	session *session
	// control carries the hello, then one byte for each keepalive.
	control *quic.Stream
	// streams are opened on first use. Each belongs to the writer of its lane.
	streams      [laneCount]*quic.SendStream
	stopShutdown func() bool

	openTime, activityTime time.Time
	// transferCount is the number of writes and frame reads in progress.
	transferCount int

	isDialer, isSessionOnly, isRetired, isClosing, hasSentFrames bool
}

// adoptConnection makes c the peer's current connection, unless it loses against a simultaneous dial.
func (p *peer) adoptConnection(c *connection) {
	if previous := p.current; previous != nil {
		isSimultaneous := previous.isDialer != c.isDialer && c.openTime.Sub(previous.openTime) < simultaneousDialWindow
		// Both sides keep the connection that the lower name dialed.
		if isSimultaneous && previous.isDialer == (p.transport.self.Name < p.name) {
			c.retire()
			return
		}
		previous.retire()
	}
	p.current = c
	for id := range laneCount {
		p.startWriter(id)
	}
}

// upgrade uses a session-only connection for lanes after all. A keepalive makes the peer do the same.
func (c *connection) upgrade() {
	c.isSessionOnly = false
	c.sendKeepalive()
	c.peer.adoptConnection(c)
}

func (c *connection) sendKeepalive() {
	c.activityTime = time.Now()
	_ = c.control.TryWriteAll([]byte{0}) // It fails only if the connection has ended.
}

func (c *connection) retire() {
	if !c.isRetired {
		c.isRetired = true
		_ = c.control.Close() // It fails only if the connection has ended.
	}
	c.detach()
}

func (c *connection) close(code closeCode) {
	if !c.isClosing {
		c.isClosing = true
		c.peer.transport.startGoroutine(func() { closeConn(c.conn, code) })
	}
	c.detach()
}

func (c *connection) detach() {
	if c.peer.current == c {
		c.peer.current = nil
	}
}

// serve reads the connection until it ends. It takes the mutex.
func (c *connection) serve() {
	defer c.unregister()
	goroutines := &c.peer.transport.goroutines
	goroutines.Go(c.readControlStream)
	for {
		stream, err := c.conn.AcceptUniStream(context.Background())
		if err != nil {
			return
		}
		goroutines.Go(func() {
			if err := c.readLane(stream); errors.Is(err, errMalformed) {
				c.peer.transport.logger.Warn("closing connection", "node", c.peer.name, "error", err)
				closeConn(c.conn, closeProtocolError)
			}
		})
	}
}

// readControlStream takes the mutex.
func (c *connection) readControlStream() {
	var keepalives [8]byte
	for err := error(nil); err == nil; {
		_, err = c.control.Read(keepalives[:])
		c.peer.transport.mutex.Lock()
		c.activityTime = time.Now()
		if err != nil {
			c.retire()
			c.peer.dialIfNeeded()
		} else if c.isSessionOnly && !c.isClosing {
			c.upgrade()
		}
		c.peer.transport.mutex.Unlock()
	}
}

// unregister forgets the connection once it has ended. It takes the mutex.
func (c *connection) unregister() {
	<-c.conn.Context().Done()
	c.stopShutdown()
	wasIdle := hasCloseCode(context.Cause(c.conn.Context()), closeIdle)

	p := c.peer
	p.transport.mutex.Lock()
	defer p.transport.mutex.Unlock()
	c.detach()
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
	p.transport.stats.ConnectionCount--
	if !c.session.isConfirmed() {
		p.removeSessions(func(s *session) bool { return s == c.session })
	}
	if c.hasSentFrames && (!wasIdle || !c.isQuiet()) {
		p.recordDrop()
		p.sendPing()
	}
	p.dialIfNeeded()
}

func (c *connection) isQuiet() bool { return c.transferCount == 0 && !c.conn.HasBytesInFlight() }
