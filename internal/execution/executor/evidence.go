package executor

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"time"
)

// An instance spends 1/checksumTimeDivisor of its time on optional state checksums at most, averaged over checksumWindow.
const (
	checksumTimeDivisor = 50
	checksumWindow      = 5 * time.Second
)

// maxStepChecksumBytes bounds Backend.ComputeChecksum. A larger state needs an inspection.
const maxStepChecksumBytes = 1 << 20

// A state whose inspection takes more than maxInspectionDelay gets no optional checksum.
const maxInspectionDelay = time.Second

// Inspection describes a replayed state of any size.
type Inspection struct {
	// HasAddressOrder means that the state has a set whose order depends on memory addresses.
	HasAddressOrder bool
	// Checksum is 0 if the task has none.
	Checksum uint32
}

// Evidence is logged with each step of a stateful task, so that a replay can repeat the step and be compared with it.
// A checksum of 0 is unknown.
type Evidence struct {
	// SnapshotCount is the number of snapshots that directly preceded the step. A task may continue from its own
	// snapshot, which can reorder its state, so a replay takes them too.
	SnapshotCount uint32
	// EffectsChecksum covers the step's outputs and timer changes.
	EffectsChecksum uint32
	// StateChecksum covers the state after the step. At most one result of each batch has it.
	StateChecksum uint32
	// IsChecksumPartial means that StateChecksum is that of Backend.ComputePartialChecksum.
	IsChecksumPartial bool
	// HasAddressOrder is that of the Inspection, if StateChecksum needed one. It is not logged.
	HasAddressOrder bool
	// ChecksumDuration is the time that StateChecksum took. It is not logged.
	ChecksumDuration time.Duration
	// HasUncoveredEffects means that the task has checksums, and that none covers the effects up to this step. They
	// must not commit with the step as the last of its batch. It is not logged.
	HasUncoveredEffects bool
}

// evidenceBackend adds Evidence to the results of a stateful task.
type evidenceBackend struct {
	Backend
	now                  func() time.Time
	snapshotDirectory    string
	traits               Traits
	nextChecksumTime     time.Time
	lastChecksumDuration time.Duration
	snapshotCount        uint32
	// extendTimeout gives the running batch time for an inspection.
	extendTimeout func()
	// isLarge means that the last checksum needed an inspection.
	isLarge bool
	// hasUncoveredEffects means that a step since the last checksum has had effects. Its batch then ends with a checksum,
	// whatever that costs: nothing else shows a replay whether other payloads come from another state.
	hasUncoveredEffects bool
	// isUnconfirmed means that a replayed step has had other effects or recorded values since the last matching checksum.
	isUnconfirmed bool
}

func (b *evidenceBackend) Start() (_ Traits, err error) {
	b.traits, err = b.Backend.Start()
	return b.traits, err
}

// takeSnapshot returns a buffer that the caller must close, or an error.
func (b *evidenceBackend) takeSnapshot() (*SnapshotBuffer, error) {
	buffer := &SnapshotBuffer{directory: b.snapshotDirectory}
	b.hasUncoveredEffects = false
	needsRestore, err := b.Snapshot(buffer)
	if err = cmp.Or(buffer.sizeError, err); err == nil && needsRestore {
		err = b.Restore(io.NewSectionReader(buffer, 0, int64(buffer.Size())), buffer.Size())
	}
	if err != nil {
		buffer.Close()
		return nil, err
	}
	return buffer, nil
}

// Process divides steps wherever a snapshot or the state checksum lies between two of them.
func (b *evidenceBackend) Process(steps []Step, report func(Result) error) error {
	if b.traits.IsStateless {
		return b.Backend.Process(steps, report)
	}
	steps, err := b.processTimers(steps, report)
	if err != nil {
		return err
	}
	checksumIndex := b.selectChecksumIndex(steps)
	start := 0
	for index := range steps {
		if index == checksumIndex || index == len(steps)-1 || steps[index+1].Logged.SnapshotCount > 0 {
			if err := b.processRange(steps[start:index+1], func(Result) bool { return index == checksumIndex }, report); err != nil {
				return err
			}
			start = index + 1
		}
	}
	return nil
}

// processTimers runs the new steps of a batch of several timers one at a time, because each may set or cancel
// the timer of a later one, which is then skipped. So are all after the end of the budget. It returns the steps of any other batch.
func (b *evidenceBackend) processTimers(steps []Step, report func(Result) error) (remaining []Step, _ error) {
	if len(steps) < 2 || steps[0].IsReplay || steps[1].Message.Timer == "" {
		return steps, nil
	}
	changedNames, hasEnded, isRepeated := map[string]bool{}, false, false
	isPending := func(step Step) bool {
		if step.IsRepetition {
			return !hasEnded && isRepeated
		}
		return !hasEnded && (step.Message.Key != "" || !changedNames[step.Message.Timer])
	}
	for index, step := range steps {
		var err error
		if isPending(step) {
			err = b.processRange(steps[index:index+1], func(result Result) (isLast bool) {
				for _, change := range result.Timers {
					changedNames[change.Name] = true
				}
				hasEnded, isRepeated = result.EndsBatch, result.RepeatsTimer(step.Message.Timer)
				return !slices.ContainsFunc(steps[index+1:], isPending)
			}, report)
		} else {
			err = report(Result{IsSkipped: true})
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// selectChecksumIndex returns the step after which the state checksum may be computed, or -1.
func (b *evidenceBackend) selectChecksumIndex(steps []Step) int {
	index := len(steps) - 1
	if index >= 0 && !steps[index].IsReplay && !steps[index].HasSnapshot {
		return index
	}
	for index >= 0 && steps[index].Logged.StateChecksum == 0 && !steps[index].NeedsChecksum {
		index--
	}
	return index
}

// processRange passes the last result to needsChecksum, which reports whether the batch's checksum belongs there.
func (b *evidenceBackend) processRange(steps []Step, needsChecksum func(Result) bool, report func(Result) error) error {
	for range steps[0].Logged.SnapshotCount {
		buffer, err := b.takeSnapshot()
		if err != nil {
			return err
		}
		buffer.Close()
	}
	remainingCount := len(steps)
	return b.Backend.Process(steps, func(result Result) error {
		result.Evidence = Evidence{SnapshotCount: b.snapshotCount, EffectsChecksum: computeEffectsChecksum(result)}
		b.snapshotCount = 0
		step := &steps[len(steps)-remainingCount]
		if !step.IsReplay {
			b.hasUncoveredEffects = b.hasUncoveredEffects || countEffects(result) > 0
		} else if len(step.Records) > 0 || result.Evidence.EffectsChecksum != step.Logged.EffectsChecksum {
			b.isUnconfirmed = true
		}
		if remainingCount--; (remainingCount == 0 || result.EndsBatch) && needsChecksum(result) && (step.IsReplay || b.isChecksumDue()) {
			if err := b.addStateChecksum(step, &result.Evidence); err != nil {
				return err
			}
		}
		result.Evidence.HasUncoveredEffects = b.hasUncoveredEffects && b.traits.Runtime != "" && !step.HasSnapshot
		return report(result)
	})
}

func (b *evidenceBackend) isChecksumDue() bool {
	isSlow := b.isLarge && b.lastChecksumDuration > maxInspectionDelay
	return b.hasUncoveredEffects || !isSlow && !b.now().Before(b.nextChecksumTime)
}

// addStateChecksum completes the evidence of step. A replay inspects a large state only if its effects do not confirm it.
func (b *evidenceBackend) addStateChecksum(step *Step, evidence *Evidence) (err error) {
	if step.Logged.IsChecksumPartial {
		evidence.StateChecksum, err = b.ComputePartialChecksum()
		return err
	}
	startTime, isRequired := b.now(), b.hasUncoveredEffects || step.NeedsChecksum
	evidence.StateChecksum, err = b.ComputeChecksum()
	b.isLarge = err == nil && evidence.StateChecksum == 0 && b.traits.Runtime != ""
	if b.isLarge && step.IsReplay && !b.isUnconfirmed && !step.NeedsChecksum {
		return nil
	}
	if b.isLarge {
		b.extendTimeout()
		var inspection Inspection
		inspection, err = b.InspectState()
		evidence.StateChecksum, evidence.HasAddressOrder = inspection.Checksum, inspection.HasAddressOrder
	}
	b.hasUncoveredEffects = b.hasUncoveredEffects && evidence.StateChecksum == 0
	if evidence.ChecksumDuration = b.now().Sub(startTime); !isRequired {
		b.chargeChecksumTime(startTime, evidence.ChecksumDuration)
	}
	b.lastChecksumDuration = evidence.ChecksumDuration
	b.isUnconfirmed = b.isUnconfirmed && evidence.StateChecksum != step.Logged.StateChecksum
	return err
}

// chargeChecksumTime charges the shorter of the last two durations, so that one pause of the process suspends nothing.
func (b *evidenceBackend) chargeChecksumTime(startTime time.Time, duration time.Duration) {
	if windowStart := startTime.Add(-checksumWindow); b.nextChecksumTime.Before(windowStart) {
		b.nextChecksumTime = windowStart
	}
	b.nextChecksumTime = b.nextChecksumTime.Add(checksumTimeDivisor * min(duration, b.lastChecksumDuration))
}

func computeEffectsChecksum(result Result) uint32 {
	var summary []byte
	for _, output := range result.Outputs {
		summary = binary.LittleEndian.AppendUint32(append(summary, output.Stage...), crc32.ChecksumIEEE(output.Payload))
	}
	for _, timer := range result.Timers {
		if timer.IsCanceled {
			timer.Delay = -1
		}
		summary = binary.AppendVarint(append(summary, timer.Name...), int64(timer.Delay))
	}
	return max(1, crc32.ChecksumIEEE(summary))
}
