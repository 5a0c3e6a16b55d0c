package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
)

const (
	keyBytes   = 32
	nonceBytes = 12
)

func newAEAD(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func drawBytes(entropy io.Reader, count int) []byte {
	drawn := make([]byte, count)
	if _, err := io.ReadFull(entropy, drawn); err != nil {
		panic(err) // Config.Entropy never fails.
	}
	return drawn
}

// encrypt returns a random nonce, followed by the AES-256-GCM encryption of plaintext.
func encrypt(entropy io.Reader, key *[keyBytes]byte, plaintext, additionalData []byte) []byte {
	aead, _ := newAEAD(key[:]) // The length of key is valid.
	nonce := drawBytes(entropy, nonceBytes)
	return aead.Seal(nonce, nonce, plaintext, additionalData)
}

// decrypt is the inverse of encrypt.
func decrypt(key, ciphertext, additionalData []byte) ([]byte, error) {
	aead, err := newAEAD(key)
	if err != nil {
		return nil, err
	}
	if len(ciphertext) < nonceBytes {
		return nil, errors.New("ciphertext is shorter than its nonce")
	}
	return aead.Open(nil, ciphertext[:nonceBytes], ciphertext[nonceBytes:], additionalData)
}

// newKey encrypts value with a new key.
func newKey(entropy io.Reader, name string, value []byte) *secretpb.Key {
	material := [keyBytes]byte(drawBytes(entropy, keyBytes))
	return &secretpb.Key{Name: name, Material: material[:], Ciphertext: encrypt(entropy, &material, value, []byte(name))}
}

func decryptValue(key *secretpb.Key) ([]byte, error) {
	return decrypt(key.GetMaterial(), key.GetCiphertext(), []byte(key.GetName()))
}

// computeKeyID returns the public name of a key. It is below 2^63, so that it can be the index of a record.
func computeKeyID(key *secretpb.Key) uint64 {
	digest := sha256.Sum256(append([]byte("furrow secret key id"), key.GetMaterial()...))
	return binary.BigEndian.Uint64(digest[:]) >> 1
}

// isAuthentic reports whether key has that id, and decrypts its ciphertext.
func isAuthentic(id uint64, key *secretpb.Key) bool {
	_, err := decryptValue(key)
	return err == nil && computeKeyID(key) == id
}
