package supervisor

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

const (
	// An owner is stable once its node has outlived an in-process handler for stableDuration.
	stableDuration = 10 * time.Second
	// isolationDuration is how long a handler stays isolated if nothing fails.
	isolationDuration = time.Minute
)

// handlerIsolation keeps one message from ending the node of each owner in turn, which uses no attempt. After an owner
// that never became stable, the handler runs in a child process, whose end is a failed attempt like any other.
type handlerIsolation struct {
	env      *taskenv.Env
	launcher executor.Launcher
	// previousBallot is the GetPreviousBaseBallot of the task's record.
	previousBallot        uint64
	isDecided, isIsolated bool
	// hasFailed keeps the handler isolated for the rest of the epoch.
	hasFailed bool
	// deadline ends the isolation, or else makes the owner stable. It is 0 until the end of the first replay.
	deadline time.Duration
}

// followHistory decides on the isolation as soon as a history allows that.
func (h *handlerIsolation) followHistory(history *steplog.History, isFinal bool) {
	if isNeeded := taskcode.NeedsIsolation(h.previousBallot, history.State.StableBallot()); !h.isDecided && (isFinal || !isNeeded) {
		h.isDecided, h.isIsolated = true, isNeeded
	}
}

// launchCode defers the launch until the isolation is decided, because a factory or a replay can end the node too.
func (h *handlerIsolation) launchCode(code taskcode.Code) *taskcode.Instance {
	launcher := taskcode.FindIsolatedLauncher(h.launcher, code.Stage.Handler)
	if launcher != nil && !h.isDecided && taskcode.NeedsIsolation(h.previousBallot, 0) {
		return taskcode.NewDeferred(code)
	}
	isIsolated := h.isIsolated && launcher != nil
	if isIsolated {
		h.env.LogEvent("handler isolated")
	} else {
		launcher = h.launcher
	}
	launched := taskcode.Launch(launcher, h.env.ID, h.env.Pipeline, code)
	launched.IsIsolated = isIsolated
	return launched
}

func (h *handlerIsolation) canIsolate(code taskcode.Code) bool {
	return taskcode.FindIsolatedLauncher(h.launcher, code.Stage.Handler) != nil
}

// needsOtherInstance is called between two batches of current. It calls logStability while the owner is stable.
func (h *handlerIsolation) needsOtherInstance(current *taskcode.Instance, logStability func()) bool {
	if !h.canIsolate(current.Code) {
		return false
	}
	switch {
	case h.deadline == 0:
		h.setIsolated(h.isIsolated)
	case h.env.Clock.Now() < h.deadline || h.hasFailed:
	case h.isIsolated:
		h.setIsolated(false)
	default:
		logStability()
	}
	if remaining := h.deadline - h.env.Clock.Now(); remaining > 0 {
		h.env.ScheduleAdvanceWithin(remaining)
	}
	return current.IsIsolated != h.isIsolated
}

func (h *handlerIsolation) setIsolated(isIsolated bool) {
	duration := stableDuration
	if isIsolated {
		duration = isolationDuration
	}
	h.isIsolated, h.deadline = isIsolated, h.env.Clock.Now()+duration
}

func (h *handlerIsolation) noteFailure() { h.hasFailed = h.isIsolated }
