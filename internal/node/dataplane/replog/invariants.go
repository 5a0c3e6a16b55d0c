package replog

import "fmt"

// assertCommittable stops the node before it acknowledges entries that three distinct replicas may not store. Its
// tasks then fail over, which costs less than a lost entry.
func (l *Log) assertCommittable(commitIndex uint64) {
	if l.firstIndex > l.commitIndex+1 || commitIndex < l.commitIndex || commitIndex > l.lastIndex {
		panic(fmt.Sprintf("commit index %d of task %v with firstIndex %d, commitIndex %d and lastIndex %d",
			commitIndex, l.task, l.firstIndex, l.commitIndex, l.lastIndex))
	}
	replicas := l.layout.LastSegment().Replicas
	for index, member := range replicas {
		isWritten := member.Name == l.env.Self.Name || l.findFollower(member.Name) != nil
		if !isWritten || member.Name == replicas[(index+1)%len(replicas)].Name {
			panic(fmt.Sprintf("commit index %d of task %v on %v, but its manifest names %v", commitIndex, l.task, l.listReplicaNames(), replicas))
		}
	}
}
