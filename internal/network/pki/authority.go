// Package pki creates and verifies the credentials of a cluster.
//
// An Authority stays with the operator. It issues node Credentials and API tokens offline. Nodes and clients hold
// only its certificate, the Trust, so they can verify credentials but cannot create any.
//
// Field devices boot with clocks that are wrong by decades, so nothing here expires and no verification reads the clock.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"regexp"
	"time"

	"furrow.example/furrow/errcode"
)

// MaxNodeNameLength is the length limit of a DNS label.
const MaxNodeNameLength = 63

var (
	validFrom = time.Unix(0, 0).UTC()
	// validUntil is the value that RFC 5280 reserves for a certificate without an expiration date.
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

	nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9]+(([_-]+|\.)[A-Za-z0-9]+)*$`)
)

// ValidateNodeName accepts names that are safe in file names, URLs, certificates and logs.
func ValidateNodeName(name string) error {
	if len(name) > MaxNodeNameLength || !nodeNamePattern.MatchString(name) {
		return errcode.New(errcode.InvalidArgument,
			"node name %q must have 1 to %d characters: letters and digits, optionally separated by '-', '_' or '.'",
			name, MaxNodeNameLength)
	}
	return nil
}

// Authority is the certificate authority of one cluster.
type Authority struct {
	trust *Trust
	key   *ecdsa.PrivateKey
}

// GenerateAuthority creates the authority of a new cluster.
func GenerateAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate authority key: %w", err)
	}
	template := &x509.Certificate{
		// The random suffix lets a certificate store hold the authorities of several clusters.
		Subject:               pkix.Name{CommonName: "Furrow " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificate, err := signCertificate(template, &key.PublicKey, template, key)
	if err != nil {
		return nil, err
	}
	return &Authority{trust: newTrust(certificate), key: key}, nil
}

// Trust returns the public half of the authority.
func (a *Authority) Trust() *Trust { return a.trust }

// IssueCredentials creates the credentials of the named node. Its API certificate is valid for APIServerName, the
// node name, localhost, the loopback addresses, and extraHosts, which are DNS names or IP addresses.
func (a *Authority) IssueCredentials(name string, extraHosts ...string) (*Credentials, error) {
	if err := ValidateNodeName(name); err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key of node %q: %w", name, err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{APIServerName, name, "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range extraHosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, err := signCertificate(template, &key.PublicKey, a.trust.certificate, a.key)
	if err != nil {
		return nil, err
	}
	return &Credentials{trust: a.trust, certificate: certificate, key: key}, nil
}

func signCertificate(template *x509.Certificate, subjectKey *ecdsa.PublicKey, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, error) {
	template.NotBefore, template.NotAfter = validFrom, validUntil
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, subjectKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}

// Encode returns the authority's certificate and private key as PEM.
func (a *Authority) Encode() []byte {
	return bundle{certificates: []*x509.Certificate{a.trust.certificate}, key: a.key}.encode()
}

// Save writes the authority to a new file that only its owner can read.
func (a *Authority) Save(path string) error { return CreatePrivateFile(path, a.Encode()) }

// ParseAuthority is the inverse of Authority.Encode.
func ParseAuthority(encoded []byte) (*Authority, error) {
	parsed, err := parseBundle(encoded)
	if err != nil {
		return nil, err
	}
	if parsed.key == nil || !parsed.certificates[0].IsCA {
		return nil, errcode.New(errcode.InvalidArgument, "expected a cluster authority with its private key, found %s", parsed)
	}
	return &Authority{trust: newTrust(parsed.certificates[0]), key: parsed.key}, nil
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) { return loadFile(path, ParseAuthority) }
