package stepper

import (
	"bytes"
	"math"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// statefulOperator runs a handler that has its state in memory. Its steps log what their replay needs, and commit with
// a checksum of the state or with a snapshot.
type statefulOperator struct {
	codeOperator
	// codeChecksum is that of the instance, whose code never changes.
	codeChecksum uint32
}

func (*statefulOperator) GetKind() steplogpb.CodeKind { return steplogpb.CodeKind_CODE_KIND_STATEFUL }

func (o *statefulOperator) needsSnapshotPerStep() bool {
	return o.Env.GetStage().CheckpointEveryStep || o.checksumlessRevision == o.instance.Revision
}

func (o *statefulOperator) Prepare() Readiness {
	readiness := o.codeOperator.Prepare()
	switch {
	case readiness == NotReady || !o.needsSnapshotPerStep():
		return readiness
	case o.Retention.HasUnsentChunks():
		return NotReady
	}
	return ReadyForOneInput
}

func (o *statefulOperator) Run(batch []*Step, limit executor.BatchLimit, done func(Outcome)) {
	if o.interrupted.isFailedMessage(batch[0].Message.ID) {
		done(Outcome{Failed: batch[0], Err: o.interrupted.takeError()})
		return
	}
	calls, needsSnapshot := o.newCalls(batch, limit), o.needsSnapshotPerStep()
	calls[0].HasSnapshot = needsSnapshot
	firstRuns := o.interrupted.prepareVerification(calls)
	o.callHandler(calls, done, func(returned callResults) {
		switch {
		case firstRuns != nil && !o.interrupted.finishVerification(firstRuns, returned.results, returned.err):
			done(Outcome{Err: errRestart})
		case hasUncoveredEffects(returned.results):
			o.withholdBatch(returned)
			done(Outcome{Err: errRestart})
		case needsSnapshot && returned.err == nil:
			o.addSnapshot(o.encodeResults(batch, returned, o.encodeDeterminants), done)
		default:
			done(o.encodeResults(batch, returned, o.encodeDeterminants))
		}
	})
}

// withholdBatch keeps results that no checksum covers for the next instance.
func (o *statefulOperator) withholdBatch(returned callResults) {
	if returned.err == nil {
		o.checksumlessRevision = o.instance.Revision
	}
	o.interrupted = newInterruptedBatch(o.instance.Revision, returned.calls, returned.results, returned.err)
	o.Env.LogEvent("batch withheld", "steps", len(returned.results))
}

// addSnapshot makes the snapshot a part of the only step of outcome, so a failure uses one of its attempts.
func (o *statefulOperator) addSnapshot(outcome Outcome, done func(Outcome)) {
	o.TakeSnapshot(math.MaxInt, func(taken retention.Snapshot, err error) {
		if outcome.Snapshot = &taken; err != nil {
			outcome = Outcome{Failed: outcome.Completed[0], Err: err}
		}
		done(outcome)
	})
}

func (o *statefulOperator) TakeSnapshot(maxFirstBytes int, done func(retention.Snapshot, error)) {
	o.instance.Snapshot(func(buffer *executor.SnapshotBuffer, err error) {
		if err != nil {
			done(retention.Snapshot{}, err)
		} else {
			done(retention.SplitSnapshot(buffer, maxFirstBytes))
		}
	})
}

func (o *statefulOperator) encodeDeterminants(pending *Step, call *executor.Step, result *executor.Result) {
	step := pending.Logged
	step.NeedsReplay, step.Revision, step.Seed = true, o.instance.Revision, call.Seed
	if step.Revision > 1 { // The first revision is undone only with its pipeline.
		step.CodeChecksum = o.codeChecksum
	}
	stepcodec.EncodeEvidence(step, result.Evidence, o.instance.Traits.Runtime)
	for _, record := range result.Records {
		step.RecordedValues = append(step.RecordedValues, &steplogpb.RecordedValue{Value: record.Value, Error: []byte(record.Error)})
	}
	if published := step.GetPublished(); published != nil {
		published.Key, published.Payload, published.Stage = []byte(call.Message.Key), call.Message.Payload, call.Message.Stage
		published.Metadata = pending.metadata
		for index, output := range step.Outputs {
			if bytes.Equal(output.Payload, published.Payload) {
				published.Payload, published.PayloadOutput = nil, uint32(index+1)
				break
			}
		}
	}
}
