package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"time"

	"furrow.example/furrow/errcode"
)

// APIServerName is in the certificate of every node, so that a client can verify a node at any address.
const APIServerName = "furrow.internal"

// Trust is the certificate of a cluster's authority. It is public.
type Trust struct {
	certificate *x509.Certificate
	roots       *x509.CertPool
}

func newTrust(certificate *x509.Certificate) *Trust {
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &Trust{certificate: certificate, roots: roots}
}

// Name returns the common name of the authority.
func (t *Trust) Name() string { return t.certificate.Subject.CommonName }

// ClusterID returns a short fingerprint of the authority's public key.
func (t *Trust) ClusterID() string {
	digest := sha256.Sum256(t.certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:8])
}

// Encode returns the certificate as PEM, which is what `curl --cacert` reads.
func (t *Trust) Encode() []byte {
	return bundle{certificates: []*x509.Certificate{t.certificate}}.encode()
}

// ParseTrust is the inverse of Trust.Encode.
func ParseTrust(encoded []byte) (*Trust, error) {
	parsed, err := parseBundle(encoded)
	if err != nil {
		return nil, err
	}
	if !parsed.certificates[0].IsCA {
		return nil, errcode.New(errcode.InvalidArgument, "expected the certificate of a cluster authority, found %s", parsed)
	}
	return newTrust(parsed.certificates[0]), nil
}

// APIClientTLS returns a TLS configuration that accepts the API of any node of the cluster.
func (t *Trust) APIClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          t.roots,
		ServerName:       APIServerName,
		CurvePreferences: []tls.CurveID{tls.X25519},
		Time:             func() time.Time { return validFrom },
	}
}

func (t *Trust) verifyNode(certificate *x509.Certificate) error {
	name := certificate.Subject.CommonName
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: t.roots, CurrentTime: validFrom}); err != nil {
		return errcode.New(errcode.Unauthenticated, "node %q does not belong to cluster %s: %v", name, t.ClusterID(), err)
	}
	return ValidateNodeName(name)
}
