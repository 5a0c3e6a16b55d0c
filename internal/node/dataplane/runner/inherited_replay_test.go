package runner_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"furrow.example/furrow/task"
)

func TestHotStandbyTakesOverAfterLargeDeadLettersWereTrimmed(t *testing.T) {
	t.Parallel()
	const deadLetterCount, deadLetterBytes = 10, 600_000
	f := startChain(t, 1, hotStage+", on_failure: dead_letter, max_attempts: 1, standby: true")
	f.onProcess = func(_ task.Context, _ task.Config, message task.Message) error {
		if len(message.Payload) > deadLetterBytes {
			return errors.New("unreadable image")
		}
		return nil
	}
	f.publish(60, 4000)
	f.requireResults()
	f.waitUntilStandbyIsReady()
	for range deadLetterCount {
		f.publish(1, deadLetterBytes)
		f.World.RunFor(time.Second)
	}
	f.publish(1, 0)
	f.published = slices.Delete(f.published, 60, 60+deadLetterCount)
	f.requireResults()

	f.failOver(f.middle)
	f.publish(1, 0)
	f.requireResults()
}
