package runner

import (
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// startCheckTimeout is how long a check lasts after the last call of CheckStart.
const startCheckTimeout = 5 * time.Second

// isolatedStartTimeout is how long a check waits for a handler in a child process, before it starts it in the node.
const isolatedStartTimeout = 5 * time.Second

// startCheck is an instance that is started only to see whether it can. It receives no message.
type startCheck struct {
	instance   executor.Instance
	expiry     *platform.Alarm
	isFinished bool
	traits     executor.Traits
	err        error
}

// CheckStart starts the code of the first stage of pipeline, unless an earlier call with checkID has, and returns the outcome so far.
func (s *Service) CheckStart(checkID uint64, pipeline *furrowv1.PipelineSpec) (isFinished bool, traits executor.Traits, err error) {
	check := s.startChecks[checkID]
	if check == nil {
		check = &startCheck{}
		if pipeline = proto.CloneOf(pipeline); spec.IsPerNode(pipeline.Stages[0]) {
			pipeline.Stages[0].Node = s.env.Self.Name
		}
		check.expiry = platform.NewAlarm(s.env.Clock, func() {
			check.instance.Close()
			delete(s.startChecks, checkID)
		})
		launchCode := func(launcher executor.Launcher) {
			check.instance = launcher.Launch(ident.NewTaskID(ident.NewPipelineID(checkID), 0, 0), pipeline, func(traits executor.Traits, err error) {
				check.isFinished = true
				check.traits, check.err = executor.AdaptTraits(pipeline.Stages[0], traits, err)
				check.instance.Close()
			})
		}
		if isolated := taskcode.FindIsolatedLauncher(s.launcher, pipeline.Stages[0].Handler); isolated == nil {
			launchCode(s.launcher)
		} else {
			launchCode(isolated)
			s.env.Clock.AfterFunc(isolatedStartTimeout, func() {
				if !check.isFinished && s.startChecks[checkID] == check {
					check.instance.Close()
					launchCode(s.launcher)
				}
			})
		}
		s.startChecks[checkID] = check
	}
	check.expiry.Reset(startCheckTimeout)
	return check.isFinished, check.traits, check.err
}
