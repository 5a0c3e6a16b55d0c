package connlimit

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// openConnection returns a context that ends when the limiter closes the connection.
func openConnection(ctx context.Context, limiter *Limiter, host byte) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	defer synctest.Wait()
	return limiter.AddConnection(ctx, &net.UDPAddr{IP: net.IPv4(127, 0, 0, host)}, cancel)
}

func TestBusiestHostLosesItsOldestConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxCount: 4, Timeout: time.Minute}
		authenticated, otherHost := openConnection(t.Context(), limiter, 1), openConnection(t.Context(), limiter, 2)
		MarkAuthenticated(authenticated, context.Background())
		var idle []context.Context
		for range 10 {
			idle = append(idle, openConnection(t.Context(), limiter, 1))
		}
		require.NoError(t, authenticated.Err())
		require.NoError(t, otherHost.Err())
		for index, connection := range idle {
			require.Equal(t, index >= 7, connection.Err() == nil, "connection %d", index)
		}
	})
}

func TestTimeoutAppliesWithoutAValidToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxCount: 4, Timeout: time.Minute}
		authenticated, idle := openConnection(t.Context(), limiter, 1), openConnection(t.Context(), limiter, 1)
		validity, revokeToken := context.WithCancel(t.Context())
		MarkAuthenticated(authenticated, validity)
		time.Sleep(limiter.Timeout + time.Second)
		require.Error(t, idle.Err())
		require.NoError(t, authenticated.Err())

		revokeToken()
		time.Sleep(limiter.Timeout + time.Second)
		require.Error(t, authenticated.Err())
	})
}

func TestAuthenticationAdmitsWaitingStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, admittedCount := openConnection(t.Context(), &Limiter{MaxCount: 4, Timeout: time.Minute}, 1), 0
		go func() {
			for admittedCount < 100 && AdmitStream(connection) != nil {
				admittedCount++
			}
		}()
		synctest.Wait()
		require.Equal(t, maxStreamCount, admittedCount)
		MarkAuthenticated(connection, context.Background())
		synctest.Wait()
		require.Equal(t, 100, admittedCount)
	})
}
