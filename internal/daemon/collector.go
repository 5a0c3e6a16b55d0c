package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

const (
	defaultGCPercent = 100
	busyGCPercent    = 400
	// The two intervals are further apart than the two percentages, so that a steady load keeps one setting.
	busyGCInterval = 50 * time.Millisecond
	idleGCInterval = 500 * time.Millisecond
	// minBusyCount consecutive short intervals are more than one large message or snapshot causes.
	minBusyCount = 8
)

// startCollectorTuning trades memory for CPU only while garbage collections are frequent. That takes far more traffic
// than a radio carries, so a node in the field keeps its small heap. An operator's GOGC takes precedence.
var startCollectorTuning = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		tuneAfterNextCollection(0)
	}
})

func tuneAfterNextCollection(busyCount int) {
	runtime.AddCleanup(new(*byte), func(previousCollection time.Time) {
		switch interval, isBusy := time.Since(previousCollection), busyCount == minBusyCount; {
		case isBusy && interval > idleGCInterval:
			busyCount = 0
			debug.SetGCPercent(defaultGCPercent)
		case isBusy:
		case interval > busyGCInterval:
			busyCount = 0
		default:
			if busyCount++; busyCount == minBusyCount {
				debug.SetGCPercent(busyGCPercent)
			}
		}
		tuneAfterNextCollection(busyCount)
	}, time.Now())
}
