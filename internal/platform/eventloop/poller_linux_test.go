package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// watchEventDescriptor returns a function that signals an eventfd, for which loop runs onReadable.
func watchEventDescriptor(t *testing.T, loop *Loop, onReadable func()) (signal func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	require.NoError(t, loop.WatchDescriptor(descriptor, onReadable))
	return func() {
		_, err := unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		require.NoError(t, err)
	}
}

func TestEachInputOfADescriptorRunsItsHandler(t *testing.T) {
	loop, handled := openLoop(t), make(chan struct{})
	signal := watchEventDescriptor(t, loop, func() { handled <- struct{}{} })
	startLoop(t, loop)
	for index := range 5000 {
		if index%2 == 0 { // A posted event restarts the wait, which must not lose the edge.
			loop.Post(func() {})
		}
		signal()
		select {
		case <-handled:
		case <-time.After(time.Minute):
			t.Fatalf("input %d was not handled", index)
		}
	}
}

func TestInputIsHandledOnEachTickAndAfterTheLast(t *testing.T) {
	var hasInput atomic.Bool
	loop, handled := openLoop(t), make(chan bool)
	signal := watchEventDescriptor(t, loop, func() {
		if hasInput.Swap(false) {
			handled <- loop.isTicking
		}
	})
	loop.SetRoundTripTime(time.Second)
	loop.moderation.tickEndTime = time.Hour
	startLoop(t, loop)
	for _, isTicking := range []bool{true, false} {
		for matchCount := 0; matchCount < 3; {
			hasInput.Store(true)
			signal()
			if <-handled == isTicking {
				matchCount++
			}
		}
		require.NoError(t, loop.Call(t.Context(), func() { loop.moderation.tickEndTime = 0 }))
	}
}

func TestInputPrecedesATimerThatExpiredDuringTheSameEvent(t *testing.T) {
	loop, order := openLoop(t), make(chan string, 2)
	signal := watchEventDescriptor(t, loop, func() { order <- "input" })
	loop.Post(func() {
		loop.AfterFunc(2*MaxBatchTime, func() { order <- "timer" })
		signal()
		time.Sleep(3 * MaxBatchTime)
	})
	startLoop(t, loop)
	require.Equal(t, "input", <-order)
	require.Equal(t, "timer", <-order)
}
