package radio

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

// socketBufferBytes is large because the underlying socket receives bursts at the host's speed, not the radio's.
const socketBufferBytes = 2 << 20

// packetWriter is the sending half of an underlying socket.
type packetWriter interface {
	WriteTo(data []byte, address net.Addr) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// port is one socket of a radio. It implements net.PacketConn and udpbatch.Socket.
type port struct {
	*receiveQueue
	radio  *Radio
	socket packetWriter
	// poll returns the next datagram of the underlying socket, if any, with its arrival time. It never blocks. It is
	// nil if a goroutine reads the socket instead.
	poll      func() (udpbatch.Packet, time.Time)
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

func (r *Radio) addPort(socket packetWriter, poll func() (udpbatch.Packet, time.Time)) *port {
	added := &port{receiveQueue: newReceiveQueue(), radio: r, socket: socket, poll: poll}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ports = append(r.ports, added)
	r.scheduleWakeup(r.now())
	return added
}

func (p *port) isPolled() bool { return p.poll != nil }

func (p *port) readPackets(conn net.PacketConn) {
	buffer := make([]byte, datagramBytes)
	for {
		length, source, err := conn.ReadFrom(buffer)
		if err != nil {
			p.fail(err)
			return
		}
		p.radio.mutex.Lock()
		now := p.radio.now()
		p.radio.propagateDatagram(p, udpbatch.Packet{Data: buffer[:length], Source: udpbatch.ConvertAddress(source)}, now)
		p.radio.deliverDuePackets(now)
		p.radio.mutex.Unlock()
	}
}

// WriteTo reports success for a packet that the radio loses, as a real socket does.
func (p *port) WriteTo(payload []byte, address net.Addr) (int, error) {
	if err := p.writeTrain(payload, max(1, len(payload)), address); err != nil {
		return 0, err
	}
	return len(payload), nil
}

func (p *port) WriteSegments(data []byte, segmentBytes int, destination netip.AddrPort) error {
	trainBytes, address := maxTrainLength*segmentBytes, net.UDPAddrFromAddrPort(destination)
	if !p.isPolled() { // A wrapped socket may not carry large datagrams.
		trainBytes = segmentBytes
	}
	for train := range slices.Chunk(data, trainBytes) {
		if err := p.writeTrain(train, segmentBytes, address); err != nil {
			return err
		}
	}
	return nil
}

var datagramPool = sync.Pool{New: func() any { return new([datagramBytes]byte) }}

// writeTrain passes each packet through the uplink, and sends those that survive in one datagram.
func (p *port) writeTrain(train []byte, segmentBytes int, address net.Addr) error {
	buffer := datagramPool.Get().(*[datagramBytes]byte)
	defer datagramPool.Put(buffer)
	datagram := buffer[:0]
	for payload := range slices.Chunk(train, segmentBytes) {
		if sent, ok := p.radio.transmitPacket(len(payload), udpbatch.ConvertAddress(address)); ok {
			datagram = append(sent.appendTo(datagram), payload...)
		}
	}
	if len(datagram) == 0 {
		return nil
	}
	_, err := p.socket.WriteTo(datagram, address)
	return err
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
