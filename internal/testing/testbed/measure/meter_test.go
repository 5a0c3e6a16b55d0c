package measure

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// The tasks of the test pipeline. At the start, the source is on nodes a, b and c, and the sink on d, e and f.
const (
	sourceTask checker.EndpointID = 0
	sinkTask   checker.EndpointID = 2
)

// testRun feeds a Meter. Its times are milliseconds since the end of warmup.
type testRun struct {
	*Meter
	probes          []checker.EndpointID
	isDataDestroyed bool
}

const testWarmup = 10 * time.Second

func toInstant(at int) time.Duration { return testWarmup + time.Duration(at)*time.Millisecond }

func newTestRun() *testRun {
	plan := workload.NewPlan([]scenario.Pipeline{{Name: "p", Count: 1, InputRate: 5, Producers: 1, Stages: []scenario.Stage{
		{Name: "source", Parallelism: 1, OutputsPerInput: new(1.0)},
		{Name: "sink", Parallelism: 1, OutputsPerInput: new(1.0), Inputs: []string{"source"}, StartupTime: 20 * time.Second},
	}}}, 1)
	r := &testRun{}
	r.Meter = NewMeter(plan, 40*time.Millisecond, func(id checker.EndpointID) { r.probes = append(r.probes, id) },
		func(*checker.DataDestroyed) { r.isDataDestroyed = true })
	r.acquire(-1, sourceTask, "a", 1)
	r.trace(-1, sourceTask, history.LogRepaired, 1, "a", "b", "c")
	r.acquire(-1, sinkTask, "d", 1)
	r.trace(-1, sinkTask, history.LogRepaired, 1, "d", "e", "f")
	r.SetLoad(Period{End: testWarmup}, toInstant(50_000))
	return r
}

func (r *testRun) record(at int, node string, event any) {
	r.Observe(checker.Record{Time: toInstant(at), Node: node, Event: event})
}

func (r *testRun) formatID(id checker.EndpointID) string {
	return fmt.Sprintf("ab.%d.0", r.run.plan.Topology.Endpoints[id].Stage)
}

func (r *testRun) acquire(at int, id checker.EndpointID, node string, epoch uint64) {
	r.record(at, node, &history.Trace{Message: history.TaskAcquired, Task: r.formatID(id), Pipeline: "p-0", Epoch: epoch})
}

func (r *testRun) trace(at int, id checker.EndpointID, message string, epoch uint64, replicas ...string) {
	r.record(at, "", &history.Trace{Message: message, Task: r.formatID(id), Epoch: epoch, Replicas: replicas})
}

func (r *testRun) disconnect(at int, hasQuorum bool, nodes ...string) *Fault {
	fault := &Fault{Index: len(r.run.faultLog), Action: scenario.Disconnect, Return: scenario.IntactDisk, Nodes: nodes}
	r.record(at, "", &FaultStarted{Fault: fault})
	for _, node := range nodes {
		r.record(at, node, &NodeLost{Cause: fault})
	}
	r.record(at, "", &FleetChanged{HasQuorum: hasQuorum})
	return fault
}

func (r *testRun) reconnect(at int, fault *Fault, isDiskAltered bool) {
	r.record(at, "", &FaultEnded{Fault: fault})
	for _, node := range fault.Nodes {
		r.record(at, node, &NodeReturned{IsDiskAltered: isDiskAltered})
	}
	r.record(at, "", &FleetChanged{HasQuorum: true})
}

func (r *testRun) deliver(at, scheduledAt int, epoch uint64) {
	r.record(at, "", &checker.Delivered{Message: checker.Message{Sender: sinkTask, Epoch: epoch, ScheduledAt: toInstant(scheduledAt)}})
}

// runProbeOnOldSink lets the instance of epoch 1 compute and deliver the output of a probe.
func (r *testRun) runProbeOnOldSink(at int) {
	output := checker.Message{Sender: sinkTask, Epoch: 1, Sequence: 5, IsProbe: true}
	r.record(at, "d", &checker.Stepped{Task: sinkTask, Epoch: 1, Outputs: []checker.Message{output}})
	r.record(at, "", &checker.Delivered{Message: output})
}

func (r *testRun) finish() (result report.Report) {
	r.record(60_000, "", &checker.Listed{})
	r.Finish(&result)
	return result
}

func describeSingleSample(milliseconds float64) report.Distribution {
	return report.Distribution{Count: 1, P50: milliseconds, P90: milliseconds, P99: milliseconds, P999: milliseconds, Max: milliseconds}
}

func TestFailoverEndsWithTheReplacementsOwnOutput(t *testing.T) {
	r := newTestRun()
	r.disconnect(1000, true, "d")
	r.record(1150, "a", &history.Trace{Message: history.NodeSuspected, Node: "d"})
	r.record(1400, "a", &history.Trace{Message: history.NodeFailed, Node: "d"})
	r.acquire(1500, sinkTask, "e", 2)
	r.trace(1510, sinkTask, history.TaskRestored, 2)
	r.trace(1560, sinkTask, history.LogFenced, 2)
	r.deliver(1600, 900, 1)
	r.deliver(1700, 1000, 2)
	r.deliver(1800, 1100, 2)

	result := r.finish()
	require.Equal(t, []checker.EndpointID{sinkTask}, r.probes)
	require.Equal(t, describeSingleSample(700), result.Failover)
	require.Equal(t, result.Failover, result.Faults[0].Failover)
	require.Equal(t, 1, result.NodeLosses)
	require.Zero(t, result.FalseFailovers)
	var durations []float64
	for _, current := range result.FailoverDetails.Phases {
		durations = append(durations, current.Duration.Max)
	}
	require.Equal(t, []float64{150, 250, 0, 100, 60, 0, 0, 0, 0, 140}, durations)
}

func TestTakeoverBeforeItsAssignmentIsNotChargedForIt(t *testing.T) {
	r := newTestRun()
	r.disconnect(1000, true, "d")
	r.record(1380, "e", &history.Trace{Message: history.NodeFailed, Node: "d"})
	r.trace(1390, sinkTask, history.LogFenced, 2)
	r.trace(1460, sinkTask, history.LogOpened, 2)
	r.acquire(1460, sinkTask, "e", 2)
	r.deliver(1500, 1000, 2)

	var durations []float64
	for _, current := range r.finish().FailoverDetails.Phases {
		durations = append(durations, current.Duration.Max)
	}
	require.Equal(t, []float64{0, 380, 0, 0, 10, 0, 0, 70, 0, 40}, durations)
}

func TestLossOfAReplacementExtendsTheFirstSample(t *testing.T) {
	r := newTestRun()
	r.disconnect(1000, true, "d")
	r.acquire(1500, sinkTask, "e", 2)
	r.disconnect(1550, true, "e")
	r.acquire(2100, sinkTask, "f", 3)
	r.deliver(2300, 1000, 3)
	result := r.finish()
	require.Equal(t, describeSingleSample(1300), result.Faults[0].Failover)
	require.Equal(t, describeSingleSample(750), result.Faults[1].Failover)
	require.Len(t, result.FailoverDetails.LostStandby, 2)
}

func TestWaitForTheOldNodeIsASampleAboveOneSecond(t *testing.T) {
	for returnedAt, expected := range map[int]report.Distribution{1300: {}, 2500: describeSingleSample(1600)} {
		r := newTestRun()
		r.reconnect(returnedAt, r.disconnect(1000, true, "d"), false)
		r.deliver(returnedAt+10, 900, 1)
		r.runProbeOnOldSink(returnedAt + 100)
		result := r.finish()
		require.Equal(t, expected, result.Failover)
		require.Equal(t, 1, result.FailoverDetails.WaitedForOldNode+result.FailoverDetails.ResumedWithinOneSecond)
	}
}

func TestReplacementAfterTheReturnIsASampleAndGetsAProbe(t *testing.T) {
	r := newTestRun()
	r.reconnect(1400, r.disconnect(1000, true, "d"), false)
	r.runProbeOnOldSink(1450)
	r.probes = nil
	r.acquire(1500, sinkTask, "e", 2)
	require.Equal(t, []checker.EndpointID{sinkTask}, r.probes)
	r.deliver(1900, 1500, 2)
	require.Equal(t, describeSingleSample(900), r.finish().Failover)
}

func TestUnfinishedFailoverIsNotDropped(t *testing.T) {
	r := newTestRun()
	r.disconnect(1000, true, "d")
	result := r.finish()
	require.Equal(t, describeSingleSample(59_000), result.Failover)
	require.Equal(t, describeSingleSample(59_000), result.Repair)
	require.Len(t, result.Notes, 2)
}

func TestOnlyTheFaultLogMakesATaskUnavailable(t *testing.T) {
	for _, test := range []struct {
		nodes                        []string
		hasQuorum                    bool
		unavailableCount, totalCount int
	}{
		{[]string{"d", "e"}, true, 0, 1},
		{[]string{"d"}, false, 1, 1},
		{[]string{"a", "b", "c", "d"}, true, 2, 2},
		{[]string{"a", "d", "e", "f"}, true, 1, 2},
	} {
		r := newTestRun()
		r.disconnect(1000, test.hasQuorum, test.nodes...)
		result := r.finish()
		require.Equal(t, test.unavailableCount, result.UnavailableTasks, test.nodes)
		require.Equal(t, test.totalCount, result.UnavailableTasks+int(result.Failover.Count), test.nodes)
	}
}

func TestCatchUpFollowsTheBacklogAndLateResults(t *testing.T) {
	for expected, results := range map[float64][][2]int{ // arrival and scheduled time
		900:  {{1900, 1650}, {2100, 1800}, {9000, 5000}},
		2200: {{1900, 1650}, {2100, 1800}, {3200, 2000}, {3300, 3000}},
		7000: {{2100, 1800}, {8000, 1600}, {8100, 7900}},
	} {
		r := newTestRun()
		r.disconnect(1000, true, "d")
		r.acquire(1500, sinkTask, "e", 2)
		r.deliver(1700, 1000, 2)
		for _, times := range results {
			r.deliver(times[0], times[1], 2)
		}
		require.Equal(t, describeSingleSample(expected), r.finish().CatchUp)
	}
}

func TestRepairEndsOnThreeLiveNodes(t *testing.T) {
	for isDiskAltered, expected := range map[bool]float64{false: 500, true: 1500} {
		r := newTestRun()
		fault := r.disconnect(1000, true, "b")
		r.trace(1010, sourceTask, history.LogRepaired, 1, "a", "b", "c")
		r.reconnect(1500, fault, isDiskAltered)
		r.trace(2000, sourceTask, history.ReplicasChanged, 1, "a", "c", "g")
		r.trace(2500, sourceTask, history.LogRepaired, 1, "a", "c", "g")
		require.Equal(t, describeSingleSample(expected), r.finish().Repair)
	}
}

func TestUnplannedMoveWithoutAFaultIsAFalseFailover(t *testing.T) {
	r := newTestRun()
	r.acquire(1000, sourceTask, "d", 2)
	r.record(1010, "f", &history.Trace{Message: history.TaskAssigned, Task: r.formatID(sourceTask), Epoch: 2, Node: "d", IsPlanned: true})
	r.acquire(5000, sourceTask, "b", 3)
	r.acquire(5010, sinkTask, "e", 2)
	r.record(6000, "d", &history.Usage{IsMeasured: true, FadeCount: 4})
	result := r.finish()
	require.Equal(t, []report.FalseFailover{{Node: "d", At: 5}}, result.FailoverDetails.False)
	require.Equal(t, 0.25, result.FalseFailoverRatio)
	require.Equal(t, 3, result.Control.MovedTasks)
}

func TestTimesToRefuseAndResume(t *testing.T) {
	r := newTestRun()
	fault := r.disconnect(1000, false, "d")
	r.record(3000, "a", &checker.Submitted{Outcome: checker.OutcomeRefused})
	r.reconnect(10_000, fault, false)
	r.record(10_100, "b", &checker.Submitted{Outcome: checker.OutcomeAccepted})
	r.record(11_200, "a", &checker.Submitted{Outcome: checker.OutcomeAccepted})
	r.deliver(11_500, 1000, 1)
	result := r.finish()
	times := result.Faults[0]
	require.Equal(t, []float64{2000, 1200, 1500}, []float64{*times.RefuseSubmissionsMS, *times.ResumeSubmissionsMS, *times.ResumeDeliveryMS})
	require.Equal(t, 9000.0, result.Control.WithoutQuorumMS)
}

func TestHistogramNeverUnderstates(t *testing.T) {
	var samples Histogram
	for milliseconds := range 1000 {
		samples.Add(time.Duration(milliseconds+1) * time.Millisecond)
	}
	summary := samples.Summarize()
	require.Equal(t, 1000.0, summary.Max)
	require.InDelta(t, 500.25, summary.P50, 0.25)
	require.InDelta(t, 900.5, summary.P90, 0.5)
	require.InDelta(t, 990.5, summary.P99, 0.5)
}

func TestOnlyANewPlannedEpochCompletesAPlannedMove(t *testing.T) {
	stages := []scenario.Stage{{Name: "source", Parallelism: 1, OutputsPerInput: new(1.0)}}
	table := NewTaskTable(workload.NewPlan([]scenario.Pipeline{{Name: "p", Count: 1, InputRate: 5, Producers: 1, Stages: stages}}, 1))
	id := table.all[0]
	table.ids["task"] = id
	runInEpoch := func(epoch uint64, isPlanned bool) (hasMoved bool) {
		earlier := *table.Get(id)
		table.observeTrace(id, "n1", &history.Trace{Message: history.TaskAssigned, Node: "n1", Epoch: epoch, IsPlanned: isPlanned})
		require.False(t, table.Get(id).HasCompletedPlannedMove(earlier))
		status := &history.Status{Tasks: []history.TaskStatus{{Task: "task", Epoch: epoch, State: "running"}}}
		table.Observe(checker.Record{Node: "n1", Event: status})
		return table.Get(id).HasCompletedPlannedMove(earlier)
	}
	require.True(t, runInEpoch(1, true))
	require.False(t, runInEpoch(1, true), "same epoch")
	require.False(t, runInEpoch(2, false), "failover")
	require.True(t, runInEpoch(3, true))
}

func TestMovesAreCountedByCause(t *testing.T) {
	t.Parallel()
	r := newTestRun()
	moveAsPlanned := func(at int, node string, epoch uint64) {
		r.acquire(at, sourceTask, node, epoch)
		r.record(at+10, "f", &history.Trace{Message: history.TaskAssigned, Task: r.formatID(sourceTask), Epoch: epoch, Node: node, IsPlanned: true})
	}
	r.record(900, "f", &history.NodeStatusChanged{Node: "a", IsDegraded: true})
	r.record(950, "f", &history.NodeStatusChanged{Node: "a"})
	moveAsPlanned(1000, "b", 2)
	r.record(1900, "f", &history.NodeStatusChanged{Node: "b", IsDraining: true})
	moveAsPlanned(2000, "a", 3)
	moveAsPlanned(5000, "c", 4)
	moveAsPlanned(6000, "a", 5)
	r.disconnect(7000, true, "d")
	r.acquire(7500, sinkTask, "e", 2)
	require.Equal(t, report.Moves{Failure: 1, Degradation: 1, Rebalancing: 2, Drain: 1}, r.finish().Moves)
}

func TestOnlyTheLastPeriodDecidesWhetherALoadIsSustained(t *testing.T) {
	t.Parallel()
	for scheduledAt, expected := range map[int]bool{19_000: true, 21_000: false} {
		r := newTestRun()
		r.deliver(scheduledAt+2500, scheduledAt, 1)
		r.deliver(40_100, 40_000, 1)
		result := report.Report{DeliveryMS: new(0.0)}
		r.Finish(&result)
		require.Equal(t, expected, result.IsSustained)
		require.Equal(t, result.Latency, result.Pipelines["p"].Latency)
	}
}

func TestStealTimeGetsANote(t *testing.T) {
	t.Parallel()
	r := newTestRun()
	r.record(1000, "", &history.HostUsage{BusyTime: 5, StealTime: 3, TotalTime: 10})
	r.record(2000, "", &history.HostUsage{BusyTime: 5, StealTime: 1, TotalTime: 10})
	result := report.Report{Machines: make([]report.Machine, 1)}
	r.Finish(&result)
	require.Equal(t, report.Machine{MeanCPU: 0.5, PeakCPU: 0.5, Steal: 0.2, PeakSteal: 0.3}, result.Machines[0])
	require.Contains(t, result.Notes[0], "steal time")
}

func TestLossOfTheAssignedOwnerIsASampleAlthoughARivalReportsItsEpoch(t *testing.T) {
	r := newTestRun()
	reportStatus := func(at int, node string, isAssigned bool) {
		r.record(at, node, &history.Status{Tasks: []history.TaskStatus{{Task: r.formatID(sinkTask), Epoch: 2, IsAssigned: isAssigned}}})
	}
	r.acquire(500, sinkTask, "e", 2)
	reportStatus(600, "d", true)
	reportStatus(700, "e", false)
	r.disconnect(1000, true, "d")
	r.acquire(5000, sinkTask, "f", 3)
	r.deliver(5100, 1000, 3)
	r.disconnect(6000, true, "e")
	require.Equal(t, describeSingleSample(4100), r.finish().Failover)
}
