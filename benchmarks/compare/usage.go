//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
)

const cpuSampleInterval = 2 * time.Second

func readPeakRSSMiB(processID int) (int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0, fmt.Errorf("read VmHWM of process %d: %w", processID, err)
	}
	return kibibytes >> 10, nil
}

// readCPUTicks returns the host's cumulative CPU time. Time that the hypervisor withheld counts as busy.
func readCPUTicks() (busy, total float64, err error) {
	content, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	var label string
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal float64
	_, err = fmt.Sscan(string(content), &label, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
	busy = user + nice + system + interrupt + softInterrupt + steal
	return busy, busy + idle + ioWait, err
}

// startCPUMonitor returns a function that returns the host's CPU use, in percent, in each cpuSampleInterval until its call.
func startCPUMonitor() (stopMonitor func() []float64) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan []float64)
	go func() {
		var percentages []float64
		busy, total, err := readCPUTicks()
		for err == nil && sleepFor(ctx, cpuSampleInterval) {
			previousBusy, previousTotal := busy, total
			if busy, total, err = readCPUTicks(); err == nil {
				percentages = append(percentages, 100*(busy-previousBusy)/(total-previousTotal))
			}
		}
		result <- percentages
	}()
	return func() []float64 {
		cancel()
		return <-result
	}
}
