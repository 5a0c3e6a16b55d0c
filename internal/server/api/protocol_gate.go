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
	return s.requireProtocol4(ctx, "priority")
}

// requireProtocol4 refuses the feature that subject names until all members have protocol version 4.
func (s *server) requireProtocol4(ctx context.Context, subject string) error {
	_, err := readState(ctx, s, func(state *controlstate.State) (_ struct{}, err error) {
		if !state.HasProtocol4() {
			err = newProtocol4Error(state, subject)
		}
		return struct{}{}, err
	})
	return err
}
