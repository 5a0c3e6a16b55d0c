package radio

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"furrow.example/furrow/internal/network/udpbatch"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const fullPayloadBytes = MTU - 28

type station struct {
	*Radio
	conn net.PacketConn
}

// runWithStations runs test in virtual time, with one station for each of conditions.
func runWithStations(t *testing.T, conditions []Conditions, test func(*testing.T, []station)) {
	synctest.Test(t, func(t *testing.T) {
		var network MemoryNetwork
		var stations []station
		for index, link := range conditions {
			r := New(uint64(index), link)
			defer r.Close()
			address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index))
			stations = append(stations, station{r, r.Wrap(network.Listen(address))})
		}
		test(t, stations)
	})
}

// transferPackets sends count packets, interval apart, and returns the indexes and delays of those that arrive.
func transferPackets(t *testing.T, from, to station, count, size int, interval time.Duration) (indexes []int, delays []time.Duration) {
	start := time.Now()
	go func() {
		payload := make([]byte, size)
		for index := range count {
			binary.BigEndian.PutUint32(payload, uint32(index))
			_, _ = from.conn.WriteTo(payload, to.conn.LocalAddr())
			time.Sleep(interval)
		}
	}()
	require.NoError(t, to.conn.SetReadDeadline(start.Add(time.Duration(count)*interval+time.Second)))
	buffer := make([]byte, MTU)
	for {
		length, _, err := to.conn.ReadFrom(buffer)
		if err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			return indexes, delays
		}
		require.Equal(t, size, length)
		index := int(binary.BigEndian.Uint32(buffer))
		indexes, delays = append(indexes, index), append(delays, time.Since(start)-time.Duration(index)*interval)
	}
}

func countDelivered(t *testing.T, from, to station, size int) int {
	indexes, _ := transferPackets(t, from, to, 1, size, 0)
	return len(indexes)
}

func TestPathHasTheWorseConditionsOfItsEnds(t *testing.T) {
	good := Conditions{RoundTripTime: 40 * time.Millisecond, Loss: 0.01}
	bad := Conditions{RoundTripTime: 150 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.05}
	runWithStations(t, []Conditions{good, bad}, func(t *testing.T, stations []station) {
		for index := range 2 {
			indexes, delays := transferPackets(t, stations[index], stations[1-index], 10_000, 100, 20*time.Millisecond)
			require.InDelta(t, 9500, len(indexes), 70)
			require.True(t, slices.IsSorted(indexes))
			require.InDelta(t, 75*time.Millisecond, slices.Min(delays), float64(2*maxTimerSlack))
			require.InDelta(t, 125*time.Millisecond, slices.Max(delays), float64(2*maxTimerSlack))
		}
	})
}

func TestBandwidthAndQueueAreBoundedInEachDirection(t *testing.T) {
	runWithStations(t, []Conditions{{BitsPerSecond: 12e6}, {}}, func(t *testing.T, stations []station) {
		for index := range 2 {
			// The link carries 1,000 packets in the second of sending, and 100 more from its queue.
			indexes, delays := transferPackets(t, stations[index], stations[1-index], 2000, fullPayloadBytes, 500*time.Microsecond)
			require.InDelta(t, 1100, len(indexes), 2)
			require.InDelta(t, MaxQueueDelay, slices.Max(delays), float64(2*time.Millisecond))
		}
		require.EqualValues(t, 2000*MTU, stations[0].Stats().SentBytes)
		require.InDelta(t, 1800, stations[0].Stats().OverflowPackets, 4)
	})
}

func TestFadesLoseEverythingAndDependOnlyOnTheSeed(t *testing.T) {
	fading := Conditions{Fades: Fades{MeanInterval: 800 * time.Millisecond, Min: 100 * time.Millisecond, Max: 300 * time.Millisecond}}
	runWithStations(t, []Conditions{fading, {}}, func(t *testing.T, stations []station) {
		unused := New(0, fading)
		for index := range 2 {
			indexes, _ := transferPackets(t, stations[index], stations[1-index], 10_000, 100, 20*time.Millisecond)
			require.InDelta(t, 8000, len(indexes), 400)
		}
		require.InDelta(t, 400, stations[0].Stats().FadeCount, 50)
		require.Equal(t, unused.Stats().FadeCount, stations[0].Stats().FadeCount)
	})
}

func TestFaultsDropPacketsSilently(t *testing.T) {
	runWithStations(t, []Conditions{{}, {}}, func(t *testing.T, stations []station) {
		a, b := stations[0], stations[1]
		requireDelivered := func(outbound, inbound int) {
			t.Helper()
			require.Equal(t, []int{outbound, inbound}, []int{countDelivered(t, a, b, 100), countDelivered(t, b, a, 100)})
		}
		blocked := []netip.AddrPort{udpbatch.ConvertAddress(b.conn.LocalAddr())}
		a.SetBlocked(blocked, nil)
		requireDelivered(1, 0)
		a.SetBlocked(nil, blocked)
		requireDelivered(0, 1)
		a.SetBlocked(nil, nil)
		a.SetConnected(false)
		requireDelivered(0, 0)
		a.SetConnected(true)
		requireDelivered(1, 1)
		require.Zero(t, countDelivered(t, a, b, fullPayloadBytes+1))
	})
}

func TestPolledAndWrappedSocketsExchangePackets(t *testing.T) {
	r := New(1, Conditions{RoundTripTime: 10 * time.Millisecond})
	defer r.Close()
	polled, err := r.ListenPacket("127.0.0.1:0")
	require.NoError(t, err)
	plain, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	conns, buffer := []net.PacketConn{polled, r.Wrap(plain)}, make([]byte, MTU)
	for index, from := range conns {
		to := conns[1-index]
		for value := range byte(50) {
			_, err := from.WriteTo([]byte{value}, to.LocalAddr())
			require.NoError(t, err)
		}
		for value := range byte(50) {
			length, source, err := to.ReadFrom(buffer)
			require.NoError(t, err)
			require.Equal(t, []byte{value}, buffer[:length])
			require.Equal(t, from.LocalAddr().String(), source.String())
		}
	}
	require.NoError(t, polled.Close())
	_, _, err = polled.ReadFrom(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
