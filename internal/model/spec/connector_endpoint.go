package spec

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// TLSMode is the protection of a connection. Its values are those of PostgreSQL's sslmode.
type TLSMode string

// The values of TLSMode. Only TLSVerify checks the server's certificate.
const (
	TLSDisable TLSMode = "disable"
	TLSPrefer  TLSMode = "prefer"
	TLSRequire TLSMode = "require"
	TLSVerify  TLSMode = "verify-full"
)

// Endpoint is the server of a connector.
type Endpoint struct {
	Host     string
	Port     uint16
	User     string
	Database string
	TLSMode  TLSMode
}

var passwordParameter = regexp.MustCompile(`(?i)(^|[&;])[a-z_]*(password|passwd|pwd)=`)

// parseURL never quotes text, which may have a password. defaultPorts has the accepted schemes.
func parseURL(text, example, passwordKey string, defaultPorts map[string]uint16) (*url.URL, Endpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if text == "" {
		return nil, Endpoint{}, fmt.Errorf("url is missing; expected one such as %s", example)
	} else if err != nil || parsed.Hostname() == "" || strings.ContainsAny(parsed.Host, ",/") || parsed.Fragment != "" {
		return nil, Endpoint{}, fmt.Errorf("url is malformed or has no single host; expected one such as %s", example)
	}
	query, _ := url.QueryUnescape(parsed.RawQuery)
	_, hasPassword := parsed.User.Password()
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), fmt.Sprint(defaultPorts[parsed.Scheme])), 10, 16)
	switch {
	case hasPassword || passwordParameter.MatchString(query):
		err = fmt.Errorf("url has a password, which everyone who can read the pipeline would see; store it with `furrow secret set NAME`, "+
			"and add secrets: {%s: NAME} to the stage", passwordKey)
	case defaultPorts[parsed.Scheme] == 0:
		err = fmt.Errorf("the scheme of url is %.20q; expected %s", parsed.Scheme, strings.Join(slices.Sorted(maps.Keys(defaultPorts)), " or "))
	case err != nil || port == 0:
		err = errors.New("the port of url must be from 1 to 65535")
	case strings.ContainsRune(parsed.User.Username()+parsed.Path, 0):
		err = errors.New("url has a zero byte")
	}
	return parsed, Endpoint{Host: parsed.Hostname(), Port: uint16(port), User: parsed.User.Username(), TLSMode: TLSDisable}, err
}

// ParsePostgresURL accepts no parameter but sslmode, because the others name files, sockets or settings of the node.
func ParsePostgresURL(text string, settings *furrowv1.TlsSpec) (Endpoint, error) {
	const example = "postgres://USER@HOST:5432/DATABASE"
	parsed, endpoint, err := parseURL(text, example, SecretPostgresPassword, map[string]uint16{"postgres": 5432, "postgresql": 5432})
	if err != nil {
		return endpoint, err
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	defaultMode := TLSPrefer
	if settings != nil {
		defaultMode = TLSVerify
	}
	endpoint.Database, endpoint.TLSMode = strings.TrimPrefix(parsed.Path, "/"), cmp.Or(TLSMode(query.Get("sslmode")), defaultMode)
	switch delete(query, "sslmode"); {
	case endpoint.User == "" || endpoint.Database == "":
		return endpoint, errors.New("url lacks the user or the database; expected " + example)
	case err != nil || len(query) > 0:
		return endpoint, errors.New("url may have no other parameter than sslmode; certificates belong in tls")
	case !slices.Contains([]TLSMode{TLSDisable, TLSPrefer, TLSRequire, TLSVerify}, endpoint.TLSMode):
		return endpoint, fmt.Errorf("sslmode is %.20q; expected disable, prefer, require or verify-full", endpoint.TLSMode)
	}
	return endpoint, nil
}

// ParseMQTTURL returns the broker of an MQTT source or sink.
func ParseMQTTURL(text string) (Endpoint, error) {
	parsed, endpoint, err := parseURL(text, "mqtt://HOST:1883", SecretMQTTPassword, map[string]uint16{"mqtt": 1883, "mqtts": 8883})
	switch {
	case err != nil:
	case strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "":
		err = errors.New("url may have no path and no parameters; topics have keys of their own")
	case !IsMQTTString(endpoint.User):
		err = errors.New("the user in url is too long, or has a control character")
	case parsed.Scheme == "mqtts":
		endpoint.TLSMode = TLSVerify
	}
	return endpoint, err
}

// ParseHTTPURL returns the server of an HTTP sink.
func ParseHTTPURL(text string) (Endpoint, error) {
	const secretKey = SecretHeaderPrefix + "AUTHORIZATION"
	parsed, endpoint, err := parseURL(text, "https://HOST/PATH", secretKey, map[string]uint16{"http": 80, "https": 443})
	switch {
	case err != nil:
	case parsed.User != nil:
		err = fmt.Errorf("url has a user, which may be a token; send the header Authorization with secrets: {%s: NAME}", secretKey)
	case strings.Contains(text, KeyPlaceholder) || strings.Contains(text, NodePlaceholder):
		err = fmt.Errorf("url has a placeholder, which only topics and paths of directories support; the key is in the header %s", KeyHeader)
	case strings.Contains(parsed.RawQuery, " "):
		err = errors.New("the query of url has a space; write it as %20")
	case parsed.Scheme == "https":
		endpoint.TLSMode = TLSVerify
	}
	return endpoint, err
}

// checkEndpoint takes the results of parsing the connector's URL.
func checkEndpoint(stage *furrowv1.StageSpec, settings *furrowv1.TlsSpec, endpoint Endpoint, urlError error) *violation {
	isInvalid := func(text string) bool { return text != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(text)) }
	switch _, hasKey := stage.Secrets[SecretTLSKey]; {
	case urlError != nil:
		return newConnectorViolation("url", "%v", urlError)
	case settings != nil && endpoint.TLSMode != TLSVerify:
		return newConnectorViolation("tls", "tls needs a url that verifies the server: with https, mqtts or sslmode=verify-full")
	case strings.Contains(settings.GetCa()+settings.GetCertificate(), "PRIVATE KEY"):
		return newConnectorViolation("tls", "tls has a private key, which everyone who can read the pipeline would see; use secrets: {%s: NAME}", SecretTLSKey)
	case isInvalid(settings.GetCa()) || isInvalid(settings.GetCertificate()):
		return newConnectorViolation("tls", "ca and certificate in tls must be the text of certificates in PEM, not the name of a file")
	case hasKey != (settings.GetCertificate() != ""):
		return newConnectorViolation("tls", "certificate in tls and the key %s in secrets require each other", SecretTLSKey)
	}
	return nil
}
