package congestion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsableWindowIsWhatThePathCanSend(t *testing.T) {
	for _, uplinkBytes := range []int{minWindow, initialWindow / 4, maxWindow} {
		uplink := NewUplink()
		uplink.window.size = uplinkBytes
		path := uplink.NewPath()
		for path.CanSend(false) {
			path.SetBytesInFlight(path.BytesInFlight() + 1)
		}
		require.Equal(t, path.BytesInFlight(), path.CountUsableWindowBytes())
	}
}
