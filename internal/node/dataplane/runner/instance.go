package runner

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// instance is a launched copy of a task's code. A standby can launch it and pass it on, started or not.
type instance struct {
	executor.Instance
	revision uint64
	// When the launch ends, either isReady or err is set, and onLaunch runs.
	isReady  bool
	traits   executor.Traits
	err      error
	onLaunch func()
}

func launchInstance(launcher executor.Launcher, id ident.TaskID, pipeline *controlstate.Pipeline) *instance {
	launched := &instance{revision: pipeline.Revision, onLaunch: func() {}}
	launched.Instance = launcher.Launch(id, pipeline.Spec, func(traits executor.Traits, err error) {
		launched.isReady, launched.traits, launched.err = err == nil, traits, err
		launched.onLaunch()
	})
	return launched
}
