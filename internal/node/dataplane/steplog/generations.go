package steplog

import "furrow.example/furrow/internal/node/controlplane/controlstate"

func (s *State) recordGenerationStart(edge Edge, position Position) {
	if edge.IsClientEdge() && controlstate.GenerationOf(position.Epoch) > controlstate.GenerationOf(s.generationStarts[edge].Epoch) {
		s.generationStarts[edge] = position
	}
}

// IsReplaced reports whether a forced recovery has given the sequence number of a message of epoch to another message.
func (s *State) IsReplaced(edge Edge, sequence, epoch uint64) bool {
	start := s.generationStarts[edge]
	return epoch != 0 && sequence >= start.Sequence && controlstate.GenerationOf(epoch) < controlstate.GenerationOf(start.Epoch)
}
