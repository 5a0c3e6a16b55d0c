package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/congestion"
	"furrow.example/furrow/internal/platform"
)

// manualLoop records the posted events. It asks an event to yield from yieldTime.
type manualLoop struct {
	Loop
	now, yieldTime time.Duration
	events         []func()
}

func (l *manualLoop) Now() time.Duration { return l.now }
func (l *manualLoop) Post(event func())  { l.events = append(l.events, event) }
func (l *manualLoop) ShouldYield() bool  { return l.now >= l.yieldTime }

func TestSlowHandlersYieldToTheEventLoop(t *testing.T) {
	loop := &manualLoop{}
	queue, handledCount := newInbox(loop), 0
	queue.handlers[platform.ServiceLog] = func(ident.Member, []byte) {
		handledCount++
		loop.now += time.Millisecond
	}
	for range 5 {
		queue.push(delivery{service: platform.ServiceLog}, platform.ClassData, congestion.ConvertTime(loop.now))
	}
	for index, expectedCount := range []int{2, 4, 5} {
		loop.yieldTime = loop.now + 2*time.Millisecond
		loop.events[index]()
		require.Equal(t, expectedCount, handledCount)
	}
	require.Len(t, loop.events, 3)
}

func TestQueueDelayFollowsUrgentMessages(t *testing.T) {
	loop := &manualLoop{yieldTime: time.Hour}
	queue := newInbox(loop)
	measureAfterBurst := func(class platform.Class, delay time.Duration) time.Duration {
		for range 300 {
			queue.push(delivery{}, class, congestion.ConvertTime(loop.now))
		}
		loop.now += delay
		queue.dispatchMessages()
		return queue.urgentDelay
	}
	require.Zero(t, measureAfterBurst(platform.ClassData, time.Second))
	require.Greater(t, measureAfterBurst(platform.ClassUrgent, time.Second), 900*time.Millisecond)
	require.Less(t, measureAfterBurst(platform.ClassUrgent, time.Millisecond), 20*time.Millisecond)
}

func TestInboxDelayIsTheAgeOfTheOldestRegularMessage(t *testing.T) {
	loop := &manualLoop{yieldTime: time.Hour}
	box := newInbox(loop)
	box.push(delivery{}, platform.ClassUrgent, congestion.ConvertTime(loop.now))
	loop.now += time.Second
	require.Zero(t, box.measureRegularDelay())

	for range 2 {
		box.push(delivery{}, platform.ClassData, congestion.ConvertTime(loop.now))
		loop.now += time.Second
	}
	require.Equal(t, 2*time.Second, box.measureRegularDelay())
	box.dispatchMessages()
	require.Zero(t, box.measureRegularDelay())
}
