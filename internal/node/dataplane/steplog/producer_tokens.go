package steplog

import (
	"maps"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Beyond maxProducerTokens, the names without a position lose their binding. It exceeds the limit of positions.
const maxProducerTokens = 16_384

// applyTokens applies the binding of record, and ends those of the producers that it deletes.
func (t *producerTable) applyTokens(record *steplogpb.Record) {
	for _, fence := range record.ProducerFences {
		if fence.MaxDeletedRunId != 0 {
			delete(t.tokens, fence.Name)
		}
	}
	if record.ProducerToken == nil {
		return
	}
	if len(t.tokens) >= maxProducerTokens {
		maps.DeleteFunc(t.tokens, func(name string, _ *steplogpb.ProducerToken) bool { return t.entries[name].last == nil })
	}
	t.tokens[record.ProducerToken.Name] = record.ProducerToken
}

// GetProducerToken returns the id of the API token to which the named producer is bound, or "".
func (s *State) GetProducerToken(name string) string { return s.producers.tokens[name].GetTokenId() }
