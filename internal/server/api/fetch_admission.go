package api

import "time"

const (
	// minSenderCount partitions of a task group send their results at first, and as many more for each that has delivered one.
	minSenderCount = 4
	// cursorOpenTimeout is how long a partition that has not answered counts as a sender, so that the fastest are not always chosen.
	cursorOpenTimeout = partitionTimeout / 2
)

// senderGroup counts the partitions of one task group in a fetch.
type senderGroup struct{ senderCount, deliveredCount, largestBytes int }

func (f *fetch) resumePartitions() {
	for _, queue := range f.admitSenders() {
		queue.resumeSubscription()
	}
}

// admitSenders marks as many partitions as resumed as the response probably has room for. Each sends at least one result,
// whatever its credit, and the size of that is unknown until then.
func (f *fetch) admitSenders() (admitted []*resultQueue) {
	if f.isFull() {
		return nil
	}
	groups := map[int]senderGroup{}
	for _, p := range f.partitions {
		group := groups[p.stageIndex]
		if size := p.queue.getFirstResultBytes(); size > 0 {
			group.deliveredCount, group.largestBytes = group.deliveredCount+1, max(group.largestBytes, size)
		}
		if p.isResumed && f.mayHaveBacklog(p) {
			group.senderCount++
		}
		groups[p.stageIndex] = group
	}
	for index, p := range f.partitions {
		group := groups[p.stageIndex]
		limit := max(minSenderCount, min(minSenderCount*(1+group.deliveredCount), f.remainingCount, 1+f.remainingBytes/max(1, group.largestBytes)))
		if !p.isResumed && group.senderCount < limit && f.mayHaveBacklog(p) {
			group.senderCount++
			groups[p.stageIndex], f.partitions[index].isResumed = group, true
			admitted = append(admitted, p.queue)
		}
	}
	return admitted
}

func (f *fetch) mayHaveBacklog(p fetchedPartition) bool {
	return !p.queue.hasCaughtUp() && (p.queue.isRegistered() || p.hasLiveOwner && time.Since(f.startTime) < cursorOpenTimeout)
}
