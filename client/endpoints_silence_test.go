package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANodeThatRespondedAfterATimeoutGetsALongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{endpoints: newEndpointSet([]string{"node"})}
		measureTimeout := func() time.Duration {
			e := c.startExchange(t.Context(), "node", minSilenceTimeout)
			<-e.ctx.Done()
			return time.Since(e.startTime)
		}
		require.Equal(t, minSilenceTimeout, measureTimeout())
		require.Equal(t, minSilenceTimeout, measureTimeout(), "a failed node")

		time.Sleep(time.Second)
		c.endpoints.getEndpoint("node").lastHeard.setNow()
		require.GreaterOrEqual(t, measureTimeout(), maxSilenceTimeout, "a slow node")

		time.Sleep(maxExclusion)
		require.Equal(t, minSilenceTimeout, measureTimeout(), "a node that was slow long ago")
	})
}
