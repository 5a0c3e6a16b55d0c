// Package metrics exports a node's state to Prometheus.
//
// It reads that state during a scrape, in one event of the loop, so the message path updates no metric. A node has 50
// series for each task that it runs. No label names a peer.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/wal"
)

const maxConcurrentScrapes = 4

// NewHandler returns the handler of /metrics.
func NewHandler(loop *eventloop.Loop, node *node.Node, store *wal.Store, network *transport.Transport) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		&nodeCollector{loop: loop, node: node, store: store},
		transportCollector{loop, network},
		collectors.NewBuildInfoCollector(),
		collectors.NewGoCollector(collectors.WithGoCollectorMemStatsMetricsDisabled()),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// sampleList holds the samples of one scrape.
type sampleList []prometheus.Metric

func (l *sampleList) addGauge(name, help string, value float64, labels prometheus.Labels) {
	l.addSample(prometheus.GaugeValue, name, help, value, labels)
}

func (l *sampleList) addCounter(name, help string, value uint64, labels prometheus.Labels) {
	l.addSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (l *sampleList) addBoolean(name, help string, isTrue bool) {
	var value float64
	if isTrue {
		value = 1
	}
	l.addGauge(name, help, value, nil)
}

func (l *sampleList) addSample(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	*l = append(*l, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value))
}

func (l sampleList) sendTo(output chan<- prometheus.Metric) {
	for _, sample := range l {
		output <- sample
	}
}
