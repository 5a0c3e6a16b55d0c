package simulator

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// TaskDelays is the virtual time that task code takes. Each instance has a processor of its own.
type TaskDelays struct{ StartupTime, StepTime time.Duration }

// DelayTasks returns a value for Options.WrapLauncher that gives each instance the delays of its stage.
func DelayTasks(getDelays func(pipelineName string, stage *furrowv1.StageSpec) TaskDelays) func(platform.Clock, executor.Launcher) executor.Launcher {
	return func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return delayingLauncher{launcher, clock, getDelays}
	}
}

type delayingLauncher struct {
	executor.Launcher
	clock     platform.Clock
	getDelays func(string, *furrowv1.StageSpec) TaskDelays
}

func (l delayingLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	delays := l.getDelays(pipeline.Name, pipeline.Stages[id.StageIndex()])
	if delays == (TaskDelays{}) {
		return l.Launcher.Launch(id, pipeline, ready)
	}
	delayed := &delayingInstance{clock: l.clock, stepTime: delays.StepTime}
	delayed.Instance = l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		delayed.runAfter(delays.StartupTime, func() { ready(traits, err) })
	})
	return delayed
}

type delayingInstance struct {
	executor.Instance
	clock    platform.Clock
	stepTime time.Duration
	isClosed bool
}

func (i *delayingInstance) runAfter(delay time.Duration, call func()) {
	i.clock.AfterFunc(delay, func() {
		if !i.isClosed {
			call()
		}
	})
}

func (i *delayingInstance) Process(steps []executor.Step, done func([]executor.Result, error)) {
	delay := i.stepTime * time.Duration(len(steps))
	i.runAfter(delay, func() {
		i.Instance.Process(steps, func(results []executor.Result, err error) {
			if len(results) > 0 {
				results[0].CallDuration += delay
			}
			done(results, err)
		})
	})
}

func (i *delayingInstance) Close() {
	i.isClosed = true
	i.Instance.Close()
}
