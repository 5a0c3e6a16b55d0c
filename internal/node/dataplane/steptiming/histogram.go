package steptiming

import (
	"slices"
	"time"
)

// BucketCount covers the upper bounds 1, 2, 5, 10, 20 µs and so on to 2,000 s, and one bucket without a bound. The buckets
// are a part of the protocol between nodes.
const BucketCount = 30

// UpperBounds holds the inclusive bounds of all buckets but the last.
var UpperBounds = func() (bounds [BucketCount - 1]time.Duration) {
	copy(bounds[:], []time.Duration{time.Microsecond, 2 * time.Microsecond, 5 * time.Microsecond})
	for index := 3; index < len(bounds); index++ {
		bounds[index] = 10 * bounds[index-3]
	}
	return bounds
}()

// Histogram counts durations.
type Histogram struct {
	Counts     [BucketCount]uint64
	SumSeconds float64
}

// AddDuration counts duration count times.
func (h *Histogram) AddDuration(duration time.Duration, count int) {
	index, _ := slices.BinarySearch(UpperBounds[:], duration)
	h.Counts[index] += uint64(count)
	h.SumSeconds += duration.Seconds() * float64(count)
}

// CountAll returns the number of durations.
func (h *Histogram) CountAll() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// EstimateQuantile interpolates within a bucket. fraction is in (0, 1], and h must not be empty.
func (h *Histogram) EstimateQuantile(fraction float64) time.Duration {
	rank, lowerBound := fraction*float64(h.CountAll()), time.Duration(0)
	for index, upperBound := range UpperBounds {
		count := float64(h.Counts[index])
		if rank <= count {
			return lowerBound + time.Duration(rank/count*float64(upperBound-lowerBound))
		}
		rank, lowerBound = rank-count, upperBound
	}
	return lowerBound
}

func (h *Histogram) subtractCounts(earlier *Histogram) {
	for index, count := range earlier.Counts {
		h.Counts[index] -= count
	}
	h.SumSeconds -= earlier.SumSeconds
}
