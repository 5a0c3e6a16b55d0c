package client

import (
	"crypto/tls"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"furrow.example/furrow/internal/network/pki"
)

const (
	revokedNodesSuffix = ".revoked"
	// revocationInterval is how often a client with open streams asks for new revocations.
	revocationInterval = 10 * time.Second
)

// revocationList holds the nodes to which a client sends nothing, although their certificates are still valid.
type revocationList struct {
	path string
	// entryPrefix identifies the cluster, because a new one may reuse the file's path and the node names.
	entryPrefix string
	// hash is the last DiscoverResponse.revocation_hash.
	hash atomic.Uint64

	mutex       sync.Mutex
	entries     map[string]bool
	refreshTime time.Time
}

func loadRevocationList(path string, trust *pki.Trust) *revocationList {
	l := &revocationList{path: path, entryPrefix: trust.Name() + "/", entries: map[string]bool{}}
	content, _ := os.ReadFile(path) // The file exists only after a revocation.
	for line := range strings.Lines(string(content)) {
		l.entries[strings.TrimSpace(line)] = true
	}
	return l
}

// addNames reports whether any of names is new.
func (l *revocationList) addNames(names []string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var lines []byte
	for _, name := range names {
		if entry := l.entryPrefix + name; !l.entries[entry] {
			l.entries[entry], lines = true, fmt.Appendln(lines, entry)
		}
	}
	if len(lines) == 0 {
		return false
	}
	// Appending is safe among concurrent clients. The directory may be read-only.
	if file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil {
		_, _ = file.Write(append([]byte{'\n'}, lines...)) // A power cut may have left the last line incomplete.
		_ = file.Close()
	}
	return true
}

func (l *revocationList) contains(name string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries[l.entryPrefix+name]
}

// IsKnownRevoked reports whether a client with this configuration has learned that the named node is revoked. It
// contacts no node.
func (c Config) IsKnownRevoked(name string) bool {
	trust, err := pki.ParseTrust([]byte(c.Authority))
	return err == nil && loadRevocationList(c.RevokedNodesPath, trust).contains(name)
}

func (l *revocationList) verifyConnection(state tls.ConnectionState) error {
	if name := pki.GetPeerName(state); l.contains(name) {
		return fmt.Errorf("node %q is revoked", name)
	}
	return nil
}

// claimRefresh returns true for one caller in each revocationInterval.
func (l *revocationList) claimRefresh() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.refreshTime) < revocationInterval {
		return false
	}
	l.refreshTime = time.Now()
	return true
}

func (c *Client) learnRevocations(names ...string) {
	if c.revocations.addNames(names) {
		c.transport.ReverifyConnections()
	}
}

// refreshRevocations runs until the exchange ends. A stream can last for days without any other request.
func (e *exchange) refreshRevocations() {
	for sleepUnlessCanceled(e.ctx, revocationInterval) {
		if e.client.revocations.claimRefresh() {
			_, _ = e.callDiscover(0) // The stream detects a failed node.
		}
	}
}
