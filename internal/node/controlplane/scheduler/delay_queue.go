package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

// delayQueue holds each key once, until its earliest deadline, and hands over all due keys in one batch.
type delayQueue[K cmp.Ordered] struct {
	clock       platform.Clock
	alarm       *platform.Alarm
	deadlines   map[K]time.Duration
	handleBatch func(keys []K)
}

func newDelayQueue[K cmp.Ordered](clock platform.Clock, handleBatch func(keys []K)) *delayQueue[K] {
	queue := &delayQueue[K]{clock: clock, deadlines: map[K]time.Duration{}, handleBatch: handleBatch}
	queue.alarm = platform.NewAlarm(clock, queue.releaseDueKeys)
	return queue
}

func (q *delayQueue[K]) addKey(key K, delay time.Duration) {
	deadline := q.clock.Now() + delay
	if previous, found := q.deadlines[key]; !found || deadline < previous {
		q.deadlines[key] = deadline
		q.alarm.FireWithin(delay)
	}
}

func (q *delayQueue[K]) releaseDueKeys() {
	now := q.clock.Now()
	var dueKeys []K
	for _, key := range slices.Sorted(maps.Keys(q.deadlines)) {
		if remaining := q.deadlines[key] - now; remaining > 0 {
			q.alarm.FireWithin(remaining)
		} else {
			dueKeys = append(dueKeys, key)
			delete(q.deadlines, key)
		}
	}
	q.handleBatch(dueKeys)
}
