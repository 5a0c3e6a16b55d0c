package task

import "github.com/cespare/xxhash/v2"

// SelectPartition returns the partition that receives key in a stage of the given parallelism: the XXH64 of the key,
// with seed 0, modulo parallelism. Task state is partitioned by it, so it never changes between releases.
func SelectPartition(key string, parallelism int) int {
	return int(xxhash.Sum64String(key) % uint64(parallelism))
}
