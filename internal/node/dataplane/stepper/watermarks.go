package stepper

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/node/dataplane/window"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Watermarks connects package watermark to one task. It does nothing unless the task is, or leads to, a window or a join.
type Watermarks struct {
	*Config
	// A source has producers, and any other task upstreams. A rescaled source has both: its only producer is its timers.
	// closer is nil unless the task is a window or a join.
	producers *watermark.Producers
	upstreams *watermark.Upstreams
	closer    *watermark.Closer
	// schedule is that of the running windowOperator, once it is complete.
	schedule *window.Schedule

	// limits and readers derive from pipeline.
	pipeline *controlstate.Pipeline
	limits   watermark.Limits
	readers  []int

	// emitted was sent at emitTime, by emittedVersion of the layout.
	emitted        watermark.Watermark
	emittedVersion uint64
	hasChanged     bool
	// These are monotonic. The task has accepted messages from listenTime to checkTime.
	emitTime, listenTime, checkTime, storeTime time.Duration
	hasStoredProducers                         bool
	// blockedCheckTime is that of the last advanceWhileBlocked.
	blockedCheckTime time.Duration
}

func newWatermarks(config *Config) *Watermarks {
	stage, logged, now := config.Env.GetStage(), config.Appender.State().GetWatermarks(), config.Env.Clock.Now()
	w := &Watermarks{Config: config, listenTime: now, checkTime: now, storeTime: now, hasStoredProducers: len(logged.GetInputs()) > 0}
	if spec.IsPerNode(stage) || len(stage.Inputs) == 0 && (!spec.IsRetired(stage) || spec.IsEntry(stage)) {
		w.producers = watermark.NewProducers(logged.GetInputs())
	} else {
		timers, upstreams := divideInputs(logged)
		if w.upstreams = watermark.NewUpstreams(upstreams); stage.EventTime == nil && spec.IsRescaledSource(stage) {
			w.producers = watermark.NewProducers(timers)
		}
	}
	w.LoadClosedTimes()
	return w
}

// LoadClosedTimes replaces the closed times with those of the log, as an import requires.
func (w *Watermarks) LoadClosedTimes() {
	stage := w.Env.GetStage()
	if isCollector := spec.IsPerNode(stage) && stage.Node == ""; stage.EventTime != nil && !isCollector {
		w.closer = watermark.NewCloser(int(stage.Parallelism), w.Env.ID.Partition(), w.Appender.State().GetWatermarks().GetClosedTimes(), w.Env.Clock.Now())
	}
}

// divideInputs separates the logged inputs of a task that has upstream tasks.
func divideInputs(logged *steplogpb.Watermarks) (timers, upstreams []*steplogpb.WatermarkInput) {
	for _, input := range logged.GetInputs() {
		if input.Name == timerProducer {
			timers = append(timers, input)
		} else {
			upstreams = append(upstreams, input)
		}
	}
	return timers, upstreams
}

func (w *Watermarks) isOperator() bool { return w.closer != nil && !spec.IsRetired(w.Env.GetStage()) }

// isNeeded follows the pipeline's record.
func (w *Watermarks) isNeeded() bool {
	if w.pipeline != w.Env.Pipeline {
		w.pipeline, w.emitted = w.Env.Pipeline, watermark.Watermark{}
		if w.limits.IdleTimeout, w.limits.MaxAbsence = spec.FindWatermarkLimits(w.pipeline.Spec); w.producers != nil {
			w.producers.Limits = w.limits
		}
		if w.Env.GetStage().Node == "" { // The collector speaks for a per-node task.
			w.readers = spec.ListWatermarkReaders(w.pipeline.Spec, w.Env.ID.StageIndex())
		}
	}
	return len(w.readers) > 0 || w.isOperator()
}

func (w *Watermarks) readFleetTime() (unixNanoseconds int64, isConfirmed bool) {
	if w.ReadFleetTime == nil {
		return w.Env.Clock.WallTime().UnixNano(), true
	}
	fleetTime, isConfirmed := w.ReadFleetTime()
	return fleetTime.UnixNano(), isConfirmed
}

// advance logs the watermark when it is due. It runs between two batches, and only while the task may take input.
func (w *Watermarks) advance(isRetrying bool) {
	if !w.isNeeded() || w.Router.AwaitsMovedState() || w.isOperator() && w.schedule == nil {
		return
	}
	now, interval := w.Env.Clock.Now(), w.limits.GetInterval()
	delay := w.checkTime + interval - now
	if w.hasChanged {
		delay -= interval * 3 / 4
	}
	if delay > 0 {
		w.Env.ScheduleAdvanceWithin(delay)
		return
	}
	w.Env.ScheduleAdvanceWithin(interval / 4)
	if isRetrying || now-w.checkTime > max(time.Second, w.limits.GetPermitInterval()) {
		w.listenTime = now
	} else if w.producers != nil {
		w.producers.Elapse(now-w.checkTime, w.Publishes.HasPendingMessage, w.Env.Control.State().IsRevoked)
	}
	w.checkTime, w.hasChanged = now, false
	if fleetTime, isConfirmed := w.readFleetTime(); isConfirmed {
		step := &steplogpb.Step{Watermarks: w.encodeProducers()}
		if output, found := w.computeOutput(step, fleetTime); found {
			w.addOutput(step, output)
		}
		if step.Watermarks != nil || len(step.Outputs) > 0 {
			w.Appender.Append(&steplogpb.Record{Step: step})
		}
	}
}

// advanceWhileBlocked logs the closed time that earlier inputs allow, because closing windows frees the disk. It follows no permit: the
// inputs may be waiting, not idle.
func (w *Watermarks) advanceWhileBlocked() {
	if !w.isOperator() || !w.isNeeded() || w.Router.AwaitsMovedState() || w.schedule == nil || w.hasDueKey() {
		return
	}
	w.Env.ScheduleAdvanceWithin(w.limits.GetInterval())
	fleetTime, isConfirmed := w.readFleetTime()
	inputs, now := w.combineInputs(fleetTime), w.Env.Clock.Now()
	if !isConfirmed || inputs.IsPermit || now < w.blockedCheckTime+w.limits.GetInterval() {
		return
	}
	w.blockedCheckTime = now
	if risen := w.closer.Advance(inputs, w.getSettings(now, fleetTime)); risen != nil {
		w.Env.ScheduleAdvance()
		w.Appender.Append(&steplogpb.Record{Step: &steplogpb.Step{Watermarks: &steplogpb.Watermarks{ClosedTimes: []*steplogpb.ClosedTime{risen}}}})
	}
}

func (w *Watermarks) getSettings(now time.Duration, fleetTime int64) watermark.Settings {
	return watermark.Settings{
		AllowedLateness: time.Duration(w.Env.GetStage().EventTime.GetAllowedLatenessMs()) * time.Millisecond, IdleTimeout: w.limits.IdleTimeout,
		Now: now, FleetTime: fleetTime, HasMessages: w.HasWaitingMessages(),
	}
}

// computeOutput returns the task's watermark, unless closed windows have yet to be emitted. It adds a new closed time to step.
func (w *Watermarks) computeOutput(step *steplogpb.Step, fleetTime int64) (output watermark.Watermark, found bool) {
	inputs := w.combineInputs(fleetTime)
	if !w.isOperator() {
		return inputs, true
	}
	settings := w.getSettings(w.checkTime, fleetTime)
	if !w.hasDueKey() { // Otherwise a task that never catches up within an interval would send no watermark.
		output, found = w.closer.GetOutput(inputs, settings), true
	}
	if risen := w.closer.Advance(inputs, settings); risen != nil {
		step.Watermarks, w.hasChanged = cmp.Or(step.Watermarks, &steplogpb.Watermarks{}), len(w.readers) > 0
		step.Watermarks.ClosedTimes = []*steplogpb.ClosedTime{risen}
	}
	return output, found
}

func (w *Watermarks) hasDueKey() bool {
	return w.isOperator() && w.schedule != nil && w.schedule.HasDueKey(w.closer.GetClosedTime())
}

func (w *Watermarks) combineInputs(fleetTime int64) watermark.Watermark {
	stage := w.Env.GetStage()
	if w.upstreams != nil {
		senders, isKnown := w.listSenders()
		if !isKnown {
			return watermark.Watermark{Time: watermark.None, Holder: "an update of the pipeline"}
		}
		if w.producers != nil {
			w.upstreams.Observe(w.Env.ID, w.producers.Combine(fleetTime, spec.GetDefinedName(stage), "a producer").Encode(), senders)
		}
		return w.upstreams.Combine(senders, func(id ident.TaskID) string {
			return "stage " + spec.GetDefinedName(w.Env.Pipeline.Spec.Stages[id.StageIndex()])
		})
	}
	kind := "a producer"
	if stage.Source != nil {
		kind = "a topic"
	} else if stage.Node != "" {
		kind = "an input"
	}
	combined := w.producers.Combine(fleetTime, spec.GetDefinedName(stage), kind)
	if combined.IsPermit && w.checkTime < w.listenTime+w.limits.GetPermitInterval() { // Producers may still be reconnecting.
		return watermark.Watermark{Time: watermark.None, Holder: "stage " + spec.GetDefinedName(stage)}
	}
	return combined
}

// listSenders includes the task itself for the timers of a rescaled source.
func (w *Watermarks) listSenders() (senders []ident.TaskID, isKnown bool) {
	if senders, isKnown = w.Env.Graph.ListOpenSenders(w.Env.ID.StageIndex(), w.Appender.State().GetEndVersion); w.producers != nil {
		senders = append(senders, w.Env.ID)
	}
	return senders, isKnown
}

func (w *Watermarks) addOutput(step *steplogpb.Step, output watermark.Watermark) {
	spacing, version := w.limits.GetInterval(), w.Appender.State().LayoutVersion()
	if output.IsPermit && w.emitted.IsPermit && w.upstreams == nil {
		spacing = w.limits.GetPermitInterval()
	}
	if output == w.emitted && version == w.emittedVersion || w.checkTime < w.emitTime+spacing*9/10 {
		return
	}
	if encoded := w.Router.NewWatermarkOutput(output.Encode(), w.readers); encoded != nil {
		step.Outputs, w.emitted, w.emittedVersion, w.emitTime = []*steplogpb.Output{encoded}, output, version, w.checkTime
	}
}

// observeControl precedes the append of a step whose input is a watermark or an end marker.
func (w *Watermarks) observeControl(pending *Step) {
	w.hasChanged = true
	if closedTimes := pending.control.GetClosedTimes(); len(closedTimes) > 0 {
		if pending.Logged.Watermarks = (&steplogpb.Watermarks{ClosedTimes: closedTimes}); w.closer != nil {
			w.closer.Inherit(closedTimes)
		}
	} else if received := pending.control.GetWatermark(); received != nil && w.upstreams != nil {
		senders, _ := w.listSenders()
		observed := w.upstreams.Observe(ident.TaskID(pending.Logged.GetUpstream().Task), received, senders)
		pending.Logged.Watermarks = &steplogpb.Watermarks{Inputs: []*steplogpb.WatermarkInput{observed}}
	}
}

// HasWaitingMessages reports whether the task is a window or a join that may hold any message, apart from those of a clock that is ahead.
func (w *Watermarks) HasWaitingMessages() bool {
	if !w.isOperator() || w.schedule == nil {
		return w.isOperator()
	}
	fleetTime, _ := w.readFleetTime()
	return w.schedule.HasDueKey(w.schedule.ComputeDueTime(watermark.GetLatestPlausible(fleetTime)))
}

// Describe returns nil unless the task is a window or a join.
func (w *Watermarks) Describe() *furrowv1.WatermarkStatus {
	if !w.isOperator() {
		return nil
	}
	status := w.closer.Describe(w.Env.Clock.Now())
	if w.schedule != nil {
		status.WaitingKeyCount = uint64(w.schedule.CountKeys())
	}
	return status
}
