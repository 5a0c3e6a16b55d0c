package steplog

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func (s *State) recordFirstGeneration(record Record) {
	if record.Index == 1 {
		s.firstGeneration = controlstate.GenerationOf(record.Epoch)
	}
}

func (s *State) recordGenerationStart(edge Edge, position Position) {
	generation := controlstate.GenerationOf(position.Epoch)
	if edge.IsClientEdge() && generation > 0 && !slices.ContainsFunc(s.generationStarts, func(start *steplogpb.EdgePosition) bool {
		return Edge(start.Edge) == edge && controlstate.GenerationOf(start.Position.GetEpoch()) >= generation
	}) {
		s.generationStarts = append(s.generationStarts, &steplogpb.EdgePosition{Edge: uint32(edge), Position: position.Encode()})
	}
}

// IsReplaced reports whether a forced recovery has given the sequence number of a message of epoch to another message.
func (s *State) IsReplaced(edge Edge, sequence, epoch uint64) bool {
	return epoch != 0 && slices.ContainsFunc(s.generationStarts, func(start *steplogpb.EdgePosition) bool {
		return Edge(start.Edge) == edge && sequence >= start.Position.GetSequence() &&
			controlstate.GenerationOf(epoch) < controlstate.GenerationOf(start.Position.GetEpoch())
	})
}

// MayBeReplaced is IsReplaced for a message whose epoch is unknown. Its reader has the messages of this log up to cursor.
// A recovery may have left the log empty, so its first generation is exempt only for a reader that hasSubscribed to it.
func (s *State) MayBeReplaced(edge Edge, sequence, cursor uint64, hasSubscribed bool) bool {
	return slices.ContainsFunc(s.generationStarts, func(start *steplogpb.EdgePosition) bool {
		first := DecodePosition(start.Position)
		return Edge(start.Edge) == edge && cursor < first.Sequence && first.Sequence <= sequence &&
			first.Epoch > controlstate.MaxUntaggedEpoch && (!hasSubscribed || controlstate.GenerationOf(first.Epoch) > s.firstGeneration)
	})
}
