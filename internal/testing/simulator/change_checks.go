package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// stageKey selects the steps of one key in all tasks that a stage has had.
type stageKey struct {
	stageNumber int
	key         string
}

func compareStageKeys(a, b stageKey) int {
	return cmp.Or(cmp.Compare(a.stageNumber, b.stageNumber), cmp.Compare(a.key, b.key))
}

func (s *step) findPublished() *step {
	if s.input == nil {
		return s
	}
	return s.input.findPublished()
}

// groupSteps returns the accepted steps in the order in which they ran, and the published messages of each key.
func (t *changeTrial) groupSteps() (accepted map[stageKey][]*step, published map[string][]*step) {
	for _, consumer := range t.consumers {
		if consumer.Violation != nil {
			t.reportViolation("%w", consumer.Violation)
		}
		for _, result := range consumer.Results {
			t.acceptOutput(result.Payload)
		}
	}
	accepted, published = map[stageKey][]*step{}, map[string][]*step{}
	for _, next := range t.steps {
		if group := (stageKey{next.task.StageIndex(), next.key}); next.input == nil {
			published[next.key] = append(published[next.key], next)
		} else if t.isAccepted(next) {
			accepted[group] = append(accepted[group], next)
		}
	}
	return accepted, published
}

func (h *history) isAccepted(ran *step) bool { return h.accepted[ran.task][ran.input] == ran }

// checkChangesComplete returns an error until the retired tasks are deleted, and each stage has processed the last message
// of each key and fired its timers. A stage that has existed from the start must have processed all messages.
func (t *changeTrial) checkChangesComplete() error {
	pipeline := t.cluster.GetPipeline(t.pipeline.ID)
	if err := t.markRevision(pipeline); err != nil {
		return err
	}
	accepted, published := t.groupSteps()
	for index, stage := range pipeline.Spec.Stages {
		if spec.IsRetired(stage) {
			if !spec.IsEntry(stage) && !pipeline.IsStageDeleted(index) {
				return fmt.Errorf("stage %s has not been deleted", stage.Name)
			}
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(published)) {
			stageNumber, messages := parseStageNumber(stage.Name), published[key]
			steps := accepted[stageKey{stageNumber, key}]
			if len(steps) == 0 || len(steps) > len(messages) || steps[0].findPublished() != messages[len(messages)-len(steps)] ||
				stageNumber < len(t.pipeline.Spec.Stages) && len(steps) < len(messages) {
				return fmt.Errorf("P2: stage %s has the steps %v for the messages %v of %s", stage.Name, steps, messages, key)
			}
			if index := slices.IndexFunc(steps, func(setter *step) bool { return setter.timerDeadline != 0 && !setter.hasTimerExpired }); index >= 0 {
				return fmt.Errorf("the timer of step %v of stage %s has not expired", steps[index], stage.Name)
			}
		}
	}
	return nil
}

// markRevision publishes a message with each key once all nodes have the pipeline's last revision.
func (t *changeTrial) markRevision(pipeline *controlstate.Pipeline) error {
	for _, active := range t.cluster.ListActiveNodes() {
		if known, found := active.Control.State().Pipeline(t.pipeline.ID); !found || known.Revision != pipeline.Revision {
			return fmt.Errorf("node %v lacks the last revision", active.Env.Self)
		}
	}
	if t.markedRevision != pipeline.Revision {
		t.markedRevision = pipeline.Revision
		for keyIndex := range keyCount {
			t.publishWithKey(keyIndex, 0)
		}
	}
	return nil
}

// checkKeyOrder requires that each stage has processed each key's messages once and in order, from the state that its
// previous step left. Unless isComplete, the outputs of some steps may have yet to be accepted.
func (t *changeTrial) checkKeyOrder(isComplete bool) {
	accepted, published := t.groupSteps()
	for _, group := range slices.SortedFunc(maps.Keys(accepted), compareStageKeys) {
		steps, messages := accepted[group], published[group.key]
		for index, next := range steps[1:] {
			distance := slices.Index(messages, next.findPublished()) - slices.Index(messages, steps[index].findPublished())
			if distance < 1 || isComplete && distance > 1 {
				t.reportViolation("P2: stage s%d processed message %v of %s after %v", group.stageNumber, next.findPublished(), group.key, steps[index].findPublished())
			}
		}
		if isComplete && steps[0].stateKey != "" {
			t.checkStateChain(steps[0].task, steps)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.accepted)) {
		if steps := t.listAccepted(id); isComplete && steps[0].stateKey == "" {
			t.checkStateChain(id, steps)
		}
	}
}
