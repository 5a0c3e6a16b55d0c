package spec

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A stage's index is part of the ids of its tasks, so the spec in a pipeline's record only grows. A stage that an update
// removes or rescales stays there as a retired stage, without inputs and with a suffix that no definition can use.
const (
	retiredSeparator = "@"
	// entrySuffix marks the first tasks of a rescaled source stage. They keep the positions of its producers.
	entrySuffix = retiredSeparator + "entry"
)

// FormatRetiredName returns the name of stage once it is retired at stageIndex.
func FormatRetiredName(stage *furrowv1.StageSpec, stageIndex int) string {
	return GetDefinedName(stage) + retiredSeparator + strconv.Itoa(stageIndex)
}

// FormatEntryName returns the name of a source stage once it only forwards published messages.
func FormatEntryName(stage *furrowv1.StageSpec) string { return GetDefinedName(stage) + entrySuffix }

// GetDefinedName returns the name that stage has or had in the pipeline's definition.
func GetDefinedName(stage *furrowv1.StageSpec) string {
	name, _, _ := strings.Cut(stage.GetName(), retiredSeparator)
	return name
}

// IsRetired reports whether stage is not part of the pipeline's definition.
func IsRetired(stage *furrowv1.StageSpec) bool { return isRetiredName(stage.GetName()) }

// IsEntry reports whether stage is retired, and still receives published messages.
func IsEntry(stage *furrowv1.StageSpec) bool { return strings.HasSuffix(stage.GetName(), entrySuffix) }

// IsRescaledSource reports whether stage receives published messages through its entry.
func IsRescaledSource(stage *furrowv1.StageSpec) bool {
	return slices.Contains(stage.GetInputs(), FormatEntryName(stage))
}

func isRetiredName(name string) bool { return strings.Contains(name, retiredSeparator) }

// GetDefinition returns the spec of a pipeline's record without its retired stages. It may share memory with recorded.
func GetDefinition(recorded *furrowv1.PipelineSpec) *furrowv1.PipelineSpec {
	if !slices.ContainsFunc(recorded.GetStages(), IsRetired) {
		return recorded
	}
	definition := proto.CloneOf(recorded)
	definition.Stages = slices.DeleteFunc(definition.Stages, IsRetired)
	for _, stage := range definition.Stages {
		stage.Inputs = slices.DeleteFunc(stage.Inputs, isRetiredName)
	}
	return definition
}
