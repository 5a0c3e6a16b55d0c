package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutOfConsumeCountsFromTheLastTransfer(t *testing.T) {
	for _, transferDuration := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			getTransferTime := func() time.Time { return startTime.Add(min(time.Since(startTime), transferDuration)) }
			err := waitWhileTransferring(t.Context(), defaultTimeout, getTransferTime, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, transferDuration+defaultTimeout, time.Since(startTime))
		})
	}
}

func TestTransferTimeoutContextExpiresAfterTheLastTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := withTransferTimeout(t.Context(), defaultTimeout, func() time.Time { return startTime.Add(min(time.Since(startTime), time.Minute)) })
		defer cancel()
		require.NoError(t, ctx.Err())
		<-ctx.Done()
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
		require.Equal(t, time.Minute+defaultTimeout, time.Since(startTime))
	})
}
