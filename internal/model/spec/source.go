package spec

import furrowv1 "furrow.example/furrow/proto/furrow/v1"

// FindSource returns the index of the stage whose tasks receive the messages that are published to the named stage.
func FindSource(pipeline *furrowv1.PipelineSpec, name string) (index int, found bool) {
	for _, index := range ListSources(pipeline) {
		if GetDefinedName(pipeline.Stages[index]) == name {
			return index, true
		}
	}
	return -1, false
}
