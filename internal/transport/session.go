package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net"
	"time"

	"furrow.example/furrow/internal/ident"
)

// The formats of the packets outside QUIC. Integers are big-endian, and sizes are in bytes.
//
//	sealed:           0x01 | session id (8) | packet number (8) | encrypted datagram | tag (16)
//	unknown session:  0x02 | session id (8)
//
// A sealed packet uses AES-128-GCM with one key for each direction. Its packet number is the nonce, and its header is
// the additional data. Keys exist only in memory, so a restart cannot repeat a nonce.
const (
	packetSealed         = 0x01
	packetUnknownSession = 0x02

	sessionIDEnd      = 1 + 8
	sealedHeaderBytes = sessionIDEnd + 8
	tagBytes          = 16
	keyBytes          = 16

	sessionExporterLabel = "EXPORTER-furrow-datagram-v1"
	sessionSecretBytes   = 8 + 2*keyBytes
	// rekeyPacketCount is the confidentiality limit of AES-GCM in RFC 9001. A sender that reaches it dials again.
	rekeyPacketCount = 1 << 23
)

type sessionID [8]byte

// session holds the datagram keys of one handshake. The transport's mutex guards it.
type session struct {
	id      sessionID
	peer    *peer
	address net.Addr
	// member is the process that holds the other end. It is zero until its hello arrives.
	member ident.Member
	// isSuspect means that the peer has probably lost the keys or moved. The evidence may be forged, so it causes a
	// new handshake, but the session stays in use until that succeeds.
	isSuspect bool

	sealer, opener  cipher.AEAD
	nonce           [12]byte
	sentCount       uint64
	receivedPackets replayWindow

	nextMessageID uint64
	reassembler   reassembler
	lastPingTime  time.Time
}

// newSession splits secret, which both ends have exported from their TLS connection.
func newSession(p *peer, address net.Addr, secret []byte, isDialer bool) *session {
	s := &session{peer: p, address: address}
	keys := secret[copy(s.id[:], secret):]
	s.sealer, s.opener = newCipher(keys[:keyBytes]), newCipher(keys[keyBytes:])
	if !isDialer {
		s.sealer, s.opener = s.opener, s.sealer
	}
	return s
}

func newCipher(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // keyBytes is a valid key size.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM needs.
	}
	return aead
}

func (s *session) isConfirmed() bool { return !s.member.IsZero() }

// seal returns the packet for d. It overwrites buffer, which must be large enough.
func (s *session) seal(buffer []byte, d datagram) []byte {
	header := append(append(buffer[:0], packetSealed), s.id[:]...)
	header = binary.BigEndian.AppendUint64(header, s.sentCount)
	s.sentCount++
	plaintext := d.appendTo(header[sealedHeaderBytes:])
	ciphertext := s.sealer.Seal(plaintext[:0], s.buildNonce(header), plaintext, header)
	return buffer[:sealedHeaderBytes+len(ciphertext)]
}

// open decrypts packet in place. It fails if packet is forged, malformed or a replay.
func (s *session) open(packet []byte) (d datagram, ok bool) {
	if len(packet) < sealedHeaderBytes {
		return datagram{}, false
	}
	header, ciphertext := packet[:sealedHeaderBytes], packet[sealedHeaderBytes:]
	number := binary.BigEndian.Uint64(header[sessionIDEnd:])
	if s.receivedPackets.contains(number) {
		return datagram{}, false
	}
	plaintext, err := s.opener.Open(ciphertext[:0], s.buildNonce(header), ciphertext, header)
	if err != nil {
		return datagram{}, false
	}
	s.receivedPackets.add(number)
	return parseDatagram(plaintext)
}

func (s *session) buildNonce(header []byte) []byte {
	copy(s.nonce[4:], header[sessionIDEnd:])
	return s.nonce[:]
}

const replayWindowSize = 1024

// replayWindow is a set of counters that remembers the last replayWindowSize values, and contains all older ones.
type replayWindow struct {
	// end is one more than the highest value added.
	end  uint64
	bits [replayWindowSize / 64]uint64
}

func (w *replayWindow) locateBit(value uint64) (word *uint64, mask uint64) {
	return &w.bits[value%replayWindowSize/64], 1 << (value % 64)
}

func (w *replayWindow) contains(value uint64) bool {
	word, mask := w.locateBit(value)
	return value < w.end && (w.end-value > replayWindowSize || *word&mask != 0)
}

// add inserts a value that the set does not contain.
func (w *replayWindow) add(value uint64) {
	if value >= w.end {
		for offset := range min(value-w.end, replayWindowSize) {
			word, mask := w.locateBit(w.end + offset)
			*word &^= mask
		}
		w.end = value + 1
	}
	word, mask := w.locateBit(value)
	*word |= mask
}
