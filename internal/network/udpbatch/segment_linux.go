package udpbatch

import (
	"encoding/binary"
	"math"

	"golang.org/x/sys/unix"
)

// GetSegmentBytes returns the greatest size of the packets into which the control messages control divide a write.
func GetSegmentBytes(control []byte) int {
	for len(control) > 0 {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err == nil && header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_SEGMENT {
			return int(binary.NativeEndian.Uint16(data))
		}
		control = remainder
	}
	return math.MaxUint16
}
