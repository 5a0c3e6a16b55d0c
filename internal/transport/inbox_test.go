package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/virtualtime"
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

func TestRoundTripTimeFollowsTheDelayOfUrgentMessages(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const networkTime = 50 * time.Millisecond
		queue := newInbox(func(func()) {})
		measureAfterBurst := func(class platform.Class, delay time.Duration) time.Duration {
			for range 300 {
				queue.push(delivery{}, class)
			}
			time.Sleep(delay)
			queue.dispatchMessages()
			return queue.addQueueDelay(networkTime)
		}
		require.Equal(t, networkTime, measureAfterBurst(platform.ClassData, time.Second))
		require.Greater(t, measureAfterBurst(platform.ClassUrgent, time.Second), 1500*time.Millisecond)
		require.Equal(t, networkTime, measureAfterBurst(platform.ClassUrgent, 10*time.Millisecond))
	})
}
