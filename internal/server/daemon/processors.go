package daemon

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"furrow.example/furrow/internal/platform/eventloop"
)

const (
	// A wakeup of the event loop takes a sample after minSampleInterval, and a timer of the runtime after maxSampleInterval.
	// That timer rarely fires, but bounds how long one goroutine can hold the only processor: the runtime preempts only
	// while its monitor thread is awake, and that thread sleeps until the next timer.
	minSampleInterval, maxSampleInterval = 70 * time.Millisecond, 100 * time.Millisecond
	// A node needs all processors from busyCoreShare of one core, and keeps them for busyHoldTime after it last used
	// lightCoreShare. The gap exceeds the CPU time that more processors cost.
	busyCoreShare, lightCoreShare = 0.7, 0.45
	busyHoldTime                  = 2 * time.Second
	// It also needs them for blockedHoldTime after a goroutine has kept the event loop waiting for maxWakeupDelay.
	maxWakeupDelay  = 15 * time.Millisecond
	blockedHoldTime = 30 * time.Second
)

// getMaxProcessorCount returns the runtime's choice, from before a processorGovernor has replaced it.
var getMaxProcessorCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// processorGovernor runs the process on one processor while that suffices. With more, the runtime wakes a second thread
// whenever one goroutine readies another. See journal/decisions/reactor.md.
type processorGovernor struct {
	loop *eventloop.Loop

	mutex    sync.Mutex
	timer    *time.Timer
	policy   processorPolicy
	isClosed bool
}

// startProcessorGovernor does nothing if the operator has set GOMAXPROCS.
func (d *Daemon) startProcessorGovernor() {
	if os.Getenv("GOMAXPROCS") != "" || getMaxProcessorCount() == 1 {
		return
	}
	now := d.Loop.Now()
	// A node that has just started makes many handshakes.
	g := &processorGovernor{loop: d.Loop, policy: processorPolicy{previous: readProcessorSample(now, 0), releaseTime: now + busyHoldTime}}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.timer = time.AfterFunc(maxSampleInterval, func() { g.adjustProcessors(g.loop.Now(), 0) })
	d.Loop.OnWakeup(g.adjustProcessors)
	d.resources = append(d.resources, g)
}

func (g *processorGovernor) adjustProcessors(now, wakeupDelay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed || now-g.policy.previous.time < minSampleInterval && wakeupDelay < maxWakeupDelay {
		return
	}
	g.timer.Reset(maxSampleInterval)
	count := 1
	if g.policy.needsAllProcessors(readProcessorSample(now, wakeupDelay)) {
		count = getMaxProcessorCount()
	}
	worldStops.runUnlessDeferred(func() { runtime.GOMAXPROCS(count) }) // Only a change stops the world.
}

func (g *processorGovernor) Close() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
	g.timer.Stop()
	runtime.GOMAXPROCS(getMaxProcessorCount())
	return nil
}

type processorSample struct {
	// cpuTime is cumulative.
	time, cpuTime, wakeupDelay time.Duration
}

func readProcessorSample(now, wakeupDelay time.Duration) processorSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return processorSample{time: now, cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), wakeupDelay: wakeupDelay}
}

type processorPolicy struct {
	previous, secondPrevious processorSample
	// The node has all processors until releaseTime.
	releaseTime time.Duration
}

func (p *processorPolicy) needsAllProcessors(sample processorSample) bool {
	cpuTime, threshold := sample.cpuTime-p.previous.cpuTime, busyCoreShare
	if p.previous.time < p.releaseTime {
		threshold = lightCoreShare
	}
	// The share of a short interval says little.
	if cpuTime.Seconds() >= threshold*max(sample.time-p.previous.time, minSampleInterval).Seconds() {
		p.releaseTime = max(p.releaseTime, sample.time+busyHoldTime)
	}
	if sample.time-sample.wakeupDelay < p.previous.time { // The previous sample was taken during the delay.
		cpuTime = sample.cpuTime - p.secondPrevious.cpuTime
	}
	// A delay in which this process did not compute comes from the host, and more threads would only add to it.
	if sample.wakeupDelay >= maxWakeupDelay && cpuTime >= sample.wakeupDelay {
		p.releaseTime = sample.time + blockedHoldTime
	}
	p.previous, p.secondPrevious = sample, p.previous
	return sample.time < p.releaseTime
}
