package stepper

import (
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// replacementIncrement exceeds the ballots of a replaced task within one generation of the cluster.
const replacementIncrement = 1 << 32

// fencingToken provides Context.Epoch: the owner's ballot plus a logged increment, which covers further instances of
// one owner and the tasks that a rescale has replaced. Steps use only a committed increment, which no later owner can miss.
type fencingToken struct {
	appender *steplog.Appender
	log      Log
	// minIncrement is what the current instance needs.
	minIncrement uint64
	// isUsed means that the current instance has run a step.
	isUsed bool
}

func newFencingToken(env *taskenv.Env, appender *steplog.Appender, log Log) fencingToken {
	token := fencingToken{appender: appender, log: log}
	for _, earlier := range env.Pipeline.Spec.Stages[:env.ID.StageIndex()] {
		if spec.GetDefinedName(earlier) == spec.GetDefinedName(env.GetStage()) {
			token.minIncrement += replacementIncrement
		}
	}
	return token
}

func (f *fencingToken) startInstance() {
	if f.isUsed {
		increment, _ := f.appender.State().GetTokenIncrement()
		f.minIncrement, f.isUsed = max(f.minIncrement, increment+1), false
	}
}

// prepareToken reports whether the current instance may run steps. Otherwise a commit will advance the task.
func (f *fencingToken) prepareToken() bool {
	increment, index := f.appender.State().GetTokenIncrement()
	if increment < f.minIncrement {
		index = f.appender.Append(&steplogpb.Record{TokenIncrement: f.minIncrement}).Index
	}
	return f.log.CommitIndex() >= index
}

func (f *fencingToken) useToken() uint64 {
	f.isUsed = true
	increment, _ := f.appender.State().GetTokenIncrement()
	return f.log.Ballot() + increment
}
