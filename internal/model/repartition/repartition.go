// Package repartition selects the partition that receives an entry or a timer in a rescale or an import.
//
// The start step and its timers use the key "" in every partition, so each partition has its own state for that key. These
// states are numbered. Number 0 is in the partition that receives the messages without a key. A state keeps its number at
// every parallelism, and is stored under a key of its own while no partition has that number.
package repartition

import (
	"strconv"
	"strings"

	"furrow.example/furrow/task"
)

// surplusKeyPrefix precedes the number of a state of the key "" that no partition has.
const surplusKeyPrefix = "furrow.start/"

// Move describes the state of SourcePartition, which moves to a stage with TargetParallelism.
type Move struct{ SourcePartition, SourceParallelism, TargetParallelism int }

// MapKey returns the partition that receives the entries and timers of key, and their key there.
func (m Move) MapKey(key string) (partition int, targetKey string) {
	number, isNumbered := parseSurplusKey(key)
	if key == "" {
		number, isNumbered = swapWithKeylessPartition(m.SourcePartition, m.SourceParallelism), true
	} else if number < m.SourceParallelism { // Only a message can have created this key.
		isNumbered = false
	}
	switch {
	case isNumbered && number < m.TargetParallelism:
		return swapWithKeylessPartition(number, m.TargetParallelism), ""
	case isNumbered:
		key = formatSurplusKey(number)
	}
	return task.SelectPartition(key, m.TargetParallelism), key
}

// MapTimerName returns the partition that receives a timer without a key.
func (m Move) MapTimerName(name string) int {
	if m.SourceParallelism == m.TargetParallelism {
		return m.SourcePartition
	}
	return task.SelectPartition(name, m.TargetParallelism)
}

// swapWithKeylessPartition converts a partition to the number of its state of the key "", and the reverse.
func swapWithKeylessPartition(index, parallelism int) int {
	switch keylessPartition := task.SelectPartition("", parallelism); index {
	case keylessPartition:
		return 0
	case 0:
		return keylessPartition
	}
	return index
}

func formatSurplusKey(number int) string { return surplusKeyPrefix + strconv.Itoa(number) }

func parseSurplusKey(key string) (number int, found bool) {
	suffix, found := strings.CutPrefix(key, surplusKeyPrefix)
	if !found {
		return 0, false
	}
	number, err := strconv.Atoi(suffix)
	return number, err == nil && key == formatSurplusKey(number)
}
