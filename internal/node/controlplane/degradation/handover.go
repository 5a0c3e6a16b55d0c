package degradation

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// HandoverTimeout bounds HandOverRoles. The roles that remain then fail over as after a crash.
	HandoverTimeout      = time.Second
	handoverPollInterval = 10 * time.Millisecond
)

// HandOverRoles makes this node degraded for the rest of its run, and calls done when stopping it interrupts no task
// that another node could run.
func (m *Monitor) HandOverRoles(done func()) {
	deadline := m.env.Clock.Now() + HandoverTimeout
	var pollRoles func()
	pollRoles = func() {
		if m.env.Clock.Now() < deadline && m.hasRolesToHandOver() {
			m.env.Clock.AfterFunc(handoverPollInterval, pollRoles)
		} else {
			done()
		}
	}
	m.isStopping = m.hasRolesToHandOver()
	m.alarm.Reset(0)
	m.env.Clock.AfterFunc(0, pollRoles)
}

func (m *Monitor) hasRolesToHandOver() bool {
	own, found := m.findOwnRecord()
	if !found || !m.control.IsConnected() {
		return false
	}
	if own.Status == controlstate.NodeUp {
		return len(m.state.Pipelines()) > 0 && canSpareNode(m.state) // The control state does not record followers.
	}
	return slices.ContainsFunc(m.state.TasksOwnedBy(m.env.Self.Name), func(task *controlstate.Task) bool {
		standby, found := m.state.Node(task.Standby)
		return found && standby.Status == controlstate.NodeUp
	})
}
