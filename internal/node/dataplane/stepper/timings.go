package stepper

// ObserveQueue reports how many messages wait that no batch has taken. It should follow each arrival.
func (s *Stepper) ObserveQueue(untakenCount uint64) {
	s.arrivals.SetCount(s.Env.Clock.Now(), untakenCount)
}

// setArrivalTime takes the step of a message that has just left its queue, and returns it.
func (s *Stepper) setArrivalTime(taken *Step) *Step {
	if taken.arrivalTime, taken.hasArrivalTime = s.arrivals.TakeOldest(); !taken.hasArrivalTime {
		taken.arrivalTime, taken.hasArrivalTime = s.Env.Clock.Now(), true
	}
	return taken
}

func (s *Stepper) recordCall(outcome Outcome) {
	s.Timings.EndBatch(s.Env.Clock.Now(), outcome.HandlerTime, len(outcome.Completed))
	for _, completed := range outcome.Completed {
		if completed.hasArrivalTime {
			s.Timings.AddArrival(completed.arrivalTime)
		}
	}
}

// recordCommit follows the append of a batch.
func (s *Stepper) recordCommit(stepCount, inputBytes int) {
	appendTime := s.Env.Clock.Now()
	s.Appender.AfterCommit(func() { s.Timings.AddCommit(s.Env.Clock.Now(), appendTime, stepCount, inputBytes) })
}
