package pki

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"

	"furrow.example/furrow/errcode"
)

// Credentials are what one node holds: its certificate, its private key and the cluster's Trust.
type Credentials struct {
	trust       *Trust
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// Name returns the node name.
func (c *Credentials) Name() string { return c.certificate.Subject.CommonName }

// Trust returns the certificate of the node's cluster.
func (c *Credentials) Trust() *Trust { return c.trust }

// Encode returns the node's certificate, the authority's certificate and the node's private key as PEM.
func (c *Credentials) Encode() []byte {
	return bundle{certificates: []*x509.Certificate{c.certificate, c.trust.certificate}, key: c.key}.encode()
}

// Save writes the credentials to a new file that only its owner can read.
func (c *Credentials) Save(path string) error { return CreatePrivateFile(path, c.Encode()) }

// ParseCredentials is the inverse of Credentials.Encode.
func ParseCredentials(encoded []byte) (*Credentials, error) {
	parsed, err := parseBundle(encoded)
	if err != nil {
		return nil, err
	}
	if parsed.key == nil || len(parsed.certificates) != 2 {
		return nil, errcode.New(errcode.InvalidArgument, "expected node credentials from `furrow node enroll`, found %s", parsed)
	}
	trust := newTrust(parsed.certificates[1])
	if err := trust.verifyNode(parsed.certificates[0]); err != nil {
		return nil, err
	}
	return &Credentials{trust: trust, certificate: parsed.certificates[0], key: parsed.key}, nil
}

// LoadCredentials reads a file that Credentials.Save wrote.
func LoadCredentials(path string) (*Credentials, error) { return loadFile(path, ParseCredentials) }

// APIServerTLS returns the TLS configuration of the node's API. Clients authenticate with tokens.
func (c *Credentials) APIServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.key, Leaf: c.certificate}},
	}
}

// PeerTLS returns the mutual TLS configuration for either end of a connection between nodes. It accepts only the
// node expectedName, or any node of the cluster if expectedName is empty.
func (c *Credentials) PeerTLS(expectedName string) *tls.Config {
	config := c.APIServerTLS()
	config.ClientAuth = tls.RequireAnyClientCert
	// A hybrid post-quantum key share would add a packet to each direction of the handshake.
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	config.SessionTicketsDisabled = true
	config.InsecureSkipVerify = true // VerifyConnection replaces the verification by host name and clock.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errcode.New(errcode.Unauthenticated, "peer presented no certificate")
		}
		if err := c.trust.verifyNode(state.PeerCertificates[0]); err != nil {
			return err
		}
		if name := GetPeerName(state); expectedName != "" && name != expectedName {
			return errcode.New(errcode.Unauthenticated, "expected node %q, reached node %q", expectedName, name)
		}
		return nil
	}
	return config
}

// GetPeerName returns the name of the node at the other end of a verified connection.
func GetPeerName(state tls.ConnectionState) string {
	return state.PeerCertificates[0].Subject.CommonName
}

// DeriveSecret returns a secret for purpose that only this node can compute, and that is the same after a restart.
func (c *Credentials) DeriveSecret(purpose string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, encodeKey(c.key))
	mac.Write([]byte(purpose))
	return [sha256.Size]byte(mac.Sum(nil))
}
