package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

func TestReplayRepeatsThePartialChecksumOfAnEarlierRelease(t *testing.T) {
	type visit struct {
		Time  time.Time
		Count int
	}
	factory := task.Stateful(func(_ task.Context, state *visit, _ task.Message) error {
		*state = visit{time.Unix(5, 0), 7}
		return nil
	})
	backend := &evidenceBackend{Backend: NewInProcessBackend(factory, task.Config{}), now: time.Now}
	_, err := backend.Start()
	require.NoError(t, err)
	logged := Evidence{StateChecksum: 3031416983, IsChecksumPartial: true} // From the release of protocol version 2.
	require.NoError(t, backend.Process([]Step{{IsReplay: true, Logged: logged}}, func(result Result) error {
		require.Equal(t, logged.StateChecksum, result.Evidence.StateChecksum)
		return nil
	}))
}
