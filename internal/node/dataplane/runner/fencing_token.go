package runner

import (
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// replacementIncrement exceeds the ballots of a replaced task within one generation of the cluster.
const replacementIncrement = 1 << 32

// fencingToken provides Context.Epoch: the owner's ballot plus a logged increment, which covers further instances of
// one owner and the tasks that a rescale has replaced. Steps use only a committed increment, which no later owner can miss.
type fencingToken struct {
	task *ownedTask
	// minIncrement is what the current instance needs.
	minIncrement uint64
	// isUsed means that the current instance has run a step.
	isUsed bool
}

func newFencingToken(task *ownedTask) *fencingToken {
	token := &fencingToken{task: task}
	for _, earlier := range task.pipeline.Spec.Stages[:task.id.StageIndex()] {
		if spec.GetDefinedName(earlier) == spec.GetDefinedName(task.getStage()) {
			token.minIncrement += replacementIncrement
		}
	}
	return token
}

func (f *fencingToken) startInstance() {
	if f.isUsed {
		increment, _ := f.task.writer.State().GetTokenIncrement()
		f.minIncrement, f.isUsed = max(f.minIncrement, increment+1), false
	}
}

// prepareToken reports whether the current instance may run steps. Otherwise a commit will advance the task.
func (f *fencingToken) prepareToken() bool {
	task := f.task
	increment, index := task.writer.State().GetTokenIncrement()
	if increment < f.minIncrement {
		index = task.writer.Append(&steplogpb.Record{TokenIncrement: f.minIncrement}).Index
	}
	return task.log.CommitIndex() >= index
}

func (f *fencingToken) useToken() uint64 {
	f.isUsed = true
	increment, _ := f.task.writer.State().GetTokenIncrement()
	return f.task.log.Ballot() + increment
}
