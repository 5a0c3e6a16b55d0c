package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/radioquic"
)

func TestLargeUploadOutlastsDelayedProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{endpoints: newEndpointSet([]string{"node"})}
		e := c.startExchange(t.Context(), "node", minSilenceTimeout)
		e.uploadTime.Store(int64(time.Minute))
		<-e.ctx.Done()
		require.InDelta(t, radioquic.StallTimeout, time.Since(e.startTime), float64(time.Second))
	})
}
