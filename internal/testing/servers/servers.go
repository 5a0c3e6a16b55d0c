// Package servers runs PostgreSQL and mosquitto for tests. .ci/install-packages installs both.
package servers

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// User exists on both servers.
	User = "survey"
	// Password is that of User.
	Password = `p@ss 'w"rd\`
	// waitTimeout only ends a test that would otherwise hang.
	waitTimeout = time.Minute
	// unprivilegedID replaces root, as which PostgreSQL refuses to run.
	unprivilegedID = 65534
)

// Server is a process with its own directory and loopback address.
type Server struct {
	// Address is HOST:PORT, and stays the same across restarts.
	Address string
	// Certificate is in PEM, with Key. It is self-signed, and valid for the server and for a client named User.
	Certificate, Key string

	t          testing.TB
	host, port string
	directory  string
	arguments  []string
	stopSignal syscall.Signal
	process    *exec.Cmd
}

func newServer(t testing.TB, stopSignal syscall.Signal) *Server {
	directory, err := os.MkdirTemp("", "furrow-server") // Only root could enter the parent of t.TempDir.
	require.NoError(t, err)
	s := &Server{t: t, directory: directory, host: "127.0.0.1", stopSignal: stopSignal}
	t.Cleanup(func() {
		if s.Stop(); t.Failed() {
			log, _ := os.ReadFile(s.getPath("log"))
			t.Logf("%s:\n%s", s.arguments[:min(1, len(s.arguments))], log[max(0, len(log)-2000):])
		}
		_ = os.RemoveAll(directory)
	})
	if runtime.GOOS == "linux" { // No outgoing connection takes the port of such an address while the server is stopped.
		var host [2]byte
		_, _ = rand.Read(host[:])
		s.host = fmt.Sprintf("127.77.%d.%d", host[0], 1+host[1]%254)
	}
	s.port = s.findFreePort()
	s.Address = net.JoinHostPort(s.host, s.port)
	s.Certificate, s.Key = CreateCertificate(t, s.host)
	s.changeOwner(directory)
	s.writeFile("certificate.pem", s.Certificate)
	s.writeFile("key.pem", s.Key)
	return s
}

// CreateCertificate returns a self-signed certificate for the IP address host and the name User, and its key, in PEM.
func CreateCertificate(t testing.TB, host string) (certificate, key string) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: User}, IPAddresses: []net.IP{net.ParseIP(host)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
}

func (s *Server) findFreePort() string {
	listener, err := net.Listen("tcp", net.JoinHostPort(s.host, "0"))
	require.NoError(s.t, err)
	defer listener.Close()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

func (s *Server) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Server) changeOwner(path string) {
	if os.Geteuid() == 0 {
		require.NoError(s.t, os.Chown(path, unprivilegedID, unprivilegedID))
	}
}

func (s *Server) writeFile(name, content string) string {
	require.NoError(s.t, os.WriteFile(s.getPath(name), []byte(content), 0o600))
	s.changeOwner(s.getPath(name))
	return s.getPath(name)
}

// findProgram searches Debian's directory for name, which may have wildcards, and then PATH.
func (s *Server) findProgram(directory, name string) string {
	if paths, _ := filepath.Glob(filepath.Join(directory, name)); len(paths) > 0 {
		return paths[len(paths)-1]
	}
	path, err := exec.LookPath(name)
	require.NoError(s.t, err, "`make test-packages` installs %s", name)
	return path
}

func (s *Server) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.SysProcAttr = s.directory, []string{"LC_ALL=C"}, newProcessAttributes(s.stopSignal)
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
	}
	return command
}

func (s *Server) runCommand(arguments ...string) {
	output, err := s.newCommand(arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// Start returns when the server accepts connections.
func (s *Server) Start() {
	log, err := os.OpenFile(s.getPath("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer log.Close()
	process := s.newCommand(s.arguments...)
	process.Stdout, process.Stderr = log, log
	require.NoError(s.t, process.Start())
	s.process = process
	require.Eventually(s.t, func() bool {
		conn, err := net.Dial("tcp", s.Address)
		return err == nil && conn.Close() == nil
	}, waitTimeout, 10*time.Millisecond)
}

// Stop ends the server, which keeps its data.
func (s *Server) Stop() {
	if s.process != nil {
		_ = s.process.Process.Signal(s.stopSignal)
		_ = s.process.Wait()
		s.process = nil
	}
}
