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
	Operations   []Operation
}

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

// Execute executes request, unless a request with its ID was executed before.
func (s *State) Execute(request Request) {
	if s.HasExecuted(request.ID) {
		return
	}
	verdicts := s.applyOperations(request.Operations)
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
	// closedIDs holds the request ids of earlier configurations, oldest first.
	closedIDs  [][]uint64
	currentIDs []uint64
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

func (h *requestHistory) closeEpoch() {
	if len(h.currentIDs) == 0 {
		return
	}
	h.closedIDs, h.currentIDs = append(h.closedIDs, h.currentIDs), nil
	for len(h.verdicts)-len(h.closedIDs[0]) >= RetainedRequestCount {
		for _, id := range h.closedIDs[0] {
			delete(h.verdicts, id)
		}
		h.closedIDs = slices.Delete(h.closedIDs, 0, 1)
	}
}

// CountEpochRequests returns the number of requests that the current configuration has executed. Only a barrier
// frees their memory.
func (s *State) CountEpochRequests() int {
	return len(s.proposals.currentIDs) + len(s.submissions.currentIDs)
}
