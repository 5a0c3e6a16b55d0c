package udpbatch

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var loopbackAddress = netip.MustParseAddrPort("127.0.0.1:1")

// fakeDevice refuses segmentation with segmentationError, and single packets above maxBytes.
type fakeDevice struct {
	segmentationError error
	maxBytes          int
	refusalCount      int
	packets           []string
}

func (d *fakeDevice) newSocket() *offloadSocket {
	return &offloadSocket{writeControl: make([]byte, unix.CmsgSpace(2)), send: func(data, control []byte, _ netip.AddrPort) error {
		switch {
		case control != nil:
			d.refusalCount++
			return d.segmentationError
		case len(data) > d.maxBytes:
			return unix.EMSGSIZE
		}
		d.packets = append(d.packets, string(data))
		return nil
	}}
}

func TestDeviceWithoutOffloadIsRarelyAskedAgain(t *testing.T) {
	t.Parallel()
	device := &fakeDevice{segmentationError: unix.EIO, maxBytes: 3}
	socket := device.newSocket()
	for range 2 * segmentationRetryCount {
		require.NoError(t, socket.WriteSegments([]byte("aaab"), 3, loopbackAddress))
	}
	require.Len(t, device.packets, 4*segmentationRetryCount)
	require.Equal(t, 2, device.refusalCount)
}

func TestOversizedSegmentsLoseOnlyThemselves(t *testing.T) {
	t.Parallel()
	for _, segmentationError := range []error{unix.EINVAL, unix.EMSGSIZE} {
		device := &fakeDevice{segmentationError: segmentationError, maxBytes: 2}
		socket := device.newSocket()
		require.ErrorIs(t, socket.WriteSegments([]byte("aaabbbc"), 3, loopbackAddress), unix.EMSGSIZE)
		require.Equal(t, []string{"c"}, device.packets)
		require.Zero(t, socket.unsegmentedWriteCount)
	}
}
