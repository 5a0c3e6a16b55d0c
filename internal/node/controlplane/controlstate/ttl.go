package controlstate

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
)

// FindMaxTTL returns the longest ttl of a pipeline's stages, or 0 if it has none or does not exist.
func (s *State) FindMaxTTL(id ident.PipelineID) time.Duration {
	if pipeline, found := s.Pipeline(id); found {
		return spec.FindMaxTTL(pipeline.Spec)
	}
	return 0
}
