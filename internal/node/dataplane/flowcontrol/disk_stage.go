package flowcontrol

import "slices"

// Stage describes the position of a stage in its pipeline, as far as it determines the disk space that a step must leave.
type Stage struct {
	isSource, isFinal bool
	// copyCount is how many times the size of a step must be free so that it and the steps of all later stages can run.
	copyCount int64
}

// AnalyzeStage returns the stage at stageIndex. readers lists, for each stage, the stages that read it, and has no cycle.
//
// This is the banker's algorithm for later steps that do not enlarge their input. The only reader of a stage frees its
// input, so a message moves along a chain of any length through one free copy. A source, or one of several readers, adds a copy.
func AnalyzeStage(readers [][]int, stageIndex int) Stage {
	isRead, sharesInput := make([]bool, len(readers)), make([]bool, len(readers))
	for _, siblings := range readers {
		for _, reader := range siblings {
			isRead[reader], sharesInput[reader] = true, sharesInput[reader] || len(siblings) > 1
		}
	}
	copyCounts := slices.Repeat([]int64{1}, len(readers))
	for range readers { // No path has more stages.
		for index := range readers {
			for _, reader := range readers[index] {
				count := copyCounts[reader]
				if !isRead[index] || sharesInput[index] {
					count++
				}
				copyCounts[index] = max(copyCounts[index], count)
			}
		}
	}
	return Stage{isSource: !isRead[stageIndex], isFinal: len(readers[stageIndex]) == 0, copyCount: copyCounts[stageIndex]}
}

// CountRequiredBytes returns the free space without which a step of stepBytes on an input of inputBytes could deadlock
// a disk. checkpointBytes is the size of the task's checkpoint, without which neither its log nor its input is trimmed.
func (s Stage) CountRequiredBytes(inputBytes, stepBytes, checkpointBytes int64) int64 {
	// The last copy leaves a part of its size to the small steps of other pipelines.
	requiredBytes := s.copyCount*(stepBytes+stepBytes/minWriterCount) + checkpointBytes
	if !s.isSource && !s.isFinal {
		requiredBytes += max(0, stepBytes-inputBytes) // The input frees less than the next stage needs.
	}
	return requiredBytes
}
