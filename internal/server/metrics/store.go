package metrics

import "furrow.example/furrow/internal/platform/wal"

func collectStore(samples *sampleList, stats wal.Stats) {
	samples.addCounter("furrow_disk_written_bytes_total", "Bytes written to the WAL, with padding and compaction.", uint64(stats.WrittenBytes), nil)
	samples.addCounter("furrow_disk_commits_total", "Writes to the WAL, each of which ends with an fsync.", uint64(stats.CommitCount), nil)
	samples.addCounter("furrow_disk_scrubbed_bytes_total", "Bytes that the scrub has read from the disk.", uint64(stats.ScrubbedBytes), nil)
	samples.addCounter("furrow_disk_damaged_records_total", "Stored records that were found damaged or unreadable.", uint64(stats.DamagedCount), nil)
	samples.addGauge("furrow_disk_unrepaired_records", "Damaged records that have not been replaced or deleted.", float64(stats.UnrepairedCount), nil)
}
