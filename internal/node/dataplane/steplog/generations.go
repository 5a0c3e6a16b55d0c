package steplog

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func (s *State) recordGenerationStart(edge Edge, position Position) {
	generation := controlstate.GenerationOf(position.Epoch)
	if edge.IsClientEdge() && generation > 0 && !slices.ContainsFunc(s.generationStarts, func(start *steplogpb.EdgePosition) bool {
		return Edge(start.Edge) == edge && controlstate.GenerationOf(start.Position.GetEpoch()) >= generation
	}) {
		s.generationStarts = append(s.generationStarts, &steplogpb.EdgePosition{Edge: uint32(edge), Position: position.Encode()})
	}
}

// IsReplaced reports whether a forced recovery has given the sequence number of a message of epoch to another message.
// The epoch 0 precedes every recovery.
func (s *State) IsReplaced(edge Edge, sequence, epoch uint64) bool {
	return slices.ContainsFunc(s.generationStarts, func(start *steplogpb.EdgePosition) bool {
		return Edge(start.Edge) == edge && sequence >= start.Position.GetSequence() &&
			controlstate.GenerationOf(epoch) < controlstate.GenerationOf(start.Position.GetEpoch())
	})
}
