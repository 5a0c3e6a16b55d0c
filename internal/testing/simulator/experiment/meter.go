package experiment

import (
	"log/slog"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

const (
	// reactionTime is how long after the end of a fault a failover still counts as its effect.
	reactionTime = 2 * time.Second
	// The failovers of one node's tasks within sameOccasionTime count once.
	sameOccasionTime = time.Second
)

// Result holds the figures from the end of warmup on. Those that the testbed also reports have its definitions.
type Result struct {
	Latency, Failover  report.Distribution
	FalseFailoverCount int
	// MoveCount counts the assignments of tasks, planned or not.
	MoveCount int
	// DegradedNodes names each node that found itself degraded, once for each occasion.
	DegradedNodes []string
	// UndeliveredCount counts the messages without a result at the end. They are no samples of any latency.
	UndeliveredCount int
	// SentBytes is the traffic of all nodes and clients, with headers and retransmissions.
	SentBytes int64
	// DiskBytes is the size of the values that all nodes have written, without the headers and the padding of a WAL.
	DiskBytes int64
	// Mesh is nil in a flat network.
	Mesh *report.Mesh
	// Goodput holds the number of results in each second.
	Goodput []int
	// Pipelines has the figures of each entry of the scenario's pipelines, by its name.
	Pipelines map[string]PipelineResult
	// Faults is in the order of their start.
	Faults []FaultResult
}

// PipelineResult holds the figures of all copies of one pipeline.
type PipelineResult struct{ Latency, Failover report.Distribution }

type pipelineSamples struct{ latencies, failovers measure.Histogram }

// FaultResult holds the figures of one fault.
type FaultResult struct {
	Action  scenario.Action
	Nodes   []string
	Latency report.Distribution
	// GoodputRatio refers to the worst 5 s. MeanGoodput is the results per second during the whole fault.
	GoodputRatio, MeanGoodput float64
}

// outage is a task whose owner in epoch has been lost.
type outage struct {
	start time.Duration
	epoch uint64
}

// meter computes a Result.
type meter struct {
	world                *sim.World
	plan                 *workload.Plan
	pipelines            map[string]*pipelineSamples
	warmup               measure.Period
	warmupDiskBytes      int64
	warmupBytes          int64
	warmupMeshUsage      mesh.Usage
	faults               []*fault
	outages              map[checker.EndpointID]outage
	latencies, failovers measure.Histogram
	// tokens holds the highest Context.Epoch of each task.
	tokens  map[checker.EndpointID]uint64
	goodput measure.Goodput
	// falseFailoverTimes holds the latest false failover of each node.
	falseFailoverTimes                              map[string]time.Duration
	undeliveredCount, falseFailoverCount, moveCount int
	degradedNodes                                   []string
	resultCount                                     int
}

// observeOutput takes a payload that a task or a consumer has received. An outage ends with an output of a replacement,
// or with one that the old owner has computed after its return.
func (m *meter) observeOutput(output header) {
	if lost, found := m.outages[output.sender]; found && (output.epoch > lost.epoch || output.scheduledAt >= lost.start) {
		m.closeOutage(output.sender)
	}
}

func (m *meter) closeOutage(id checker.EndpointID) {
	duration := m.world.Now() - m.outages[id].start
	m.failovers.Add(duration)
	m.getPipelineSamples(id).failovers.Add(duration)
	delete(m.outages, id)
}

func (m *meter) getPipelineSamples(id checker.EndpointID) *pipelineSamples {
	name := m.plan.Pipelines[m.plan.Topology.Endpoints[id].Pipeline].Template.Name
	if m.pipelines[name] == nil {
		m.pipelines[name] = &pipelineSamples{}
	}
	return m.pipelines[name]
}

func (m *meter) observeResult(result header) {
	m.observeOutput(result)
	m.undeliveredCount--
	m.resultCount++
	m.goodput.Add(m.world.Now())
	latency := m.world.Now() - result.scheduledAt
	if result.scheduledAt >= m.warmup.End {
		m.latencies.Add(latency)
		m.getPipelineSamples(result.sender).latencies.Add(latency)
	}
	for _, injected := range m.faults {
		if injected.period.Contains(result.scheduledAt) {
			injected.latencies.Add(latency)
		}
	}
}

func (m *meter) observeRecord(node string, record slog.Record) {
	if record.Message == "node degraded" {
		m.degradedNodes = append(m.degradedNodes, node)
	}
	if record.Message != history.TaskAssigned {
		return
	}
	m.moveCount++
	attributes, now := map[string]slog.Value{}, m.world.Now()
	for attribute := range record.Attrs {
		attributes[attribute.Key] = attribute.Value
	}
	previous := attributes["previous"].String()
	if !attributes["planned"].Bool() && !m.hasFaultSince(previous, now-reactionTime) && now-m.falseFailoverTimes[previous] > sameOccasionTime {
		m.falseFailoverCount++
		m.falseFailoverTimes[previous] = now
	}
}

func (m *meter) hasFaultSince(name string, instant time.Duration) bool {
	return slices.ContainsFunc(m.faults, func(injected *fault) bool {
		return injected.period.End > instant && slices.Contains(injected.nodes, name)
	})
}

func (m *meter) countDiskBytes() (byteCount int64) {
	for _, host := range m.world.Hosts() {
		byteCount += host.DiskWrittenBytes
	}
	return byteCount
}

func (m *meter) summarize() Result {
	for id := range m.outages {
		m.closeOutage(id)
	}
	result := Result{
		Latency: m.latencies.Summarize(), Failover: m.failovers.Summarize(), FalseFailoverCount: m.falseFailoverCount,
		MoveCount: m.moveCount, UndeliveredCount: m.undeliveredCount, SentBytes: m.world.Traffic().WireByteCount - m.warmupBytes,
		DegradedNodes: m.degradedNodes, DiskBytes: m.countDiskBytes() - m.warmupDiskBytes, Pipelines: map[string]PipelineResult{},
	}
	for name, samples := range m.pipelines {
		result.Pipelines[name] = PipelineResult{Latency: samples.latencies.Summarize(), Failover: samples.failovers.Summarize()}
	}
	if shared := m.world.Mesh; shared != nil {
		used := measure.MeshUsed{CellCount: shared.CellCount, Elapsed: m.world.Now() - m.warmup.End, Usage: shared.ReadUsage().Subtract(m.warmupMeshUsage)}
		result.Mesh = used.Summarize()
	}
	for start := m.warmup.End; start < m.world.Now(); start += time.Second {
		result.Goodput = append(result.Goodput, int(m.goodput.ComputeRate(measure.Period{Start: start, End: start + time.Second})))
	}
	for _, injected := range m.faults {
		result.Faults = append(result.Faults, FaultResult{
			Action: injected.Action, Nodes: injected.nodes, Latency: injected.latencies.Summarize(),
			GoodputRatio: getOrZero(m.goodput.ComputeWorstRatio(injected.period, m.warmup.SelectLastThird())),
			MeanGoodput:  m.goodput.ComputeRate(injected.period),
		})
	}
	return result
}
