package transport

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/radioquic"
)

func TestReplayWindowMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		added, highest := map[int]bool{}, 0
		for _, offset := range rapid.SliceOf(rapid.IntRange(-replayWindowSize-2, replayWindowSize+2)).Draw(t, "offsets") {
			value := max(0, highest+offset)
			expected := added[value] || highest-value >= replayWindowSize
			require.Equal(t, expected, window.contains(uint64(value)), "value %d", value)
			if !expected {
				window.add(uint64(value))
				added[value], highest = true, max(highest, value)
			}
		}
	})
}

func TestEveryBitOfASealedPacketIsAuthenticated(t *testing.T) {
	secret := []byte("session:the dialer's key/the acceptor's/")
	dialer, acceptor := newSession(nil, nil, secret, true), newSession(nil, nil, secret, false)
	expected := datagram{kind: kindFragment, messageID: math.MaxUint64, payload: make([]byte, maxFragmentBytes)}
	packet := dialer.seal(make([]byte, radioquic.MaxPacketBytes), expected)
	require.Len(t, packet, radioquic.MaxPacketBytes)
	for bitIndex := range 8 * len(packet) {
		modified := bytes.Clone(packet)
		modified[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, ok := acceptor.open(modified)
		require.False(t, ok, "bit %d", bitIndex)
	}
	actual, ok := acceptor.open(packet)
	require.True(t, ok)
	require.Equal(t, expected, actual)
}

// FuzzDatagrams feeds the datagrams in input, which are separated by 0xff, to one reassembler.
func FuzzDatagrams(f *testing.F) {
	first := datagram{kind: kindFragment, lastFragmentIndex: 1, payload: []byte("first")}
	second := datagram{kind: kindFragment, fragmentIndex: 1, lastFragmentIndex: 1, payload: []byte("second")}
	f.Add(second.appendTo(append(first.appendTo(nil), 0xff)))
	f.Add([]byte{1, 0, 0x5f, 0, 0, 0, 0, 0x80})
	f.Fuzz(func(t *testing.T, input []byte) {
		var r reassembler
		for encoded := range bytes.SplitSeq(input, []byte{0xff}) {
			parsed, ok := parseDatagram(encoded)
			if !ok {
				continue
			}
			reparsed, _ := parseDatagram(parsed.appendTo(nil))
			require.Equal(t, parsed, reparsed)
			if payload, isComplete := r.addFragment(parsed); isComplete {
				require.True(t, bytes.Contains(payload, parsed.payload))
			}
			require.LessOrEqual(t, len(r.partials), maxPartialMessages)
		}
	})
}

// FuzzFrames checks that whatever is decoded from a lane encodes to a prefix of it.
func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(make([]byte, 1, 64), platform.ServiceLog, encodedMessage{payload: []byte("entry")}, 5))
	f.Add([]byte{byte(laneLarge), 1, 0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{byte(laneCount)})
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{stream: bytes.NewReader(input)}
		id, err := reader.readLaneID()
		if err != nil {
			return
		}
		require.Less(t, id, laneCount)
		for encoded := append(make([]byte, 0, len(input)), byte(id)); ; {
			service, size, err := reader.readHeader()
			require.LessOrEqual(t, size, platform.MaxMessageBytes)
			if err != nil || size > len(input)-len(encoded)-frameHeaderBytes {
				return
			}
			payload, err := reader.readPayload(size)
			require.NoError(t, err)
			encoded = appendFrame(encoded, service, encodedMessage{payload: payload}, size)
			require.True(t, bytes.HasPrefix(input, encoded))
		}
	})
}
