package runner

import "furrow.example/furrow/internal/node/controlplane/controlstate"

// replayHost is the user of a replayer: the supervisor of an owner, or the hotReplay of a standby.
type replayHost interface {
	getPipeline() *controlstate.Pipeline
	scheduleAdvance()
	logEvent(event string, attributes ...any)

	// These end the replay. After restartReplay, another one starts from the last checkpoint.
	restartReplay()
	handleInstanceError(operation string, err error)
	haltTask(state, reason string)
}

func (s *supervisor) getPipeline() *controlstate.Pipeline { return s.task.pipeline }
func (s *supervisor) scheduleAdvance()                    { s.task.scheduleAdvance() }
func (s *supervisor) restartReplay()                      { s.stop() }

func (s *supervisor) logEvent(event string, attributes ...any) { s.task.logEvent(event, attributes...) }

// inheritedReplayHost hosts a replay that began on the standby. Only a replay from the last checkpoint may halt the task.
type inheritedReplayHost struct{ *supervisor }

func (h inheritedReplayHost) haltTask(_, _ string) { h.restartReplay() }
