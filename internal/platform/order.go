package platform

import (
	"cmp"
	"maps"
	"slices"
)

// ListSortedValues returns the values of a map in the order of their keys. The iteration order of a map is random,
// and must not reach a message, a write or a timer.
func ListSortedValues[K cmp.Ordered, V any](values map[K]V) []V {
	sorted := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}
