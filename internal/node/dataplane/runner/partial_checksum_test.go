package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func TestChecksumOfProtocolVersion2IsCompared(t *testing.T) {
	t.Parallel()
	step := &steplogpb.Step{RecordedValues: make([]*steplogpb.RecordedValue, 1), PartialStateChecksum: 1}
	require.True(t, decodeEvidence(step).IsChecksumPartial)
	for checksum, isConfirmed := range map[uint32]bool{1: true, 2: false} {
		var detector divergenceDetector
		result := executor.Result{Evidence: executor.Evidence{StateChecksum: checksum}}
		difference := detector.compareStep(steplog.Record{Record: &steplogpb.Record{Step: step}}, result, "")
		require.Equal(t, isConfirmed, difference == "")
	}
}
