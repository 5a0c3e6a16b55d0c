package measure

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/report"
)

// Steal time above these fractions of a machine's CPU gets a note.
const (
	maxMeanSteal = 0.05
	maxPeakSteal = 0.2
)

// resourceTracker sums radio bytes and CPU time over the measured period, and finds the peaks of the whole run.
type resourceTracker struct {
	*run
	zones                       map[string]string
	bytesByPurpose, bytesByZone map[string]int64
	cpuTime, ringWaitTime       time.Duration
	fadeCount, controlMessages  int64
	peakRSSBytes, peakDiskBytes int64
	packets                     report.Packets
	diskWrites                  report.DiskWrites
	// times holds the sums of the durations in each node's Usage.
	times        map[string]history.Usage
	wakeupDelays Histogram
	links        map[string]*report.Link
	hosts        map[int]hostCPU
}

type hostCPU struct {
	busyTime, stealTime, totalTime time.Duration
	peak, peakSteal                float64
}

func newResourceTracker(shared *run) *resourceTracker {
	return &resourceTracker{
		run: shared, zones: map[string]string{"": "clients"}, hosts: map[int]hostCPU{}, times: map[string]history.Usage{},
		bytesByPurpose: map[string]int64{}, bytesByZone: map[string]int64{}, links: map[string]*report.Link{},
	}
}

func (t *resourceTracker) observe(record checker.Record) {
	switch event := record.Event.(type) {
	case *NodeAdded:
		t.zones[record.Node] = event.Zone
		t.links[record.Node] = &report.Link{Node: record.Node, ByPurpose: map[string]int64{}}
	case *checker.DiskUsed:
		t.peakDiskBytes = max(t.peakDiskBytes, event.Bytes)
	case *history.Usage:
		if t.peakRSSBytes = max(t.peakRSSBytes, event.PeakRSSBytes); event.IsMeasured {
			t.addUsage(record.Node, event)
		}
	case *history.HostUsage:
		if host := t.hosts[event.Machine]; t.isMeasured() {
			t.hosts[event.Machine] = hostCPU{
				busyTime: host.busyTime + event.BusyTime, stealTime: host.stealTime + event.StealTime, totalTime: host.totalTime + event.TotalTime,
				peak: max(host.peak, computeCPUShare(event)), peakSteal: max(host.peakSteal, computeRatio(int64(event.StealTime), int64(event.TotalTime))),
			}
		}
	}
}

func computeCPUShare(usage *history.HostUsage) float64 {
	return computeRatio(int64(usage.BusyTime), int64(usage.TotalTime))
}

func (t *resourceTracker) addUsage(node string, usage *history.Usage) {
	t.cpuTime += usage.CPUTime
	t.ringWaitTime += usage.RingWaitTime
	t.packets.Total += usage.SentPackets
	t.packets.Small += usage.SmallPackets
	t.diskWrites.Bytes += usage.WrittenBytes
	t.diskWrites.Fsyncs += usage.SyncCount
	t.fadeCount += usage.FadeCount
	t.controlMessages += usage.ControlMessages
	for purpose, byteCount := range usage.SentBytes {
		t.bytesByPurpose[purpose] += byteCount
		t.bytesByZone[t.zones[node]] += byteCount
	}
	if link := t.links[node]; link != nil {
		link.PeakRSSBytes = max(link.PeakRSSBytes, usage.PeakRSSBytes)
		sum := t.times[node]
		t.times[node] = history.Usage{
			Elapsed: sum.Elapsed + usage.Elapsed, CPUBusyTime: sum.CPUBusyTime + usage.CPUBusyTime,
			UplinkTime: sum.UplinkTime + usage.UplinkTime, DownlinkTime: sum.DownlinkTime + usage.DownlinkTime, SyncTime: sum.SyncTime + usage.SyncTime,
		}
		if usage.WakeupDelay > 0 {
			t.wakeupDelays.Add(usage.WakeupDelay)
		}
		link.Received += usage.ReceivedBytes
		link.OverflowPackets += usage.OverflowPackets
		for purpose, byteCount := range usage.SentBytes {
			link.Sent += byteCount
			link.ByPurpose[purpose] += byteCount
		}
	}
}

func (t *resourceTracker) finish(result *report.Report) {
	result.Radio.ByPurpose, result.Radio.ByZone, result.Radio.Packets = t.bytesByPurpose, t.bytesByZone, t.packets
	for _, byteCount := range t.bytesByZone {
		result.Radio.Sent += byteCount
	}
	result.TimeBreakdown.WakeupDelay = t.wakeupDelays.Summarize()
	for node, link := range t.links {
		sum := t.times[node]
		link.CPUUse = computeRatio(int64(sum.CPUBusyTime), int64(sum.Elapsed))
		link.LinkUse = computeRatio(int64(max(sum.UplinkTime, sum.DownlinkTime)), int64(sum.Elapsed))
		link.DiskUse = computeRatio(int64(sum.SyncTime), int64(sum.Elapsed))
		result.Radio.ByNode = append(result.Radio.ByNode, *link)
	}
	slices.SortFunc(result.Radio.ByNode, func(a, b report.Link) int { return cmp.Compare(b.Sent, a.Sent) })
	if result.Radio.Payload > 0 {
		result.RadioAmplification = computeRatio(result.Radio.Sent, result.Radio.Payload)
	}
	result.PeakRSSBytes, result.PeakDiskBytes, result.CPUSeconds = t.peakRSSBytes, t.peakDiskBytes, t.cpuTime.Seconds()
	result.Fades, result.Control.Messages, result.DiskWrites = t.fadeCount, t.controlMessages, t.diskWrites
	if t.ringWaitTime > 0 {
		result.Notes = append(result.Notes, fmt.Sprintf("the testbed read records too slowly, which blocked nodes for at least %v in total", t.ringWaitTime))
	}
	for index := range result.Machines {
		machine, host := &result.Machines[index], t.hosts[index]
		machine.MeanCPU, machine.PeakCPU = computeRatio(int64(host.busyTime), int64(host.totalTime)), host.peak
		machine.Steal, machine.PeakSteal = computeRatio(int64(host.stealTime), int64(host.totalTime)), host.peakSteal
		if machine.Steal > maxMeanSteal || machine.PeakSteal > maxPeakSteal {
			result.Notes = append(result.Notes, fmt.Sprintf(
				"machine %d lost %.0f%% of its CPU to steal time, and %.0f%% in its worst second, which may explain slow samples and false failovers",
				index, 100*machine.Steal, 100*machine.PeakSteal))
		}
		if machine.MeanCPU > report.MaxHostCPU {
			result.Notes = append(result.Notes, fmt.Sprintf(
				"machine %d used %.0f%% of its CPU, so the timings measure the host: use more machines", index, 100*machine.MeanCPU))
		}
	}
}
