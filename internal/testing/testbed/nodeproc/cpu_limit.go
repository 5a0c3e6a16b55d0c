package nodeproc

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// cpuPeriod is the interval at which a limited process receives its quota of CPU time.
	cpuPeriod       = 20 * time.Millisecond
	cpuPollInterval = time.Millisecond
)

// suspender stops and continues a process with signals, which need no privileges: for a pause, and for a CPU limit.
// Its calls must not overlap.
type suspender struct {
	process     *os.Process
	isSuspended bool
	// While the goroutine in limiter runs, it alone uses isSuspended.
	limiter       sync.WaitGroup
	cancelLimiter context.CancelFunc
}

// apply replaces the pause and the CPU limit with those of conditions.
func (s *suspender) apply(conditions Conditions) error {
	if s.cancelLimiter != nil {
		s.cancelLimiter()
		s.limiter.Wait()
	}
	s.setSuspended(conditions.IsPaused)
	if conditions.IsPaused || conditions.CPULimit == 0 {
		return nil
	}
	clock, err := openCPUClock(s.process.Pid)
	if err != nil {
		return err
	}
	var ctx context.Context
	ctx, s.cancelLimiter = context.WithCancel(context.Background())
	s.limiter.Go(func() { s.limitCPU(ctx, clock, time.Duration(conditions.CPULimit*float64(cpuPeriod))) })
	return nil
}

// cpuClock measures the CPU time of another process.
type cpuClock interface {
	// read reports false once the process has ended.
	read() (cpuTime time.Duration, ok bool)
	// sleep is precise for durations below a millisecond, unlike time.Sleep.
	sleep(duration time.Duration)
}

// limitCPU adds quota to the process's credit in each period, until ctx or the process ends. An overrun is deducted
// from later periods, and at most one quota is carried over.
func (s *suspender) limitCPU(ctx context.Context, clock cpuClock, quota time.Duration) {
	ticker := time.NewTicker(cpuPeriod)
	defer ticker.Stop()
	allowedTime, _ := clock.read()
	for periodStart := time.Now(); ctx.Err() == nil; periodStart = <-ticker.C {
		usedTime, isRunning := clock.read()
		if !isRunning {
			return
		}
		isBusy := allowedTime-usedTime < quota
		allowedTime = min(allowedTime, usedTime+quota) + quota
		credit := allowedTime - usedTime
		s.setSuspended(credit <= 0)
		if isBusy && 0 < credit && credit < cpuPeriod {
			// The kernel accounts for a running thread only at its ticks, which may be many quotas apart.
			clock.sleep(credit)
			s.setSuspended(true)
		}
		for !s.isSuspended && time.Since(periodStart) < cpuPeriod-cpuPollInterval {
			time.Sleep(cpuPollInterval)
			usedTime, _ = clock.read()
			s.setSuspended(usedTime >= allowedTime)
		}
	}
}

func (s *suspender) setSuspended(isSuspended bool) {
	if isSuspended == s.isSuspended {
		return
	}
	signal := syscall.SIGCONT
	if isSuspended {
		signal = syscall.SIGSTOP
	}
	_ = s.process.Signal(signal) // It fails only if the process has exited.
	s.isSuspended = isSuspended
}
