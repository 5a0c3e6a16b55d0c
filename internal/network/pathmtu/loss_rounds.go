package pathmtu

// LossRounds counts the consecutive round trips in which large packets were lost and none as large arrived. Random loss
// or a fade rarely causes more than one, and a reduced MTU causes them without end. The zero value is valid.
type LossRounds struct {
	count int
	// lostBytes is the size of the packet that started the latest round, which covers the packet numbers below roundEnd.
	lostBytes int
	roundEnd  uint64
}

// RecordLoss notes the loss of a large packet, and returns the number of rounds.
func (r *LossRounds) RecordLoss(size int, packetNumber, nextPacketNumber uint64) (roundCount int) {
	if packetNumber >= r.roundEnd {
		*r = LossRounds{count: r.count + 1, lostBytes: size, roundEnd: nextPacketNumber}
	}
	return r.count
}

// RecordAck notes that the path has carried a packet of size bytes.
func (r *LossRounds) RecordAck(size int) {
	if size >= r.lostBytes {
		r.count = 0
	}
}
