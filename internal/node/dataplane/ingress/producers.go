package ingress

import (
	"cmp"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/producerclaim"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// MaxProducers bounds the active producers of one task. Each adds its name and about 25 bytes to every checkpoint.
	// A new one is refused, because an eviction would let the retries of an old one be stored twice.
	MaxProducers = 10_000
	// producerPageSize bounds a reply to about 160 KiB.
	producerPageSize = 1000
)

func (p *ProducerTable) isProducerLimitReached() bool {
	state := p.Appender.State()
	count := state.CountActiveProducers()
	if count+len(p.newest) < MaxProducers {
		return false
	}
	for name := range p.newest {
		if state.Producer(name) == nil {
			count++
		}
	}
	return count >= MaxProducers
}

func (p *ProducerTable) newProducerLimitError(producer string) error {
	return errcode.New(errcode.Conflict, "producer %q is new, and partition %d of stage %q has reached the limit of %d producers; "+
		"reuse a name, or remove finished ones with `furrow producer list` and `furrow producer delete`",
		producer, p.Env.ID.Partition(), p.Env.GetStage().Name, MaxProducers)
}

func (p *ProducerTable) listProducers(c *request.Call, afterName string) {
	reply := &proxypb.Reply{Producers: p.Appender.State().ListActiveProducers(afterName, producerPageSize)}
	p.Appender.ConfirmOwnership(func() { c.Complete(reply) })
}

// getProducer ends the runs below the request's MinRunId, and reports the position that their accepted messages yield.
func (p *ProducerTable) getProducer(c *request.Call, name string) {
	// The call appends records, which no quota limits. Deletions, which use the name "", and spools free space.
	if name != "" && !strings.HasPrefix(name, ident.SpoolProducerPrefix) {
		if err := p.CheckSpace(name); err != nil {
			c.Fail(err)
			return
		}
	}
	if _, err := p.bindToken(c, name); err != nil {
		c.FailIfOwner(err)
		return
	}
	minRunID := min(c.Request.MinRunId, p.Appender.GetNextIndex())
	if minRunID > p.Appender.State().GetProducerFence(name).GetMinRunId() {
		p.Appender.Append(&steplogpb.Record{ProducerFences: []*steplogpb.ProducerFence{{Name: name, MinRunId: minRunID}}})
	}
	p.reportAcceptedPosition(c, name)
}

// claimProducer commits nothing if the claim leaves the binding unchanged.
func (p *ProducerTable) claimProducer(c *request.Call, name string) {
	switch isAppended, err := p.bindToken(c, name); {
	case err != nil:
		c.FailIfOwner(err)
	case isAppended:
		c.CompleteAfterCommit()
	default:
		c.Complete(&proxypb.Reply{})
	}
}

// bindToken applies the claim of c, if it has one.
func (p *ProducerTable) bindToken(c *request.Call, name string) (isAppended bool, _ error) {
	boundID := p.Appender.State().GetProducerToken(name)
	tokenID, err := producerclaim.SelectToken(p.Env.Control.State(), name, boundID, c.Request.Claim)
	if err != nil || tokenID == boundID {
		return false, err
	}
	if err := p.CheckSpace(name); err != nil {
		return false, err
	}
	p.Appender.Append(&steplogpb.Record{ProducerToken: &steplogpb.ProducerToken{Name: name, TokenId: tokenID}})
	return true, nil
}

// checkProducerFence returns an error if the run of publish has been ended.
func (p *ProducerTable) checkProducerFence(publish *proxypb.Publish) error {
	switch fence := p.Appender.State().GetProducerFence(publish.Producer); {
	case publish.RunId == 0 && p.Appender.State().HasEvictedProducers() && p.mayBeEvicted(publish) &&
		!strings.HasPrefix(publish.Producer, ident.SpoolProducerPrefix):
		return errcode.New(errcode.InvalidArgument, "run_id is required, because task %s has evicted finished producers, and the first message of "+
			"producer %q may be a late copy; pass a run id from GetProducer", p.Env.ID, publish.Producer)
	case publish.RunId == 0:
	case publish.RunId <= fence.GetMaxDeletedRunId():
		return newDeletedProducerError(publish.Producer)
	case publish.RunId < fence.GetMinRunId():
		return errcode.New(errcode.ProducerMismatch, "producer %q sent run id %d to task %s, and a later run has started with id %d",
			publish.Producer, publish.RunId, p.Env.ID, fence.GetMinRunId())
	case p.mayBeEvicted(publish): // Only a producer that has not finished repeats the request with a new id.
		return errcode.New(errcode.ProducerMismatch, "producer %q sent run id %d to task %s, which has since evicted finished producers; "+
			"repeat the request with a run id from GetProducer", publish.Producer, publish.RunId, p.Env.ID)
	}
	return nil
}

// mayBeEvicted reports whether publish may be a late copy of the first request of a producer that the task has evicted.
func (p *ProducerTable) mayBeEvicted(publish *proxypb.Publish) bool {
	if publish.FirstSequence > 1 || publish.RunId > p.Appender.State().GetMaxEvictedRunID() {
		return false
	}
	last, _ := p.findLastAccepted(publish.Producer)
	return last == nil
}

func newDeletedProducerError(name string) error {
	return errcode.New(errcode.ProducerMismatch, "producer %q was deleted during this run", name)
}

// deleteProducers also ends the runs that have yet to publish to this task.
func (p *ProducerTable) deleteProducers(c *request.Call, names []string) {
	record, reply := &steplogpb.Record{}, &proxypb.Reply{}
	maxStartIndex, isDeleted := c.GetMaxStartIndex(), map[string]bool{}
	var fences []*steplogpb.ProducerFence
	for _, name := range names {
		fence := &steplogpb.ProducerFence{Name: name, MaxDeletedRunId: maxStartIndex}
		if last, startIndex := p.findLastAccepted(name); last != nil && cmp.Or(last.FirstRunId, startIndex) <= maxStartIndex {
			record.DeletedProducers, reply.Producers = append(record.DeletedProducers, name), append(reply.Producers, &steplogpb.Producer{Name: name})
			fence.MaxDeletedRunId, isDeleted[name] = p.Appender.GetNextIndex(), true
		}
		fences = append(fences, fence)
	}
	record.ProducerFences = fences
	refusedCalls := p.markDeleted(isDeleted)
	p.Appender.Append(record)
	p.Appender.AfterCommit(func() {
		c.Complete(reply)
		for _, refused := range refusedCalls {
			if publish := refused.Request.GetPublish(); publish != nil {
				refused.Fail(newDeletedProducerError(publish.Producer))
			} else {
				refused.RequestResend()
			}
		}
	})
}
