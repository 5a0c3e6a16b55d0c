package runner

import (
	"bytes"
	"fmt"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// The constructors of messages are shared by first execution and replay, so that a message always has the same id.

// decodeInput returns the message of an upstream task, or the one that it has forwarded. control is not nil if the input
// is meant for the runtime instead, and empty if it cannot be decoded.
func decodeInput(pipeline *furrowv1.PipelineSpec, input proxy.Input) (message task.Message, control *steplogpb.Control) {
	if input.IsControl {
		if control = new(steplogpb.Control); control.UnmarshalVT(input.Payload) != nil {
			control.Reset()
		}
		if forwarded := control.GetForwarded(); forwarded != nil {
			return task.Message{ID: forwarded.Id, Key: input.Key, Payload: forwarded.Payload, Stage: forwarded.Stage}, nil
		}
	}
	stageName := spec.GetDefinedName(pipeline.Stages[input.Upstream.StageIndex()])
	return task.Message{ID: input.ID, Key: input.Key, Payload: input.Payload, Stage: stageName}, control
}

// newPublishedMessage includes the running hash in the id, because a producer may reuse the sequence number of a
// message that was never acknowledged.
func newPublishedMessage(id ident.TaskID, published *steplogpb.Published) task.Message {
	producer := published.Producer
	messageID := fmt.Sprintf("%s/published/%s/%d/%08x", id, producer.GetName(), producer.GetSequence(), producer.GetHash()>>32)
	if producer.GetIncarnation() != 0 {
		messageID += fmt.Sprintf("-%d", producer.GetIncarnation())
	}
	return task.Message{ID: messageID, Key: string(published.Key), Payload: published.Payload}
}

func newTimerMessage(id ident.TaskID, timer *steplogpb.Timer) task.Message {
	key, name := decodeTimerName(timer.Name)
	return task.Message{ID: steplog.GetTimerID(id, timer), Key: key, Timer: name}
}

func getMessageSize(message task.Message) int {
	return steplog.Message{Key: message.Key, Payload: message.Payload}.Size()
}

// decodeStep returns the call that replays a logged step.
func decodeStep(record steplog.Record, message task.Message) executor.Step {
	step := executor.Step{
		Message:  message,
		Time:     time.Unix(0, record.Step.UnixNanoseconds).UTC(),
		Seed:     record.Step.Seed,
		Epoch:    record.Epoch + record.Step.TokenOffset,
		IsReplay: true,
		Logged:   decodeEvidence(record.Step),
	}
	for _, recorded := range record.Step.RecordedValues {
		step.Records = append(step.Records, executor.Record{Value: recorded.Value, Error: string(recorded.Error)})
	}
	return step
}

// stepEncoder turns the results of one instance into log records.
type stepEncoder struct {
	router   *router
	instance *instance
	// codeChecksum is that of the instance, whose code never changes.
	codeChecksum uint32
}

// encodeResult completes step, which has only its input. It omits what only a replay would read, if there is none.
func (e stepEncoder) encodeResult(step *steplogpb.Step, call executor.Step, result executor.Result) {
	step.Outputs = e.encodeOutputs(result.Outputs)
	for _, change := range result.Timers {
		if e.instance.traits.IsKeyed {
			change.Name = encodeTimerName(call.Message.Key, change.Name)
		}
		for _, duplicate := range e.router.task.writer.State().ListDuplicateTimers(change.Name) {
			step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: duplicate, IsCanceled: true})
		}
		encoded := &steplogpb.TimerChange{Name: change.Name, DelayNanoseconds: int64(change.Delay), IsCanceled: change.IsCanceled}
		step.TimerChanges = append(step.TimerChanges, encoded)
	}
	step.UnixNanoseconds = call.Time.UnixNano()
	if e.instance.traits.IsStateless {
		return
	}

	step.NeedsReplay, step.Revision, step.Seed = true, e.instance.revision, call.Seed
	if step.Revision > 1 { // The first revision is undone only with its pipeline.
		step.CodeChecksum = e.codeChecksum
	}
	encodeEvidence(step, result.Evidence, e.instance.traits.Runtime)
	for _, record := range result.Records {
		step.RecordedValues = append(step.RecordedValues, &steplogpb.RecordedValue{Value: record.Value, Error: []byte(record.Error)})
	}
	if published := step.GetPublished(); published != nil {
		published.Key, published.Payload = []byte(call.Message.Key), call.Message.Payload
		for index, output := range step.Outputs {
			if bytes.Equal(output.Payload, published.Payload) {
				published.Payload, published.PayloadOutput = nil, uint32(index+1)
				break
			}
		}
	}
}

// The dead letter of a timer has timerPayloadPrefix and the timer's name as its payload.
const timerPayloadPrefix = "furrow.timer:"

// encodeDeadLetter completes step, which has only its input, with message as its only output.
func encodeDeadLetter(step *steplogpb.Step, message task.Message) {
	if message.Timer != "" {
		message.Payload = []byte(timerPayloadPrefix + message.Timer)
	}
	routes := []*steplogpb.Route{{Edge: uint32(steplog.DeadLetterEdge)}}
	step.Outputs = []*steplogpb.Output{{Key: []byte(message.Key), Payload: message.Payload, Routes: routes}}
}

// encodeOutputs allocates all outputs with their first routes at once: a step may have task.MaxStepEffects of them.
func (e stepEncoder) encodeOutputs(outputs []executor.Output) []*steplogpb.Output {
	storage := make([]struct {
		output     steplogpb.Output
		firstRoute steplogpb.Route
		routes     [1]*steplogpb.Route
	}, len(outputs))
	encoded := make([]*steplogpb.Output, len(outputs))
	for index, output := range outputs {
		slot := &storage[index]
		slot.output.Key, slot.output.Payload, slot.output.Routes = []byte(output.Key), output.Payload, slot.routes[:0]
		route := &slot.firstRoute
		e.router.visitEdges(output.Stage, output.Key, func(edge steplog.Edge) {
			if len(slot.output.Routes) > 0 {
				route = &steplogpb.Route{}
			}
			route.Edge, slot.output.Routes = uint32(edge), append(slot.output.Routes, route)
		})
		encoded[index] = &slot.output
	}
	return encoded
}
