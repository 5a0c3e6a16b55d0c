package subprocess

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

func encodeStart(config task.Config) (body encoder) {
	body.writeUint32(startVersion)
	body.writeString(config.Pipeline)
	body.writeString(config.Stage)
	body.writeUint32(config.Partition)
	body.writeUint32(config.Parallelism)
	body.writeTextMap(config.Settings)
	return body
}

func decodeStart(body []byte) (task.Config, error) {
	d := &decoder{data: body}
	if err := checkVersion(d.readUint32()); err != nil {
		return task.Config{}, err
	}
	config := task.Config{
		Pipeline: d.readString(), Stage: d.readString(),
		Partition: int(d.readUint32()), Parallelism: int(d.readUint32()), Settings: d.readTextPairs(d.readUint32()),
	}
	return config, d.checkEnd()
}

func encodeTraits(version int, traits executor.Traits) (body encoder) {
	body.writeUint32(version)
	body.writeBool(traits.IsStateless)
	body.writeBool(traits.HasStart)
	body.writeString(traits.Runtime)
	body.writeBool(traits.IsKeyed)
	body.writeBool(traits.HasRandomInitialState)
	if version >= limitVersion {
		body.writeUint32(traits.Batch.MaxSize)
		body.writeUint64(uint64(traits.Batch.MaxWait))
	}
	return body
}

func decodeTraits(d *decoder, version uint64) (executor.Traits, error) {
	if err := checkVersion(version); err != nil {
		return executor.Traits{}, err
	}
	traits := executor.Traits{IsStateless: d.readBool(), HasStart: d.readBool()}
	if version > startVersion {
		traits.Runtime, traits.IsKeyed = d.readString(), d.readBool()
		traits.IsStateless = traits.IsStateless || traits.IsKeyed
	}
	traits.HasRandomInitialState = version >= numberedVersion && d.readBool() && !traits.IsStateless
	if version >= limitVersion {
		traits.Batch = executor.BatchTraits{MaxSize: int(d.readUint32()), MaxWait: time.Duration(d.readUint64())}
	}
	if err := d.checkEnd(); err != nil || traits.Batch == (executor.BatchTraits{}) {
		return traits, err
	}
	return traits, traits.Batch.Check()
}

func checkVersion(version uint64) error {
	if version < startVersion || version > protocolVersion {
		return fmt.Errorf("the peer uses subprocess protocol version %d; expected %d to %d", version, startVersion, protocolVersion)
	}
	return nil
}

func encodeSteps(version uint64, steps []executor.Step) (body encoder) {
	const typicalHeaderBytes = 128
	byteCount := 0
	for index := range steps {
		byteCount += typicalHeaderBytes + len(steps[index].Message.Payload)
	}
	body = make(encoder, 0, byteCount) // Growing it would copy large payloads several times.
	if version >= limitVersion {
		limit := steps[0].Budget.GetRemainder()
		body.writeUint64(uint64(limit.Duration))
		body.writeUint64(uint64(limit.ByteCount))
	}
	body.writeUint32(len(steps))
	for index := range steps {
		step := &steps[index]
		body.writeString(step.Message.ID)
		body.writeString(step.Message.Key)
		body.writeBytes(step.Message.Payload)
		body.writeString(step.Message.Stage)
		body.writeString(step.Message.Timer)
		body.writeUint64(uint64(step.Time.UnixNano()))
		body.writeUint64(step.Seed)
		body.writeUint64(step.Epoch)
		body.writeStepEnd(version, step)
	}
	return body
}

func decodeSteps(version int, body []byte) ([]executor.Step, error) {
	d := &decoder{data: body}
	var budget *executor.Budget
	if version >= limitVersion {
		budget = executor.StartBudget(executor.BatchLimit{Duration: time.Duration(d.readUint64()), ByteCount: int64(d.readUint64())}, time.Now)
	}
	steps := readList(d, func() executor.Step {
		step := executor.Step{
			Message: task.Message{ID: d.readString(), Key: d.readString(), Payload: d.readBytes(), Stage: d.readString(), Timer: d.readString()},
			Time:    d.readTime(),
			Seed:    d.readUint64(), Epoch: d.readUint64(), Budget: budget,
		}
		d.readStepEnd(&step)
		return step
	})
	return steps, d.checkEnd()
}

func (e *encoder) writeResult(result executor.Result, isKeyed, hasMetadata bool) {
	e.writeUint32(len(result.Outputs))
	for _, output := range result.Outputs {
		e.writeString(output.Stage)
		e.writeString(output.Key)
		if e.writeBytes(output.Payload); hasMetadata {
			e.writeMetadata(output.EventTime, output.Headers)
		}
	}
	e.writeUint32(len(result.Timers))
	for _, timer := range result.Timers {
		e.writeString(timer.Name)
		e.writeUint64(uint64(timer.Delay))
		e.writeBool(timer.IsCanceled)
	}
	e.writeRecords(result.Records)
	if isKeyed {
		e.writeUint32(len(result.Writes))
		for _, write := range result.Writes {
			e.writeString(write.Name)
			e.writeEntryValue(write.Value)
		}
	}
}

func decodeResult(d *decoder, isKeyed, hasMetadata bool) (executor.Result, error) {
	result := executor.Result{
		Outputs: readList(d, func() executor.Output {
			output := executor.Output{Stage: d.readString(), Key: d.readString(), Payload: d.readBytes()}
			if hasMetadata {
				output.EventTime, output.Headers = d.readMetadata()
			}
			return output
		}),
		Timers: readList(d, func() executor.TimerChange {
			return executor.TimerChange{Name: d.readString(), Delay: max(0, time.Duration(d.readUint64())), IsCanceled: d.readBool()}
		}),
		Records: d.readRecords(),
	}
	if isKeyed {
		result.Writes = readList(d, func() executor.EntryWrite {
			return executor.EntryWrite{Name: d.readString(), Value: d.readEntryValue()}
		})
	}
	return result, d.checkEnd()
}

func (e *encoder) writeRecords(records []executor.Record) {
	e.writeUint32(len(records))
	for _, record := range records {
		e.writeBytes(record.Value)
		e.writeString(record.Error)
	}
}

func (d *decoder) readRecords() []executor.Record {
	return readList(d, func() executor.Record { return executor.Record{Value: d.readBytes(), Error: d.readString()} })
}
