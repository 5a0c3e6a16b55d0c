package replay

import "time"

// A replay is repeated at least once, and then until the count or the duration is reached. Each repetition lowers the
// probability that all of them make the same random choice. See journal/decisions/replay-verification.md.
const (
	maxTrialCount    = 64
	maxTrialDuration = 500 * time.Millisecond
	// maxUnexplainedTrialDuration applies while all trials differ from the first run in the same way, as they do after
	// the same random choice. A clock in a payload differs between them too.
	maxUnexplainedTrialDuration = 10 * time.Second
)

// replayTrial is the outcome of one replay that the log does not confirm.
type replayTrial struct {
	stateChecksum uint32
	// effectsChecksum is that of the first step with other effects than logged, or 0.
	effectsChecksum uint32
	// isStandby means that the replay began on the standby, possibly before the last checkpoint.
	isStandby bool
	// hasNondeterministicEffects is that of its divergenceDetector.
	hasNondeterministicEffects bool
}

// Trials compares replays of one history, each in a new instance. If their states agree, whatever differed from
// the first run is taken not to reach the state, unless the effects of the task appear to be deterministic.
type Trials struct {
	last              replayTrial
	count             int
	startTime         time.Duration
	hasVaryingEffects bool
	// hasNondeterministicEffects holds for any of the trials.
	hasNondeterministicEffects bool
}

// addTrial reports false if two replays from the last checkpoint have reached different states.
func (t *Trials) addTrial(trial replayTrial, now time.Duration) bool {
	switch {
	case t.count > 0 && trial.stateChecksum == t.last.stateChecksum:
		t.hasVaryingEffects = t.hasVaryingEffects || trial.effectsChecksum != t.last.effectsChecksum
	case t.count == 0 || t.last.isStandby:
		*t = Trials{startTime: now}
	default:
		return false
	}
	t.last, t.hasNondeterministicEffects = trial, t.hasNondeterministicEffects || trial.hasNondeterministicEffects
	t.count++
	return true
}

func (t *Trials) isSufficient(now time.Duration) bool {
	duration := maxTrialDuration
	if t.last.effectsChecksum != 0 && !t.hasVaryingEffects {
		duration = maxUnexplainedTrialDuration
	}
	return t.count >= maxTrialCount || t.count >= 2 && now-t.startTime >= duration
}
