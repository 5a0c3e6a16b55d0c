package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim/mesh"
)

// runBurstInCell lets 12 hosts exchange small messages while datagrams fill their cell for a second. It returns their packets of
// probes and acks from then on.
func runBurstInCell(t *testing.T, isShared bool) (overheadCount int) {
	const hostCount, messageInterval, burstDatagramCount = 12, 20 * time.Millisecond, 8
	w := NewWorld(1)
	w.Link = Link{HasTransport: true}
	w.EnableMesh(mesh.Config{CellCount: 1, ColumnCount: 1, Cell: mesh.Hop{Delay: 3 * time.Millisecond, AccessTime: 150 * time.Microsecond, ChannelCount: 1}})
	pendingCount := 0
	for index := range hostCount {
		w.AddHost(fmt.Sprint(index), func(env platform.Env) {
			env.Network.Handle(platform.ServiceLog, func(ident.Member, []byte) { pendingCount-- })
			env.Network.Handle(platform.ServiceDetector, func(ident.Member, []byte) {})
		}).Start()
	}
	exchangeMessages := func(duration time.Duration, datagramCount int) {
		for range duration / messageInterval {
			for index, host := range w.Hosts() {
				pendingCount++
				for offset := range 1 + datagramCount {
					service, class := platform.ServiceLog, platform.ClassUrgent
					if offset > 0 {
						service, class = platform.ServiceDetector, platform.ClassHeartbeat
					}
					receiver := fmt.Sprint((index + 1 + w.Random.IntN(hostCount-1)) % hostCount)
					host.Env().Network.Send(receiver, service, class, testMessage{int(w.Random.Uint32() >> 1), 100})
					w.RunFor(messageInterval / hostCount / time.Duration(1+datagramCount))
				}
			}
		}
	}
	countOverhead := func() (count int) {
		for _, host := range w.Hosts() {
			overhead := host.process.network.transport.Stats().Overhead
			count += int(overhead[transport.PurposeProbe].Packets + overhead[transport.PurposeAck].Packets)
		}
		return count
	}
	network := w.Hosts()[0].Env().Network
	exchangeMessages(time.Second, 0)
	for _, host := range w.Hosts() {
		host.Env().Network.SetSharedChannel(isShared)
	}
	exchangeMessages(time.Second, 0)
	require.Zero(t, network.MeasureChannelDelay())

	initialCount := countOverhead()
	exchangeMessages(200*time.Millisecond, 2*burstDatagramCount)
	require.Equal(t, isShared, network.MeasureChannelDelay() > 0)
	exchangeMessages(800*time.Millisecond, burstDatagramCount)
	w.RunFor(2 * time.Second)
	require.Zero(t, pendingCount)
	require.Zero(t, network.MeasureChannelDelay(), "the estimate ends without samples")
	return countOverhead() - initialCount
}

func TestQueueOfASharedCellCausesFewProbesAndAcks(t *testing.T) {
	t.Parallel()
	require.Less(t, runBurstInCell(t, true), runBurstInCell(t, false)/4)
}
