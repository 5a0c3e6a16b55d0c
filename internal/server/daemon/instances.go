package daemon

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// instanceTracker is a Launcher that can end all its instances, so that none outlives its node in a process that continues.
type instanceTracker struct {
	executor.Launcher
	isOpen map[*trackedInstance]bool
}

type trackedInstance struct {
	executor.Instance
	tracker    *instanceTracker
	finishStep func()
}

// trackInstances makes the instances of launcher resources of the daemon.
func (d *Daemon) trackInstances(launcher executor.Launcher) executor.Launcher {
	tracker := &instanceTracker{Launcher: launcher, isOpen: map[*trackedInstance]bool{}}
	d.resources = append(d.resources, tracker)
	return tracker
}

func (t *instanceTracker) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	instance := &trackedInstance{Instance: t.Launcher.Launch(id, pipeline, ready), tracker: t, finishStep: func() {}}
	t.isOpen[instance] = true
	return instance
}

// Close requires that the event loop has ended.
func (t *instanceTracker) Close() error {
	for instance := range t.isOpen {
		instance.Close()
	}
	return nil
}

func (i *trackedInstance) Process(steps []executor.Step, done func([]executor.Result, error)) {
	maxInputBytes := 0
	for index := range steps {
		maxInputBytes = max(maxInputBytes, len(steps[index].Message.Payload))
	}
	if maxInputBytes < minUnpreemptedBytes {
		i.Instance.Process(steps, done)
		return
	}
	i.finishStep = worldStops.deferForStep(maxInputBytes)
	i.Instance.Process(steps, func(results []executor.Result, err error) {
		i.finishStep()
		done(results, err)
	})
}

func (i *trackedInstance) Close() {
	i.finishStep()
	delete(i.tracker.isOpen, i)
	i.Instance.Close()
}
