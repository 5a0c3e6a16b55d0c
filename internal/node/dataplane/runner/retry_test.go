package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestRetriesOutlastABriefOutage(t *testing.T) {
	t.Parallel()
	for settings, outage := range map[string]time.Duration{
		"handler: number":                                    20 * time.Second,
		"handler: number, on_failure: dead_letter":           4 * time.Second,
		"handler: number, retry_delay: 10s, max_attempts: 3": 39 * time.Second,
	} {
		f := startChain(t, 1, settings)
		endTime := f.World.Now() + outage
		f.onProcess = func(task.Context, task.Config, task.Message) error {
			if f.World.Now() < endTime {
				return errors.New("connection refused")
			}
			return nil
		}
		f.publish(3, 0)
		status := f.waitForState(f.middle, taskstatus.Recovering)
		require.Regexp(t, `attempt 1 of \d at a message failed, and the next follows after 10?s.*connection refused`, status.Reason)
		f.requireResults()
	}
}
