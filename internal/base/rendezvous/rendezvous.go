// Package rendezvous implements rendezvous hashing: nodes that rank the same names for the same key agree on the
// order without communication, and adding or removing a name does not reorder the others.
package rendezvous

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Key selects one pseudorandom order of all names.
type Key uint64

// NewKey returns the key of the named node for one purpose. Different purposes give independent orders.
//
// Within a purpose the score is symmetric: a ranks b exactly as high as b ranks a. Nodes therefore tend to choose
// each other, which halves the number of distinct peers.
func NewKey(purpose, name string) Key {
	return Key(xxhash.Sum64String(purpose) + xxhash.Sum64String(name))
}

// Score returns the sort key of name. Lower scores rank first.
func (k Key) Score(name string) uint64 {
	// The finalizer of SplitMix64.
	value := uint64(k) + xxhash.Sum64String(name)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Sort orders values by the score of their names. It hashes each name once, because values may be all nodes of a cluster.
func Sort[T any](key Key, values []T, getName func(T) string) {
	type scoredValue struct {
		score uint64
		value T
	}
	scored := make([]scoredValue, len(values))
	for index, value := range values {
		scored[index] = scoredValue{key.Score(getName(value)), value}
	}
	slices.SortFunc(scored, func(a, b scoredValue) int { return cmp.Compare(a.score, b.score) })
	for index := range scored {
		values[index] = scored[index].value
	}
}
