package replay

import (
	"fmt"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/stepcodec"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// divergenceDetector decides whether a replay has reached a state that contradicts the committed steps.
//
// A replay that repeats all effects is as valid as the first run, whatever its state. One that emits other payloads is
// valid too, if a later state checksum matches. Where the log has no such checksum, Trials decides, unless
// another runtime ran the step.
type divergenceDetector struct {
	// unconfirmed is the first step since the last matching state checksum whose effects do not confirm its replay.
	unconfirmed *steplog.Record
	// foreign is the first such step that had other effects on another runtime.
	foreign *steplog.Record
	// differing is the first such step that had other effects.
	differing *steplog.Record
	// differingEffects is the effects checksum of its replay.
	differingEffects uint32
	// hasChecksums means that the log has state checksums, and thus one for the first outputs after each snapshot.
	hasChecksums bool
	// hasNondeterministicEffects means that a matching checksum has followed a step with other effects.
	hasNondeterministicEffects bool
}

// compareStep describes how the replay of the next step shows a divergence, or returns "".
func (d *divergenceDetector) compareStep(record steplog.Record, result executor.Result, runtime string) string {
	if difference := compareOutputs(record.Step.Outputs, result.Outputs); difference != "" {
		return difference
	}
	logged, replayed := stepcodec.DecodeEvidence(record.Step), result.Evidence
	hasOtherEffects := logged.EffectsChecksum != 0 && logged.EffectsChecksum != replayed.EffectsChecksum
	// A replay gets the recorded values even if it would have computed them from other arguments.
	if d.unconfirmed == nil && (hasOtherEffects || len(record.Step.RecordedValues) > 0) {
		d.unconfirmed = new(record)
	}
	if d.foreign == nil && hasOtherEffects && record.Step.RuntimeChecksum != stepcodec.ComputeRuntimeChecksum(runtime) {
		d.foreign = new(record)
	}
	if d.differing == nil && hasOtherEffects {
		d.differing, d.differingEffects = new(record), replayed.EffectsChecksum
	}
	d.hasChecksums = d.hasChecksums || record.Step.StateChecksum != 0
	switch {
	case logged.StateChecksum == 0 || replayed.StateChecksum == 0:
	case logged.StateChecksum == replayed.StateChecksum:
		*d = divergenceDetector{hasChecksums: d.hasChecksums, hasNondeterministicEffects: d.hasNondeterministicEffects || d.differing != nil}
	case d.unconfirmed == nil:
	case replayed.HasAddressOrder:
		return "reached another state than the first run, with a set whose elements are hashed by address"
	default:
		return "reached another state than the first run"
	}
	return ""
}

// finishReplay is like compareStep, for the end of the log. It also returns the step that differed.
func (d *divergenceDetector) finishReplay(runtime string) (steplog.Record, string) {
	if d.foreign == nil {
		return steplog.Record{}, ""
	}
	return *d.foreign, fmt.Sprintf("had other effects than the first run, which used another runtime than %.80q", runtime)
}

// isUnexplained reports whether a step had other effects, although no checksum shows that they can differ for an equal state.
func (d *divergenceDetector) isUnexplained() bool {
	return d.differing != nil && d.hasChecksums && !d.hasNondeterministicEffects
}

// compareOutputs describes the first difference in count or keys, or returns "". Payloads may differ.
func compareOutputs(logged []*steplogpb.Output, replayed []executor.Output) string {
	if len(replayed) != len(logged) {
		return fmt.Sprintf("emitted %d outputs, expected %d", len(replayed), len(logged))
	}
	for index, output := range replayed {
		if output.Key != string(logged[index].Key) {
			return fmt.Sprintf("emitted key %q as output %d, expected %q", output.Key, index+1, logged[index].Key)
		}
	}
	return ""
}
