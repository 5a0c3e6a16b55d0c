package radio

import (
	"net"
	"slices"
	"sync"
	"time"
)

// socketBufferBytes is large because the underlying socket receives bursts at the host's speed, not the radio's.
const socketBufferBytes = 2 << 20

// packetWriter is the sending half of an underlying socket.
type packetWriter interface {
	WriteTo(data []byte, address net.Addr) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// port is one socket of a radio. It implements net.PacketConn.
type port struct {
	*receiveQueue
	radio  *Radio
	socket packetWriter
	// poll returns the next packet of the underlying socket with its arrival time, or nil. It never blocks. It is
	// nil if a goroutine reads the socket instead.
	poll      func() (*packet, time.Time)
	closeOnce sync.Once
}

// Wrap returns a socket whose traffic crosses the radio. It owns conn, whose addresses must be *net.UDPAddr.
// A wrapped socket costs nothing while idle, so Wrap suits a process with many radios. See also ListenPacket.
func (r *Radio) Wrap(conn net.PacketConn) net.PacketConn {
	if udpConn, ok := conn.(*net.UDPConn); ok {
		_ = udpConn.SetReadBuffer(socketBufferBytes) // The default size works, with more loss in bursts.
	}
	wrapped := r.addPort(conn, nil)
	go wrapped.readPackets(conn)
	return wrapped
}

func (r *Radio) addPort(socket packetWriter, poll func() (*packet, time.Time)) *port {
	added := &port{receiveQueue: newReceiveQueue(), radio: r, socket: socket, poll: poll}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ports = append(r.ports, added)
	r.scheduleWakeup(r.now())
	return added
}

func (p *port) isPolled() bool { return p.poll != nil }

func (p *port) readPackets(conn net.PacketConn) {
	for {
		received := allocatePacket()
		length, source, err := conn.ReadFrom(received.buffer[:])
		if err != nil {
			p.fail(err)
			return
		}
		received.port, received.length, received.source = p, length, convertAddress(source)
		p.radio.mutex.Lock()
		now := p.radio.now()
		p.radio.propagate(received, now)
		p.radio.deliverDuePackets(now)
		p.radio.mutex.Unlock()
	}
}

// WriteTo reports success for a packet that the radio loses, as a real socket does.
func (p *port) WriteTo(payload []byte, address net.Addr) (int, error) {
	sent, ok := p.radio.transmit(len(payload), convertAddress(address))
	if !ok {
		return len(payload), nil
	}
	outgoing := allocatePacket()
	defer outgoing.release()
	if _, err := p.socket.WriteTo(append(sent.appendTo(outgoing.buffer[:0]), payload...), address); err != nil {
		return 0, err
	}
	return len(payload), nil
}

func (p *port) LocalAddr() net.Addr { return p.socket.LocalAddr() }

func (p *port) Close() (err error) {
	p.closeOnce.Do(func() {
		p.radio.mutex.Lock()
		p.radio.ports = slices.DeleteFunc(p.radio.ports, func(other *port) bool { return other == p })
		p.radio.mutex.Unlock()
		p.fail(net.ErrClosed)
		err = p.socket.Close()
	})
	return err
}
