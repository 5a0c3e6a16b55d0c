package client

import (
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/base/backoff"
)

const (
	// maxLearnedAddresses keeps a client's memory independent of the cluster size.
	maxLearnedAddresses = 32
	discoveryCount      = 16
	discoveryInterval   = 30 * time.Second

	maxFadeTime = 300 * time.Millisecond
	// minSilenceTimeout outlasts a keepalive interval followed by a radio fade of maxFadeTime.
	minSilenceTimeout = 600 * time.Millisecond
	maxSilenceTimeout = 3 * time.Second

	minExclusion = time.Second
	maxExclusion = 30 * time.Second
)

// endpoint is what a client knows about one node.
type endpoint struct {
	address   string
	lastHeard sharedTime
	// isConfigured exempts the endpoint from eviction, because it may have the only fixed address.
	isConfigured bool

	// Streams ignore routes to the node until excludedUntil. The mutex of the endpointSet guards the fields below.
	exclusion     time.Duration
	excludedUntil time.Time
	// silenceTime is when the node last missed a silence timeout, and spuriousSilenceTime the last such time that a
	// response followed.
	silenceTime, spuriousSilenceTime time.Time
}

// endpointSet is a bounded list of nodes in order of preference. Failed nodes move to its end, where learned ones are evicted.
type endpointSet struct {
	mutex         sync.Mutex
	endpoints     []*endpoint
	capacity      int
	lastDiscovery time.Time
	responseTimes []time.Duration
}

func newEndpointSet(addresses []string) *endpointSet {
	set := &endpointSet{capacity: len(addresses) + maxLearnedAddresses}
	for _, address := range addresses {
		if set.findIndex(address) < 0 {
			set.endpoints = append(set.endpoints, &endpoint{address: address, isConfigured: true})
		}
	}
	return set
}

func (s *endpointSet) findIndex(address string) int {
	return slices.IndexFunc(s.endpoints, func(e *endpoint) bool { return e.address == address })
}

// getEndpoint returns the endpoint of address. A new one ranks second: recent information is the most likely to hold.
func (s *endpointSet) getEndpoint(address string) *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.findIndex(address); index >= 0 {
		return s.endpoints[index]
	}
	added := &endpoint{address: address}
	for index := len(s.endpoints) - 1; len(s.endpoints) >= s.capacity; index-- {
		if !s.endpoints[index].isConfigured {
			s.endpoints = slices.Delete(s.endpoints, index, index+1)
		}
	}
	s.endpoints = slices.Insert(s.endpoints, 1, added)
	return added
}

func (s *endpointSet) addAddresses(addresses []string) {
	for _, address := range addresses {
		if address != "" {
			s.getEndpoint(address)
		}
	}
}

func (s *endpointSet) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addresses := make([]string, len(s.endpoints))
	for index, e := range s.endpoints {
		addresses[index] = e.address
	}
	return addresses
}

// listConfiguredAddresses returns those that are not excluded, in order of preference. A configured node may be reachable
// over another link than the learned ones.
func (s *endpointSet) listConfiguredAddresses() (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.endpoints {
		if e.isConfigured && !time.Now().Before(e.excludedUntil) {
			addresses = append(addresses, e.address)
		}
	}
	return addresses
}

// promoteConfiguredAddress ranks the first of listConfiguredAddresses other than currentAddress at least second, if there is one.
func (s *endpointSet) promoteConfiguredAddress(currentAddress string) (found bool) {
	for _, address := range s.listConfiguredAddresses() {
		if address != currentAddress {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.moveAddress(address, min(1, s.findIndex(address)))
			return true
		}
	}
	return false
}

// preferAddress makes address the first choice for calls. Staying with one node lets a client read its own writes.
func (s *endpointSet) preferAddress(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.moveAddress(address, 0)
}

func (s *endpointSet) moveAddress(address string, newIndex int) {
	if index := s.findIndex(address); index >= 0 {
		moved := s.endpoints[index]
		s.endpoints = slices.Insert(slices.Delete(s.endpoints, index, index+1), newIndex, moved)
	}
}

// recordFailure excludes e for a time that doubles with each consecutive failure.
func (s *endpointSet) recordFailure(e *endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.moveAddress(e.address, len(s.endpoints)-1)
	if now := time.Now(); now.After(e.excludedUntil) {
		e.exclusion = backoff.DoubleDelay(e.exclusion, minExclusion, maxExclusion)
		e.excludedUntil = now.Add(e.exclusion)
	}
}

// recordSilence records that e has missed a silence timeout. It reports whether a recent one proved spurious.
func (s *endpointSet) recordSilence(e *endpoint) (isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e.lastHeard.getTime().After(e.silenceTime) {
		e.spuriousSilenceTime = e.silenceTime
	}
	e.silenceTime = time.Now()
	return time.Since(e.spuriousSilenceTime) < maxExclusion
}

// recordResponse records the time that e took for a request that needs no work, including any handshake.
func (s *endpointSet) recordResponse(e *endpoint, responseTime time.Duration) {
	const sampleCount = 3
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.exclusion, e.excludedUntil = 0, time.Time{}
	s.responseTimes = append(s.responseTimes[max(0, len(s.responseTimes)-sampleCount+1):], responseTime)
}

func (s *endpointSet) isExcluded(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndex(address)
	return index >= 0 && time.Now().Before(s.endpoints[index].excludedUntil)
}

// getResponseTime returns the least of the recent response times, or 0 if there is none. Samples are rare, and one that
// met a fade must not count for minutes.
func (s *endpointSet) getResponseTime() (responseTime time.Duration, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.responseTimes) == 0 {
		return 0, false
	}
	return slices.Min(s.responseTimes), true
}

// getSilenceTimeout returns how long a live node can be silent.
func (s *endpointSet) getSilenceTimeout() time.Duration {
	responseTime, isKnown := s.getResponseTime()
	if !isKnown {
		return maxSilenceTimeout
	}
	return min(minSilenceTimeout+2*responseTime, maxSilenceTimeout)
}

// getDiscoveryCount returns how many addresses the next Discover request should ask for.
func (s *endpointSet) getDiscoveryCount() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastDiscovery) < discoveryInterval {
		return 0
	}
	return discoveryCount
}

func (s *endpointSet) recordDiscovery() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastDiscovery = time.Now()
}

// sharedTime is a time that is safe for concurrent use.
type sharedTime struct {
	mutex sync.Mutex
	value time.Time
}

func (t *sharedTime) setNow() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.value = time.Now()
}

func (t *sharedTime) getElapsed() time.Duration { return time.Since(t.getTime()) }

func (t *sharedTime) getTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.value
}
