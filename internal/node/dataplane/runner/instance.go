package runner

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// instance is a launched copy of a task's code. A standby can launch it and pass it on, started or not.
type instance struct {
	executor.Instance
	stageCode
	// When the launch ends, either isReady or err is set, and onLaunch runs.
	isReady  bool
	traits   executor.Traits
	err      error
	onLaunch func()
	// isIsolated means that an in-process handler runs in a child process.
	isIsolated bool
	// isDeferred marks a placeholder that never becomes ready. See handlerIsolation.launchCode.
	isDeferred bool
}

func launchInstance(launcher executor.Launcher, id ident.TaskID, pipeline *controlstate.Pipeline, code stageCode) *instance {
	if code.stage.Handler == "" && len(code.stage.Command) == 0 {
		return &instance{Instance: codelessInstance{}, stageCode: code, isReady: true, traits: executor.Traits{IsStateless: true}}
	}
	definition := &furrowv1.PipelineSpec{Name: pipeline.Spec.Name, Stages: slices.Clone(pipeline.Spec.Stages)}
	definition.Stages[id.StageIndex()] = code.stage
	launched := &instance{stageCode: code, onLaunch: func() {}}
	launched.Instance = launcher.Launch(id, definition, func(traits executor.Traits, err error) {
		launched.isReady, launched.traits, launched.err = err == nil, traits, err
		launched.onLaunch()
	})
	return launched
}
