package coordinator

import (
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// A pipeline that a quorum loss does not affect may deliver nothing for at most minMaxStall or maxStallRoundTrips
// round trips, whichever is longer.
const (
	minMaxStall        = 5 * time.Second
	maxStallRoundTrips = 125
)

// Overdue messages count as lost or stuck after minStuckTimeout without any arrival, plus stuckTransferCount times the
// time that the largest message needs on a node's link. It crosses several shared links, and again after each failover.
const (
	minStuckTimeout    = 30 * time.Second
	stuckTransferCount = 24
)

// evaluation feeds the ordered history to the checker and to the measurements.
type evaluation struct {
	*session
	clients *clientControl
	checker *checker.Checker
	meter   *measure.Meter
	// position is the time up to which the history has been evaluated.
	position time.Duration
	// deliveryEnd is the end of the measured period. The checker goes on until checkEnd, while overdue messages arrive.
	deliveryEnd, checkEnd time.Duration
	hasDeadlinePassed     bool
	// lastArrival is the time of the latest acknowledgement or result.
	lastArrival                 time.Duration
	measuredEdgeBytes           int64
	warmupEdgeBytes             int64
	publishedCount, resultCount int
	maxMessageBytes             int
}

func newEvaluation(s *session, clients *clientControl) *evaluation {
	roundTripTime := s.scenario.ComputeTypicalRTT()
	publishProbe := func(id checker.EndpointID) { clients.publishProbes([]checker.EndpointID{id}, s.now()) }
	e := &evaluation{
		session: s, clients: clients, deliveryEnd: never, checkEnd: never,
		checker: checker.New(s.plan.Topology, max(minMaxStall, maxStallRoundTrips*roundTripTime)),
	}
	e.meter = measure.NewMeter(s.plan, roundTripTime, publishProbe, func(event *checker.DataDestroyed) {
		e.checker.Observe(checker.Record{Time: e.position, Event: event})
	})
	return e
}

// advance evaluates the records whose order is final.
func (e *evaluation) advance() {
	knownCount := len(e.checker.Violations())
	var records []checker.Record
	records, e.position = e.merger.Release()
	for _, record := range records {
		e.checkDeadline(record.Time)
		if record.Time <= e.checkEnd || isClosingEvent(record.Event) {
			e.observe(record)
		}
	}
	e.checkDeadline(e.position)
	for _, violation := range e.checker.Violations()[knownCount:] {
		e.printProgress("violation of %s: %s", violation.Promise, violation.Detail)
	}
}

func (e *evaluation) checkDeadline(now time.Duration) {
	if now > e.deliveryEnd && !e.hasDeadlinePassed {
		e.hasDeadlinePassed = true
		e.checker.Observe(checker.Record{Time: e.deliveryEnd, Event: &checker.DeadlinePassed{}})
	}
}

// isClosingEvent reports whether event still counts after the end of delivery.
func isClosingEvent(event any) bool {
	switch event.(type) {
	case *history.Usage, *checker.DiskUsed, *checker.Exited, *checker.Submitted, *checker.Listed, *checker.ProducerStopped,
		*checker.TaskStopped, *checker.ControlStalled:
		return true
	}
	return false
}

func (e *evaluation) observe(record checker.Record) {
	e.checker.Observe(record)
	if !e.hasDeadlinePassed {
		e.measuredEdgeBytes = e.checker.Coverage().EdgeBytes - e.warmupEdgeBytes
	}
	if !e.hasDeadlinePassed || isClosingEvent(record.Event) {
		e.meter.Observe(checker.Record{Time: min(record.Time, e.deliveryEnd), Node: record.Node, Event: record.Event})
	}
	e.recordMessageSizes(record.Event)
	switch event := record.Event.(type) {
	case *measure.MeasurementStarted:
		e.warmupEdgeBytes = e.checker.Coverage().EdgeBytes
	case *checker.Published:
		if e.publishedCount++; event.Message.IsProbe {
			e.clients.pendingProbeCount--
		}
	case *checker.Acknowledged:
		e.lastArrival = record.Time
	case *checker.Delivered:
		e.resultCount, e.lastArrival = e.resultCount+1, record.Time
	}
}

func (e *evaluation) recordMessageSizes(event any) {
	switch event := event.(type) {
	case *checker.Published:
		e.maxMessageBytes = max(e.maxMessageBytes, event.Message.Size)
	case *checker.Stepped:
		for _, output := range event.Outputs {
			e.maxMessageBytes = max(e.maxMessageBytes, output.Size)
		}
	}
}

func (e *evaluation) computeStuckTimeout() time.Duration {
	bandwidth := e.scenario.Network.NodeBandwidth
	if bandwidth == nil || *bandwidth == 0 {
		return minStuckTimeout
	}
	transferSeconds := 8 * float64(e.maxMessageBytes) / float64(*bandwidth)
	return minStuckTimeout + time.Duration(stuckTransferCount*transferSeconds*float64(time.Second))
}

func (e *evaluation) isComplete() bool {
	return e.clients.pendingProbeCount == 0 && !e.meter.HasOpenSamples() && e.checker.IsComplete()
}

// finish writes the violations and the figures. If isCutShort, messages in flight do not count as lost.
func (e *evaluation) finish(result *report.Report, isCutShort bool) {
	finishChecks := e.checker.Finish
	if isCutShort {
		finishChecks = e.checker.Abort
	}
	result.Violations = append([]checker.Violation{}, finishChecks()...)
	result.OverdueMessages = e.checker.CountOverdue()
	result.Checked, result.BeyondPromises = e.checker.Coverage(), e.checker.ListExcesses()
	result.Radio.Payload = e.measuredEdgeBytes
	e.meter.Finish(result)
	measure.CompleteTimeBreakdown(result, e.scenario)
}
