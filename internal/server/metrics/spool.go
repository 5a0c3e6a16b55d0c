package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/node/dataplane/spool"
)

func collectSpools(samples *sampleList, service *spool.Service) {
	usage := service.GetUsage()
	samples.addGauge("furrow_spool_used_bytes", "What the spools of this node count against their limit.", float64(usage.UsedBytes), nil)
	samples.addGauge("furrow_spool_limit_bytes", "The most that the spools of this node hold.", float64(usage.LimitBytes), nil)
	samples.addCounter("furrow_spool_spooled_messages_total", "Messages that this node has spooled.", usage.SpooledCount, nil)
	samples.addCounter("furrow_spool_acknowledged_messages_total", "Spooled messages that three nodes have fsynced.", usage.AcknowledgedCount, nil)
	samples.addCounter("furrow_spool_refused_messages_total", "Messages that were refused with SPOOL_FULL.", usage.RefusedCount, nil)

	var messageCount uint64
	stateCounts := map[string]float64{spool.StateEmpty: 0, spool.StateUploading: 0, spool.StateProcessing: 0, spool.StateWaiting: 0, spool.StateHeld: 0, spool.StateLoss: 0}
	for _, status := range service.ListStatuses() {
		messageCount += status.GetMessageCount()
		stateCounts[status.GetState()]++
	}
	samples.addGauge("furrow_spool_messages", "Messages that are spooled on this node and not acknowledged.", float64(messageCount), nil)
	for state, count := range stateCounts {
		samples.addGauge("furrow_spools", "Spools of this node.", count, prometheus.Labels{"state": state})
	}
}
