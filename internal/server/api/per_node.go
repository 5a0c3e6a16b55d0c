package api

import (
	"context"
	"fmt"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// checkPlacementKeys refuses the keys that a node of an earlier release would ignore.
func (s *server) checkPlacementKeys(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	for _, stage := range definition.GetStages() {
		key := "a list in constraints"
		if spec.IsPerNode(stage) {
			return errcode.New(errcode.InvalidSpec, "stage %q: this release cannot run placement: per_node", stage.GetName())
		} else if len(stage.GetConstraintLists()) == 0 {
			continue
		}
		_, err := readState(ctx, s, func(state *controlstate.State) (_ struct{}, err error) {
			if !state.HasProtocol4() {
				err = newProtocol4Error(state, fmt.Sprintf("stage %q: %s", stage.GetName(), key))
			}
			return struct{}{}, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
