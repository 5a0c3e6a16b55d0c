package radioquic

import "net"

// maxUnvalidatedCount is the number of packets that an address receives before it has acknowledged one, apart from probes.
const maxUnvalidatedCount = 2

// addressValidation limits what a connection sends to a new address of its peer, which may be forged (RFC 9000, section 9.3).
//
// It replaces quic-go's path manager, which would discard the congestion controller at each migration. Without that
// manager, quic-go follows the source of any authentic packet.
type addressValidation struct {
	getAddress func() net.Addr
	address    net.Addr
	isPending  bool
	// firstNumber is that of the first packet to address.
	firstNumber uint64
	sentCount   int
}

// canSend reports whether the packet with nextNumber may leave.
func (v *addressValidation) canSend(nextNumber uint64) bool {
	if address := v.getAddress(); address != v.address { // quic-go replaces the value only when the address differs.
		v.address, v.isPending, v.firstNumber, v.sentCount = address, true, nextNumber, 0
	}
	return !v.isPending || v.sentCount < maxUnvalidatedCount
}

func (v *addressValidation) recordSent() { v.sentCount++ }

func (v *addressValidation) recordAck(number uint64) {
	v.isPending = v.isPending && number < v.firstNumber
}
