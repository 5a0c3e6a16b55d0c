package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangeSetMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual rangeSet
		var expected [70]bool
		for range rapid.IntRange(1, 20).Draw(t, "count") {
			start := rapid.Uint64Max(60).Draw(t, "start")
			added := interval{start, start + rapid.Uint64Range(1, 8).Draw(t, "length")}
			require.Equal(t, !slices.Contains(expected[added.start:added.end], false), actual.covers(added))
			actual.add(added)
			for value := range uint64(len(expected)) {
				expected[value] = expected[value] || added.start <= value && value < added.end
				require.Equal(t, expected[value], actual.contains(value), "value %d", value)
			}
		}
	})
}

func TestReceivedPacketsAreReplaysAndNoOthersAreAcknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var received receivedPackets
		added := map[uint64]bool{}
		for _, number := range rapid.SliceOfN(rapid.Uint64Max(400), 100, 200).Draw(t, "numbers") {
			if received.isReplay(number) {
				require.Less(t, number, received.numbers.end())
				continue
			}
			require.False(t, added[number], "number %d was accepted twice", number)
			added[number] = true
			received.add(number, &content{}, time.Now(), 0)
			for _, acked := range received.takeAck(time.Now()).packets {
				for ackedNumber := acked.start; ackedNumber < acked.end; ackedNumber++ {
					require.True(t, added[ackedNumber], "number %d was not received", ackedNumber)
				}
			}
		}
	})
}

func TestEveryBitOfASealedPacketIsAuthenticated(t *testing.T) {
	dialer, acceptor := &session{sealer: newTestCipher(1), opener: newTestCipher(2)}, &session{sealer: newTestCipher(2), opener: newTestCipher(1)}
	header := dialer.appendHeader(make([]byte, 0, maxPacketBytes), maxCounter)
	packet := dialer.sealPacket(header, maxCounter, 1400)
	for bitIndex := range 8 * len(packet) {
		modified := bytes.Clone(packet)
		modified[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, _, ok := acceptor.openPacket(modified)
		require.False(t, ok, "bit %d", bitIndex)
	}
	_, _, ok := dialer.openPacket(bytes.Clone(packet))
	require.False(t, ok, "a reflected packet")
	number, plaintext, ok := acceptor.openPacket(packet)
	require.True(t, ok)
	require.Equal(t, uint64(maxCounter), number)
	require.Equal(t, make([]byte, 1400), plaintext)
}

func TestReassemblerDeliversEachMessageOnceFromAnyOrderOfFragments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lane := rapid.SampledFrom([]laneID{laneUrgent, laneData}).Draw(t, "lane")
		expected := rapid.SliceOfN(rapid.StringN(0, -1, 20), 1, 8).Draw(t, "payloads")
		var fragments []fragment
		for index, payload := range slices.Repeat(expected, 2) { // A retransmission may have other boundaries.
			for start, end := 0, -1; end < len(payload); start = end {
				end = min(len(payload), start+rapid.IntRange(1, 20).Draw(t, "length"))
				fragments = append(fragments, fragment{
					lane: lane, firstSequence: 5, sequence: uint64(5 + index%len(expected)),
					messageSize: uint64(len(payload)), offset: uint64(start), data: []byte(payload[start:end]),
				})
			}
		}
		var r reassembler
		var actual []string
		for _, f := range rapid.Permutation(fragments).Draw(t, "order") {
			require.True(t, r.addFragment(&f, func(message encodedMessage) { actual = append(actual, string(message.payload)) }))
		}
		if lane == laneUrgent {
			slices.Sort(expected)
			slices.Sort(actual)
		}
		require.Equal(t, expected, actual)
		require.Zero(t, r.bufferedBytes)
	})
}

// FuzzContent feeds the plaintexts in input, which are separated by 0xff, to one set of reassemblers.
func FuzzContent(f *testing.F) {
	first := fragment{lane: laneData, messageSize: 11, data: []byte("first")}
	second := fragment{lane: laneData, messageSize: 11, offset: 5, data: []byte("second")}
	seed, _ := first.appendTo(ack{packets: rangeSet{{1, 3}, {7, 8}}}.appendTo(append(make([]byte, 0, 99), flagAck)))
	seed, _ = second.appendTo(append(seed, 0xff, 0))
	f.Add(seed)
	f.Add([]byte{flagHeartbeat, 0xff, 0, byte(laneCount), 0xff, 0, 2, 1, 0, 0, 1, 1, 0, 1, 9})
	f.Fuzz(func(t *testing.T, input []byte) {
		var reassemblers [laneCount]reassembler
		var decoded, redecoded content
		for plaintext := range bytes.SplitSeq(input, []byte{0xff}) {
			if !decoded.decode(plaintext) {
				continue
			}
			for _, f := range decoded.fragments {
				encoded, _ := f.appendTo(make([]byte, 1, 1+maxFragmentHeaderBytes+len(f.data)))
				require.True(t, redecoded.decode(encoded))
				require.Equal(t, []fragment{f}, redecoded.fragments)
				reassemblers[f.lane].addFragment(&f, func(encodedMessage) {})
				limit := laneWindowBytes + laneSettings[f.lane].maxMessageBytes + messageOverheadBytes
				require.LessOrEqual(t, reassemblers[f.lane].bufferedBytes, limit)
			}
		}
	})
}
