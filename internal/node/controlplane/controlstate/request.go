package controlstate

import (
	"bytes"
	"slices"
)

// Request is a list of operations that executes at most once.
type Request struct {
	// ID identifies the request across retries. A request with ID 0 is not deduplicated.
	ID uint64
	// IsSubmission distinguishes a user's request from the cluster's own.
	IsSubmission bool
	// Epoch, if not 0, is a ConfigEpoch that was read before the first attempt. Only that configuration or a later one
	// can have executed the request.
	Epoch      uint64
	Operations []Operation
}

// ErrRequestExpired is the result of each operation of a request whose Epoch the history no longer covers.
var ErrRequestExpired error = &failures[requestExpired]

// ListConflictKeys returns the keys of a command that consists of requests, sorted and without duplicates.
// Retries of one request conflict with each other, so all nodes agree on which of them executes.
func ListConflictKeys(requests ...Request) ConflictKeys {
	var keys ConflictKeys
	for _, request := range requests {
		keys.addWrite(hashRequest(request.ID))
		for _, operation := range request.Operations {
			operation.addKeys(&keys)
		}
	}
	return ConflictKeys{Reads: sortUnique(keys.Reads), Writes: sortUnique(keys.Writes)}
}

// Apply executes operations without deduplication. It returns the result of each, and that of TakeChange.
func (s *State) Apply(operations ...Operation) ([]error, Change) {
	return explainVerdicts(operations, s.applyOperations(operations)), s.TakeChange()
}

// Execute executes request, unless a request with its ID was executed before. If the history cannot tell, it
// records ErrRequestExpired.
func (s *State) Execute(request Request) {
	if s.HasExecuted(request.ID) {
		return
	}
	var verdicts verdictList
	if request.Epoch != 0 && request.Epoch <= s.submissions.evictedEpoch {
		verdicts = verdictList(bytes.Repeat([]verdict{requestExpired}, len(request.Operations)))
	} else {
		verdicts = s.applyOperations(request.Operations)
	}
	switch {
	case request.ID == 0:
	case request.IsSubmission:
		s.submissions.add(request.ID, verdicts)
	default:
		s.proposals.add(request.ID, verdicts)
	}
}

// HasExecuted reports whether the state remembers a request with this id.
func (s *State) HasExecuted(requestID uint64) bool {
	_, found := s.findVerdicts(requestID)
	return found
}

// FindResults returns the result of each operation in the first execution of request.
func (s *State) FindResults(request Request) (results []error, found bool) {
	verdicts, found := s.findVerdicts(request.ID)
	if !found {
		return nil, false
	}
	return explainVerdicts(request.Operations, verdicts), true
}

func (s *State) findVerdicts(requestID uint64) (verdictList, bool) {
	if verdicts, found := s.submissions.find(requestID); found {
		return verdicts, true
	}
	return s.proposals.find(requestID)
}

// verdictList holds one verdict per operation. Trailing successes are omitted, so it is usually empty.
type verdictList string

func (s *State) applyOperations(operations []Operation) verdictList {
	verdicts := make([]verdict, len(operations))
	for index, operation := range operations {
		verdicts[index] = operation.apply(s)
	}
	return verdictList(bytes.TrimRight(verdicts, "\x00"))
}

func explainVerdicts(operations []Operation, verdicts verdictList) []error {
	results := make([]error, len(operations))
	for index := range min(len(operations), len(verdicts)) {
		results[index] = explainVerdict(operations[index], verdicts[index])
	}
	return results
}

// RetainedRequestCount is the least number of later requests of its kind for which a request is deduplicated.
const RetainedRequestCount = 2048

// requestHistory holds the verdicts of recent requests, grouped by the configuration that executed them.
//
// Nodes disagree on the order of requests within a configuration, so evicting the oldest request would make them
// diverge. They agree on the set at each barrier, so the history evicts whole configurations, and only at a barrier.
type requestHistory struct {
	verdicts map[uint64]verdictList
	// closed holds the earlier configurations, oldest first.
	closed     []closedConfiguration
	currentIDs []uint64
	// evictedEpoch is the highest epoch of an evicted configuration.
	evictedEpoch uint64
}

// closedConfiguration holds the request ids of one configuration. epoch is 0 if it is not recorded.
type closedConfiguration struct {
	epoch uint64
	ids   []uint64
}

func (h *requestHistory) find(id uint64) (verdictList, bool) {
	verdicts, found := h.verdicts[id]
	return verdicts, found
}

func (h *requestHistory) add(id uint64, verdicts verdictList) {
	if h.verdicts == nil {
		h.verdicts = map[uint64]verdictList{}
	}
	h.verdicts[id] = verdicts
	h.currentIDs = append(h.currentIDs, id)
}

// requestEpochProtocolVersion introduced the epochs in the history of submissions, which earlier releases drop from a snapshot.
const requestEpochProtocolVersion = 3

// closeRequestHistories must precede the changes of configEpoch and protocolVersion at a barrier.
func (s *State) closeRequestHistories() {
	var epoch uint64
	if s.ProtocolVersion() >= requestEpochProtocolVersion {
		epoch = s.configEpoch
	}
	s.proposals.closeEpoch(0)
	s.submissions.closeEpoch(epoch)
}

func (h *requestHistory) closeEpoch(epoch uint64) {
	if len(h.currentIDs) == 0 {
		return
	}
	h.closed, h.currentIDs = append(h.closed, closedConfiguration{epoch, h.currentIDs}), nil
	for len(h.verdicts)-len(h.closed[0].ids) >= RetainedRequestCount {
		for _, id := range h.closed[0].ids {
			delete(h.verdicts, id)
		}
		h.evictedEpoch = max(h.evictedEpoch, h.closed[0].epoch)
		h.closed = slices.Delete(h.closed, 0, 1)
	}
}

// CountEpochRequests returns the number of requests that the current configuration has executed. Only a barrier
// frees their memory.
func (s *State) CountEpochRequests() int {
	return len(s.proposals.currentIDs) + len(s.submissions.currentIDs)
}
