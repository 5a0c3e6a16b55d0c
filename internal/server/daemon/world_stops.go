package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	// A copy of minUnpreemptedBytes into new pages can take a slow node 100 ms, and the runtime cannot preempt it. Whatever stops
	// the world meanwhile stops the event loop until its end, and a node that is silent for a few such copies is declared failed.
	minUnpreemptedBytes = 24 << 20
	// The memory limit rises by stepAllocationFactor times the input. A collection starts from 70% of it, after three copies.
	stepAllocationFactor = 5
)

// worldStops keeps collections, and changes of the runtime's settings, away from the steps that have a large input.
var worldStops worldStopGuard

type worldStopGuard struct {
	mutex sync.Mutex
	// inputBytes is the size of the inputs of those steps.
	inputBytes int64
	// percent and limitBytes are the collector's settings from before the first step.
	percent    int
	limitBytes int64
	// initialBytes is the memory of that time, with the garbage and the free pages that count toward the limit.
	initialBytes int64
}

// runUnlessDeferred skips change while a large step runs.
func (g *worldStopGuard) runUnlessDeferred(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inputBytes == 0 {
		change()
	}
}

// deferForStep applies until finish, which may be called repeatedly. It keeps an operator's GOMAXPROCS, GOGC and GOMEMLIMIT.
func (g *worldStopGuard) deferForStep(inputBytes int) (finish func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(getMaxProcessorCount())
	}
	g.addInputBytes(int64(inputBytes))
	return sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.addInputBytes(-int64(inputBytes))
	})
}

func (g *worldStopGuard) addInputBytes(byteCount int64) {
	wasIdle := g.inputBytes == 0
	if g.inputBytes += byteCount; !isCollectorTuned() {
		return
	}
	if wasIdle { // SetGCPercent also waits for a running collection.
		g.percent, g.limitBytes = debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
		g.initialBytes = max(g.limitBytes, readHeapSample().residentBytes)
	}
	if g.inputBytes == 0 {
		debug.SetGCPercent(g.percent)
		debug.SetMemoryLimit(g.limitBytes)
		return
	}
	sample := readHeapSample()
	debug.SetMemoryLimit(max(g.initialBytes, sample.overheadBytes+sample.liveBytes) + stepAllocationFactor*g.inputBytes)
}
