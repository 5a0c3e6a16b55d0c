package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func generateAuthority(t *testing.T) *Authority {
	authority, err := GenerateAuthority()
	require.NoError(t, err)
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, name string, extraHosts ...string) *Credentials {
	credentials, err := authority.IssueCredentials(name, extraHosts...)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the errors of both ends.
func runHandshake(t *testing.T, client, server *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConn.Close()
	serverConn, err := listener.Accept()
	require.NoError(t, err)
	defer serverConn.Close()
	serverResult := make(chan error)
	go func() { serverResult <- tls.Server(serverConn, server).Handshake() }()
	return errors.Join(tls.Client(clientConn, client).Handshake(), <-serverResult)
}

func TestPeersAuthenticateWhateverTheirClocksSay(t *testing.T) {
	authority := generateAuthority(t)
	for _, year := range []int{1960, 1970, 2099} {
		client, server := issueCredentials(t, authority, "a").PeerTLS("b"), issueCredentials(t, authority, "b").PeerTLS("")
		client.Time = func() time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }
		server.Time = client.Time
		require.NoError(t, runHandshake(t, client, server))
	}
}

func TestPeersRefuseOtherIdentities(t *testing.T) {
	authority := generateAuthority(t)
	a, b := issueCredentials(t, authority, "a"), issueCredentials(t, authority, "b")
	require.ErrorContains(t, runHandshake(t, a.PeerTLS("c"), b.PeerTLS("")), `expected node "c", reached node "b"`)
	require.ErrorContains(t, runHandshake(t, authority.Trust().APIClientTLS(), b.PeerTLS("")), "certificate")

	foreign := issueCredentials(t, generateAuthority(t), "a")
	foreign.trust = authority.Trust() // Only the genuine node refuses.
	require.ErrorContains(t, runHandshake(t, foreign.PeerTLS("b"), b.PeerTLS("")), "does not belong to cluster")
	require.ErrorContains(t, runHandshake(t, b.PeerTLS("a"), foreign.PeerTLS("")), "does not belong to cluster")
}

func TestNodeCannotIssueCredentialsOrTokens(t *testing.T) {
	authority := generateAuthority(t)
	node := issueCredentials(t, authority, "a")
	nodeAsAuthority := &Authority{trust: newTrust(node.certificate), key: node.key}
	require.Error(t, authority.Trust().verifyNode(issueCredentials(t, nodeAsAuthority, "b").certificate))
	token, err := nodeAsAuthority.IssueToken(RoleAdmin)
	require.NoError(t, err)
	_, err = authority.Trust().VerifyToken(token)
	require.Equal(t, errcode.Unauthenticated, errcode.Of(err))
}

func TestAPICertificatePassesStandardVerification(t *testing.T) {
	authority := generateAuthority(t)
	server := issueCredentials(t, authority, "mast-1", "10.1.2.3", "mast.example").APIServerTLS()
	trust, err := ParseTrust(authority.Trust().Encode())
	require.NoError(t, err)
	for _, host := range []string{APIServerName, "mast-1", "localhost", "127.0.0.1", "::1", "10.1.2.3", "mast.example"} {
		require.NoError(t, runHandshake(t, &tls.Config{RootCAs: trust.roots, ServerName: host}, server), host)
	}
	require.NoError(t, runHandshake(t, trust.APIClientTLS(), server))
	require.Error(t, runHandshake(t, generateAuthority(t).Trust().APIClientTLS(), server))
}

func TestTokenCarriesOnlyItsOwnRole(t *testing.T) {
	authority := generateAuthority(t)
	token, err := authority.IssueToken(RoleRead)
	require.NoError(t, err)
	claims, err := authority.Trust().VerifyToken(token)
	require.NoError(t, err)
	role := claims.Role
	require.True(t, role.Allows(RoleRead) && RoleAdmin.Allows(RolePublish))
	require.False(t, role.Allows(RolePublish) || role.Allows(RoleAdmin))

	for _, invalid := range []string{"", "furrow1.admin..", token[:len(token)-1], token + ".x", strings.Replace(token, "read", "admin", 1)} {
		_, err := authority.Trust().VerifyToken(invalid)
		require.Equal(t, errcode.Unauthenticated, errcode.Of(err), invalid)
	}
	_, err = authority.IssueToken("root")
	require.ErrorContains(t, err, `role "root"`)
}

func TestFilesArePrivateAndNeverOverwritten(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	authorityPath, nodePath := filepath.Join(directory, "authority.pem"), filepath.Join(directory, "a.pem")
	require.NoError(t, generateAuthority(t).Save(authorityPath))
	require.Equal(t, errcode.AlreadyExists, errcode.Of(generateAuthority(t).Save(authorityPath)))
	authority, err := LoadAuthority(authorityPath)
	require.NoError(t, err)
	issued := issueCredentials(t, authority, "a")
	require.NoError(t, issued.Save(nodePath))
	loaded, err := LoadCredentials(nodePath)
	require.NoError(t, err)
	require.Equal(t, "a", loaded.Name())
	require.Equal(t, issued.DeriveSecret("purpose"), loaded.DeriveSecret("purpose"))
	for _, path := range []string{directory, authorityPath, nodePath} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, path)
	}

	_, err = LoadAuthority(nodePath)
	require.ErrorContains(t, err, `private key of node "a"`)
	_, err = LoadCredentials(authorityPath)
	require.ErrorContains(t, err, "found the authority")
	_, err = ParseCredentials([]byte("text"))
	require.ErrorContains(t, err, "no PEM certificate")
}

func TestCredentialsSavedOnWindowsAreRead(t *testing.T) {
	expected := issueCredentials(t, generateAuthority(t), "mast").Encode()
	credentials, err := ParseCredentials([]byte("\ufeff" + strings.ReplaceAll(string(expected), "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, expected, credentials.Encode())
}

func TestNodeNames(t *testing.T) {
	for _, name := range []string{"a", "7", "drone-12", "Tractor_3.north", strings.Repeat("a", 63)} {
		_, err := ParseCredentials(issueCredentials(t, generateAuthority(t), name).Encode())
		require.NoError(t, err, name)
	}
	for _, name := range []string{"", "..", "a/b", "a..b", "-a", "a.", "a b", "a\n", "*.a", "é", strings.Repeat("a", 64)} {
		require.Equal(t, errcode.InvalidArgument, errcode.Of(ValidateNodeName(name)), name)
	}
}
