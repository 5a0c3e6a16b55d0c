// Package pathmtu finds the largest packet that a path carries, from acknowledgements and losses alone (RFC 8899).
// It does not use ICMP, because a layer-2 hop drops large frames without sending any.
package pathmtu

import "time"

const (
	// Min is the MTU that every path must have. It is the minimum of IPv6.
	Min = 1280
	// Max is the MTU of Ethernet and Wi-Fi.
	Max = 1500

	// searchInterval separates the searches on a path whose MTU is below Max.
	searchInterval = 30 * time.Second
	// fallbackRoundCount can be low, because a needless fallback costs one probe and one round trip of smaller packets.
	fallbackRoundCount = 3
)

// The sizes of the IP and UDP headers together.
const (
	IPv4HeaderBytes = 20 + 8
	IPv6HeaderBytes = 40 + 8
)

// probeSizes are tried in this order. They leave room for the headers of common mesh protocols and tunnels.
var probeSizes = [...]int{Max, 1460, 1420, 1380, 1340}

// Search holds the MTU of one path. It starts at Min, rises with each acknowledged probe, and returns to Min when the
// path stops carrying large packets. All sizes are those of IP packets. The zero value is valid.
type Search struct {
	largestAckedBytes int
	probeIndex        int
	nextProbeTime     time.Time
	losses            LossRounds
}

// GetMTU returns the size limit for all packets except probes.
func (s *Search) GetMTU() int { return max(Min, s.largestAckedBytes) }

// TakeProbe returns the size of a probe that the caller must send now, or 0 if none is due.
func (s *Search) TakeProbe(now time.Time, roundTripTime time.Duration) (size int) {
	if s.GetMTU() == Max || now.Before(s.nextProbeTime) {
		return 0
	}
	if s.probeIndex == len(probeSizes) || probeSizes[s.probeIndex] <= s.GetMTU() {
		s.probeIndex, s.nextProbeTime = 0, now.Add(searchInterval)
		return 0
	}
	s.probeIndex, s.nextProbeTime = s.probeIndex+1, now.Add(2*roundTripTime)
	return probeSizes[s.probeIndex-1]
}

// RecordAck notes that the path has carried a packet of size bytes.
func (s *Search) RecordAck(size int) {
	s.largestAckedBytes = max(s.largestAckedBytes, size)
	s.losses.RecordAck(size)
}

// RecordLoss notes that a packet of size bytes was lost, although a later one arrived.
func (s *Search) RecordLoss(size int, packetNumber, nextPacketNumber uint64) {
	if size > Min && size <= s.GetMTU() && s.losses.RecordLoss(size, packetNumber, nextPacketNumber) >= fallbackRoundCount {
		*s = Search{}
	}
}
