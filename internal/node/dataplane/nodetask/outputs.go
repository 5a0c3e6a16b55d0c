package nodetask

import (
	"math"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// outputIndexBits divides a spool.Output.LogPosition into the index of a record, and the index of an output in it.
	outputIndexBits = 22
	readBytes       = 1 << 20
)

// outputs copies the outputs of committed steps to the spools, and then trims the input and the log. It takes the place of a proxy.Outbox.
type outputs struct {
	run     *run
	storage *storage
	// pending holds the outputs up to addedIndex that are not spooled, for each reader in order of appearance.
	pending                  []*readerOutputs
	addedIndex, spooledIndex uint64
	checkpointIndex          uint64
	// clock is the last value of the log's age clock up to addedIndex.
	clock time.Duration
}

type readerOutputs struct {
	// reader is a per-node stage, or "" for the upload.
	reader  string
	outputs []spool.Output
}

func newOutputs(owner *run) *outputs {
	stored := owner.task.getStorage()
	index := min(max(stored.readNumber(progressStream, spooledRecord), owner.log.FirstIndex()-1), owner.log.LastIndex())
	return &outputs{run: owner, storage: stored, addedIndex: index, spooledIndex: index}
}

// addRecord follows the commit of record.
func (o *outputs) addRecord(record steplog.Record) {
	o.addedIndex = max(o.addedIndex, record.LastIndex)
	o.clock = max(o.clock, time.Duration(record.GetClockMs())*time.Millisecond)
	emitted, position := record.GetStep().GetOutputs(), record.Index<<outputIndexBits
	addStep := func(step *steplogpb.Step, outputCount int) {
		isUncertain := o.classifyStep(step, record.Index)
		for _, output := range emitted[:outputCount] {
			o.routeOutput(output, position, isUncertain)
			position++
		}
		if emitted = emitted[outputCount:]; step.GetPublished() != nil {
			o.run.task.feed.MarkCommitted(step.GetPublished().Producer)
		}
	}
	for _, batched := range record.GetBatchedSteps() {
		addStep(batched.Step, int(batched.OutputCount))
	}
	addStep(record.GetStep(), len(emitted))
}

// classifyStep reports whether step, whose record starts at logIndex, derives from an uncertain timer. The timers that such a step
// sets are uncertain too.
func (o *outputs) classifyStep(step *steplogpb.Step, logIndex uint64) (isUncertain bool) {
	if timer := step.GetTimer(); timer != nil {
		isUncertain = o.storage.isTimerUncertain(timer.Index)
		if isUncertain && len(step.TimerChanges) > 0 {
			o.storage.addInheritingIndex(logIndex)
		}
		return isUncertain
	}
	isUncertain = step.GetPublished() != nil && o.run.task.feed.IsInputUncertain(step.GetPublished().Producer)
	if isUncertain && len(step.TimerChanges) > 0 {
		o.storage.setUncertainIndex(max(o.storage.uncertainIndex, logIndex))
	}
	return isUncertain
}

// routeOutput uploads an output once for all replicated readers. It names one only if the handler has chosen that among several.
func (o *outputs) routeOutput(output *steplogpb.Output, position uint64, isUncertain bool) {
	env, isUploaded := o.run.Env, false
	content, origin, hasAge := metadata.CutOrigin(output.Metadata)
	for _, route := range output.Routes {
		added, reader := &proxypb.Message{Key: output.Key, Payload: output.Payload, Metadata: content}, ""
		if hasAge {
			added.AgeMs = uint64(max(0, o.clock-origin).Milliseconds())
		}
		if edge := steplog.Edge(route.Edge); edge == steplog.DeadLetterEdge {
			added.Destination = ident.DeadLetterDestination
		} else if index := edge.Consumer(env.ID.Pipeline()).StageIndex(); !edge.IsClientEdge() && index < len(env.Pipeline.Spec.Stages) {
			if stage := env.Pipeline.Spec.Stages[index]; spec.IsPerNode(stage) {
				reader = spec.GetDefinedName(stage)
			} else if output.IsAddressed {
				added.Destination = spec.GetDefinedName(stage)
			}
		}
		if reader != "" || !isUploaded {
			pending := o.getPending(reader)
			pending.outputs = append(pending.outputs, spool.Output{Message: added, LogPosition: position, IsUncertain: isUncertain})
			isUploaded = isUploaded || reader == ""
		}
	}
}

func (o *outputs) getPending(reader string) *readerOutputs {
	for _, pending := range o.pending {
		if pending.reader == reader {
			return pending
		}
	}
	o.pending = append(o.pending, &readerOutputs{reader: reader})
	return o.pending[len(o.pending)-1]
}

// finishCommit follows the addRecord calls of each commit, whose outputs thus share batches.
func (o *outputs) finishCommit() {
	for _, pending := range o.pending {
		if len(pending.outputs) > 0 {
			o.run.task.feed.AppendOutputs(o.storage.logID, pending.reader, pending.outputs)
		}
	}
	if o.pending = nil; o.addedIndex > o.spooledIndex {
		o.spooledIndex = o.addedIndex
		o.writeProgress()
	}
	o.run.task.markUncertainTimers()
	o.run.task.feed.TrimInput()
	o.trimLog()
}

func (o *outputs) writeProgress() {
	o.storage.writeNumber(progressStream, spooledRecord, o.spooledIndex)
}

// spoolLoggedOutputs completes the work of finishCommit for all entries of the log. A crash may have interrupted it.
func (o *outputs) spoolLoggedOutputs() (err error) {
	var decoder steplog.Decoder
	o.pending = nil
	for nextIndex := o.spooledIndex + 1; nextIndex <= o.run.log.LastIndex() && err == nil; {
		o.run.log.Read(nextIndex, readBytes, func(entries []replog.Entry) {
			if len(entries) == 0 {
				err = errcode.New(errcode.DataUnavailable, "log entry %d cannot be read", nextIndex)
			}
			for ; len(entries) > 0 && err == nil; entries, nextIndex = entries[1:], nextIndex+1 {
				record, isComplete, decodeErr := decoder.Decode(entries[0])
				if err = decodeErr; isComplete {
					o.addRecord(record)
				}
			}
		})
	}
	for _, pending := range o.pending {
		last := o.run.task.feed.FindLastOutput(o.storage.logID, pending.reader)
		pending.outputs = slices.DeleteFunc(pending.outputs, func(output spool.Output) bool { return output.LogPosition <= last })
	}
	o.finishCommit()
	return err
}

func (o *outputs) trimLog() { o.run.log.Trim(min(o.checkpointIndex, o.spooledIndex)) }

// SetCheckpointIndex implements retention.Outbox, as do the next three methods.
func (o *outputs) SetCheckpointIndex(index uint64) {
	o.checkpointIndex = index
	o.trimLog()
}

func (o *outputs) IsTrimmedToCheckpoint() bool { return o.run.log.FirstIndex() >= o.checkpointIndex }
func (*outputs) FindRetainIndex() uint64       { return math.MaxUint64 }
func (*outputs) NeedsCheckpointToTrim() bool   { return true }

// GetConsumerIntervalBytes implements admission.Outbox, as does the next method. No reader retains the log.
func (*outputs) GetConsumerIntervalBytes() int64 { return 0 }
func (*outputs) RequestRelease(bool)             {}

// noUpstream takes the place of a proxy.Inbox. All inputs of a per-node task are published messages, which its log holds for a replay.
type noUpstream struct{}

func (noUpstream) HasUpstream() bool                         { return false }
func (noUpstream) TakeAny() (proxy.Input, bool)              { return proxy.Input{}, false }
func (noUpstream) TakeFrom(ident.TaskID) (proxy.Input, bool) { return proxy.Input{}, false }
func (noUpstream) Seek(steplog.InputPositions)               {}
func (noUpstream) Err() error                                { return nil }
func (noUpstream) Release(steplog.InputPositions, bool)      {}
func (noUpstream) SetCheckpointInterval(int64)               {}
func (noUpstream) CountBacklog() uint64                      { return 0 }
func (noUpstream) GetReleaseDemand() proxy.ReleaseDemand     { return proxy.ReleaseDemand{} }
