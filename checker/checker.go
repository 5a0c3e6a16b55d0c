// Package checker checks Furrow's promises against a recorded history. It shares no code with the system that it
// judges, and reads only what clients, the workload's tasks and the disks recorded.
//
// The checker cannot see commits, so it infers them. An output is accepted when any reader receives it. Accepting an
// output fixes the step that emitted it, and through the hash chain all earlier steps of its task. A fixed step must
// consume exactly the next message of its edge. Steps that are never fixed, such as those of a fenced instance, are
// harmless.
//
// A message is forgotten once the fixed steps of all its readers have consumed it, so memory follows the number of
// messages in flight and not the length of the history.
package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Promise names a guarantee.
type Promise string

// The promises.
const (
	Durability    Promise = "P1"
	Delivery      Promise = "P2"
	LocalRecovery Promise = "P3"
	Fencing       Promise = "P4"
	QuorumLoss    Promise = "P5"
	StaleDisk     Promise = "P6"
	Liveness      Promise = "Liveness"
	Bounds        Promise = "Bounds"
)

// maxViolationsPerPromise bounds the violations that are described. Further ones are counted.
const maxViolationsPerPromise = 20

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Coverage counts what has been checked, which shows that a run without violations was not vacuous.
type Coverage struct {
	// EdgeMessages and EdgeBytes count published, edge and result messages once for each reader, without replays.
	EdgeMessages             int64 `json:"edge_messages"`
	EdgeBytes                int64 `json:"edge_bytes"`
	DurabilitySamples        int64 `json:"durability_samples"`
	Restores                 int64 `json:"restores"`
	ReplayedSteps            int64 `json:"replayed_steps"`
	EntryReads               int64 `json:"entry_reads"`
	SubmissionsWithoutQuorum int64 `json:"submissions_without_quorum"`
	AlteredDisks             int64 `json:"altered_disks"`
	// LostSpooledMessages of the SpooledMessages were lost or held after a fault of their only disk.
	SpooledMessages     int64 `json:"spooled_messages"`
	LostSpooledMessages int64 `json:"lost_spooled_messages"`
}

// Checker consumes one history. It is not safe for concurrent use.
type Checker struct {
	findings  findings
	flow      *flow
	instances *instanceTable
	quorum    *quorumChecks
	// hasExceededDisk limits the disk check to one violation for each node.
	hasExceededDisk map[string]bool
	// countBeforeAlteredDisk is the number of violations when the first altered disk returned.
	countBeforeAlteredDisk int
}

// New returns a checker for a history over topology. maxStall is the longest time that an Unaffected pipeline may
// deliver nothing while a result is due.
func New(topology *Topology, maxStall time.Duration) *Checker {
	c := &Checker{findings: findings{topology: topology, counts: map[Promise]int{}}, hasExceededDisk: map[string]bool{}}
	c.findings.excesses = excessTable{pipelines: map[int]*Excess{}, pending: map[int][]Violation{}}
	c.flow = newFlow(&c.findings)
	c.instances = newInstanceTable(&c.findings)
	c.quorum = newQuorumChecks(&c.findings, maxStall)
	return c
}

// Observe checks the next record. A record must follow all records that caused it.
func (c *Checker) Observe(record Record) {
	c.findings.now = record.Time
	c.findings.observeExcess(record.Event)
	if c.flow.observeHeld(record.Event) {
		return
	}
	switch event := record.Event.(type) {
	case *Published:
		c.flow.publish(event.Message)
		c.quorum.observePublish(event)
	case *Acknowledged:
		c.flow.acknowledge(event.Message)
	case *Spooled:
		c.flow.observeSpooled(event.Message)
	case *SpoolDestroyed:
		c.flow.destroySpool(event)
	case *SpoolReported:
		c.flow.spools.observeReport(record.Node, event)
	case *ProducerStopped:
		c.flow.stopProducer(event)
	case *ClientFailed:
		c.observeFailure(event.Pipeline, event.Client+" failed: "+event.Detail, event.IsExplicit)
	case *TaskStopped:
		c.observeFailure(c.findings.topology.Endpoints[event.Task].Pipeline, "not running at the end: "+event.Detail, event.IsDataUnavailable)
	case *ControlStalled:
		c.findings.report(Liveness, "%s", event.Detail)
	case *DeadlinePassed:
		c.flow.observeDeadline()
	case *Delivered:
		c.flow.deliverResult(event)
		c.quorum.observeResult(event.Pipeline)
	case *Stepped:
		rank := c.instances.observeStep(record.Node, event)
		c.flow.observeStep(event, rank)
		if !event.IsReplay && c.findings.topology.IsPerNode(event.Task) {
			c.flow.addLocalStep(record.Node, event)
		}
	case *Snapshotted:
		c.instances.observeSnapshot(record.Node, event, c.flow.senders[event.Task].history.fixed.Step)
	case *Restored:
		c.instances.observeRestore(record.Node, event)
	case *Closed:
		c.instances.remove(record.Node, event.Instance)
	case *Synced:
		c.flow.observeSync(record.Node, event.Digest)
	case *Faulted:
		c.observeFault(record.Node, event)
	case *Exited:
		c.instances.removeAll(record.Node)
		if !event.IsInjected {
			c.findings.report(Bounds, "node %s exited without an injected fault: %s", record.Node, event.Detail)
		}
	case *DiskUsed:
		if event.Bytes > event.LimitBytes && !c.hasExceededDisk[record.Node] {
			c.hasExceededDisk[record.Node] = true
			c.findings.report(Bounds, "node %s used %d bytes: disk_limit is %d", record.Node, event.Bytes, event.LimitBytes)
		}
	case *Submitted:
		c.quorum.observeSubmission(record.Node, event)
	case *Listed:
		c.quorum.observeListing(event.Pipelines)
	case *Unaffected:
		c.quorum.setUnaffected(event.Pipelines)
	}
}

func (c *Checker) observeFailure(pipeline int, detail string, isExplicit bool) {
	c.findings.reportLoss(pipeline, Liveness, "%s", detail)
	if isExplicit {
		c.findings.noteExplicitError(pipeline, detail)
	}
}

func (c *Checker) observeFault(node string, event *Faulted) {
	c.instances.observeFault(node)
	if event.IsDiskAltered {
		if c.findings.coverage.AlteredDisks == 0 {
			c.countBeforeAlteredDisk = c.findings.countSafetyViolations()
		}
		c.findings.coverage.AlteredDisks++
		c.flow.spools.observeAlteredDisk(node)
		c.flow.holdTasks(node)
	}
}

// IsComplete reports whether every producer has stopped, and every message has been acknowledged and delivered.
func (c *Checker) IsComplete() bool { return c.flow.haveProducersStopped() && c.flow.isDrained() }

// IsDrained reports whether every message that was published so far has been acknowledged and delivered.
func (c *Checker) IsDrained() bool { return c.flow.isDrained() }

// Coverage returns the counts of what has been checked so far.
func (c *Checker) Coverage() Coverage { return c.findings.coverage }

// Violations returns the violations found so far, in order of discovery.
func (c *Checker) Violations() []Violation { return c.findings.violations }

// Finish ends the history, checks that nothing is outstanding, and returns all violations.
func (c *Checker) Finish() []Violation {
	c.quorum.setUnaffected(nil)
	c.flow.finish()
	c.flow.spools.finish()
	return c.Abort()
}

// Abort ends a history that was cut short, and returns all violations. Messages that are still in flight are none.
func (c *Checker) Abort() []Violation {
	f := &c.findings
	f.reportUnexcusedLosses()
	if count := f.countSafetyViolations() - c.countBeforeAlteredDisk; f.coverage.AlteredDisks > 0 && count > 0 {
		f.report(StaleDisk, "%d violations followed the return of a stale, empty or corrupt disk", count)
	}
	for _, promise := range slices.Sorted(maps.Keys(f.counts)) {
		if omitted := f.counts[promise] - maxViolationsPerPromise; omitted > 0 {
			f.violations = append(f.violations, Violation{promise, fmt.Sprintf("%d further violations", omitted)})
		}
	}
	return f.violations
}

// findings is the context and the result that all checks share.
type findings struct {
	topology   *Topology
	now        time.Duration
	violations []Violation
	counts     map[Promise]int
	coverage   Coverage
	excesses   excessTable
}

// report adds a violation. Arguments of type EndpointID are formatted as names.
func (f *findings) report(promise Promise, format string, arguments ...any) {
	f.addViolation(f.formatViolation(promise, format, arguments...))
}

func (f *findings) addViolation(violation Violation) {
	if f.counts[violation.Promise]++; f.counts[violation.Promise] <= maxViolationsPerPromise {
		f.violations = append(f.violations, violation)
	}
}

func (f *findings) formatViolation(promise Promise, format string, arguments ...any) Violation {
	for index, argument := range arguments {
		if id, ok := argument.(EndpointID); ok {
			arguments[index] = f.topology.FormatEndpoint(id)
		}
	}
	return Violation{promise, fmt.Sprintf("at %.3fs: %s", f.now.Seconds(), fmt.Sprintf(format, arguments...))}
}

func (f *findings) countSafetyViolations() int {
	return f.counts[Durability] + f.counts[Delivery] + f.counts[LocalRecovery] + f.counts[Fencing] + f.counts[QuorumLoss]
}
