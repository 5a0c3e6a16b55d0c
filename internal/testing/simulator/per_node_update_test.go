package simulator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPerNodeTaskReplaysWithTheReplacedCodeAfterACrashDuringItsUpdate(t *testing.T) {
	t.Parallel()
	launchCount := 0
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 2 * time.Millisecond {
		s := startSurvey(t, perNodeSurvey, 0)
		s.OnEvent(func(host, message string) {
			if host == "n9" && message == "retired code launched" {
				launchCount++
			}
		})
		s.leaveRange()
		s.capture(2, 0)
		s.updateStages(strings.Replace(perNodeSurvey, "version: a", "version: b", 1))
		s.World.Heal()
		require.True(t, s.World.RunUntil(time.Minute, func() bool { return s.getStatus("detect").Revision == 2 }))
		s.World.RunFor(delay)
		s.reboot()
		s.capture(1, 0)
		s.requireResults(s.consumer, "1:a", "2:aa", "3:aab")
	}
	require.Positive(t, launchCount)
}
