package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform/vfs"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "EC PRIVATE KEY"
)

// bundle is the content of a PEM file: at least one certificate, and optionally the private key of the first.
type bundle struct {
	certificates []*x509.Certificate
	key          *ecdsa.PrivateKey
}

// String describes the kind of file, for users who pass the wrong one.
func (b bundle) String() string {
	subject := b.certificates[0].Subject.CommonName
	switch {
	case b.key == nil:
		return fmt.Sprintf("the certificate of %q without a private key", subject)
	case b.certificates[0].IsCA:
		return fmt.Sprintf("the authority %q", subject)
	default:
		return fmt.Sprintf("the certificate and private key of node %q", subject)
	}
}

func (b bundle) encode() []byte {
	var encoded []byte
	for _, certificate := range b.certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	if b.key != nil {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encodeKey(b.key)})...)
	}
	return encoded
}

func encodeKey(key *ecdsa.PrivateKey) []byte {
	encoded, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		panic(err) // Every generated or parsed key is on a supported curve.
	}
	return encoded
}

func parseBundle(encoded []byte) (bundle, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), encoded)
	if err != nil {
		return bundle{}, err
	}
	var parsed bundle
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if err := parsed.addBlock(block); err != nil {
			return bundle{}, errcode.New(errcode.InvalidArgument, "PEM block %q: %v", block.Type, err)
		}
	}
	if len(parsed.certificates) == 0 {
		return bundle{}, errcode.New(errcode.InvalidArgument, "found no PEM certificate in %d bytes", len(encoded))
	}
	if parsed.key != nil && !parsed.key.PublicKey.Equal(parsed.certificates[0].PublicKey) {
		return bundle{}, errcode.New(errcode.InvalidArgument, "the private key does not match the certificate of %q",
			parsed.certificates[0].Subject.CommonName)
	}
	return parsed, nil
}

func (b *bundle) addBlock(block *pem.Block) (err error) {
	switch block.Type {
	case certificateBlockType:
		var certificate *x509.Certificate
		certificate, err = x509.ParseCertificate(block.Bytes)
		b.certificates = append(b.certificates, certificate)
	case keyBlockType:
		b.key, err = x509.ParseECPrivateKey(block.Bytes)
	default:
		err = errors.New("unsupported type")
	}
	return err
}

func loadFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// CreatePrivateFile writes a file with mode 0600, and creates missing directories with mode 0700. It refuses to
// replace a file, because an overwritten key cannot be recovered.
func CreatePrivateFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return errcode.New(errcode.AlreadyExists, "file %s already exists", path)
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}
