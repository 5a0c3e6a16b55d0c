package executor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

// slowReturnBackend returns from Process a minute after the last result.
type slowReturnBackend struct{ Backend }

func (b slowReturnBackend) Process(steps []Step, report func(Result) error) error {
	defer time.Sleep(time.Minute)
	return b.Backend.Process(steps, report)
}

func TestTimeoutAfterTheLastResultFailsNoStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callbacks := make(chan func(), 2)
		backend := NewInProcessBackend(task.Stateless(func(task.Context, task.Message) error { return nil }), task.Config{})
		dispatcher := &worker{post: func(callback func()) { callbacks <- callback }, timeout: time.Second}
		instance := startInstance(dispatcher, slowReturnBackend{backend}, "", func(Traits, error) {})
		defer instance.Close()
		instance.Process(make([]Step, 2), func(results []Result, err error) {
			require.NoError(t, err)
			require.Len(t, results, 2)
		})
		time.Sleep(time.Hour)
		require.Len(t, callbacks, 2)
		(<-callbacks)()
		(<-callbacks)()
	})
}

func TestPauseOfTheProcessCountsAsOneInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiryCount := 0
		countdown := newCountdown(time.Second, func() { expiryCount++ })
		for index := range countdownIntervalCount {
			require.Zero(t, expiryCount)
			countdown.finishInterval(time.Now().Add(time.Duration(index+1) * time.Hour))
		}
		require.Equal(t, 1, expiryCount)
	})
}
