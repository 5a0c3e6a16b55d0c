package secret

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// WrapLauncher returns a Launcher whose instances get the values of their secrets, and implement executor.SecretUser if they have any.
func (s *Service) WrapLauncher(inner executor.Launcher) executor.Launcher {
	if isolating, ok := inner.(executor.IsolatingLauncher); ok {
		isolating.Launcher, isolating.Isolated = s.WrapLauncher(isolating.Launcher), s.WrapLauncher(isolating.Isolated)
		return isolating
	}
	return &launcher{service: s, inner: inner}
}

type launcher struct {
	service *Service
	inner   executor.Launcher
}

func (l *launcher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	names := spec.ListSecretNames(pipeline.GetStages()[id.StageIndex()])
	if len(names) == 0 {
		return l.inner.Launch(id, pipeline, ready)
	}
	launched := &instance{launcher: l, id: id, pipeline: pipeline, names: names, ready: ready, onRotation: func() {}}
	l.service.instances = append(l.service.instances, launched)
	l.service.reconcileAlarm.FireWithin(0)
	return launched
}

// instance delays its launch until the node has all values, and removes them from the errors of the task's code.
type instance struct {
	// Instance is nil until the launch.
	executor.Instance
	*launcher
	id       ident.TaskID
	pipeline *furrowv1.PipelineSpec
	names    []string
	ready    func(executor.Traits, error)

	// values holds those of the launch, by the name of their secret.
	values               map[string]string
	redactor             *redact.Redactor
	onRotation           func()
	isOutdated, isClosed bool
}

func (i *instance) getStage() *furrowv1.StageSpec { return i.pipeline.GetStages()[i.id.StageIndex()] }

// followValues launches the instance, or marks it as outdated. Only a new key can do the latter, so no instance ends to wait for one.
func (i *instance) followValues() {
	if i.isClosed || i.isOutdated || i.Instance == nil && i.ExplainWait() != "" {
		return
	}
	if i.Instance == nil {
		i.launchCode()
		return
	}
	for _, name := range i.names {
		i.isOutdated = i.isOutdated || i.service.getValue(name) != i.values[name]
	}
	if i.isOutdated {
		i.service.env.Logger.Info("task restarts after the rotation of a secret", "task", i.id.String())
		i.onRotation()
	}
}

// getValue requires a latest key.
func (s *Service) getValue(name string) string {
	key := s.latest[name]
	if key.value == "" {
		value, _ := decryptValue(key.Key) // Only authentic keys are stored.
		key.value = string(value)
	}
	return key.value
}

// launchCode passes the values in a copy of the spec, which only the backend reads. See executor.NewTaskConfig.
func (i *instance) launchCode() {
	stage := proto.CloneOf(i.getStage())
	i.values = map[string]string{}
	for key, name := range i.getStage().GetSecrets() {
		i.values[name] = i.service.getValue(name)
		stage.Secrets[key] = i.values[name]
	}
	resolved := &furrowv1.PipelineSpec{Name: i.pipeline.GetName(), Stages: slices.Clone(i.pipeline.GetStages())}
	resolved.Stages[i.id.StageIndex()], i.redactor = stage, redact.New(task.NewSecrets(i.values))
	i.Instance = i.inner.Launch(i.id, resolved, redactCallback(i, i.ready))
}

func redactCallback[Value any](i *instance, done func(Value, error)) func(Value, error) {
	return func(value Value, err error) { done(value, i.redactor.RedactError(err)) }
}

func (i *instance) ExplainWait() string           { return i.service.ExplainMissingValue(i.getStage()) }
func (i *instance) HasOutdatedSecrets() bool      { return i.isOutdated }
func (i *instance) WatchRotation(listener func()) { i.onRotation = listener }

func (i *instance) Restore(snapshot executor.StoredSnapshot, done func(error)) {
	i.Instance.Restore(snapshot, func(err error) { done(i.redactor.RedactError(err)) })
}

func (i *instance) Process(steps []executor.Step, done func([]executor.Result, error)) {
	i.Instance.Process(steps, redactCallback(i, done))
}

func (i *instance) RunCommitCallbacks(tokens []uint64, done func(error)) {
	i.Instance.RunCommitCallbacks(tokens, func(err error) { done(i.redactor.RedactError(err)) })
}

func (i *instance) Snapshot(done func(*executor.SnapshotBuffer, error)) {
	i.Instance.Snapshot(redactCallback(i, done))
}

func (i *instance) InspectState(done func(executor.Inspection, error)) {
	i.Instance.InspectState(redactCallback(i, done))
}

func (i *instance) Close() {
	i.service.instances = slices.DeleteFunc(i.service.instances, func(open *instance) bool { return open == i })
	if i.isClosed = true; i.Instance != nil {
		i.Instance.Close()
	}
}
