package platform

import "time"

const (
	// MinProgressBytes is the size from which a message counts for Progress. Polls and replies are smaller.
	MinProgressBytes = 2 << 10
	// MaxIdleTime is the idle time of a direction without any progress.
	MaxIdleTime = time.Hour
)

// Progress describes the messages of one class between this node and a peer. Only the oldest message of a direction counts,
// so each later one gets its turn. A timeout that starts at the last progress holds at any rate of the link.
type Progress struct {
	// SendIdleTime is the time since the peer acknowledged a new part of a message. ReceiveIdleTime is the time since
	// this node received one.
	SendIdleTime, ReceiveIdleTime time.Duration
	// IsSending means that the peer has yet to acknowledge a part of the oldest message.
	IsSending bool
	// IsReceivingUnordered means that a message of any class is arriving which is too large to be kept in order.
	IsReceivingUnordered bool
}
