package stepper

import (
	"cmp"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/node/dataplane/window"
)

const (
	// minReportAge is the least age up to which the report of an empty spool is accepted.
	minReportAge = 2 * time.Second
	// timerProducer stands for the timers of a source. It is no valid name of a producer.
	timerProducer = "(timers)"
)

// encodeProducers returns the table of producers if the log's copy is old, and otherwise nil.
func (w *Watermarks) encodeProducers() *steplogpb.Watermarks {
	if w.producers == nil || w.checkTime < w.storeTime+min(w.limits.IdleTimeout, time.Minute) {
		return nil
	}
	encoded, hadProducers := w.producers.EncodeAll(), w.hasStoredProducers
	if w.storeTime, w.hasStoredProducers = w.checkTime, len(encoded.Inputs) > 0; !hadProducers && !w.hasStoredProducers {
		return nil
	}
	if w.upstreams != nil {
		_, upstreams := divideInputs(w.Appender.State().GetWatermarks())
		encoded.Inputs = append(encoded.Inputs, upstreams...)
	}
	return encoded
}

// observeMovedState precedes the append of its step. Timers that move to a rescaled source hold the watermark from then on.
func (w *Watermarks) observeMovedState(pending *Step, state *steplogpb.MovedState) {
	if w.producers == nil || len(state.Timers) == 0 || !w.isNeeded() {
		return
	}
	if arrival := w.producers.AwaitProducer(timerProducer); arrival != nil {
		pending.Logged.Watermarks, w.hasStoredProducers = &steplogpb.Watermarks{Inputs: []*steplogpb.WatermarkInput{arrival}}, true
	}
}

// observeSteps precedes the append of batch. The code of a source may set the event times, so it reads those of the outputs.
func (w *Watermarks) observeSteps(batch []*Step) {
	if w.producers == nil || len(batch) == 0 || !w.isNeeded() {
		return
	}
	fleetTime, _ := w.readFleetTime()
	var arrivals []*steplogpb.WatermarkInput
	observe := func(producer string, eventTime int64) {
		if eventTime > watermark.GetLatestPlausible(fleetTime) {
			eventTime = watermark.None
		}
		if arrival := w.producers.ObserveMessage(producer, eventTime); arrival != nil {
			arrivals = append(arrivals, arrival)
		}
	}
	stage := w.Env.GetStage()
	for _, pending := range batch {
		switch published := pending.Logged.GetPublished(); {
		case stage.Node != "" && published != nil:
			observe(cmp.Or(pending.Message.Stage, "spool"), readEventTime(pending.metadata))
		case spec.IsPerNode(stage) && published != nil:
			observe(published.Producer.Name, readEventTime(pending.metadata))
		case published != nil:
			observe(published.Producer.Name, findEarliestOutput(pending))
		case pending.Logged.GetTimer() != nil && w.closer == nil: // The code reads another system.
			observe(timerProducer, findEarliestOutput(pending))
		case stage.Source.GetMqtt() != nil:
			for _, output := range pending.Logged.Outputs { // No topic may pass for a spool.
				observe(strings.TrimPrefix(string(output.Key), ident.SpoolProducerPrefix), readEventTime(output.Metadata))
			}
		}
		if len(arrivals) > 0 && !pending.isMerged {
			pending.Logged.Watermarks, arrivals, w.hasChanged, w.hasStoredProducers = &steplogpb.Watermarks{Inputs: arrivals}, nil, true, true
		}
	}
}

func readEventTime(encoded []byte) int64 {
	if eventTime, found := metadata.ReadEventTime(encoded); found {
		return eventTime
	}
	return watermark.None
}

// findEarliestOutput returns the lowest event time of the outputs of pending, or that of its input if none has one.
func findEarliestOutput(pending *Step) int64 {
	earliest := int64(window.Never)
	for _, output := range pending.Logged.Outputs {
		if eventTime, found := metadata.ReadEventTime(output.Metadata); found {
			earliest = min(earliest, eventTime)
		}
	}
	if earliest == window.Never {
		return readEventTime(pending.metadata)
	}
	return earliest
}

// Execute answers c, and reports false if it is no report of an empty spool.
func (w *Watermarks) Execute(c *request.Call) bool {
	report := c.Request.GetEmptySpool()
	if report == nil {
		return false
	}
	fleetTime, isConfirmed := w.readFleetTime()
	if w.producers == nil || !w.isNeeded() || !isConfirmed {
		c.Complete(&proxypb.Reply{})
		return true
	}
	if arrival := w.producers.AwaitProducer(report.Producer); arrival != nil {
		w.Appender.Append(&steplogpb.Record{Step: &steplogpb.Step{Watermarks: &steplogpb.Watermarks{Inputs: []*steplogpb.WatermarkInput{arrival}}}})
		w.hasStoredProducers = true
	}
	maxAge := max(minReportAge, 2*w.Env.Network.TimeScale().FailureTimeout())
	if since := report.SinceUnixNanoseconds; since != 0 && since >= fleetTime-int64(maxAge) {
		w.producers.ObserveEmptySpool(report.Producer, min(since, fleetTime), report.HeldUnixNanoseconds)
	}
	c.Complete(&proxypb.Reply{FleetUnixNanoseconds: fleetTime})
	return true
}
