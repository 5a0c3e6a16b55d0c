// Package stepcodec converts between logged steps and the calls of a task's code. The first run and the replay share it,
// so that a message always has the same id.
package stepcodec

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"strconv"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// DecodeInput returns the message of an upstream task, or the one that it has forwarded. control is not nil if the input
// is meant for the runtime instead, and empty if it cannot be decoded.
func DecodeInput(pipeline *furrowv1.PipelineSpec, input proxy.Input) (message task.Message, control *steplogpb.Control) {
	if input.IsControl {
		if control = new(steplogpb.Control); control.UnmarshalVT(input.Payload) != nil {
			control.Reset()
		}
		if forwarded := control.GetForwarded(); forwarded != nil {
			return addMetadata(task.Message{ID: forwarded.Id, Key: input.Key, Payload: forwarded.Payload, Stage: forwarded.Stage}, input.Metadata), nil
		}
	}
	stageName := spec.GetDefinedName(pipeline.Stages[input.Upstream.StageIndex()])
	return addMetadata(task.Message{ID: input.ID, Key: input.Key, Payload: input.Payload, Stage: stageName}, input.Metadata), control
}

func addMetadata(message task.Message, encoded []byte) task.Message {
	message.EventTime, message.Headers = metadata.Decode(encoded)
	return message
}

// NewPublishedMessage returns a message to the task whose id has the text taskName. Its own id includes the running hash,
// because a producer may reuse the sequence number of a message that was never acknowledged.
func NewPublishedMessage(taskName string, published *steplogpb.Published) task.Message {
	producer := published.Producer
	var hash [4]byte
	binary.BigEndian.PutUint32(hash[:], uint32(producer.GetHash()>>32))
	number := cmp.Or(producer.GetSpoolPosition(), producer.GetSequence()) // A per-node task that has lost its log counts from 1 again.
	// fmt.Sprintf took an eighth of the CPU time of an owner of small messages.
	suffix := hex.AppendEncode(append(strconv.AppendUint(make([]byte, 0, 64), number, 10), '/'), hash[:])
	if producer.GetIncarnation() != 0 {
		suffix = strconv.AppendUint(append(suffix, '-'), producer.GetIncarnation(), 10)
	}
	id := taskName + "/published/" + producer.GetName() + "/" + string(suffix)
	return addMetadata(task.Message{ID: id, Key: string(published.Key), Payload: published.Payload, Stage: published.Stage}, published.Metadata)
}

// NewTimerMessage returns the message with which a timer of the task expires.
func NewTimerMessage(id ident.TaskID, timer *steplogpb.Timer) task.Message {
	key, name := steplog.DecodeTimerName(timer.Name)
	return task.Message{ID: steplog.GetTimerID(id, timer), Key: key, Timer: name}
}

// GetMessageSize returns the bytes that message counts for in limits.
func GetMessageSize(message task.Message) int {
	return steplog.Message{Key: message.Key, Payload: message.Payload}.Size() + metadata.MeasureHeaders(message.Headers)
}

// DecodeStep returns the call that replays a logged step.
func DecodeStep(record steplog.Record, message task.Message) executor.Step {
	step := executor.Step{
		Message:  message,
		Time:     time.Unix(0, record.Step.UnixNanoseconds).UTC(),
		Seed:     record.Step.Seed,
		Epoch:    record.Epoch + record.Step.TokenOffset,
		IsReplay: true,
		Logged:   DecodeEvidence(record.Step),
	}
	for _, recorded := range record.Step.RecordedValues {
		step.Records = append(step.Records, executor.Record{Value: recorded.Value, Error: string(recorded.Error)})
	}
	return step
}

// ComputeRuntimeChecksum returns the logged form of executor.Traits.Runtime.
func ComputeRuntimeChecksum(runtime string) uint32 { return crc32.ChecksumIEEE([]byte(runtime)) }

// EncodeEvidence stores in step the evidence of its first run on runtime.
func EncodeEvidence(step *steplogpb.Step, evidence executor.Evidence, runtime string) {
	step.SnapshotCount, step.EffectsChecksum, step.StateChecksum = evidence.SnapshotCount, evidence.EffectsChecksum, evidence.StateChecksum
	step.RuntimeChecksum = ComputeRuntimeChecksum(runtime)
}

// DecodeEvidence is the inverse of EncodeEvidence.
func DecodeEvidence(step *steplogpb.Step) executor.Evidence {
	return executor.Evidence{
		SnapshotCount: step.SnapshotCount, EffectsChecksum: step.EffectsChecksum, StateChecksum: cmp.Or(step.StateChecksum, step.PartialStateChecksum),
		IsChecksumPartial: step.PartialStateChecksum != 0,
	}
}
