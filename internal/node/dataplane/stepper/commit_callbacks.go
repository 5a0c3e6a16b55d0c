package stepper

// scheduleCallbacks follows the append of completed. The instance runs their callbacks after the commit, unless it has ended by then.
func (m *Machine) scheduleCallbacks(completed []*Step) {
	var tokens []uint64
	for _, pending := range completed {
		if pending.commitToken != 0 {
			tokens = append(tokens, pending.commitToken)
		}
	}
	if len(tokens) == 0 {
		return
	}
	m.callbackBatchCount++
	m.Appender.AfterCommit(func() {
		if m.isClosed {
			return
		}
		m.instance.RunCommitCallbacks(tokens, func(err error) {
			if m.callbackBatchCount--; err != nil {
				m.host.HandleInstanceError("run a commit callback", err)
			}
			m.Env.ScheduleAdvance()
		})
	})
}
