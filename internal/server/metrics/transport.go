package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
)

type transportCollector struct {
	loop    *eventloop.Loop
	network *transport.Transport
}

// Describe sends nothing, so each metric is defined only where it is collected.
func (transportCollector) Describe(chan<- *prometheus.Desc) {}

func (c transportCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), loopTimeout)
	defer cancel()
	var stats transport.Stats
	var roundTripTime time.Duration
	if c.loop.Call(ctx, func() { stats, roundTripTime = c.network.Stats(), c.network.RoundTripTime("") }) != nil {
		return // nodeCollector reports the error.
	}
	var samples sampleList
	for service, name := range platform.ServiceNames {
		sent, labels := stats.SumService(service), prometheus.Labels{"service": name}
		samples.addCounter("furrow_sent_bytes_total", "Bytes sent to other nodes, without headers and retransmissions.", sent.Bytes, labels)
		samples.addCounter("furrow_sent_messages_total", "Protocol messages sent to other nodes.", sent.Messages, labels)
	}
	samples.addCounter("furrow_send_drops_total", "Full or expired send queues, and failed connections.", stats.DropCount, nil)
	samples.addCounter("furrow_handshakes_total", "TLS handshakes with other nodes.", stats.HandshakeCount, nil)
	samples.addGauge("furrow_connections", "Open connections to other nodes. Each exists only during a handshake.", float64(stats.ConnectionCount), nil)
	samples.addGauge("furrow_send_queue_bytes", "Bytes that wait to be sent to other nodes.", float64(stats.QueuedBytes), nil)
	samples.addGauge("furrow_round_trip_seconds", "Typical round-trip time to other nodes.", roundTripTime.Seconds(), nil)
	samples.sendTo(output)
}
