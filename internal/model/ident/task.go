package ident

import "fmt"

const (
	partitionBits = 10
	stageBits     = 8

	// MaxParallelism is the largest number of tasks in a stage.
	MaxParallelism = 1 << partitionBits
	// MaxStages is the largest number of stages in a pipeline.
	MaxStages = 1 << stageBits
)

// PipelineID identifies one submission of a pipeline. A pipeline that is recreated under the same name gets a new
// id, so that delayed messages of the old one have no effect.
type PipelineID uint64

// NewPipelineID derives a non-zero id from 64 random bits.
func NewPipelineID(random uint64) PipelineID {
	return PipelineID(max(1, random>>(stageBits+partitionBits)))
}

// requestTagShift leaves 20 bits of an id to the request that submitted the pipeline, and 26 to chance.
const requestTagShift = 26

// NewSubmittedPipelineID returns an id for which IsSubmittedBy(requestID) holds. It also depends on random, because a
// request id can be used again after its pipeline was deleted.
func NewSubmittedPipelineID(requestID, random uint64) PipelineID {
	return max(1, NewPipelineID(requestID)^PipelineID(random%(1<<requestTagShift)))
}

// IsSubmittedBy reports whether requestID may have created the pipeline. It holds for 1 in 2^20 other requests.
func (p PipelineID) IsSubmittedBy(requestID uint64) bool {
	return p>>requestTagShift == NewPipelineID(requestID)>>requestTagShift
}

// TaskID identifies one partition of one stage of one pipeline.
type TaskID uint64

// NewTaskID returns the id of a partition. stageIndex is the stage's index in the pipeline's spec.
func NewTaskID(pipeline PipelineID, stageIndex, partition int) TaskID {
	return TaskID(pipeline)<<(stageBits+partitionBits) | TaskID(stageIndex)<<partitionBits | TaskID(partition)
}

// Pipeline returns the id of the task's pipeline.
func (t TaskID) Pipeline() PipelineID { return PipelineID(t >> (stageBits + partitionBits)) }

// StageIndex returns the index of the task's stage in the pipeline's spec.
func (t TaskID) StageIndex() int { return int(t >> partitionBits % MaxStages) }

// Partition returns the task's index in its stage.
func (t TaskID) Partition() int { return int(t % MaxParallelism) }

func (t TaskID) String() string {
	return fmt.Sprintf("%x.%d.%d", uint64(t.Pipeline()), t.StageIndex(), t.Partition())
}
