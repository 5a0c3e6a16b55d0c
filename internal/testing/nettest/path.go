// Package nettest injects the faults of an IP path into sockets: a small MTU and send errors.
package nettest

import (
	"net"
	"sync"
)

const ipv4HeaderBytes = 20 + 8

// Path filters the packets that its IPv4 sockets send. The zero value passes all of them.
type Path struct {
	mutex     sync.Mutex
	mtu       int
	sendError error
	counts    Counts
}

// Counts describes the packets that were written to a Path.
type Counts struct {
	SentCount, DropCount int
	// LargestBytes is the size of the largest IP packet that has passed.
	LargestBytes int
}

// SetMTU makes the path silently drop IP packets larger than mtu. Zero means no limit.
func (p *Path) SetMTU(mtu int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mtu = mtu
}

// SetSendError makes every write fail with err, unless it is nil.
func (p *Path) SetSendError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sendError = err
}

// TakeCounts returns the counts since its last call.
func (p *Path) TakeCounts() (counts Counts) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts, p.counts = p.counts, Counts{}
	return counts
}

// Wrap returns a socket that sends through the path.
func (p *Path) Wrap(conn net.PacketConn) net.PacketConn { return socket{conn, p} }

type socket struct {
	net.PacketConn
	path *Path
}

func (s socket) WriteTo(packet []byte, address net.Addr) (int, error) {
	p, size := s.path, len(packet)+ipv4HeaderBytes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts.SentCount++
	if p.sendError != nil {
		return 0, p.sendError
	}
	if p.mtu > 0 && size > p.mtu {
		p.counts.DropCount++
		return len(packet), nil
	}
	p.counts.LargestBytes = max(p.counts.LargestBytes, size)
	return s.PacketConn.WriteTo(packet, address)
}
