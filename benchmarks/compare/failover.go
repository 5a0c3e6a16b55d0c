//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"furrow.example/furrow/benchmarks/meshnet"
)

const (
	settleDuration = time.Second
	// steadyDuration, plus up to a second at random, precedes each fault. False failovers are counted in it.
	steadyDuration = 3 * time.Second
	// rampDuration spreads the CPU load of starting many clusters.
	rampDuration      = 20 * time.Second
	referenceCPUCount = 32
	// maxErrorCount ends a measurement whose clusters keep failing.
	maxErrorCount = 20
)

var links = []struct {
	name string
	meshnet.Link
}{
	{"lossy", meshnet.Link{RoundTrip: 40 * time.Millisecond, Loss: 0.01, BitsPerSecond: 20e6}},
	{"fading", meshnet.Link{
		RoundTrip: 40 * time.Millisecond, Loss: 0.01, BitsPerSecond: 20e6, Jitter: 10 * time.Millisecond,
		FadeInterval: time.Minute, MinFade: 100 * time.Millisecond, MaxFade: 300 * time.Millisecond,
	}},
}

// system is one configuration of a product under test.
type system struct {
	name          string
	nodeCount     int
	isExactlyOnce bool
	// clusterCount is the number of concurrent clusters per link on referenceCPUCount CPUs. The counts leave about a third
	// of the CPU time idle.
	clusterCount int
	// warmupFaultCount, if positive, makes a cluster take that many unrecorded faults, and then any number of recorded
	// ones. Otherwise each fault gets a new cluster.
	warmupFaultCount int
	// startStage starts the servers, the stage and the load, and sends the outputs to the recorder.
	startStage func(context.Context, *cluster, *recorder) (stage, error)
}

// stage is the counting stage on a running cluster.
type stage interface {
	// findOwner returns the node that runs current, and the Raft groups that this node leads.
	findOwner(ctx context.Context, current instanceID) (owner *node, ledGroups []string, err error)
	// finishFault is called after the replacement's first output.
	finishFault(ctx context.Context, lost *node) error
}

var systems = []system{
	{name: "furrow", nodeCount: 5, isExactlyOnce: true, clusterCount: 4, startStage: startFurrowStage},
	newFlinkSystem(500 * time.Millisecond),
	newFlinkSystem(time.Second),
	{name: "jetstream", nodeCount: 3, clusterCount: 7, startStage: startJetStreamStage},
	newRestateSystem(200 * time.Millisecond),
	newRestateSystem(400 * time.Millisecond),
}

type sample struct {
	Cluster      string    `json:"cluster"`
	FaultTime    time.Time `json:"fault_time"`
	Milliseconds float64   `json:"failover_ms"`
	// IsUnrecovered means that Milliseconds is only the time until the wait for a replacement ended.
	IsUnrecovered bool     `json:"is_unrecovered,omitempty"`
	LedGroups     []string `json:"led_groups,omitempty"`
	PeakRSSMiB    int      `json:"peak_rss_mib"`
}

// failoverMeasurement collects the samples of one system on one link from concurrent clusters.
type failoverMeasurement struct {
	system   system
	link     meshnet.Link
	deadline time.Time

	mutex              sync.Mutex
	remainingCount     int
	Name               string   `json:"name"`
	Samples            []sample `json:"samples"`
	FalseFailoverCount int      `json:"false_failover_count"`
	SteadySeconds      float64  `json:"steady_seconds"`
	Errors             []string `json:"errors"`
}

// measureFailovers runs all selected systems and links at the same time, so that they share the host's conditions.
func measureFailovers(ctx context.Context, o *options) (measurements []*failoverMeasurement) {
	selectedLinks, selectedSystems, ramp := links, systems, rampDuration
	if o.variesStateSize {
		selectedLinks, selectedSystems, ramp = links[1:], listStateSystems(), stateRampDuration
	}
	for _, link := range selectedLinks {
		for _, s := range selectedSystems {
			m := &failoverMeasurement{Name: "failover/" + link.name + "/" + s.name, system: s, link: link.Link, remainingCount: o.sampleCount}
			if o.failoverTimeout > 0 {
				m.deadline = time.Now().Add(o.failoverTimeout)
			}
			if o.filter.MatchString(m.Name) {
				measurements = append(measurements, m)
			}
		}
	}
	var workers sync.WaitGroup
	for index, m := range measurements {
		workerCount := max(1, m.system.clusterCount*o.cpuCount/referenceCPUCount)
		for workerIndex := range workerCount {
			workers.Go(func() {
				sleepFor(ctx, ramp*time.Duration(workerIndex*len(measurements)+index)/time.Duration(workerCount*len(measurements)))
				m.runClusters(ctx, o)
			})
		}
	}
	workers.Wait()
	return measurements
}

// reserveSample reports whether the caller should inject another fault.
func (m *failoverMeasurement) reserveSample() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.remainingCount == 0 || len(m.Errors) >= maxErrorCount || (!m.deadline.IsZero() && time.Now().After(m.deadline)) {
		return false
	}
	m.remainingCount--
	return true
}

// runClusters runs one cluster after another. A sample whose cluster fails before the fault is taken again.
func (m *failoverMeasurement) runClusters(ctx context.Context, o *options) {
	for ctx.Err() == nil && m.reserveSample() {
		t := &trial{measurement: m, outputs: newRecorder(m.system.isExactlyOnce), reservedCount: 1}
		if err := runCluster(ctx, o, m.Name, m.system.nodeCount, &m.link, t.run); err != nil {
			m.mutex.Lock()
			m.Errors = append(m.Errors, err.Error())
			m.remainingCount += t.reservedCount
			m.mutex.Unlock()
		}
	}
}

// trial is the sequence of faults on one cluster.
type trial struct {
	measurement *failoverMeasurement
	outputs     *recorder
	stage       stage
	// reservedCount is the number of samples that are reserved but not recorded.
	reservedCount int
}

func (t *trial) run(ctx context.Context, c *cluster) (err error) {
	m := t.measurement
	if t.stage, err = m.system.startStage(ctx, c, t.outputs); err != nil {
		return err
	}
	if _, err := t.outputs.waitUntil(ctx, "the first outputs", func(p progress) bool { return p.nextSequence >= messagesPerSecond }); err != nil {
		return err
	}
	for range m.system.warmupFaultCount {
		if err := t.injectFault(ctx, func(sample) {}); err != nil {
			return err
		}
	}
	recordSample := func(s sample) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		s.Cluster = filepath.Base(c.directory)
		m.Samples = append(m.Samples, s)
		t.reservedCount--
	}
	for ; ; t.reservedCount++ {
		t.observeSteadyState(ctx)
		if err := t.injectFault(ctx, recordSample); err != nil || m.system.warmupFaultCount == 0 || !m.reserveSample() {
			return err
		}
	}
}

func (t *trial) observeSteadyState(ctx context.Context) {
	sleepFor(ctx, settleDuration)
	instanceCount, startTime := len(t.outputs.getProgress().instances), time.Now()
	sleepFor(ctx, steadyDuration+rand.N(time.Second))
	m := t.measurement
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.FalseFailoverCount += len(t.outputs.getProgress().instances) - instanceCount
	m.SteadySeconds += time.Since(startTime).Seconds()
}

// selectTarget returns the node of the newest instance, at a moment when that instance delivers outputs.
func (t *trial) selectTarget(ctx context.Context) (target *node, ledGroups []string, current progress, err error) {
	for knownCount := 0; ; knownCount = len(current.instances) {
		current, err = t.outputs.waitUntil(ctx, "steady output", progress.isDelivering)
		if err != nil || len(current.instances) == knownCount {
			return target, ledGroups, current, err
		}
		if target, ledGroups, err = t.stage.findOwner(ctx, current.instances[len(current.instances)-1].instanceID); err != nil {
			return nil, nil, current, err
		}
	}
}

// injectFault removes the stage's node, times the replacement, and checks that no output around the fault is missing.
func (t *trial) injectFault(ctx context.Context, recordSample func(sample)) error {
	target, ledGroups, before, err := t.selectTarget(ctx)
	if err != nil {
		return err
	}
	s := sample{FaultTime: time.Now(), LedGroups: ledGroups}
	if err := target.setLost(true); err != nil {
		return err
	}
	if s.PeakRSSMiB, err = readPeakRSSMiB(target.processes[0].Pid); err != nil {
		return err
	}
	after, err := t.outputs.waitUntil(ctx, "the replacement", func(p progress) bool { return len(p.instances) > len(before.instances) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	duration := time.Since(s.FaultTime)
	if err == nil {
		duration = after.instances[len(before.instances)].firstOutputTime.Sub(s.FaultTime)
	}
	s.Milliseconds, s.IsUnrecovered = float64(duration.Microseconds())/1e3, err != nil
	recordSample(s)
	if err != nil {
		return err
	}
	if err := t.stage.finishFault(ctx, target); err != nil {
		return err
	}
	expectedCount := before.nextSequence + uint64((duration+time.Second)/messageInterval)
	_, err = t.outputs.waitUntil(ctx, "all outputs", func(p progress) bool { return p.nextSequence >= expectedCount })
	return err
}
