package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
)

// A token is "furrow1.ROLE.ID.SIGNATURE". The signature covers the first three fields. The prefix is the format
// version, and separates tokens from certificates, which the same key signs. ROLE is followed by "~" and the base64
// encoding of each consumer name, or by "+" and that of each producer prefix. A node of protocol version 3 refuses the latter.
const (
	tokenPrefix       = "furrow1"
	tokenIDLength     = 12
	consumerSeparator = "~"
	producerSeparator = "+"
	// maxTokenNames keeps a token within the size limit of request headers.
	maxTokenNames = 16
)

var tokenIDPattern = regexp.MustCompile(fmt.Sprintf(`^[A-Z2-7]{%d}$`, tokenIDLength))

// Claims is what the authority has signed in a token.
type Claims struct {
	Role Role
	// ID names the token in revocations and logs. It is not secret.
	ID string
	// Consumers names the cursors that a token with RoleRead may use.
	Consumers []string
	// ProducerPrefixes, unless it is empty, restricts the producer names of a token with RolePublish.
	ProducerPrefixes []string
}

// AllowsProducer reports whether the token may publish as the named producer, read its position, end its runs and forget it.
func (c Claims) AllowsProducer(name string) bool {
	return len(c.ProducerPrefixes) == 0 || slices.ContainsFunc(c.ProducerPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// AllowsConsumer reports whether the token may create, move and delete the cursors of the named consumer. A cursor
// decides which results are retained, so access to one is never implied by RoleRead.
func (c Claims) AllowsConsumer(name string) bool {
	return c.Role == RoleAdmin || slices.Contains(c.Consumers, name)
}

// ParseTokenID returns the id in text, which is an id or a whole token. Its errors do not quote text.
func ParseTokenID(text string) (string, error) {
	id := strings.TrimSpace(text)
	if fields := strings.Split(id, "."); len(fields) >= 3 && fields[0] == tokenPrefix {
		id = fields[2]
	}
	if !tokenIDPattern.MatchString(id) {
		return "", errcode.New(errcode.InvalidArgument, "token id of %d bytes is not the %d capital letters and digits of ID in %s.ROLE.ID.SIGNATURE",
			len(id), tokenIDLength, tokenPrefix)
	}
	return id, nil
}

// Role is the set of API requests that a token allows.
type Role string

const (
	// RoleAdmin allows every request but Bootstrap and a forced recovery, including those that run code on the nodes.
	RoleAdmin Role = "admin"
	// RolePublish allows publishing messages.
	RolePublish Role = "publish"
	// RoleRead includes RoleMonitor, and allows reading definitions and logs, and consuming results as Claims.Consumers.
	RoleRead Role = "read"
	// RoleMonitor allows reading status and metrics. It changes nothing.
	RoleMonitor Role = "monitor"
	// RoleFounder allows Bootstrap and a forced recovery. A node that accepts those may lack revocations, so no stored token has this role.
	RoleFounder Role = "founder"
)

// ParseRole returns the role with the given name, if users may hold tokens with it.
func ParseRole(name string) (Role, error) {
	switch role := Role(name); role {
	case RoleAdmin, RolePublish, RoleRead, RoleMonitor:
		return role, nil
	default:
		return "", errcode.New(errcode.InvalidArgument, "role %q must be admin, publish, read or monitor", name)
	}
}

// Allows reports whether r may make a request that needs the role required.
func (r Role) Allows(required Role) bool {
	return r == required || r == RoleAdmin && required != RoleFounder || r == RoleRead && required == RoleMonitor
}

// IssueToken creates a bearer token that every node of the cluster accepts.
func (a *Authority) IssueToken(role Role, consumers ...string) (string, error) {
	if _, err := ParseRole(string(role)); err != nil {
		return "", err
	}
	if len(consumers) > 0 && role != RoleRead {
		return "", errcode.New(errcode.InvalidArgument, "a token with consumers must have the role %q, not %q", RoleRead, role)
	}
	return a.signNamedToken(role, consumerSeparator, consumers)
}

// IssuePublishToken creates a token with RolePublish and the given Claims.ProducerPrefixes.
func (a *Authority) IssuePublishToken(producerPrefixes ...string) (string, error) {
	return a.signNamedToken(RolePublish, producerSeparator, producerPrefixes)
}

func (a *Authority) signNamedToken(role Role, separator string, names []string) (string, error) {
	if len(names) > maxTokenNames {
		return "", errcode.New(errcode.InvalidArgument, "name count %d exceeds the limit of %d", len(names), maxTokenNames)
	}
	scope := []string{string(role)}
	for _, name := range names {
		scope = append(scope, base64.RawURLEncoding.EncodeToString([]byte(name)))
	}
	return a.signToken(strings.Join(scope, separator))
}

// IssueFounderToken creates a token for one Bootstrap or RecoverCluster request. The caller must not store it.
func (a *Authority) IssueFounderToken() (string, error) { return a.signToken(string(RoleFounder)) }

func (a *Authority) signToken(scope string) (string, error) {
	claims := strings.Join([]string{tokenPrefix, scope, rand.Text()[:tokenIDLength]}, ".")
	digest := sha256.Sum256([]byte(claims))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	if err != nil {
		return "", fmt.Errorf("sign token: %w", err)
	}
	return claims + "." + base64.RawURLEncoding.EncodeToString(signature), nil
}

// VerifyToken returns the claims of a token that the cluster's authority issued. Its errors do not quote the token.
func (t *Trust) VerifyToken(token string) (Claims, error) {
	fields := strings.SplitN(token, ".", 4)
	if len(fields) != 4 || fields[0] != tokenPrefix {
		return Claims{}, errcode.New(errcode.Unauthenticated, "token does not have the format %s.ROLE.ID.SIGNATURE", tokenPrefix)
	}
	claims := strings.Join(fields[:3], ".")
	signature, err := base64.RawURLEncoding.Strict().DecodeString(fields[3])
	if err != nil || t.certificate.CheckSignature(x509.ECDSAWithSHA256, []byte(claims), signature) != nil {
		return Claims{}, errcode.New(errcode.Unauthenticated, "token was not issued by the authority of cluster %s", t.ClusterID())
	}
	return parseClaims(fields[1], fields[2])
}

func parseClaims(scope, id string) (Claims, error) {
	claims := Claims{ID: id}
	separator, names := consumerSeparator, &claims.Consumers
	if strings.HasPrefix(scope, string(RolePublish)) {
		separator, names = producerSeparator, &claims.ProducerPrefixes
	}
	fields := strings.Split(scope, separator)
	claims.Role = Role(fields[0])
	if _, err := ParseRole(fields[0]); err != nil && claims.Role != RoleFounder {
		return Claims{}, err
	}
	for _, encoded := range fields[1:] {
		name, err := base64.RawURLEncoding.DecodeString(encoded)
		if err != nil {
			return Claims{}, errcode.New(errcode.Unauthenticated, "token %s has a malformed name: %v", id, err)
		}
		*names = append(*names, string(name))
	}
	return claims, nil
}
