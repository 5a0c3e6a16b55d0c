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

const burstDatagramCount = 8

// cellFixture has 12 hosts in one cell.
type cellFixture struct {
	*World
	// pendingCount is the number of reliable messages that have not arrived.
	pendingCount int
}

func newCellFixture(isShared bool) *cellFixture {
	f := &cellFixture{World: NewWorld(1)}
	f.Link = Link{HasTransport: true}
	f.EnableMesh(mesh.Config{CellCount: 1, ColumnCount: 1, Cell: mesh.Hop{Delay: 3 * time.Millisecond, AccessTime: 150 * time.Microsecond, ChannelCount: 1}})
	for index := range 12 {
		f.AddHost(fmt.Sprint(index), func(env platform.Env) {
			env.Network.Handle(platform.ServiceLog, func(ident.Member, []byte) { f.pendingCount-- })
			env.Network.Handle(platform.ServiceDetector, func(ident.Member, []byte) {})
		}).Start()
	}
	f.exchangeMessages(time.Second, 0)
	for _, host := range f.Hosts() {
		host.Env().Network.SetSharedChannel(isShared)
	}
	f.exchangeMessages(time.Second, 0)
	return f
}

// exchangeMessages lets each host send one small message and datagramCount datagrams every 20 ms.
func (f *cellFixture) exchangeMessages(duration time.Duration, datagramCount int) {
	const messageInterval = 20 * time.Millisecond
	hostCount := len(f.Hosts())
	for range duration / messageInterval {
		for index, host := range f.Hosts() {
			f.pendingCount++
			for offset := range 1 + datagramCount {
				service, class := platform.ServiceLog, platform.ClassUrgent
				if offset > 0 {
					service, class = platform.ServiceDetector, platform.ClassHeartbeat
				}
				receiver := fmt.Sprint((index + 1 + f.Random.IntN(hostCount-1)) % hostCount)
				host.Env().Network.Send(receiver, service, class, testMessage{int(f.Random.Uint32() >> 1), 100})
				f.RunFor(messageInterval / time.Duration(hostCount*(1+datagramCount)))
			}
		}
	}
}

func (f *cellFixture) countPackets(purposes ...transport.Purpose) (count int) {
	for _, host := range f.Hosts() {
		for _, purpose := range purposes {
			count += int(host.process.network.transport.Stats().Overhead[purpose].Packets)
		}
	}
	return count
}

// runBurstInCell lets datagrams fill the cell for a second. It returns the packets of probes and acks from then on.
func runBurstInCell(t *testing.T, isShared bool) (overheadCount int) {
	f := newCellFixture(isShared)
	network := f.Hosts()[0].Env().Network
	require.Zero(t, network.MeasureChannelDelay())

	initialCount := f.countPackets(transport.PurposeProbe, transport.PurposeAck)
	f.exchangeMessages(200*time.Millisecond, 2*burstDatagramCount)
	require.Equal(t, isShared, network.MeasureChannelDelay() > 0)
	f.exchangeMessages(800*time.Millisecond, burstDatagramCount)
	f.RunFor(2 * time.Second)
	require.Zero(t, f.pendingCount)
	require.Zero(t, network.MeasureChannelDelay(), "the estimate ends without samples")
	return f.countPackets(transport.PurposeProbe, transport.PurposeAck) - initialCount
}

func TestQueueOfASharedCellCausesFewProbesAndAcks(t *testing.T) {
	t.Parallel()
	require.Less(t, runBurstInCell(t, true), runBurstInCell(t, false)/4)
}

func TestMessagesToOnePeerSharePacketsWhileTheCellHasAQueue(t *testing.T) {
	t.Parallel()
	const messageCount = 10
	countMessagePackets := func(hasQueue bool, class platform.Class) int {
		f := newCellFixture(true)
		if hasQueue {
			f.exchangeMessages(200*time.Millisecond, 2*burstDatagramCount)
		}
		initialCount := f.countPackets(transport.PurposeHeader)
		for index := range messageCount {
			f.pendingCount++
			f.Hosts()[0].Env().Network.Send("1", platform.ServiceLog, class, testMessage{index, 50})
			f.RunFor(time.Millisecond)
		}
		f.RunFor(2 * time.Second)
		require.Zero(t, f.pendingCount)
		return f.countPackets(transport.PurposeHeader) - initialCount
	}
	require.Equal(t, messageCount, countMessagePackets(false, platform.ClassData))
	require.Equal(t, messageCount, countMessagePackets(true, platform.ClassUrgent))
	require.LessOrEqual(t, countMessagePackets(true, platform.ClassData), 3)
}
