package ownership

const (
	// oneWriter: an instance has an output accepted only if its log has every output that was accepted before. So no
	// two instances alternate, and nothing acknowledged is lost.
	oneWriter = "one-writer"
	// recoverability: the highest manifest of each quorum of the record's witnesses leads to every accepted output.
	recoverability = "recoverability"
	// uniqueBallot: no two instances hold one ballot, which is the task's fencing token.
	uniqueBallot = "unique-ballot"
	// convergence: once faults and verdicts end, the record names the only instance, and that commits.
	convergence = "convergence"
	// stableSuccessor: that is the running successor, if one has taken over and nothing has passed it yet.
	stableSuccessor = "stable-successor"
)

func (m *model) FindViolation(s *state) string {
	switch {
	case s.hasLostOutput:
		return oneWriter
	case !m.isRecoverable(s):
		return recoverability
	case s.hasSharedBallot():
		return uniqueBallot
	default:
		return m.findConvergenceViolation(*s)
	}
}

func (m *model) isRecoverable(s *state) bool {
	set := s.getRecord().witnesses
	for _, highest := range s.witnesses[set.id] {
		isReportable := s.hasQuorum(set, func(w *witness) reply {
			if selectHigher(highest.manifest, w.manifest) != highest.manifest {
				return noReply
			}
			return m.buildReply(w)
		})
		if isReportable && (highest.manifest.ballot == 0 || !s.segments[highest.manifest.segment].isComplete) {
			return false
		}
	}
	return true
}

func (s *state) hasSharedBallot() bool {
	for id, n := range s.nodes {
		for _, other := range s.nodes[:id] {
			if n.phase > phaseFencing && other.phase > phaseFencing && n.ballot == other.ballot {
				return true
			}
		}
	}
	return false
}
