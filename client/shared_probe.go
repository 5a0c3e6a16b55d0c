package client

import (
	"context"
	"sync"
	"time"
)

// maxSharedProbeAge is well below the time that a node needs to report the loss of its quorum.
const maxSharedProbeAge = 400 * time.Millisecond

// sharedProbe saves concurrent mutations the round trip of a probe each. A mutation that runs alone always probes.
type sharedProbe struct {
	mutex         sync.Mutex
	mutationCount int
	result        probeResult
	// expiryTime is zero without a usable result.
	expiryTime time.Time
}

// addMutations counts the mutations in progress.
func (s *sharedProbe) addMutations(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mutationCount += count; s.mutationCount == 0 {
		s.expiryTime = time.Time{}
	}
}

// selectMutationNode is probeNodes, unless isFirstAttempt is set and a concurrent mutation has just found a connected node.
func (c *Client) selectMutationNode(ctx context.Context, isFirstAttempt bool) probeResult {
	s := &c.sharedProbe
	s.mutex.Lock()
	result, isUsable := s.result, isFirstAttempt && time.Now().Before(s.expiryTime)
	s.mutex.Unlock()
	if isUsable {
		return result
	}
	result = c.probeNodes(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.result, s.expiryTime = result, (time.Time{}); result.isConnected {
		s.expiryTime = time.Now().Add(maxSharedProbeAge)
	}
	return result
}
