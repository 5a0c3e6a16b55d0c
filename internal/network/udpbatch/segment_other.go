//go:build !linux

package udpbatch

import "math"

// GetSegmentBytes returns the greatest size of a packet, because only Linux divides a write.
func GetSegmentBytes([]byte) int { return math.MaxUint16 }
