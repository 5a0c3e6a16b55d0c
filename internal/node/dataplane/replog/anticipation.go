package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

// A log's second follower is usually the owner of its reader. When that node is lost, the reader's successor has no input
// until the log has another follower, which takes a round. So that change starts a round before the verdict.
//
// It is an ordinary replacement, and is reversed as soon as the suspicion ends. That precedes the start of the repair, so a
// fade costs three manifests and no copy of the log. See journal/decisions/anticipated-replacement.md.

// anticipation is a change of followers that a verdict has not confirmed yet.
type anticipation struct {
	suspect    ident.Member
	substitute *follower
}

// AnticipateFailure must be called when Detector.IsVerdictImminent has become true for a node.
func (s *Service) AnticipateFailure(string) { s.scheduleLogs() }

// anticipateVerdict starts or ends an anticipation, and reports whether that has changed the followers.
func (l *Log) anticipateVerdict() (hasChanged bool) {
	if l.anticipation != nil {
		return l.settleAnticipation()
	}
	position := slices.IndexFunc(l.followers, func(f *follower) bool {
		return l.detector.IsVerdictImminent(f.member.Name) && l.findEnd(f.held) < l.lastIndex
	})
	if position < 0 || l.isUnderReplicated() {
		return false
	}
	suspect := l.followers[position]
	candidate, found := l.findReaderSuccessor(suspect, l.followers[1-position])
	if !found || !l.admitAnticipation() {
		return false
	}
	l.anticipation = &anticipation{suspect: suspect.member, substitute: l.exchangeFollower(position, candidate)}
	return true
}

// admitAnticipation waits for routes only on a mesh. Elsewhere, several silent peers are several failures.
func (l *Log) admitAnticipation() bool {
	if l.service.control.State().HasGeography() {
		return l.env.Budget.AdmitOptional(platform.WorkWitnessChange)
	}
	return !l.env.Budget.IsBehind() && l.env.Budget.AdmitRepair(platform.WorkWitnessChange)
}

// findReaderSuccessor returns the follower that the verdict on suspect would bring, if that node owns a reader of the log.
func (l *Log) findReaderSuccessor(suspect, other *follower) (candidate ident.Member, found bool) {
	state := l.service.control.State()
	for _, id := range state.DownstreamTasks(l.task) {
		reader, found := state.Task(id)
		if !found || reader.Owner != suspect.member {
			continue
		}
		standby, found := state.Node(reader.Standby)
		if found && reader.Standby != l.env.Self.Name && reader.Standby != other.member.Name &&
			!l.selector.isDeprioritized(reader.Standby) && !l.service.placement.IsConfinedToOneZone(other.member, standby.Member) {
			return standby.Member, true
		}
		return l.selector.findSuccessor(l.followers, suspect)
	}
	return ident.Member{}, false
}

// settleAnticipation takes the suspect back if it is alive.
func (l *Log) settleAnticipation() (hasChanged bool) {
	suspect, position := l.anticipation.suspect, slices.Index(l.followers, l.anticipation.substitute)
	health := l.detector.Health(suspect.Name)
	if health == detector.Suspected {
		return false
	}
	l.anticipation = nil
	if health == detector.Failed || position < 0 || l.findFollower(suspect.Name) != nil || l.peers.findLatestRun(suspect) != suspect {
		return false
	}
	l.exchangeFollower(position, suspect)
	return true
}

func (l *Log) exchangeFollower(position int, candidate ident.Member) *follower {
	chosen := slices.Clone(l.followers)
	chosen[position] = l.addFollower(candidate)
	for _, f := range chosen {
		f.urgentBytes = recoveryUrgentBytes
	}
	l.openSegment(chosen)
	return chosen[position]
}
