package subprocess

import (
	"fmt"
	"sync/atomic"
	"time"

	"furrow.example/furrow/internal/execution/guard"
)

const memorySampleInterval = 50 * time.Millisecond

// memoryMonitor kills a process whose resident memory exceeds a limit. It samples during requests and once after
// them, so an idle task has no timer. An rlimit would count the address space that Go, BLAS and CUDA only reserve.
type memoryMonitor struct {
	process *guard.Process
	// limitBytes is 0 if there is no limit.
	limitBytes uint64
	kill       func(cause error)

	isBusy, isScheduled atomic.Bool
}

func (m *memoryMonitor) startSampling() (stop func()) {
	m.isBusy.Store(true)
	m.scheduleSample()
	return func() { m.isBusy.Store(false) }
}

func (m *memoryMonitor) scheduleSample() {
	if m.limitBytes > 0 && !m.isScheduled.Swap(true) {
		time.AfterFunc(memorySampleInterval, m.takeSample)
	}
}

func (m *memoryMonitor) takeSample() {
	if usedBytes := measureResidentBytes(m.process.ListPIDs(), m.limitBytes); usedBytes > m.limitBytes {
		m.kill(fmt.Errorf("task process exceeded its memory limit: %d MiB resident, resources.memory is %d MiB", usedBytes>>20, m.limitBytes>>20))
		return
	}
	m.isScheduled.Store(false)
	if m.isBusy.Load() {
		m.scheduleSample()
	}
}
