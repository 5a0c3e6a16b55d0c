package replog

// addUncommittedBytes updates the sums over the node's logs.
func (l *Log) addUncommittedBytes(delta int64) {
	l.service.uncommittedBytes += delta
	l.service.uncommittedBytesByRank[l.priority.GetRank()] += delta
}

// updatePriority follows a change of the pipeline's record.
func (l *Log) updatePriority() {
	l.addUncommittedBytes(-l.uncommittedBytes)
	l.priority = l.service.control.State().GetPriority(l.task.Pipeline())
	l.addUncommittedBytes(l.uncommittedBytes)
}

// countCompetingBytes returns the uncommitted data of the node's logs, without those that yield to this one.
func (l *Log) countCompetingBytes() (byteCount int64) {
	for _, rankBytes := range l.service.uncommittedBytesByRank[:l.priority.GetRank()+1] {
		byteCount += rankBytes
	}
	return byteCount
}
