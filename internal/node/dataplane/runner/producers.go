package runner

import (
	"cmp"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// MaxProducers bounds the active producers of one task. Each adds its name and about 25 bytes to every checkpoint.
	// A new one is refused, because an eviction would let the retries of an old one be stored twice.
	MaxProducers = 10_000
	// producerPageSize bounds a reply to about 160 KiB.
	producerPageSize = 1000
)

func (q *publishQueue) isProducerLimitReached() bool {
	state := q.task.writer.State()
	count := state.CountActiveProducers()
	if count+len(q.newest) < MaxProducers {
		return false
	}
	for name := range q.newest {
		if state.Producer(name) == nil {
			count++
		}
	}
	return count >= MaxProducers
}

func newProducerLimitError(task *ownedTask, producer string) error {
	return errcode.New(errcode.Conflict, "producer %q is new, and partition %d of stage %q has reached the limit of %d producers; "+
		"reuse a name, or remove finished ones with `furrow producer list` and `furrow producer delete`",
		producer, task.id.Partition(), task.getStage().Name, MaxProducers)
}

func listProducers(task *ownedTask, c *call, afterName string) {
	reply := &proxypb.Reply{Producers: task.writer.State().ListActiveProducers(afterName, producerPageSize)}
	task.confirmOwnership(func() { c.complete(reply) })
}

// getProducer ends the runs below the request's MinRunId, and reports the position that their accepted messages yield.
func getProducer(task *ownedTask, c *call, name string) {
	// The call appends records, which no quota limits. Deletions, which use the name "", and spools free space.
	const maxFullLogEntries = 4096
	if log := task.log; name != "" && !strings.HasPrefix(name, ident.SpoolProducerPrefix) &&
		log.LastIndex() > log.FirstIndex()+maxFullLogEntries && log.MeasureDiskSpace().AvailableBytes <= 0 && !task.throttle.isLogEmpty() {
		log.RefreshDiskUsage()
		c.fail(errcode.New(errcode.Backpressure, "a disk of %s is too full to open producer %q; its log is retained %s",
			task.describeTask(task.id), name, task.describeRetention()))
		return
	}
	minRunID := min(c.request.MinRunId, task.writer.GetNextIndex())
	if minRunID > task.writer.State().GetProducerFence(name).GetMinRunId() {
		task.writer.Append(&steplogpb.Record{ProducerFences: []*steplogpb.ProducerFence{{Name: name, MinRunId: minRunID}}})
	}
	task.requests.publishes.reportAcceptedPosition(c, name)
}

// checkProducerFence returns an error if the run of publish has been ended.
func checkProducerFence(task *ownedTask, publish *proxypb.Publish) error {
	switch fence := task.writer.State().GetProducerFence(publish.Producer); {
	case publish.RunId == 0:
	case publish.RunId <= fence.GetMaxDeletedRunId():
		return newDeletedProducerError(publish.Producer)
	case publish.RunId < fence.GetMinRunId():
		return errcode.New(errcode.ProducerMismatch, "producer %q sent run id %d to task %s, and a later run has started with id %d",
			publish.Producer, publish.RunId, task.id, fence.GetMinRunId())
	case mayBeEvicted(task, publish): // Only a producer that has not finished repeats the request with a new id.
		return errcode.New(errcode.ProducerMismatch, "producer %q sent run id %d to task %s, which has since evicted finished producers; "+
			"repeat the request with a run id from GetProducer", publish.Producer, publish.RunId, task.id)
	}
	return nil
}

// mayBeEvicted reports whether publish may be a late copy of the first request of a producer that the task has evicted.
func mayBeEvicted(task *ownedTask, publish *proxypb.Publish) bool {
	if publish.FirstSequence > 1 || publish.RunId > task.writer.State().GetMaxEvictedRunID() {
		return false
	}
	last, _ := task.requests.publishes.findLastAccepted(publish.Producer)
	return last == nil
}

func newDeletedProducerError(name string) error {
	return errcode.New(errcode.ProducerMismatch, "producer %q was deleted during this run", name)
}

// getMaxStartIndex returns the start index of the newest producer or cursor to which the deletion c applies.
func getMaxStartIndex(task *ownedTask, c *call) uint64 {
	nextIndex := task.writer.GetNextIndex()
	return min(cmp.Or(c.request.MaxStartIndex, nextIndex), nextIndex)
}

// deleteProducers also ends the runs that have yet to publish to this task.
func deleteProducers(task *ownedTask, c *call, names []string) {
	record, reply := &steplogpb.Record{}, &proxypb.Reply{}
	queue, maxStartIndex, isDeleted := task.requests.publishes, getMaxStartIndex(task, c), map[string]bool{}
	var fences []*steplogpb.ProducerFence
	for _, name := range names {
		fence := &steplogpb.ProducerFence{Name: name, MaxDeletedRunId: maxStartIndex}
		if last, startIndex := queue.findLastAccepted(name); last != nil && cmp.Or(last.FirstRunId, startIndex) <= maxStartIndex {
			record.DeletedProducers, reply.Producers = append(record.DeletedProducers, name), append(reply.Producers, &steplogpb.Producer{Name: name})
			fence.MaxDeletedRunId, isDeleted[name] = task.writer.GetNextIndex(), true
		}
		fences = append(fences, fence)
	}
	record.ProducerFences = fences
	refusedCalls := queue.markDeleted(isDeleted)
	task.writer.Append(record)
	task.writer.AfterCommit(func() {
		c.complete(reply)
		for _, refused := range refusedCalls {
			if publish := refused.request.GetPublish(); publish != nil {
				refused.fail(newDeletedProducerError(publish.Producer))
			} else {
				refused.requestResend()
			}
		}
	})
}
