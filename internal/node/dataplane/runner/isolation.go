package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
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
	task                  *ownedTask
	isDecided, isIsolated bool
	// hasFailed keeps the handler isolated for the rest of the epoch.
	hasFailed bool
	// deadline ends the isolation, or else makes the owner stable. It is 0 until the end of the first replay.
	deadline time.Duration
}

// findIsolatedLauncher returns nil if the node cannot isolate handler.
func (d *dependencies) findIsolatedLauncher(handler string) executor.Launcher {
	if launcher, ok := d.launcher.(executor.IsolatingLauncher); ok && slices.Contains(launcher.Handlers, handler) {
		return launcher.Isolated
	}
	return nil
}

// needsIsolation reports whether the owner of previousBallot had taken over, and never became stable.
func (d *dependencies) needsIsolation(previousBallot, stableBallot uint64) bool {
	return uint32(previousBallot) > controlstate.BallotRange && stableBallot < previousBallot
}

// followHistory decides on the isolation as soon as a history allows that.
func (h *handlerIsolation) followHistory(history *steplog.History, isFinal bool) {
	if isNeeded := h.task.needsIsolation(h.task.previousBallot, history.State.StableBallot()); !h.isDecided && (isFinal || !isNeeded) {
		h.isDecided, h.isIsolated = true, isNeeded
	}
}

// launchCode defers the launch until the isolation is decided, because a factory or a replay can end the node too.
func (h *handlerIsolation) launchCode(code stageCode) *instance {
	launcher := h.task.findIsolatedLauncher(code.stage.Handler)
	if launcher != nil && !h.isDecided && h.task.needsIsolation(h.task.previousBallot, 0) {
		return &instance{Instance: codelessInstance{}, stageCode: code, isDeferred: true}
	}
	isIsolated := h.isIsolated && launcher != nil
	if isIsolated {
		h.task.logEvent("handler isolated")
	} else {
		launcher = h.task.launcher
	}
	launched := launchInstance(launcher, h.task.id, h.task.pipeline, code)
	launched.isIsolated = isIsolated
	return launched
}

// needsOtherInstance is called between two batches of current.
func (h *handlerIsolation) needsOtherInstance(current *instance) bool {
	if h.task.findIsolatedLauncher(current.stage.Handler) == nil {
		return false
	}
	task := h.task
	stableBallot := task.writer.State().StableBallot()
	switch {
	case h.deadline == 0:
		h.setIsolated(h.isIsolated)
	case task.env.Clock.Now() < h.deadline || h.hasFailed:
	case h.isIsolated:
		h.setIsolated(false)
	case stableBallot < task.log.Ballot() && task.log.HasCheckpointCapacity():
		task.writer.Append(&steplogpb.Record{StableBallot: task.log.Ballot()})
	}
	if remaining := h.deadline - task.env.Clock.Now(); remaining > 0 {
		task.advanceAlarm.FireWithin(remaining)
	}
	return current.isIsolated != h.isIsolated
}

func (h *handlerIsolation) setIsolated(isIsolated bool) {
	duration := stableDuration
	if isIsolated {
		duration = isolationDuration
	}
	h.isIsolated, h.deadline = isIsolated, h.task.env.Clock.Now()+duration
}

func (h *handlerIsolation) noteFailure() { h.hasFailed = h.isIsolated }
