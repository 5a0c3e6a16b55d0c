package spec

import (
	"slices"

	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// minSubprocessVersion is the first version of the subprocess protocol whose results have the number of their step.
const minSubprocessVersion = 3

// RestrictNewPrograms returns definition with the MinSubprocessVersion of each command. A program that one of storedStages
// runs without a minimum keeps that, because stored state needs its code.
func RestrictNewPrograms(definition *furrowv1.PipelineSpec, storedStages []*furrowv1.StageSpec) *furrowv1.PipelineSpec {
	restricted := proto.CloneOf(definition)
	for _, stage := range restricted.Stages {
		isStored := slices.ContainsFunc(storedStages, func(stored *furrowv1.StageSpec) bool {
			return stored.MinSubprocessVersion == 0 && hasSameArtifacts(stored, stage) && slices.Equal(stored.Command, stage.Command)
		})
		if len(stage.Command) > 0 && !isStored {
			stage.MinSubprocessVersion = minSubprocessVersion
		}
	}
	return restricted
}

// OmitRestrictions is the inverse of RestrictNewPrograms.
func OmitRestrictions(definition *furrowv1.PipelineSpec) *furrowv1.PipelineSpec {
	if !slices.ContainsFunc(definition.GetStages(), func(stage *furrowv1.StageSpec) bool { return stage.GetMinSubprocessVersion() != 0 }) {
		return definition
	}
	plain := proto.CloneOf(definition)
	for _, stage := range plain.Stages {
		stage.MinSubprocessVersion = 0
	}
	return plain
}
