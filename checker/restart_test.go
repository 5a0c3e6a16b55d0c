package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStepWithoutABallotIsReported(t *testing.T) {
	h := newTestHistory()
	h.source.ballot = 0
	h.forward(h.publish())
	require.Len(t, h.Violations(), 1)
	require.Contains(t, h.Violations()[0].Detail, "has ballot 0")
}

func TestRestartIsDetectedByItsBallot(t *testing.T) {
	for name, test := range map[string]struct {
		// The first instance starts with ballot 1, and ends with previousBallot.
		previousBallot, ballot, epoch uint64
		faultedNode                   string
		isViolationExpected           bool
	}{
		"next epoch":                    {1, 1, 2, "b", true},
		"skipped epoch":                 {1, 1, 3, "b", true},
		"ballot grew before restart":    {2, 2, 4, "b", true},
		"ballot grew without a step":    {1, 5, 6, "b", true},
		"fault on the same node":        {1, 1, 3, "a", false},
		"reassignment to the same node": {1, 2, 2, "b", false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			first := h.forward(h.publish())
			h.source.epoch, h.source.ballot = test.previousBallot, test.previousBallot
			second := h.forward(h.publish())
			h.record(test.faultedNode, &Faulted{})
			h.source = h.startInstance(sourceTask, "a", test.epoch)
			h.source.ballot = test.ballot
			h.source.replay(first)
			h.source.replay(second)
			h.forward(h.publish())
			if !test.isViolationExpected {
				require.Empty(t, h.Violations())
				return
			}
			require.Len(t, h.Violations(), 1)
			require.Equal(t, LocalRecovery, h.Violations()[0].Promise)
			require.Contains(t, h.Violations()[0].Detail, "was restarted")
		})
	}
}

func TestStandbyIsComparedWithTheCheckpointsAtItsRestoreAndPromotion(t *testing.T) {
	for name, test := range map[string]struct {
		// The standby restores step 1 after the owner's step restoreStep, and later replays up to lastReplayedStep.
		restoreStep, lastReplayedStep int
		expectedDetail                string
	}{
		"checkpoint between restore and replay": {1, 4, ""},
		"checkpoint before the restore":         {4, 4, "recovered from step 1"},
		"replay ends before the checkpoint":     {1, 2, "ran step 3 as its first new one"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			owner, standby := h.source, h.startInstance(sourceTask, "b", 2)
			var inputs []Message
			for step := 1; step <= 4; step++ {
				inputs = append(inputs, h.publish())
				owner.runStep(inputs[step-1], false, false)
				h.record(owner.node, &Snapshotted{Task: sourceTask, Instance: owner.id, Step: uint64(step)})
				if step == 1 {
					standby.position = owner.position
				}
				if step == test.restoreStep {
					h.record(standby.node, &Restored{Task: sourceTask, Instance: standby.id, Step: 1})
				}
			}
			for _, input := range inputs[1:test.lastReplayedStep] {
				standby.runStep(input, true, false)
			}
			standby.runStep(append(inputs, h.publish())[test.lastReplayedStep], false, false)
			if test.expectedDetail == "" {
				require.Empty(t, h.Violations())
				return
			}
			require.Len(t, h.Violations(), 1)
			require.Contains(t, h.Violations()[0].Detail, test.expectedDetail)
		})
	}
}
