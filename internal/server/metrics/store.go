package metrics

import "furrow.example/furrow/internal/platform/wal"

func collectStore(samples *sampleList, stats wal.Stats) {
	samples.addCounter("furrow_disk_scrubbed_bytes_total", "Bytes that the scrub has read from the disk.", uint64(stats.ScrubbedBytes), nil)
	samples.addCounter("furrow_disk_damaged_records_total", "Stored records that were found damaged or unreadable.", uint64(stats.DamagedCount), nil)
	samples.addGauge("furrow_disk_unrepaired_records", "Damaged records that have not been replaced or deleted.", float64(stats.UnrepairedCount), nil)
}
