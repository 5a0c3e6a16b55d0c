package wire

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// SelectSource returns the index of the stage that receives published messages. stageName may be empty if pipeline
// has only one stage without inputs.
func SelectSource(pipeline *furrowv1.PipelineSpec, stageName string) (int, error) {
	return SelectSourceGroup(pipeline.GetName(), ListTaskGroups(pipeline, nil), stageName)
}

// ListTaskGroups returns the groups of layout or, if that is nil, one for each stage of pipeline.
func ListTaskGroups(pipeline *furrowv1.PipelineSpec, layout *furrowv1.PipelineLayout) (groups []*furrowv1.TaskGroup) {
	if layout != nil {
		return layout.GetGroups()
	}
	sources, finals := spec.ListSources(pipeline), spec.ListFinals(pipeline)
	for index, stage := range pipeline.GetStages() {
		groups = append(groups, &furrowv1.TaskGroup{
			Stage: spec.GetDefinedName(stage), Parallelism: stage.GetParallelism(),
			IsSource: slices.Contains(sources, index), HasResults: slices.Contains(finals, index), HasDeadLetters: spec.HasDeadLetters(stage),
		})
	}
	return groups
}

// SelectSourceGroup is SelectSource for the task groups of the named pipeline.
func SelectSourceGroup(pipelineName string, groups []*furrowv1.TaskGroup, stageName string) (int, error) {
	indexes, err := selectGroups(pipelineName, groups, (*furrowv1.TaskGroup).GetIsSource, stageName, "source stage")
	if err != nil {
		return 0, err
	}
	if len(indexes) > 1 {
		return 0, errcode.New(errcode.InvalidArgument, "stage is required: pipeline %q has the source stages %q",
			pipelineName, listStageNames(groups, indexes))
	}
	return indexes[0], nil
}

// SelectOutputs returns the indexes of the task groups whose results, or dead letters, a consumer reads. An empty
// stageName selects those of all stages.
func SelectOutputs(pipelineName string, groups []*furrowv1.TaskGroup, stageName string, deadLetters bool) ([]int, error) {
	if deadLetters {
		return selectGroups(pipelineName, groups, (*furrowv1.TaskGroup).GetHasDeadLetters, stageName, "stage with a dead-letter output")
	}
	return selectGroups(pipelineName, groups, (*furrowv1.TaskGroup).GetHasResults, stageName, "final stage")
}

// SelectScope returns the scope of a consumer that passes stageName to SelectOutputs.
func SelectScope(stageName string) furrowv1.ConsumerScope {
	if stageName == "" {
		return furrowv1.ConsumerScope_CONSUMER_SCOPE_PIPELINE
	}
	return furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE
}

func selectGroups(pipelineName string, groups []*furrowv1.TaskGroup, isCandidate func(*furrowv1.TaskGroup) bool, stageName, kind string) ([]int, error) {
	var candidates, selected []int
	for index, group := range groups {
		if !isCandidate(group) {
			continue
		}
		if candidates = append(candidates, index); stageName == "" || stageName == group.GetStage() {
			selected = append(selected, index)
		}
	}
	switch {
	case len(candidates) == 0:
		return nil, errcode.New(errcode.NotFound, "pipeline %q has no %s", pipelineName, kind)
	case len(selected) == 0:
		return nil, errcode.New(errcode.NotFound, "stage %q is not a %s of pipeline %q; expected one of %q",
			stageName, kind, pipelineName, listStageNames(groups, candidates))
	}
	return selected, nil
}

func listStageNames(groups []*furrowv1.TaskGroup, indexes []int) (names []string) {
	for _, index := range indexes {
		if name := groups[index].GetStage(); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// IsKeepalive reports whether response has nothing but, possibly, a route.
func IsKeepalive(response *furrowv1.ConsumeStreamResponse) bool {
	return len(response.GetResults()) == 0 && response.GetAcknowledgedSequence() == 0 && response.GetMissedCount() == 0 &&
		!response.GetIsRegistered() && !response.GetHasCaughtUp() && !response.GetHasEnded() && response.GetLayout() == nil
}
