package secret

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
)

// The delay between two rounds of requests doubles from the failure timeout to maxRetryDelay.
const maxRetryDelay = 30 * time.Second

// retrySchedule sends each node one request per round.
type retrySchedule struct {
	roundCount int
	roundEnd   time.Duration
	asked      []ident.Member
}

// selectDue returns those of members that have had no request in the present round, and schedules the next round.
func (r *retrySchedule) selectDue(s *Service, members []ident.Member) (due []ident.Member) {
	if len(members) == 0 {
		*r = retrySchedule{}
		return nil
	}
	now := s.env.Clock.Now()
	if r.hasRoundEnded(s) {
		r.roundEnd = now + backoff.ComputeDelay(s.env.Network.TimeScale().FailureTimeout(), maxRetryDelay, r.roundCount)
		r.roundCount, r.asked = r.roundCount+1, nil
	}
	s.reconcileAlarm.FireWithin(r.roundEnd - now)
	for _, member := range members {
		if !slices.Contains(r.asked, member) {
			due, r.asked = append(due, member), append(r.asked, member)
		}
	}
	return due
}

func (r *retrySchedule) hasRoundEnded(s *Service) bool { return s.env.Clock.Now() >= r.roundEnd }

// forgetNode makes the named node due again.
func (r *retrySchedule) forgetNode(s *Service, name string) {
	if index := slices.IndexFunc(r.asked, func(member ident.Member) bool { return member.Name == name }); index >= 0 {
		r.asked = slices.Delete(r.asked, index, index+1)
		s.reconcileAlarm.FireWithin(reconcileDelay)
	}
}
