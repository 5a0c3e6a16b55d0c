package detector

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// learnerSubject ranks the voters that learn the fade timeout. No node can have this name.
	learnerSubject         = "/fades"
	minLoweringSampleCount = 12
	// Samples have ceased when none has arrived for quietGapCount times their mean gap, and for minQuietDuration.
	quietGapCount    = 10
	minQuietDuration = 30 * time.Second
)

// fadeLearner pools the silences that all deciders measure, and keeps the resulting timeout in the control state. The
// first voter for learnerSubject proposes it. The next ones receive the samples too, so that they can succeed it.
type fadeLearner struct {
	env     platform.Env
	control Control
	state   *controlstate.State
	timing  *timing
	history fadeHistory

	// The fade timeout falls when all samples cease, or those that exceed two thirds of it.
	allSamples, longSamples sampleWatch
	isProposing             bool
}

// sampleWatch notices that a kind of sample has ceased.
type sampleWatch struct{ quietSince, quietDuration time.Duration }

// recordSample takes the samples of the kind, of which the last has just arrived.
func (w *sampleWatch) recordSample(samples fadeHistory, now time.Duration) {
	if w.quietSince = now; len(samples) > 1 {
		meanGap := (now - samples[0].endedAt) / time.Duration(len(samples)-1)
		w.quietDuration = min(max(minQuietDuration, quietGapCount*meanGap), maxSampleAge)
	}
}

func (w *sampleWatch) hasCeased(now time.Duration) bool { return now-w.quietSince >= w.quietDuration }

func newFadeLearner(env platform.Env, control Control, timing *timing) *fadeLearner {
	watch := sampleWatch{quietSince: env.Clock.Now(), quietDuration: maxSampleAge / 2}
	return &fadeLearner{env: env, control: control, state: control.State(), timing: timing, allSamples: watch, longSamples: watch}
}

func listFadeLearners(state *controlstate.State) []string {
	return listFirstVoters(state, learnerSubject, deciderCount)
}

func (l *fadeLearner) addSample(name string, duration time.Duration) {
	if duration > maxFadeDuration {
		return
	}
	now := l.env.Clock.Now()
	sample := silenceSample{name: name, duration: duration, endedAt: now}
	l.history.addSample(sample)
	isShort := func(sample silenceSample) bool { return sample.duration < l.state.FadeTimeout()*2/3 }
	if l.allSamples.recordSample(l.history, now); !isShort(sample) {
		l.longSamples.recordSample(slices.DeleteFunc(slices.Clone(l.history), isShort), now)
	}
	l.reviewTimeout(now)
}

// chooseTimeout overshoots when it raises the timeout, because longer fades will probably follow. It removes the excess when
// enough samples have stayed below it.
func (l *fadeLearner) chooseTimeout(current time.Duration) time.Duration {
	timeout, safeTimeout := l.history.estimateTimeout(max(current, l.timing.getBaseline()))
	switch {
	case timeout > current:
		return safeTimeout
	case len(l.history) < minLoweringSampleCount:
		return current
	}
	longest := slices.MaxFunc(l.history, func(a, b silenceSample) int { return cmp.Compare(a.duration, b.duration) })
	if len(l.history) < recentSampleCount { // Too few to take the longest for an outlier, or for the longest possible.
		return min(current, longest.duration*115/100)
	}
	return min(current, safeTimeout, longest.duration*11/10)
}

// reviewTimeout proposes another fade timeout if it differs from the present one by more than a twentieth.
func (l *fadeLearner) reviewTimeout(now time.Duration) {
	rank := slices.Index(listFadeLearners(l.state), l.env.Self.Name)
	if rank < 0 {
		l.history, l.allSamples.quietSince, l.longSamples.quietSince = nil, now, now
		return
	}
	l.history.deleteExpired(now)
	current := l.state.FadeTimeout()
	expected := l.chooseTimeout(current)
	// Fades below half the timeout are not reported, so the absence of samples justifies no shorter value than that.
	if l.allSamples.hasCeased(now) || l.longSamples.hasCeased(now) {
		quietSince := now - l.longSamples.quietDuration/2 // Earlier samples may precede the change of the radio.
		if l.allSamples.hasCeased(now) {
			quietSince = now
		}
		l.history = slices.DeleteFunc(l.history, func(sample silenceSample) bool { return sample.endedAt <= quietSince })
		expected = max(current/2, l.history.estimateRecentTimeout())
		l.allSamples.quietSince = now
		l.longSamples = sampleWatch{quietSince: now, quietDuration: l.allSamples.quietDuration}
	}
	if expected <= minToleratedFade {
		expected = 0
	}
	if rank > 0 || l.isProposing || !l.state.HasProtocol4() || (expected-current).Abs() <= current/20 {
		return
	}
	l.isProposing = true
	l.env.Logger.Info("fade timeout changes", "timeout_ms", expected.Milliseconds(), "sample_count", len(l.history))
	l.control.Propose(0, []controlstate.Operation{controlstate.SetFadeTimeout{Timeout: expected}}, maxTimeout,
		func([]error, error) { l.isProposing = false })
}
