package taskstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The reasons are those of bbb3013, whose nodes report no cause and read it from the reasons of later nodes.
func TestReasonsOfProtocolVersion3HaveTheirCauses(t *testing.T) {
	t.Parallel()
	for reason, condition := range map[string]Condition{
		"the log is in phase adopting": DescribeUnopenedLog("adopting"),
		"x, but its owner has yet to receive that revision; if a forced recovery has undone updates, repeat them, " +
			"because other ones would stop the task for good": DescribeUndoneChange("x"),
		"x; submit a new pipeline": DescribePermanentLoss("x"),
		"an import of its state is incomplete; if it has ended, pause the pipeline and repeat `furrow state import`": DescribeIncompleteImport(),
		"the code of revision 2 is not keyed, but the task has keyed state; the state is kept: " +
			"update the pipeline with keyed code to resume, or submit a new pipeline to run without it": DescribeUnusedKeyedState(2),
		"the code of revision 2 is keyed, but the task has state from earlier code; the state is kept: " +
			"update the pipeline with stateful code to resume, or submit a new pipeline to run without it": DescribeUnusedSnapshot(2, "keyed"),
		"the pipeline is paused": NewCondition(Paused, "the pipeline is paused"),
	} {
		require.Equal(t, reason, condition.Reason)
		require.Equal(t, condition.Cause, DecodeCause(0, reason), reason)
	}
}

func TestReportedCauseOverridesTheReason(t *testing.T) {
	t.Parallel()
	require.Equal(t, CauseOther, DecodeCause(CauseOther, AppendTaskError("attempt 1 failed", "submit a new pipeline")))
}
