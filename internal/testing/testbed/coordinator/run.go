package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

const (
	pollInterval          = 50 * time.Millisecond
	progressInterval      = 10 * time.Second
	maxUnrecoveredDetails = 100
	// maxMoveTime bounds the time between the last report of a moved task's old owner and the first of its new one.
	maxMoveTime = 5 * time.Second
)

var errTimeout = errors.New("timed out")

// run is the parts of one run, and its steps.
type run struct {
	*session
	admin      *admin
	fleet      *fleet
	injector   *injector
	prober     *prober
	evaluation *evaluation
	// measurementStart is the end of warmup, or never while the cluster is starting.
	measurementStart time.Duration
	// isCutShort means that the run ended while messages could still arrive.
	isCutShort bool
	result     *report.Report
}

// runScenario fills result, as far as the run gets.
func (s *session) runScenario(result *report.Report) error {
	authority, err := pki.GenerateAuthority()
	if err != nil {
		return err
	}
	clients := &clientControl{session: s}
	r := &run{session: s, fleet: newFleet(s, authority, clients), evaluation: newEvaluation(s, clients), measurementStart: never, result: result}
	if r.admin, err = newAdmin(s, authority); err != nil {
		return err
	}
	r.injector = &injector{fleet: r.fleet, admin: r.admin}
	r.prober = &prober{fleet: r.fleet, admin: r.admin, refusers: map[string]*node{}}

	var background sync.WaitGroup
	background.Go(func() { s.loop.Run(s.ctx) })
	for _, m := range s.machines {
		background.Go(func() { s.abort(s.collectRecords(m, r.observeBatch)) })
	}
	if s.mesh != nil {
		background.Go(func() { s.abort(s.shareMesh()) })
	}
	err = r.runSteps()
	s.abort(err)
	background.Wait()
	r.isCutShort = r.isCutShort || err != nil
	r.completeReport()
	return err
}

func (r *run) runSteps() error {
	measureStep := func(seconds *float64, step func() error) func() error {
		return func() error {
			defer func(start time.Duration) { *seconds = (r.now() - start).Round(time.Millisecond).Seconds() }(r.now())
			return step()
		}
	}
	for _, step := range []func() error{
		measureStep(&r.result.Startup.JoinSeconds, r.startCluster),
		measureStep(&r.result.Startup.SubmitSeconds, r.submitPipelines),
		measureStep(&r.result.Startup.RunSeconds, r.waitForTasks),
		func() error { return r.callAllMachines("ConnectClients", r.admin.buildAccess(r.fleet.nodes...)) },
		measureStep(&r.result.Startup.FillSeconds, r.fillKeyedState),
		r.applyLoad,
		r.waitForDelivery,
		r.waitForOverdueMessages,
		r.closeHistory,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) observeBatch(m *machine, records []checker.Record, watermark time.Duration) {
	r.merger.AddBatch(m.index, records, watermark)
	for _, record := range records {
		r.fleet.observe(record)
		if exited, ok := record.Event.(*checker.Exited); ok && !exited.IsInjected {
			if r.measurementStart == never {
				r.abort(fmt.Errorf("node %s exited before warmup: %s", record.Node, exited.Detail))
				return
			}
			r.injector.restartExitedNode(r.fleet.byName[record.Node])
		}
	}
	r.evaluation.advance()
}

// waitUntil returns when condition, which runs on the event loop, is true.
func (r *run) waitUntil(timeout time.Duration, condition func() bool) error {
	for deadline := r.now() + timeout; ; time.Sleep(pollInterval) {
		var isTrue bool
		if err := r.loop.Call(r.ctx, func() { isTrue = condition() }); err != nil || isTrue {
			return err
		}
		if r.now() > deadline {
			return fmt.Errorf("%w after %v", errTimeout, timeout)
		}
	}
}

// applyLoad runs the warmup and the scenario's duration.
func (r *run) applyLoad() error {
	warmupStart := r.now()
	start := warmupStart + r.scenario.Warmup
	end := start + r.scenario.Duration
	if err := r.callAllMachines("StartLoad", worker.LoadPeriod{Start: warmupStart, RampTime: r.scenario.Warmup / 3, End: end}); err != nil {
		return err
	}
	r.loop.Post(func() {
		r.printProgress("warming up for %v", r.scenario.Warmup)
		r.measurementStart, r.evaluation.deliveryEnd = start, end+worker.DeliveryTimeout
		warmup := measure.Period{Start: warmupStart, End: start}
		r.fleet.baseline = warmup.SelectLastThird()
		r.evaluation.meter.SetLoad(warmup, end)
		r.fleet.placeProducers()
		r.injector.runAt(start, r.startMeasurement)
		r.injector.scheduleFaults(start)
		r.injector.scheduleChurn(start)
		r.injector.runAt(end, func() {
			r.printProgress("load and faults have ended; waiting for delivery")
			r.injector.stop()
			if destroyed := r.fleet.findDestroyedQuorum(); destroyed != nil {
				r.recordEvent(r.now(), "", destroyed)
			}
		})
	})
	return r.waitUntil(end+workerTimeout, func() bool { return r.injector.isStopped })
}

func (r *run) startMeasurement() {
	r.printProgress("measuring for %v", r.scenario.Duration)
	r.recordEvent(r.now(), "", &measure.MeasurementStarted{})
	r.setMeasured(true)
	r.prober.submitPeriodically()
	r.loop.AfterFunc(progressInterval, r.printStatusPeriodically)
}

func (r *run) setMeasured(isMeasured bool) {
	r.fleet.isMeasured = isMeasured
	r.fleet.reconcileNodes(r.now(), nil)
	r.recordEvent(r.now(), "", r.admin.dialer.SetMeasured(isMeasured))
	for _, m := range r.machines {
		r.enqueueCall(&m.clientCalls, m, "SetMeasured", isMeasured)
	}
}

func (r *run) printStatusPeriodically() {
	r.loop.AfterFunc(progressInterval, r.printStatusPeriodically)
	r.printProgress("%d results, %d nodes absent, %d tasks not running", r.evaluation.resultCount,
		len(r.fleet.listNodes(func(n *node) bool { return n.isLost })), len(r.fleet.listStoppedTasks()))
}

// waitForDelivery ends the measured period when everything is delivered, recovered and repaired, or at the deadline.
func (r *run) waitForDelivery() error {
	faultsEnd := r.now()
	var stopped []*checker.TaskStopped
	err := r.waitUntil(worker.DeliveryTimeout+workerTimeout, func() bool {
		e := r.evaluation
		isComplete := e.position > faultsEnd && e.isComplete() && len(r.fleet.listStoppedTasks()) == 0 && r.prober.findControlStall(faultsEnd) == nil
		if !isComplete && e.position < e.deliveryEnd {
			return false
		}
		if isComplete && !e.hasDeadlinePassed {
			e.checkEnd = e.position
		}
		e.deliveryEnd, r.prober.isStopped = min(e.deliveryEnd, e.position), true
		stopped = r.fleet.listStoppedTasks()
		if stall := r.prober.findControlStall(faultsEnd); stall != nil {
			r.recordEvent(r.now(), "", stall)
		}
		r.result.MeasuredSeconds = (r.now() - r.measurementStart).Round(time.Millisecond).Seconds()
		r.setMeasured(false)
		return true
	})
	if err != nil {
		return err
	}
	return r.waitForMoves(stopped)
}

// waitForOverdueMessages extends the checks, but not the measured period, for as long as messages arrive.
func (r *run) waitForOverdueMessages() error {
	e := r.evaluation
	return r.waitUntil(r.options.MaxOvertime+workerTimeout, func() bool {
		isArriving := e.checkEnd == never && !e.checker.IsComplete() && e.position-e.lastArrival < e.computeStuckTimeout()
		if isArriving && e.position < e.deliveryEnd+r.options.MaxOvertime {
			return false
		}
		if r.isCutShort = isArriving; isArriving {
			r.addNote("overdue messages were still arriving after --max-overtime %v, so the rest were not checked for loss", r.options.MaxOvertime)
		}
		if e.checker.IsComplete() {
			r.result.DeliveryMS = new(measure.ConvertToMilliseconds(max(0, e.lastArrival-r.measurementStart-r.scenario.Duration)))
		}
		e.checkEnd = min(e.checkEnd, e.position)
		return true
	})
}

// waitForMoves records the tasks of stopped as unrecovered, except those that the deadline has caught in a planned
// move: they were running shortly before it, and are again shortly after it.
func (r *run) waitForMoves(stopped []*checker.TaskStopped) error {
	atDeadline := map[checker.EndpointID]measure.Task{}
	for _, task := range stopped {
		atDeadline[task.Task] = *r.tasks.Get(task.Task)
	}
	return r.waitUntil(workerTimeout, func() bool {
		stopped = slices.DeleteFunc(stopped, func(task *checker.TaskStopped) bool {
			hasResumed := r.tasks.Get(task.Task).HasCompletedPlannedMove(atDeadline[task.Task])
			isUnrecovered := !hasResumed && r.now()-atDeadline[task.Task].WasRunningAt >= maxMoveTime
			if isUnrecovered {
				r.recordUnrecovered(task)
			}
			return hasResumed || isUnrecovered
		})
		return len(stopped) == 0
	})
}

func (r *run) recordUnrecovered(stopped *checker.TaskStopped) {
	r.recordEvent(r.now(), "", stopped)
	if r.result.UnrecoveredTasks++; r.result.UnrecoveredTasks <= maxUnrecoveredDetails {
		r.result.UnrecoveredDetails = append(r.result.UnrecoveredDetails, stopped.Detail)
	}
}

// closeHistory adds the last probe submissions, the list of pipelines and the final resource use to the history.
func (r *run) closeHistory() error {
	isUsageRecorded := false
	r.loop.Post(func() { r.fleet.afterNodeCalls(r.fleet.nodes, func() { isUsageRecorded = true }) })
	err := errors.Join(
		r.callAllMachines("SetMeasured", false),
		r.waitUntil(workerTimeout, func() bool { return isUsageRecorded && r.prober.pendingCount == 0 }))
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(r.ctx, 2*requestTimeout)
	defer cancel()
	pipelines, err := r.admin.client.ListPipelines(ctx)
	listed := &checker.Listed{}
	for _, pipeline := range pipelines {
		listed.Pipelines = append(listed.Pipelines, pipeline.GetName())
	}
	closedAt := never
	r.loop.Post(func() {
		closedAt = r.now()
		r.recordEvent(closedAt, "", listed)
		if err != nil {
			r.addNote("refused submissions were not checked, because the pipelines could not be listed: %v", err)
		}
	})
	return r.waitUntil(workerTimeout, func() bool { return r.evaluation.position > closedAt })
}

func (r *run) completeReport() {
	result := r.result
	if result.MeasuredSeconds == 0 && r.now() > r.measurementStart {
		result.MeasuredSeconds = (r.now() - r.measurementStart).Round(time.Millisecond).Seconds()
	}
	for _, m := range r.machines {
		result.Machines = append(result.Machines, report.Machine{
			CoreCount: m.CoreCount, NodeCount: m.nodeCount, Storage: string(m.Storage),
			ClockErrorMS: measure.ConvertToMilliseconds(time.Duration(m.maxClockError.Load())),
		})
	}
	if slices.ContainsFunc(r.machines, func(m *machine) bool { return m.Storage == worker.StorageTmpfs }) {
		r.addNote("data directories were on tmpfs, with fsync_delay standing in for flash")
	}
	if lateness := r.injector.maxLateness; lateness > injectionMargin {
		r.addNote("the testbed was overloaded, and started or ended faults up to %v late", lateness.Round(time.Millisecond))
	}
	result.Notes = r.notes
	r.evaluation.finish(result, r.isCutShort)
}
