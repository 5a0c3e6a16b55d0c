package daemon

import (
	"context"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// processorSampleInterval also bounds how long one goroutine can hold the only processor: the runtime preempts only
	// while its monitor thread is awake, and each timer wakes that thread.
	processorSampleInterval = 100 * time.Millisecond
	// A node needs all processors from busyCoreShare of one core, and keeps them for busyHoldTime after it last used
	// lightCoreShare. The gap exceeds the CPU time that more processors cost.
	busyCoreShare, lightCoreShare = 0.7, 0.45
	busyHoldTime                  = 2 * time.Second
	// It also needs them for blockedHoldTime after a goroutine has kept the event loop waiting for maxWakeupDelay.
	maxWakeupDelay  = 15 * time.Millisecond
	blockedHoldTime = 30 * time.Second
)

// getMaxProcessorCount returns the runtime's choice, from before adjustProcessors has replaced it.
var getMaxProcessorCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// adjustProcessors runs the process on one processor while that suffices, until ctx ends. With more, the runtime wakes a
// second thread whenever one goroutine readies another. An operator's GOMAXPROCS disables it. See journal/decisions/reactor.md.
func (d *Daemon) adjustProcessors(ctx context.Context) {
	maxCount := getMaxProcessorCount()
	if os.Getenv("GOMAXPROCS") != "" || maxCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	ticker := time.NewTicker(processorSampleInterval)
	defer ticker.Stop()
	// The start reads the disk and makes handshakes.
	policy := processorPolicy{previous: d.readProcessorSample(), releaseTime: d.Loop.Now() + busyHoldTime}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		count := 1
		if policy.needsAllProcessors(d.readProcessorSample()) {
			count = maxCount
		}
		runtime.GOMAXPROCS(count) // Only a change stops the world.
	}
}

type processorSample struct {
	// cpuTime is cumulative. wakeupDelay is the longest since the previous sample.
	time, cpuTime, wakeupDelay time.Duration
}

func (d *Daemon) readProcessorSample() processorSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return processorSample{time: d.Loop.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), wakeupDelay: d.Loop.TakeWakeupDelay()}
}

type processorPolicy struct {
	previous processorSample
	// The node has all processors until releaseTime.
	releaseTime time.Duration
}

func (p *processorPolicy) needsAllProcessors(sample processorSample) bool {
	cpuTime, threshold := sample.cpuTime-p.previous.cpuTime, busyCoreShare
	if p.previous.time < p.releaseTime {
		threshold = lightCoreShare
	}
	// A late sample is followed by an early one, whose share says little.
	if cpuTime.Seconds() >= threshold*max(sample.time-p.previous.time, processorSampleInterval).Seconds() {
		p.releaseTime = max(p.releaseTime, sample.time+busyHoldTime)
	}
	// A delay in which this process did not compute comes from the host, and more threads would only add to it.
	if sample.wakeupDelay >= maxWakeupDelay && cpuTime >= sample.wakeupDelay {
		p.releaseTime = sample.time + blockedHoldTime
	}
	p.previous = sample
	return sample.time < p.releaseTime
}
