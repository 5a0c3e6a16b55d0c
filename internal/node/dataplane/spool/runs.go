package spool

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/producerclaim"
)

// minRetainedRunCount is the least number of later producers for which a run is remembered.
const minRetainedRunCount = 1 << 16

// runTable keeps late requests from changing a spool. It is in memory only, because no request outlives the process.
type runTable struct {
	// current holds the run that has last read a position, by hashProducerPath. When it is full, it becomes previous.
	current, previous map[uint64]run
	hasForgottenRuns  bool
}

type run struct {
	id uint64
	// hasEnded means that the spool has evicted the producer, so a late copy of its first request would look like a new one's.
	hasEnded bool
}

// selectToken returns the id of the token to which the name of request's producer is bound once the spool has that.
func (s *Service) selectToken(request Request) (string, error) {
	boundID := ""
	if open := s.findOpenSpool(request.PipelineID, request.Stage); open != nil {
		boundID = open.producers[request.Producer].GetTokenId()
	}
	return producerclaim.SelectToken(s.control.State(), request.Producer, boundID, request.Claim)
}

// checkRequest refuses messages whose run another has overtaken with its read of the position, or may have ended. mayBeRetry
// means that the run is older than this process, whose predecessor may have uploaded the messages without an answer.
func (t *runTable) checkRequest(request Request, hasProducer bool) (mayBeRetry bool, _ error) {
	key, hasMessages := hashProducerPath(request.Pipeline, request.Stage, request.Producer), len(request.Messages) > 0
	last, found := t.findRun(key)
	mayHaveEnded := !hasProducer && !request.IsAnonymous && (last.hasEnded && (request.RunID == 0 || request.RunID == last.id) || !found && t.hasForgottenRuns)
	switch {
	case mayHaveEnded && hasMessages && request.RunID == 0:
		return false, errcode.New(errcode.InvalidArgument, "run_id is required, because the request may be a late copy from a finished producer %q", request.Producer)
	case mayHaveEnded && hasMessages && found:
		return false, errcode.New(errcode.Conflict, "run_id %d of producer %q has finished", request.RunID, request.Producer)
	case request.RunID == 0 || mayHaveEnded && found:
		return false, nil
	case hasMessages && (mayHaveEnded || found && last.id != request.RunID):
		return false, errcode.New(errcode.Conflict, "run_id %d is not the last that has read the position of producer %q", request.RunID, request.Producer)
	case !found && !mayHaveEnded && request.FirstSequence == 0: // The client only reads a count, and may still retry its messages.
		return false, nil
	}
	t.setRun(key, run{id: request.RunID})
	return !found, nil
}

func (t *runTable) findRun(key uint64) (last run, found bool) {
	if last, found = t.current[key]; !found {
		last, found = t.previous[key]
	}
	return last, found
}

func (t *runTable) setRun(key uint64, last run) {
	if t.current == nil || len(t.current) >= minRetainedRunCount {
		t.hasForgottenRuns = len(t.previous) > 0
		t.previous, t.current = t.current, map[uint64]run{}
	}
	t.current[key] = last
}

func (t *runTable) endRun(key uint64) {
	last, _ := t.findRun(key)
	t.setRun(key, run{id: last.id, hasEnded: true})
}
