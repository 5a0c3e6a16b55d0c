package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// highGCPercent applies to a small heap, whose garbage memoryBudgetBytes bounds, and to a busy node.
	defaultGCPercent = 100
	highGCPercent    = 400
	// A node is busy from busyBytesPerSecond of allocation, several times what a saturated radio causes, until
	// idleBytesPerSecond. The rate is measured over at least rateInterval, so that one snapshot has no effect.
	busyBytesPerSecond = 160 << 20
	idleBytesPerSecond = 40 << 20
	rateInterval       = 500 * time.Millisecond

	// memoryBudgetBytes is the runtime's share of 96 MiB. The resident part of the executable takes a third, and the rest is
	// for bursts.
	memoryBudgetBytes = 52 << 20
	// A live heap above largeHeapBytes leaves too little of the budget for garbage. A third above that size, the limit no longer has an effect.
	largeHeapBytes = 32 << 20
	// minLargeGarbageBytes is the least garbage that a heap of mostly pointerless bytes may have.
	minLargeGarbageBytes = 24 << 20
	// busyGarbageBytes keeps highGCPercent from multiplying a heap that holds large messages.
	busyGarbageBytes = 128 << 20

	// The collector may use maxCollectorShare of the CPU time, and toleratedExcessTime more in a burst. Each further
	// excessTimePerMiB raises the memory limit by 1 MiB. Back-to-back collections would otherwise stall the event loop until
	// the node is declared failed, just when it takes over the tasks of another.
	maxCollectorShare   = 0.1
	toleratedExcessTime = 60 * time.Millisecond
	excessTimePerMiB    = 10 * time.Millisecond
	maxExcessTime       = time.Second
)

// diskReadBytes is the part of the allocations that does not make a node busy. A scan of a large log runs at the speed of
// the disk, even on a node with few messages.
var diskReadBytes atomic.Int64

func recordDiskRead(byteCount int) { diskReadBytes.Add(int64(byteCount)) }

// startCollectorTuning adapts the garbage collector after each collection. An operator's GOGC or GOMEMLIMIT disables it.
var startCollectorTuning = sync.OnceFunc(func() {
	if isCollectorTuned() {
		tuneCollector(&collectorPolicy{rateStart: readHeapSample()})
	}
})

func isCollectorTuned() bool { return os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" }

func tuneCollector(policy *collectorPolicy) {
	percent, limitBytes := policy.chooseSettings(readHeapSample())
	worldStops.runUnlessDeferred(func() {
		if percent != policy.percent { // Each call stops the world.
			debug.SetGCPercent(percent)
		}
		if limitBytes != policy.limitBytes {
			debug.SetMemoryLimit(limitBytes)
		}
		policy.percent, policy.limitBytes = percent, limitBytes
	})
	runtime.AddCleanup(new(*byte), tuneCollector, policy)
}

// collectorPolicy keeps a node within memoryBudgetBytes while that costs little CPU, and trades memory for CPU while
// the node is busy.
type collectorPolicy struct {
	rateStart heapSample
	isBusy    bool
	// excessTime is the collector's time beyond maxCollectorShare, up to lastSample.
	excessTime time.Duration
	lastSample heapSample
	// percent and limitBytes are the runtime's current settings.
	percent    int
	limitBytes int64
}

func (p *collectorPolicy) chooseSettings(sample heapSample) (percent int, limitBytes int64) {
	if elapsed := sample.time.Sub(p.rateStart.time); elapsed >= rateInterval {
		rate := float64(sample.allocatedBytes-p.rateStart.allocatedBytes) / elapsed.Seconds()
		p.isBusy, p.rateStart = rate >= busyBytesPerSecond || p.isBusy && rate > idleBytesPerSecond, sample
	}
	allowedTime := time.Duration(maxCollectorShare * float64(sample.time.Sub(p.lastSample.time)))
	p.excessTime = min(max(0, p.excessTime+sample.collectorTime-p.lastSample.collectorTime-allowedTime), maxExcessTime)
	p.lastSample = sample

	usedBytes := sample.overheadBytes + sample.liveBytes
	if p.isBusy {
		return highGCPercent, usedBytes + max(sample.liveBytes, busyGarbageBytes)
	}
	garbageBytes := max(sample.liveBytes/2, 4*(sample.liveBytes-largeHeapBytes))
	// A collection takes no longer for a large payload, which has no pointers.
	garbageBytes = min(garbageBytes, max(minLargeGarbageBytes, 2*(sample.liveBytes-sample.pointerlessBytes), sample.liveBytes/8))
	extraBytes := int64(max(0, p.excessTime-toleratedExcessTime)/excessTimePerMiB) << 20
	if percent = highGCPercent; sample.liveBytes > largeHeapBytes {
		percent = defaultGCPercent
	}
	return percent, max(memoryBudgetBytes, usedBytes+garbageBytes) + extraBytes
}

type heapSample struct {
	time time.Time
	// allocatedBytes is cumulative, and excludes diskReadBytes.
	allocatedBytes, liveBytes int64
	// pointerlessBytes is a lower bound of the part of liveBytes that the collector does not scan.
	pointerlessBytes int64
	// overheadBytes is the stacks and the runtime's metadata, which count toward the memory limit.
	overheadBytes int64
	// residentBytes is all that counts toward it.
	residentBytes int64
	// collectorTime is cumulative, and the mean over the runtime's processors.
	collectorTime time.Duration
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"},
		{Name: "/gc/scan/heap:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	heapBytes := getValue(3) + getValue(4) + getValue(5) + getValue(6)
	return heapSample{
		time:             time.Now(),
		allocatedBytes:   getValue(0) - diskReadBytes.Load(),
		liveBytes:        getValue(1),
		pointerlessBytes: max(0, getValue(1)-getValue(8)),
		overheadBytes:    getValue(2) - heapBytes,
		residentBytes:    getValue(2) - getValue(6),
		collectorTime:    time.Duration(samples[7].Value.Float64()*float64(time.Second)) / time.Duration(runtime.GOMAXPROCS(0)),
	}
}
