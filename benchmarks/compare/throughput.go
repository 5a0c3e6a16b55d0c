//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	throughputNodeCount = 3
	throughputWarmup    = time.Second
	drainTimeout        = 10 * time.Second
	// payloadPoolCount payloads are generated before a run, so that the client's CPU time goes to publishing.
	payloadPoolCount = 16384
)

// publisher writes to one Furrow pipeline or JetStream stream.
type publisher interface {
	// publishPayload blocks only while the window of unacknowledged messages is full.
	publishPayload(ctx context.Context, payload []byte) error
	countAcknowledged() uint64
	// countStored asks the servers.
	countStored(ctx context.Context) (uint64, error)
}

type throughputMeasurement struct {
	publisherCount  int
	startPublishers func(ctx context.Context, c *cluster, count int) ([]publisher, error)

	Name              string    `json:"name"`
	MessagesPerSecond []float64 `json:"messages_per_second"`
	PeakRSSMiB        int       `json:"peak_rss_mib"`
	Errors            []string  `json:"errors"`
}

// measureThroughputs alternates between the systems, with one new cluster at a time.
func measureThroughputs(ctx context.Context, o *options) (measurements []*throughputMeasurement) {
	for _, count := range []int{1, 6} {
		for _, m := range []*throughputMeasurement{
			{Name: fmt.Sprintf("throughput/%d/furrow", count), publisherCount: count, startPublishers: startFurrowPublishers},
			{Name: fmt.Sprintf("throughput/%d/jetstream", count), publisherCount: count, startPublishers: startJetStreamPublishers},
		} {
			if o.filter.MatchString(m.Name) {
				measurements = append(measurements, m)
			}
		}
	}
	for index := 0; index < o.repeatCount*len(measurements) && ctx.Err() == nil; index++ {
		m := measurements[index%len(measurements)]
		if err := runCluster(ctx, o, m.Name, throughputNodeCount, nil, m.measureCluster); err != nil {
			m.Errors = append(m.Errors, err.Error())
		}
	}
	return measurements
}

func (m *throughputMeasurement) measureCluster(ctx context.Context, c *cluster) error {
	publishers, err := m.startPublishers(ctx, c, m.publisherCount)
	if err != nil {
		return err
	}
	payloads := make([][]byte, payloadPoolCount)
	for index := range payloads {
		payloads[index] = createPayload(uint64(index))
	}
	countAcknowledged := func() (count uint64) {
		for _, p := range publishers {
			count += p.countAcknowledged()
		}
		return count
	}

	endTime := time.Now().Add(throughputWarmup + c.throughputDuration)
	failures := make([]error, len(publishers))
	var group sync.WaitGroup
	for index, p := range publishers {
		group.Go(func() { failures[index] = publishUntil(ctx, p, payloads, endTime) })
	}
	sleepFor(ctx, throughputWarmup)
	startCount, startTime := countAcknowledged(), time.Now()
	sleepFor(ctx, time.Until(endTime))
	rate := float64(countAcknowledged()-startCount) / time.Since(startTime).Seconds()
	group.Wait()

	for _, n := range c.nodes {
		peakRSSMiB, err := readPeakRSSMiB(n.processes[0].Pid)
		m.PeakRSSMiB, failures = max(m.PeakRSSMiB, peakRSSMiB), append(failures, err)
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	m.MessagesPerSecond = append(m.MessagesPerSecond, rate)
	return nil
}

// publishUntil keeps the window full until endTime, and then checks that every message is acknowledged and stored.
func publishUntil(ctx context.Context, p publisher, payloads [][]byte, endTime time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(drainTimeout))
	defer cancel()
	var sentCount uint64
	for ; time.Now().Before(endTime); sentCount++ {
		if err := p.publishPayload(ctx, payloads[sentCount%uint64(len(payloads))]); err != nil {
			return err
		}
	}
	return retryOperation(ctx, "verify the message count", func(ctx context.Context) error {
		if count := p.countAcknowledged(); count != sentCount {
			return fmt.Errorf("%d of %d messages are acknowledged", count, sentCount)
		}
		count, err := p.countStored(ctx)
		if err == nil && count != sentCount {
			return fmt.Errorf("%d of %d messages are stored", count, sentCount)
		}
		return err
	})
}
