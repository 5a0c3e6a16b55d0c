package ingress

import (
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

type queuedMessage struct {
	published *steplogpb.Published
	// startIndex is the StartIndex of the producer's first message.
	startIndex uint64
	// calls are complete when this message has committed.
	calls []*request.Call
}

// findLastAccepted returns the last queued or logged message of producer, or nil, and the StartIndex of its first.
func (p *ProducerTable) findLastAccepted(producer string) (last *steplogpb.Producer, startIndex uint64) {
	if queued := p.newest[producer]; queued != nil {
		return queued.published.Producer, queued.startIndex
	}
	state := p.Appender.State()
	return state.Producer(producer), state.GetProducerStartIndex(producer)
}

// markDeleted keeps the queued messages of the named producers from storing a position. It returns the calls that
// waited for them, which the caller must answer.
func (p *ProducerTable) markDeleted(isDeleted map[string]bool) (calls []*request.Call) {
	for _, queued := range p.messages {
		if producer := queued.published.Producer; isDeleted[producer.Name] {
			producer.IsDeleted = true
			calls, queued.calls = append(calls, queued.calls...), nil
			delete(p.newest, producer.Name)
		}
	}
	return calls
}

// forgetQueued keeps the queued messages of a finished producer from leaving it active.
func (p *ProducerTable) forgetQueued(producer string) {
	if newest := p.newest[producer]; newest != nil {
		newest.published.Producer.IsForgotten = true
	}
}

// TakeMessage returns the next message for the instance, or nil. The message stays queued until MarkLogged.
func (p *ProducerTable) TakeMessage() *steplogpb.Published {
	if p.takenCount == len(p.messages) {
		return nil
	}
	p.takenCount++
	return p.messages[p.takenCount-1].published
}

// HasPendingMessage reports whether a message of producer is queued.
func (p *ProducerTable) HasPendingMessage(producer string) bool { return p.newest[producer] != nil }

// HasSpooledMessage reports whether a spool waits for the queued messages.
func (p *ProducerTable) HasSpooledMessage() bool {
	for producer := range p.newest {
		if strings.HasPrefix(producer, ident.SpoolProducerPrefix) {
			return true
		}
	}
	return false
}

// Rewind returns the messages that a failed instance had taken.
func (p *ProducerTable) Rewind() { p.takenCount = 0 }

// End refuses the queued messages and all later ones with err. None of them is part of a running batch.
func (p *ProducerTable) End(err error) {
	for _, queued := range p.messages {
		for _, c := range queued.calls {
			c.FailIfOwner(err)
		}
	}
	p.messages, p.takenCount, p.newest, p.endError = nil, 0, map[string]*queuedMessage{}, err
	p.queuedStagedBytes = 0
}

// MarkLogged removes the oldest message, whose step is the last record of the log.
func (p *ProducerTable) MarkLogged() {
	oldest := p.messages[0]
	p.messages[0] = nil
	p.messages = p.messages[1:]
	p.takenCount--
	if oldest.published.Producer.StagedHash != 0 {
		p.queuedStagedBytes -= len(oldest.published.Payload)
	}
	producer := oldest.published.Producer.Name
	if p.newest[producer] == oldest {
		delete(p.newest, producer)
	}
	for _, c := range oldest.calls {
		p.reportLoggedPosition(c, producer)
	}
}

// CountQueued returns the number of accepted messages that are not logged yet.
func (p *ProducerTable) CountQueued() int { return len(p.messages) }
