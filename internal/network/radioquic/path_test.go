package radioquic_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestSendErrorIsALostPacket(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENETUNREACH, syscall.EPERM, syscall.ENOBUFS, syscall.EINVAL, syscall.EIO} {
		t.Run(errno.Error(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				stream := f.openStream(t)
				f.path.SetSendError(os.NewSyscallError("sendmsg", errno))
				time.AfterFunc(2*time.Second, func() { f.path.SetSendError(nil) })
				require.NoError(t, exchangeMessage(stream, 4096))
				require.Less(t, f.path.TakeCounts().SentCount, 200)
			})
		})
	}
}

func TestPacketsAdaptToAHopThatDropsLargeFrames(t *testing.T) {
	for _, mtu := range []int{1500, 1468, 1420, 1280} {
		t.Run(fmt.Sprint(mtu), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.path.SetMTU(mtu)
				stream := f.openStream(t)
				for range 100 { // quic-go sends one probe in five round trips.
					require.NoError(t, exchangeMessage(stream, 16<<10))
				}
				counts := f.path.TakeCounts()
				require.InDelta(t, mtu, counts.LargestBytes, 40)
				require.Less(t, counts.DropCount, 20, "only probes may exceed the MTU")
			})
		})
	}
}

func TestReducedMTUEndsTheConnection(t *testing.T) {
	for _, size := range []int{1350, 4096, 100_000} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			stream := f.openStream(t)
			require.NoError(t, exchangeMessage(stream, 2<<20))
			f.path.SetMTU(1280)
			start := time.Now()
			err := exchangeMessage(stream, size)
			t.Log(size, time.Since(start), err)
			require.Error(t, err)
			require.Less(t, time.Since(start), radioquic.StallTimeout+time.Second)
			require.NoError(t, exchangeMessage(f.openStream(t), size))
		})
	}
}

func TestRandomLossIsNotAReducedMTU(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(t)
		f.serverRadio.SetConditions(radio.Conditions{Loss: 0.1})
		for range 500 {
			require.NoError(t, exchangeMessage(stream, 4096))
		}
	})
}
