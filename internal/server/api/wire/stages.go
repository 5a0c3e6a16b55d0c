package wire

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// SelectSource returns the index of the stage that receives published messages. stageName may be empty if pipeline
// has only one stage without inputs.
func SelectSource(pipeline *furrowv1.PipelineSpec, stageName string) (int, error) {
	indexes, err := selectStages(pipeline, spec.ListSources(pipeline), stageName, "source stage")
	if err != nil {
		return 0, err
	}
	if len(indexes) > 1 {
		return 0, errcode.New(errcode.InvalidArgument, "stage is required: pipeline %q has the source stages %q",
			pipeline.GetName(), listStageNames(pipeline, indexes))
	}
	return indexes[0], nil
}

// SelectOutputs returns the indexes of the stages whose results, or dead letters, a consumer reads. An empty
// stageName selects all such stages.
func SelectOutputs(pipeline *furrowv1.PipelineSpec, stageName string, deadLetters bool) ([]int, error) {
	if !deadLetters {
		return selectStages(pipeline, spec.ListFinals(pipeline), stageName, "final stage")
	}
	var candidates []int
	for index, stage := range pipeline.GetStages() {
		if stage.GetDeadLetter() {
			candidates = append(candidates, index)
		}
	}
	return selectStages(pipeline, candidates, stageName, "stage with a dead-letter output")
}

func selectStages(pipeline *furrowv1.PipelineSpec, candidates []int, stageName, kind string) ([]int, error) {
	if len(candidates) == 0 {
		return nil, errcode.New(errcode.NotFound, "pipeline %q has no %s", pipeline.GetName(), kind)
	}
	if stageName == "" {
		return candidates, nil
	}
	for _, index := range candidates {
		if pipeline.GetStages()[index].GetName() == stageName {
			return []int{index}, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "stage %q is not a %s of pipeline %q; expected one of %q",
		stageName, kind, pipeline.GetName(), listStageNames(pipeline, candidates))
}

func listStageNames(pipeline *furrowv1.PipelineSpec, indexes []int) []string {
	names := make([]string, 0, len(indexes))
	for _, index := range indexes {
		names = append(names, pipeline.GetStages()[index].GetName())
	}
	return names
}
