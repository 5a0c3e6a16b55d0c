package watermark_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/watermark"
)

func TestImportedMessagesWaitForTheirProducers(t *testing.T) {
	t.Parallel()
	const idleTimeout, latestTime, fleetTime = 30 * time.Second, int64(time.Hour), int64(24 * time.Hour)
	closer := watermark.NewCloser(1, 0, nil, 0)
	closer.ObserveEventTime(latestTime, fleetTime)
	for now := time.Duration(0); now <= idleTimeout; now += 5 * time.Second {
		require.EqualValues(t, int64(watermark.None), closer.GetClosedTime(), now)
		permit := watermark.Watermark{Time: fleetTime + int64(now), IsPermit: true}
		closer.Advance(permit, watermark.Settings{IdleTimeout: idleTimeout, Now: now, FleetTime: permit.Time, HasMessages: true})
	}
	require.GreaterOrEqual(t, closer.GetClosedTime(), latestTime)
}
