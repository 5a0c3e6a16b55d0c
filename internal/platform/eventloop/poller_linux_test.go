package eventloop

import (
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
