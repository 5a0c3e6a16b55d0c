package taskcode

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Instance is a launched copy of a task's code. A standby can launch it and pass it on, started or not.
type Instance struct {
	executor.Instance
	Code
	// When the launch ends, either IsReady or Err is set, and OnLaunch runs. It also runs after the rotation of a secret.
	IsReady  bool
	Traits   executor.Traits
	Err      error
	OnLaunch func()
	// IsIsolated means that an in-process handler runs in a child process.
	IsIsolated bool
	// IsDeferred marks the result of NewDeferred.
	IsDeferred bool
}

// codelessInstance runs nothing. No method but Close is called.
type codelessInstance struct{ executor.Instance }

func (codelessInstance) Close() {}

// IsEmpty reports whether the stage has no code, because its tasks only forward.
func (c Code) IsEmpty() bool { return !spec.HasCode(c.Stage) }

// Launch starts an instance of code, which may be that of an earlier revision of pipeline.
func Launch(launcher executor.Launcher, id ident.TaskID, pipeline *controlstate.Pipeline, code Code) *Instance {
	if code.IsEmpty() {
		return &Instance{Instance: codelessInstance{}, Code: code, IsReady: true, Traits: executor.Traits{IsStateless: true}}
	}
	definition := &furrowv1.PipelineSpec{Name: pipeline.Spec.Name, Stages: slices.Clone(pipeline.Spec.Stages)}
	definition.Stages[id.StageIndex()] = code.Stage
	launched := &Instance{Code: code, OnLaunch: func() {}}
	launched.Instance = launcher.Launch(id, definition, func(traits executor.Traits, err error) {
		traits, err = executor.AdaptTraits(code.Stage, traits, err)
		launched.IsReady, launched.Traits, launched.Err = err == nil, traits, err
		launched.OnLaunch()
	})
	if user, hasSecrets := launched.Instance.(executor.SecretUser); hasSecrets {
		user.WatchRotation(func() { launched.OnLaunch() })
	}
	return launched
}

// HasOutdatedSecrets reports whether a secret of the instance has a new value on this node.
func (i *Instance) HasOutdatedSecrets() bool {
	user, hasSecrets := i.Instance.(executor.SecretUser)
	return hasSecrets && user.HasOutdatedSecrets()
}

// Adopt is Code.Adopt, but also reports false after the rotation of a secret.
func (i *Instance) Adopt(next Code) bool { return !i.HasOutdatedSecrets() && i.Code.Adopt(next) }

// ExplainWait returns why the instance, which may be nil, is not ready.
func (i *Instance) ExplainWait() string {
	if i != nil {
		if user, hasSecrets := i.Instance.(executor.SecretUser); hasSecrets && user.ExplainWait() != "" {
			return user.ExplainWait()
		}
	}
	return "the task's code is starting"
}

// NewDeferred returns a placeholder for an instance of code, which never becomes ready.
func NewDeferred(code Code) *Instance {
	return &Instance{Instance: codelessInstance{}, Code: code, IsDeferred: true}
}

// FindIsolatedLauncher returns the launcher that runs handler in a child process, or nil if the node cannot isolate it.
func FindIsolatedLauncher(launcher executor.Launcher, handler string) executor.Launcher {
	if isolating, ok := launcher.(executor.IsolatingLauncher); ok && slices.Contains(isolating.Handlers, handler) {
		return isolating.Isolated
	}
	return nil
}

// NeedsIsolation reports whether the owner of previousBallot had taken over, and never became stable.
func NeedsIsolation(previousBallot, stableBallot uint64) bool {
	return uint32(previousBallot) > controlstate.BallotRange && stableBallot < previousBallot
}
