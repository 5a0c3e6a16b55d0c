package radioquic

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newNumberedPackets returns count packets of one flow. The last byte of each is its index, and so is its source port.
func newNumberedPackets(t *testing.T, count int) (packets []receivedPacket) {
	id, err := markedIDGenerator{}.GenerateConnectionID()
	require.NoError(t, err)
	var writer sequenceWriter
	for index := range count {
		data := append(append([]byte{0x40}, id.Bytes()...), byte(index))
		writer.writeSequence(data)
		packets = append(packets, receivedPacket{data: data, source: &net.UDPAddr{Port: index}})
	}
	return packets
}

func TestFlowWaitsOnlyAfterALatePacket(t *testing.T) {
	var buffer reorderBuffer
	packets, now := newNumberedPackets(t, 8), time.Unix(1, 0)
	require.False(t, buffer.holdPacket(&packets[0], now))
	require.False(t, buffer.holdPacket(&packets[2], now), "the gap may be a loss")
	now = now.Add(8 * time.Millisecond)
	require.False(t, buffer.holdPacket(&packets[1], now))
	require.Equal(t, packets[2].source, packets[1].source, "a late packet must not restore an earlier address")

	require.True(t, buffer.holdPacket(&packets[4], now))
	require.True(t, buffer.holdPacket(&packets[7], now))
	require.False(t, buffer.holdPacket(&packets[3], now))
	next, _ := buffer.takePacket(now)
	require.Equal(t, append(connectionIDMarker, 4), next.data[markerOffset:])
	next, deadline := buffer.takePacket(now)
	require.Nil(t, next.data)
	require.Equal(t, now.Add(10*time.Millisecond), deadline)
	next, _ = buffer.takePacket(deadline)
	require.Equal(t, packets[7], next, "packets 5 and 6 are lost")
	require.Empty(t, buffer.waiting)
}

func TestHeldPacketsAreBounded(t *testing.T) {
	var buffer reorderBuffer
	packets, now := newNumberedPackets(t, 2*maxHeldCount), time.Unix(1, 0)
	buffer.holdPacket(&packets[0], now)
	buffer.holdPacket(&packets[2], now)
	buffer.holdPacket(&packets[1], now.Add(time.Second))
	deliveredCount := 0
	for index := 4; index < len(packets); index++ {
		if !buffer.holdPacket(&packets[index], now) {
			deliveredCount++
		}
		require.LessOrEqual(t, buffer.heldCount, maxHeldCount)
	}
	for packet, _ := buffer.takePacket(now); packet.data != nil; packet, _ = buffer.takePacket(now) {
		deliveredCount++
	}
	require.Equal(t, len(packets)-4, deliveredCount)
}

func TestForeignConnectionIDIsUnchanged(t *testing.T) {
	packet := []byte{0x40, 1, 2, 3, 4, connectionIDMarker[0], connectionIDMarker[1], 0, 9}
	var writer sequenceWriter
	writer.writeSequence(packet)
	require.Equal(t, []byte{0x40, 1, 2, 3, 4, connectionIDMarker[0], connectionIDMarker[1], 0, 9}, packet)
}

func TestNewAddressGetsFewPacketsUntilItAcknowledgesOne(t *testing.T) {
	var address net.Addr = &net.UDPAddr{Port: 1}
	validation := addressValidation{getAddress: func() net.Addr { return address }, address: address}
	countSendable := func(number uint64) (count int) {
		for ; count < 10 && validation.canSend(number+uint64(count)); count++ {
			validation.recordSent()
		}
		return count
	}
	require.Equal(t, 10, countSendable(0))
	address = &net.UDPAddr{Port: 2}
	require.Equal(t, maxUnvalidatedCount, countSendable(10))
	validation.recordAck(9)
	require.Zero(t, countSendable(12), "packet 9 went to the earlier address")
	validation.recordAck(10)
	require.Equal(t, 10, countSendable(12))
}
