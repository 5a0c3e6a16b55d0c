package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/virtualtime"
)

func TestSlowHandlersYieldToTheEventLoop(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var events []func()
		queue := newInbox(func(event func()) { events = append(events, event) })
		handledCount := 0
		queue.setHandler(platform.ServiceLog, func(ident.Member, []byte) {
			handledCount++
			time.Sleep(dispatchTime / 2)
		})
		for range 5 {
			queue.push(delivery{service: platform.ServiceLog}, platform.ClassData)
		}
		for index, expectedCount := range []int{2, 4, 5} {
			events[index]()
			require.Equal(t, expectedCount, handledCount)
		}
	})
}

func TestQueueDelayFollowsUrgentMessages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		queue := newInbox(func(func()) {})
		measureAfterBurst := func(class platform.Class, delay time.Duration) time.Duration {
			for range 300 {
				queue.push(delivery{}, class)
			}
			time.Sleep(delay)
			queue.dispatchMessages()
			return queue.getUrgentDelay()
		}
		require.Zero(t, measureAfterBurst(platform.ClassData, time.Second))
		require.Greater(t, measureAfterBurst(platform.ClassUrgent, time.Second), 900*time.Millisecond)
		require.Less(t, measureAfterBurst(platform.ClassUrgent, time.Millisecond), 20*time.Millisecond)
	})
}

func TestInboxDelayIsTheAgeOfTheOldestRegularMessage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		box := newInbox(func(func()) {})
		box.push(delivery{}, platform.ClassUrgent)
		time.Sleep(time.Second)
		require.Zero(t, box.measureRegularDelay())

		for range 2 {
			box.push(delivery{}, platform.ClassData)
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*time.Second, box.measureRegularDelay())
		box.dispatchMessages()
		require.Zero(t, box.measureRegularDelay())
	})
}
