package experiment

import (
	"encoding/binary"
	"io"
	"math"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	stageHandler = "experiment_stage"
	headerBytes  = 21
	noStage      = math.MaxUint8
)

// header starts every payload. sender and epoch name the instance that computed it.
type header struct {
	scheduledAt time.Duration
	epoch       uint64
	sender      checker.EndpointID
	// filteringStage is the index of the stage that emits nothing for the message, or noStage.
	filteringStage uint8
}

func (h header) encodeInto(payload []byte) {
	binary.BigEndian.PutUint64(payload, uint64(h.scheduledAt))
	binary.BigEndian.PutUint64(payload[8:], h.epoch)
	binary.BigEndian.PutUint32(payload[16:], uint32(h.sender))
	payload[20] = h.filteringStage
}

func decodeHeader(payload []byte) header {
	return header{
		scheduledAt:    time.Duration(binary.BigEndian.Uint64(payload)),
		epoch:          binary.BigEndian.Uint64(payload[8:]),
		sender:         checker.EndpointID(binary.BigEndian.Uint32(payload[16:])),
		filteringStage: payload[20],
	}
}

// stageTask emits at most one output for each input, and has a state of the stage's size.
type stageTask struct {
	experiment *Experiment
	id         checker.EndpointID
	state      []byte
}

func (e *Experiment) findTask(pipelineName, stageName string, partition int) checker.EndpointID {
	for stageIndex := 0; ; stageIndex++ {
		if first, _ := e.Plan.FindTask(pipelineName, stageIndex, 0); e.Plan.GetStage(first).Name == stageName {
			id, _ := e.Plan.FindTask(pipelineName, stageIndex, partition)
			return id
		}
	}
}

func (e *Experiment) getTaskDelays(pipelineName string, stage *furrowv1.StageSpec) simulator.TaskDelays {
	definition := e.Plan.GetStage(e.findTask(pipelineName, stage.Name, 0))
	return simulator.TaskDelays{StartupTime: definition.StartupTime, StepTime: definition.CPUTime}
}

func (e *Experiment) newStageTask(config task.Config) (task.Task, error) {
	id := e.findTask(config.Pipeline, config.Stage, config.Partition)
	if layout := e.Plan.GetKeyedLayout(id); layout.EntryBytes > 0 {
		return (&stageTask{experiment: e, id: id}).withKeyedState(layout), nil
	}
	return &stageTask{experiment: e, id: id, state: make([]byte, max(1, e.Plan.GetStage(id).StateSize))}, nil
}

// drawFilteringStage applies the outputs_per_input below 1 to a message of producer.
func (e *Experiment) drawFilteringStage(producer checker.EndpointID) uint8 {
	for index, stage := range e.Plan.Pipelines[e.Plan.Topology.Endpoints[producer].Pipeline].Template.Stages {
		if !e.isFilling && e.World.DrawChance(1-*stage.OutputsPerInput) {
			return uint8(index)
		}
	}
	return noStage
}

func (t *stageTask) Process(ctx task.Context, message task.Message) error {
	e, input, size := t.experiment, decodeHeader(message.Payload), len(message.Payload)
	e.meter.observeOutput(input)
	if int(input.filteringStage) == e.Plan.Topology.Endpoints[t.id].Stage {
		return nil
	}
	if outputSize := e.Plan.GetStage(t.id).OutputSize; outputSize != (scenario.RandomSize{}) && !e.isFilling {
		size = max(headerBytes, int(outputSize.Draw(e.World.Random)))
	}
	payload := make([]byte, size)
	e.meter.tokens[t.id] = max(e.meter.tokens[t.id], ctx.Epoch())
	header{scheduledAt: input.scheduledAt, epoch: ctx.Epoch(), sender: t.id, filteringStage: input.filteringStage}.encodeInto(payload)
	ctx.Emit(message.Key, payload)
	return nil
}

func (t *stageTask) withKeyedState(layout workload.KeyedLayout) task.KeyedFunc {
	return func(ctx task.Context, entries task.Entries, message task.Message) error {
		if t.experiment.isFilling {
			layout.FillEntries(entries, message.Key)
		} else {
			layout.RewriteEntry(entries, message.Key, ctx.Rand().Uint64())
		}
		return t.Process(ctx, message)
	}
}

func (t *stageTask) Snapshot(w io.Writer) error {
	_, err := w.Write(t.state)
	return err
}

func (t *stageTask) Restore(r io.Reader) error {
	_, err := io.ReadFull(r, t.state)
	return err
}
