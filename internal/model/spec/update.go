package spec

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// StateExplainer returns why a task of the named stage may have state, or "" if none has. If ignoresKeyed, keyed
// state does not count.
type StateExplainer func(stageName string, ignoresKeyed bool) (string, error)

// CheckUpdate returns INVALID_SPEC, with the reason, if replacing the definition current by updated would lose messages,
// or state other than that of the removed stages in discardedStages. Both definitions must be normalized.
func CheckUpdate(current, updated *furrowv1.PipelineSpec, discardedStages []string, explainState StateExplainer) error {
	if err := CheckRewiring(current, updated); err != nil {
		return err
	}
	for _, before := range current.Stages {
		loss, ignoresKeyed := "", false
		switch after := GetStage(updated, before.Name); {
		case before.Source != nil: // Its entries only describe what it has read.
		case after == nil && !slices.Contains(discardedStages, before.Name):
			loss = fmt.Sprintf("its removal would discard the state of its tasks, which needs --discard-state %s", before.Name)
		case after == nil:
		case before.Sink == nil && after.Sink != nil:
			loss = "it becomes a sink, which would lose the state of its tasks"
		case before.Handler != after.Handler:
			loss = fmt.Sprintf("handler changes from %q to %q, which would lose the state of its tasks", before.Handler, after.Handler)
		case before.Parallelism != after.Parallelism:
			loss, ignoresKeyed = fmt.Sprintf("parallelism changes from %d to %d, but only stateless and keyed stages can be rescaled, "+
				"because a snapshot cannot be divided by key", before.Parallelism, after.Parallelism), true
		}
		if loss == "" {
			continue
		}
		if reason, err := explainState(before.Name, ignoresKeyed); err != nil {
			return err
		} else if reason != "" {
			return errcode.New(errcode.InvalidSpec, "stage %q: %s: %s", before.Name, loss, reason)
		}
	}
	return nil
}

// CheckRewiring returns INVALID_SPEC if the inputs of a stage cannot change from the definition current to updated while
// messages are in transit.
func CheckRewiring(current, updated *furrowv1.PipelineSpec) error {
	for _, before := range current.Stages {
		after := GetStage(updated, before.Name)
		if after == nil {
			continue
		}
		if before.Placement != after.Placement {
			return errcode.New(errcode.InvalidSpec, "stage %q: placement changes, but state and messages cannot move between per-node and "+
				"replicated tasks; add a stage with another name instead", before.Name)
		}
		if (len(before.Inputs) == 0) != (len(after.Inputs) == 0) {
			return errcode.New(errcode.InvalidSpec, "stage %q: inputs change from %v to %v, but the positions of producers cannot move "+
				"to another stage; add a source stage with another name instead", before.Name, before.Inputs, after.Inputs)
		}
		if (before.Source != nil || after.Source != nil) && DescribeConnector(before) != DescribeConnector(after) {
			return errcode.New(errcode.InvalidSpec, "stage %q: the kind of its source changes, but the record of what it has read cannot; "+
				"add a stage with another name instead", before.Name)
		}
		if err := cmp.Or(checkOperatorUpdate(before, after), checkUploadingInputs(current, before, updated, after)); err != nil {
			return err
		}
		// Each sender switches at its own time, so two senders would not agree on the first message for the stage.
		previous, next := listKeptSenders(current, before, updated), listKeptSenders(updated, after, current)
		if lost, gained := subtractNames(previous, next), subtractNames(next, previous); len(lost) > 0 && len(gained) > 0 {
			return errcode.New(errcode.InvalidSpec, "stage %q: its messages would come from %q instead of %q, which would skip or repeat "+
				"those in transit; to accept that, add the input in one update and remove the other in the next", before.Name, gained, lost)
		}
	}
	return nil
}

// listKeptSenders returns the nearest stages upstream of stage in pipeline that other has too.
func listKeptSenders(pipeline *furrowv1.PipelineSpec, stage *furrowv1.StageSpec, other *furrowv1.PipelineSpec) (names []string) {
	upstream := slices.Clone(stage.Inputs)
	for index := 0; index < len(upstream); index++ {
		if name := upstream[index]; GetStage(other, name) != nil {
			names = append(names, name)
		} else {
			upstream = append(upstream, subtractNames(GetStage(pipeline, name).GetInputs(), upstream)...)
		}
	}
	return names
}

func subtractNames(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}

// HasSameGraph reports whether two definitions have the same stages, in any order, with the same inputs and parallelism.
func HasSameGraph(first, second *furrowv1.PipelineSpec) bool {
	return len(first.Stages) == len(second.Stages) && !slices.ContainsFunc(first.Stages, func(stage *furrowv1.StageSpec) bool {
		other := GetStage(second, stage.Name)
		return other == nil || other.Parallelism != stage.Parallelism ||
			len(other.Inputs) != len(stage.Inputs) || len(subtractNames(stage.Inputs, other.Inputs)) > 0
	})
}

// HasSameCode reports whether two specs of a stage compute the same state from the same steps.
func HasSameCode(first, second *furrowv1.StageSpec) bool {
	return first.GetHandler() == second.GetHandler() && slices.Equal(first.GetCommand(), second.GetCommand()) &&
		hasSameArtifacts(first, second) && maps.Equal(first.GetConfig(), second.GetConfig()) && hasSameConnector(first, second) &&
		proto.Equal(first.GetEventTime(), second.GetEventTime())
}

// CheckReplayedRevisions returns INVALID_SPEC if a stage would replay the steps of code that has yet to run.
// currentRevision is 0 for a new pipeline.
func CheckReplayedRevisions(pipeline *furrowv1.PipelineSpec, currentRevision uint64) error {
	for _, stage := range pipeline.Stages {
		if stage.ReplaysRevision > currentRevision {
			return errcode.New(errcode.InvalidSpec,
				"stage %q: replays_revision is %d, but the pipeline has had no such revision", stage.Name, stage.ReplaysRevision)
		}
	}
	return nil
}
