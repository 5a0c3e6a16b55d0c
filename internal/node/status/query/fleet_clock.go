package query

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/status/query/querypb"
)

const (
	// With the node's own clock, the median of clockSampleCount others tolerates two wrong ones.
	clockSampleCount = 4
	clockInterval    = time.Minute
)

// FleetClock follows the calendar time of most nodes. It sends requests only while it is read.
type FleetClock struct {
	service    *Service
	listVoters func() []ident.Member
	// origin is the calendar time at the monotonic time 0. It is zero until the first requests have ended.
	origin      time.Time
	nextTime    time.Duration
	isMeasuring bool
}

// NewFleetClock returns a clock that compares this node with some of listVoters.
func (s *Service) NewFleetClock(listVoters func() []ident.Member) *FleetClock {
	return &FleetClock{service: s, listVoters: listVoters}
}

// ReadTime returns this node's own calendar time until it has asked others.
func (c *FleetClock) ReadTime() (fleetTime time.Time, isConfirmed bool) {
	env := c.service.env
	if !c.isMeasuring && env.Clock.Now() >= c.nextTime {
		c.startMeasurement()
	}
	if c.origin.IsZero() {
		return env.Clock.WallTime(), false
	}
	return c.origin.Add(env.Clock.Now()), true
}

func (c *FleetClock) startMeasurement() {
	env := c.service.env
	var names []string
	for _, voter := range c.listVoters() {
		if voter.Name != env.Self.Name && (c.service.IsUp == nil || c.service.IsUp(voter.Name)) {
			names = append(names, voter.Name)
		}
	}
	env.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	c.isMeasuring = true
	c.service.CollectReports(names[:min(len(names), clockSampleCount)], &querypb.Request{WithTime: true}, func(reports map[string]*querypb.Report) {
		samples := []int64{env.Clock.WallTime().UnixNano()}
		for _, report := range reports { // The wait for the others makes each sample too early, which only delays windows.
			samples = append(samples, report.GetUnixNanoseconds())
		}
		slices.Sort(samples)
		c.isMeasuring, c.nextTime = false, env.Clock.Now()+clockInterval
		if len(samples) <= clockSampleCount/2 {
			c.nextTime = env.Clock.Now() + clockInterval/10
		}
		// Of two clocks, the earlier one can only delay windows. This node's own has no witness.
		if len(samples) > clockSampleCount/2 || c.origin.IsZero() && (len(samples) > 1 || len(names) == 0) {
			c.origin = time.Unix(0, samples[(len(samples)-1)/2]).Add(-env.Clock.Now())
		} else if c.origin.IsZero() {
			c.nextTime = env.Clock.Now() + time.Second
		}
	})
}
