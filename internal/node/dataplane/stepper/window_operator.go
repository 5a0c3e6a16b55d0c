package stepper

import (
	"hash/crc32"
	"maps"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/window"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

const (
	// scanEntryCount bounds the entries that one event of the loop lists or reads.
	scanEntryCount = 4096
	// reasonHeader says why a window or a join has made a message a dead letter.
	reasonHeader = "furrow-reason"
)

// windowOperator runs a window or a join. The step of a message only stores it. Steps without an input call the stateless
// handler with what is closed, and delete that (window_emission.go). See package window.
type windowOperator struct {
	statelessOperator
	schedule *window.Schedule
	// scanKey and scanName are the next entry that schedule lacks, until the Watermarks have it.
	scanKey, scanName string
	// entryError means that an entry is no waiting message.
	entryError error
	isClosed   bool
}

func newWindowOperator(code codeOperator) *windowOperator {
	return &windowOperator{statelessOperator: statelessOperator{code}, schedule: window.NewSchedule(window.NewRule(code.instance.Stage.EventTime))}
}

func (*windowOperator) GetKind() steplogpb.CodeKind { return steplogpb.CodeKind_CODE_KIND_KEYED }

func (o *windowOperator) Close() { o.isClosed, o.Watermarks.schedule = true, nil }

func (o *windowOperator) Prepare() Readiness {
	switch {
	case o.Watermarks.schedule == nil && !o.scanEntries():
		o.Env.ScheduleAdvance()
		return NotReady
	case o.statelessOperator.Prepare() == NotReady:
		return NotReady
	case o.entryError != nil || o.Watermarks.hasDueKey() && !o.Router.AwaitsMovedState():
		return ReadyWithoutInput
	}
	return ReadyForBatch
}

// scanEntries adds the next stored entries to the schedule, and reports whether it has all.
func (o *windowOperator) scanEntries() bool {
	count := 0
	fleetTime, _ := o.Watermarks.readFleetTime()
	for key, name := range o.Keyed.ScanEntries(o.scanKey, o.scanName) {
		if count++; count > 8*scanEntryCount {
			o.scanKey, o.scanName = string(key), string(name)
			return false
		}
		o.addEntry(key, name, fleetTime)
	}
	if !o.isClosed { // A damaged directory ends the instance.
		o.Watermarks.schedule = o.schedule
	}
	o.Env.ScheduleAdvance()
	return !o.isClosed
}

func (o *windowOperator) addEntry(key, name []byte, fleetTime int64) {
	if err := o.schedule.AddEntry(key, name); err != nil {
		o.entryError = err
	} else if window.IsMessage(name) {
		o.Watermarks.closer.ObserveEventTime(window.DecodeTime(name), fleetTime)
	}
}

func (o *windowOperator) AcceptState(step *Step, state *steplogpb.MovedState) {
	o.statelessOperator.AcceptState(step, state)
	fleetTime, _ := o.Watermarks.readFleetTime()
	for _, entry := range state.Entries {
		o.addEntry(entry.Key, entry.Name, fleetTime)
	}
}

func (o *windowOperator) Run(batch []*Step, limit executor.BatchLimit, done func(Outcome)) {
	switch {
	case o.entryError != nil:
		done(Outcome{Err: o.entryError})
	case len(batch) == 0:
		(&emission{windowOperator: o, limit: limit, done: done}).planKeys()
	case batch[0].Message.Timer != "":
		o.statelessOperator.Run(batch[:1], limit, func(outcome Outcome) {
			if outcome.Err == nil {
				outcome.Skipped = append(outcome.Skipped, batch[1:]...)
			}
			done(outcome)
		})
	default:
		o.storeMessages(batch)
		done(Outcome{Completed: batch})
	}
}

func (o *windowOperator) storeMessages(batch []*Step) {
	settings, closer := o.instance.Stage.EventTime, o.Watermarks.closer
	arrival := window.Arrival{StageIndex: o.Env.ID.StageIndex(), InputCount: o.Appender.State().InputCount()}
	fleetTime, _ := o.Watermarks.readFleetTime()
	closer.ObserveArrival()
	for _, pending := range batch {
		message := &pending.Message
		eventTime, hasEventTime := metadata.ReadEventTime(pending.metadata)
		isLeft := settings.JoinLeft != "" && message.Stage == settings.JoinLeft
		switch arrival.InputCount++; {
		case !hasEventTime:
			pending.refuseMessage(*message, "no event time")
		case len(message.Payload) > task.MaxEntryBytes:
			pending.refuseMessage(*message, "too large")
		case settings.JoinLeft != "" && !isLeft && message.Stage != settings.JoinRight:
			pending.refuseMessage(*message, "no input of the join")
		case o.schedule.IsLate(eventTime, closer.FindClosedTime(message.Key)) || o.schedule.IsEmitted(message.Key, eventTime):
			pending.refuseMessage(*message, "late")
		default:
			value := &steplogpb.BufferedMessage{Stage: message.Stage, Payload: message.Payload}
			if isLeft {
				value.Id = message.ID
			}
			if message.Headers != nil {
				value.Metadata = pending.metadata
			}
			arrival.IDHash = crc32.ChecksumIEEE([]byte(message.ID))
			write := &steplogpb.KeyedWrite{Key: []byte(message.Key), Name: window.EncodeName(eventTime, isLeft, arrival), Value: platform.Encode(value)}
			pending.Writes = []*steplogpb.KeyedWrite{write}
			o.addEntry(write.Key, write.Name, fleetTime)
		}
	}
}

// refuseMessage adds a dead letter with the reason.
func (s *Step) refuseMessage(message task.Message, reason string) {
	headers := map[string]string{}
	maps.Copy(headers, message.Headers)
	if headers[reasonHeader] = reason; metadata.MeasureHeaders(headers) > task.MaxHeaderBytes {
		delete(headers, reasonHeader)
	}
	s.addDeadLetter(message.Key, message.Payload)
	s.Logged.Outputs[len(s.Logged.Outputs)-1].Metadata = metadata.Encode(message.EventTime, headers)
}
