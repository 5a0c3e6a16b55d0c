package runner

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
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

// isProducerLimitReached is false while producers cannot be deleted.
func (q *publishQueue) isProducerLimitReached() bool {
	state := q.task.writer.State()
	count := state.CountActiveProducers()
	if count+len(q.newest) < MaxProducers || q.task.control.State().ProtocolVersion() == controlstate.FirstProtocolVersion {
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
	task.writer.ConfirmOwnership(func() { c.complete(reply) })
}

// deleteProducers has no lasting effect on a producer with queued messages, whose steps store its position again.
func deleteProducers(task *ownedTask, c *call, names []string) {
	record, reply := &steplogpb.Record{}, &proxypb.Reply{}
	for _, name := range names {
		if task.writer.State().Producer(name) != nil {
			record.DeletedProducers, reply.Producers = append(record.DeletedProducers, name), append(reply.Producers, &steplogpb.Producer{Name: name})
		}
	}
	task.writer.Append(record)
	task.writer.AfterCommit(func() { c.complete(reply) })
}
