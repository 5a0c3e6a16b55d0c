package client

import (
	"context"
	"sync"
	"time"
)

// A producer's stream goes to the task's owner, which cannot report its own failure. The supervisor therefore keeps a
// backup stream to the fallback node, the standby. It carries requests only while that node's route prefers itself,
// so the standby holds the unacknowledged messages when it takes over, and receives no payload otherwise.

// maintainBackup keeps the backup stream on the fallback node. It returns false if it must be called again later.
func (s *streamSupervisor) maintainBackup(ctx context.Context) (isSettled bool) {
	address := s.route.GetFallbackAddress()
	if s.backup != nil && (s.backup.endpoint.address != address || s.backup.priority != s.getPriority()) {
		s.backup.cancel(nil)
		s.backup = nil
	}
	current := s.current.endpoint.address
	if !s.hasBackup || s.backup != nil || address == "" || address == current || current != s.route.GetPreferredAddress() {
		return true
	}
	if s.client.endpoints.isExcluded(address) || time.Now().Before(s.nextBackup) {
		return false
	}
	s.backup = s.startAttempt(ctx, address, false)
	return true
}

func (s *streamSupervisor) handleBackupEvent(event streamEvent) {
	if event.err != nil {
		s.backup, s.nextBackup = nil, time.Now().Add(minExclusion+s.client.getSilenceExtension())
		return
	}
	s.backup.backupRoute = event.route
	s.backup.gate.setOpen(event.route.GetPreferredAddress() == s.backup.endpoint.address && !event.route.GetIsDetached())
}

// activateStream stores a stream to address in role, which is current or candidate. It reuses the backup stream.
func (s *streamSupervisor) activateStream(ctx context.Context, role **streamAttempt, address string) {
	if s.backup == nil || s.backup.endpoint.address != address {
		*role = s.startAttempt(ctx, address, true)
		return
	}
	promoted := s.backup
	*role, s.backup = promoted, nil
	promoted.gate.setOpen(true)
	if promoted.backupRoute != nil { // The node does not repeat it.
		_ = s.handleEvent(streamEvent{attempt: promoted, route: promoted.backupRoute})
	}
}

// sendGate suspends a stream's requests after the first.
type sendGate struct {
	mutex   sync.Mutex
	changed condition
	isOpen  bool
}

func (g *sendGate) setOpen(isOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isOpen = isOpen
	g.changed.broadcast()
}

// waitUntilOpen returns false if ctx ends first.
func (g *sendGate) waitUntilOpen(ctx context.Context) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.changed.waitUntil(ctx, &g.mutex, func() bool { return g.isOpen })
}
