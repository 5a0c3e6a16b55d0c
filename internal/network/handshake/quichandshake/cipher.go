package quichandshake

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"

	"golang.org/x/crypto/chacha20poly1305"

	"furrow.example/furrow/internal/network/handshake"
)

const sessionExporterLabel = "EXPORTER-furrow-datagram-v1"

// cipherSuite seals the packets of a session. Each has handshake.NonceBytes and handshake.TagBytes.
type cipherSuite struct {
	keyBytes int
	newAEAD  func(key []byte) (cipher.AEAD, error)
}

var (
	aesSuite    = cipherSuite{keyBytes: 16, newAEAD: newAESGCM}
	chaChaSuite = cipherSuite{keyBytes: chacha20poly1305.KeySize, newAEAD: chacha20poly1305.New}
)

// selectCipherSuite follows crypto/tls, which chooses ChaCha20-Poly1305 if either end lacks AES instructions.
func selectCipherSuite(state tls.ConnectionState) cipherSuite {
	if state.CipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		return chaChaSuite
	}
	return aesSuite
}

// exportKeys derives the id and the ciphers of session from a TLS connection: one key for each direction.
func exportKeys(session *handshake.Session, state tls.ConnectionState, isDialer bool) error {
	suite := selectCipherSuite(state)
	secret, err := state.ExportKeyingMaterial(sessionExporterLabel, nil, len(session.ID)+2*suite.keyBytes)
	if err != nil {
		return err
	}
	keys := secret[copy(session.ID[:], secret):]
	session.Sealer, session.Opener = suite.newCipher(keys[:suite.keyBytes]), suite.newCipher(keys[suite.keyBytes:])
	if !isDialer {
		session.Sealer, session.Opener = session.Opener, session.Sealer
	}
	return nil
}

func (s cipherSuite) newCipher(key []byte) cipher.AEAD {
	aead, err := s.newAEAD(key)
	if err != nil {
		panic(err) // keyBytes is a valid key size.
	}
	return aead
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
