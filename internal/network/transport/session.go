package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"net/netip"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/network/pathmtu"
)

// The formats of the packets outside handshakes. Sizes are in bytes.
//
//	sealed:           0x01 | session id (8) | packet number (uvarint) | encrypted content | tag (16)
//	unknown session:  0x02 | session id (8)
//
// A sealed packet uses an AEAD with one key for each direction. Its packet number is the nonce, and its header is
// the additional data. Keys exist only in memory, so a restart cannot repeat a nonce.
const (
	packetSealed         = 0x01
	packetUnknownSession = 0x02

	sessionIDEnd   = 1 + 8
	maxPacketBytes = pathmtu.Max - pathmtu.IPv4HeaderBytes
	tagBytes       = handshake.TagBytes

	// rekeyPacketCount is the confidentiality limit of AES-GCM in RFC 9001. A sender that reaches it dials again.
	rekeyPacketCount = 1 << 23
)

func readSessionID(packet []byte) handshake.SessionID {
	return handshake.SessionID(packet[1:sessionIDEnd])
}

// session holds the keys of one handshake.
type session struct {
	id      handshake.SessionID
	peer    *peer
	address netip.AddrPort
	// member is the process that holds the other end. It is zero until its hello arrives.
	member ident.Member
	// isSuspect means that the peer has probably lost the keys or moved. The evidence may be forged, so it causes a
	// new handshake, but the session stays in use until that succeeds.
	isSuspect bool

	sealer, opener cipher.AEAD
	nonce          [handshake.NonceBytes]byte
	sentCount      uint64
}

func (s *session) isConfirmed() bool { return !s.member.IsZero() }

func (s *session) isHealthy() bool { return !s.isSuspect && s.sentCount < rekeyPacketCount }

// getIPHeaderBytes returns the size of the IP and UDP headers of a packet.
func (s *session) getIPHeaderBytes() int { return getIPHeaderBytes(s.address) }

func getIPHeaderBytes(address netip.AddrPort) int {
	if address.Addr().Is4() {
		return pathmtu.IPv4HeaderBytes
	}
	return pathmtu.IPv6HeaderBytes
}

func (s *session) appendHeader(buffer []byte, packetNumber uint64) []byte {
	return binary.AppendUvarint(append(append(buffer, packetSealed), s.id[:]...), packetNumber)
}

// sealPacket encrypts in place the plaintext that follows header in its array, and returns the packet.
// The caller must never use packetNumber again.
func (s *session) sealPacket(header []byte, packetNumber uint64, plaintextBytes int) []byte {
	s.sentCount++
	plaintext := header[len(header) : len(header)+plaintextBytes]
	ciphertext := s.sealer.Seal(plaintext[:0], s.buildNonce(packetNumber), plaintext, header)
	return header[:len(header)+len(ciphertext)]
}

// openPacket decrypts packet in place. It fails if packet is forged or malformed.
func (s *session) openPacket(packet []byte) (packetNumber uint64, plaintext []byte, ok bool) {
	d := decoder{rest: packet[sessionIDEnd:]}
	packetNumber = d.readUvarint(maxCounter)
	header, ciphertext := packet[:len(packet)-len(d.rest)], d.rest
	plaintext, err := s.opener.Open(ciphertext[:0], s.buildNonce(packetNumber), ciphertext, header)
	return packetNumber, plaintext, err == nil
}

func (s *session) buildNonce(packetNumber uint64) []byte {
	binary.BigEndian.PutUint64(s.nonce[4:], packetNumber)
	return s.nonce[:]
}
