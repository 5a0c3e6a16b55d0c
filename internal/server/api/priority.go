package api

import (
	"context"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// checkPriority refuses a priority that a node of an earlier release would ignore.
func (s *server) checkPriority(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	if definition.GetPriority() == furrowv1.Priority_PRIORITY_NORMAL {
		return nil
	}
	_, err := readState(ctx, s, func(state *controlstate.State) (_ struct{}, err error) {
		if !state.HasProtocol4() {
			err = newProtocol4Error(state, "priority")
		}
		return struct{}{}, err
	})
	return err
}
