package connector

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxDialTimeout lets the status name an unreachable server before a request would time out.
const maxDialTimeout = 10 * time.Second

func (i *instance) newDialer() *net.Dialer {
	return &net.Dialer{Timeout: min(i.timeout, maxDialTimeout)}
}

// newTLSConfig returns nil for an endpoint without TLS.
func (i *instance) newTLSConfig(endpoint spec.Endpoint, settings *furrowv1.TlsSpec) (*tls.Config, error) {
	if endpoint.TLSMode == spec.TLSDisable {
		return nil, nil
	}
	config := &tls.Config{ServerName: endpoint.Host, InsecureSkipVerify: endpoint.TLSMode != spec.TLSVerify}
	if settings.GetCa() != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(settings.GetCa()))
	}
	if settings.GetCertificate() != "" {
		certificate, err := tls.X509KeyPair([]byte(settings.GetCertificate()), []byte(i.secrets.Get(spec.SecretTLSKey)))
		if err != nil {
			return nil, fmt.Errorf("load certificate with the secret %s: %w", spec.SecretTLSKey, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}
