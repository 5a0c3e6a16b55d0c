package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"

	"golang.org/x/crypto/chacha20poly1305"
)

// cipherSuite seals the packets of a session. Each has a 12-byte nonce and a tag of tagBytes.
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

// computeSecretBytes returns the size of a session id and two keys.
func (s cipherSuite) computeSecretBytes() int { return len(sessionID{}) + 2*s.keyBytes }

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
