package worker

import (
	"context"
	"fmt"
	"os"
	"time"

	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// recordHostUsage records the CPU use of all programs on the machine, once a second. Without procfs it records nothing.
func recordHostUsage(ctx context.Context, machine int, recorder workload.Recorder) {
	previous, err := readHostUsage()
	for ticks := time.Tick(time.Second); err == nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		var totals history.HostUsage
		if totals, err = readHostUsage(); err == nil {
			recorder.Record(&history.HostUsage{
				Machine: machine, BusyTime: totals.BusyTime - previous.BusyTime,
				StealTime: totals.StealTime - previous.StealTime, TotalTime: totals.TotalTime - previous.TotalTime,
			})
		}
		previous = totals
	}
}

func readHostUsage() (history.HostUsage, error) {
	const tick = 10 * time.Millisecond // USER_HZ is 100 on all supported architectures.
	content, err := os.ReadFile("/proc/stat")
	if err != nil {
		return history.HostUsage{}, err
	}
	var label string
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, stolen time.Duration
	_, err = fmt.Sscan(string(content), &label, &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &stolen)
	busy := (user + nice + system + interrupts + softInterrupts + stolen) * tick
	return history.HostUsage{BusyTime: busy, StealTime: stolen * tick, TotalTime: busy + (idle+ioWait)*tick}, err
}
