package nodeproc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lets the kernel combine the wakeups of a node with ReducesWakeups.
const timerSlack = 2 * time.Millisecond

const lowPriorityNiceness = 5

// parentThread runs functions on one thread that never exits. The kernel sends Pdeathsig when the parent thread ends,
// and a child inherits that thread's priority, affinity and timer slack.
var parentThread = sync.OnceValue(func() chan<- func() {
	functions := make(chan func())
	go func() {
		runtime.LockOSThread()
		for function := range functions {
			function()
		}
	}()
	return functions
})

func startChild(child *exec.Cmd, options Options) error {
	// In a process group of its own, the child does not receive the terminal's SIGINT before its parent has reacted.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	parentThread() <- func() { result <- startOnParentThread(child, options) }
	return <-result
}

func startOnParentThread(child *exec.Cmd, options Options) error {
	if options.HasLowPriority {
		// This fails only if the thread's priority is lower already.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowPriorityNiceness)
	}
	if options.ReducesWakeups {
		return startPinnedChild(child, options.CoreIndex)
	}
	return child.Start()
}

func startPinnedChild(child *exec.Cmd, coreIndex int) error {
	var allowed, pinned unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	pinned.Set(cores[coreIndex%len(cores)])
	err := errors.Join(unix.SchedSetaffinity(0, &pinned), unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0))
	if err == nil {
		err = child.Start()
	}
	return errors.Join(err, unix.SchedSetaffinity(0, &allowed))
}

// readRSS returns the present and the largest resident size of this process. The value of getrusage is unusable on
// Linux, because it includes the size of the parent before exec.
func readRSS() (rssBytes, peakBytes int64) {
	status, _ := os.ReadFile("/proc/self/status") // Without procfs, the sizes are reported as 0.
	readField := func(name string) (kibibytes int64) {
		_, value, _ := bytes.Cut(status, []byte(name))
		_, _ = fmt.Sscan(string(value), &kibibytes)
		return kibibytes
	}
	return readField("VmRSS:") << 10, readField("VmHWM:") << 10
}

// processClock is the id of a process's CPU clock.
type processClock int32

// openCPUClock computes the id as clock_getcpuclockid does.
func openCPUClock(pid int) (cpuClock, error) { //nolint:unparam // It fails on other systems.
	const schedulerClock = 2
	return processClock(^pid<<3 | schedulerClock), nil
}

func (c processClock) read() (cpuTime time.Duration, ok bool) {
	var reading unix.Timespec
	err := unix.ClockGettime(int32(c), &reading)
	return time.Duration(reading.Nano()), err == nil
}

func (processClock) sleep(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // An interruption leaves credit for the next period.
}
