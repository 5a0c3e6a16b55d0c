package stepper

// scheduleCallbacks follows the append of outcome. The instance runs the callbacks of its steps after the commit, unless it has ended by then.
func (m *Machine) scheduleCallbacks(outcome Outcome) {
	var tokens []uint64
	for _, pending := range outcome.Completed {
		if pending.commitToken != 0 {
			tokens = append(tokens, pending.commitToken)
		}
	}
	switch {
	case len(tokens) == 0:
	case outcome.AwaitsAcknowledgement: // That can take days, so the instance does not stay for it.
		m.AfterAcknowledged(func() { m.runCallbacks(tokens, func() {}) })
	default:
		m.callbackBatchCount++
		m.Appender.AfterCommit(func() { m.runCallbacks(tokens, func() { m.callbackBatchCount-- }) })
	}
}

func (m *Machine) runCallbacks(tokens []uint64, onReturn func()) {
	if m.isClosed {
		return
	}
	m.instance.RunCommitCallbacks(tokens, func(err error) {
		if onReturn(); err != nil {
			m.host.HandleInstanceError("run a commit callback", err)
		}
		m.Env.ScheduleAdvance()
	})
}
