//go:build linux

package meshnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// transferPackets sends 1,000-byte packets from host 0 to host 1 in virtual time, and returns their delivery times.
func transferPackets(f *forwarder, count int, interval time.Duration) (deliveryTimes []time.Duration) {
	data := make([]byte, 1000)
	data[0] = 4 << 4
	copy(data[16:], append(subnet[:], 2))
	for now := time.Duration(0); count > 0 || len(f.queue) > 0; now += interval {
		if count--; count >= 0 {
			f.sendPacket(f.ports[0], data, now)
		}
		for f.takeDuePacket(now) != nil {
			deliveryTimes = append(deliveryTimes, now)
		}
	}
	return deliveryTimes
}

func newTestForwarder(link Link) *forwarder { return newForwarder([]*Host{{}, {}}, link, 1) }

func TestDelayIsHalfOfRoundTripLessPollingDelay(t *testing.T) {
	deliveryTimes := transferPackets(newTestForwarder(Link{RoundTrip: 40 * time.Millisecond}), 1, time.Millisecond)
	require.Equal(t, []time.Duration{20*time.Millisecond - tickInterval}, deliveryTimes)
}

func TestLossDropsItsShare(t *testing.T) {
	require.InDelta(t, 49_500, len(transferPackets(newTestForwarder(Link{Loss: 0.01}), 50_000, time.Millisecond)), 100)
}

func TestBandwidthDropsWhatExceedsTheQueue(t *testing.T) {
	deliveryTimes := transferPackets(newTestForwarder(Link{BitsPerSecond: 20e6}), 10_000, 100*time.Microsecond)
	require.InDelta(t, 2500*(time.Second+maxQueueDelay).Seconds(), len(deliveryTimes), 5)
}

func TestFadesOfEitherHostDropPackets(t *testing.T) {
	link := Link{FadeInterval: 1800 * time.Millisecond, MinFade: 100 * time.Millisecond, MaxFade: 300 * time.Millisecond}
	require.InDelta(t, 50_000*0.9*0.9, len(transferPackets(newTestForwarder(link), 50_000, 100*time.Millisecond)), 500)
}

func TestBlackholeDropsBothDirections(t *testing.T) {
	for index := range 2 {
		f := newTestForwarder(Link{})
		f.ports[index].SetBlackholed(true)
		require.Empty(t, transferPackets(f, 10, time.Millisecond))
	}
}
