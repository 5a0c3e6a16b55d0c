package spec

import (
	"maps"
	"slices"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// CheckUpdate returns INVALID_SPEC, with the reason, if replacing current by updated would lose state or messages.
// Both must be normalized. For a stage whose handler changes, explainState returns why one of its tasks may have
// state, or "" if none has.
func CheckUpdate(current, updated *furrowv1.PipelineSpec, explainState func(stageIndex int) (string, error)) error {
	if before, after := listStageNames(current), listStageNames(updated); !slices.Equal(before, after) {
		return errcode.New(errcode.InvalidSpec,
			"stages change from %v to %v: logs and positions belong to the existing stages, in their order; submit a new pipeline instead",
			before, after)
	}
	for index, before := range current.Stages {
		switch after := updated.Stages[index]; {
		case !slices.Equal(slices.Sorted(slices.Values(before.Inputs)), slices.Sorted(slices.Values(after.Inputs))):
			return errcode.New(errcode.InvalidSpec,
				"stage %q: inputs change from %v to %v, which would lose the positions on its edges", before.Name, before.Inputs, after.Inputs)
		case before.Parallelism != after.Parallelism:
			return errcode.New(errcode.InvalidSpec,
				"stage %q: parallelism changes from %d to %d, which would separate keys from their state",
				before.Name, before.Parallelism, after.Parallelism)
		case before.Handler != after.Handler:
			reason, err := explainState(index)
			if err != nil {
				return err
			}
			if reason != "" {
				return errcode.New(errcode.InvalidSpec, "stage %q: handler changes from %q to %q, which would lose the state of its tasks: %s",
					before.Name, before.Handler, after.Handler, reason)
			}
		}
	}
	return nil
}

// HasSameCode reports whether two specs of a stage compute the same state from the same steps.
func HasSameCode(first, second *furrowv1.StageSpec) bool {
	return first.GetHandler() == second.GetHandler() && slices.Equal(first.GetCommand(), second.GetCommand()) &&
		first.GetArtifact() == second.GetArtifact() && maps.Equal(first.GetConfig(), second.GetConfig())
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

func listStageNames(pipeline *furrowv1.PipelineSpec) []string {
	names := make([]string, len(pipeline.Stages))
	for index, stage := range pipeline.Stages {
		names[index] = stage.Name
	}
	return names
}
