package spec

import (
	"slices"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// FindSource returns the index of the stage whose tasks receive the messages that are published to the named stage.
func FindSource(pipeline *furrowv1.PipelineSpec, name string) (index int, found bool) {
	index, found = FindStage(pipeline, name)
	return index, found && slices.Contains(ListSources(pipeline), index)
}
