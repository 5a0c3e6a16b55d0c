package inbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// manualLoop records the posted events. It asks an event to yield from yieldTime.
type manualLoop struct {
	now, yieldTime time.Duration
	events         []func()
}

func (l *manualLoop) Now() time.Duration { return l.now }
func (l *manualLoop) Post(event func())  { l.events = append(l.events, event) }
func (l *manualLoop) ShouldYield() bool  { return l.now >= l.yieldTime }

func TestSlowHandlersYieldToTheEventLoop(t *testing.T) {
	loop := &manualLoop{}
	handledCount := 0
	queue := New(loop, func(Message) {
		handledCount++
		loop.now += time.Millisecond
	})
	for range 5 {
		queue.Push(Message{}, platform.ClassData)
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
	queue := New(loop, func(Message) {})
	measureAfterBurst := func(class platform.Class, delay time.Duration) time.Duration {
		for range 300 {
			queue.Push(Message{}, class)
		}
		loop.now += delay
		queue.dispatchMessages()
		return queue.GetUrgentDelay()
	}
	require.Zero(t, measureAfterBurst(platform.ClassData, time.Second))
	require.Greater(t, measureAfterBurst(platform.ClassUrgent, time.Second), 900*time.Millisecond)
	require.Less(t, measureAfterBurst(platform.ClassUrgent, time.Millisecond), 20*time.Millisecond)
}

func TestInboxDelayIsTheAgeOfTheOldestRegularMessage(t *testing.T) {
	loop := &manualLoop{yieldTime: time.Hour}
	box := New(loop, func(Message) {})
	box.Push(Message{}, platform.ClassUrgent)
	loop.now += time.Second
	require.Zero(t, box.MeasureRegularDelay())

	for range 2 {
		box.Push(Message{}, platform.ClassData)
		loop.now += time.Second
	}
	require.Equal(t, 2*time.Second, box.MeasureRegularDelay())
	box.dispatchMessages()
	require.Zero(t, box.MeasureRegularDelay())
}

func TestHigherPrioritiesAreHandledFirstAndNoneStarves(t *testing.T) {
	var handled []ident.Priority
	box := New(&manualLoop{yieldTime: time.Hour}, func(message Message) { handled = append(handled, message.Priority) })
	for _, priority := range []ident.Priority{ident.PriorityBulk, ident.PriorityNormal, ident.PriorityRealtime} {
		for range 200 {
			box.Push(Message{Priority: priority}, platform.ClassData)
		}
	}
	box.dispatchMessages()
	var counts [ident.PriorityCount]int
	for _, priority := range handled[:161] {
		counts[priority]++
	}
	require.Equal(t, [...]int{ident.PriorityRealtime: 141, ident.PriorityNormal: 10, ident.PriorityBulk: 10}, counts)
	require.Len(t, handled, 600)
}
