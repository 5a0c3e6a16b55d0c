package steplog

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// A large record is never copied in one callback, except for its batched steps. Protobuf merges the occurrences of a message field,
// so its encoding repeats Record.step for each large output and recorded value. A reader decodes each occurrence when its last byte arrives.

// fragmentBytes is the size above which any record is fragmented. It leaves room for the fields of Entry and Fragment.
const fragmentBytes = replog.MaxEntryBytes - 64

// maxFieldBytes bounds a valid field of a record.
const maxFieldBytes = task.MaxSnapshotBytes + fragmentBytes

// One occurrence of Record.step holds up to maxRunOutputCount outputs of up to maxSmallOutputBytes.
const (
	maxRunOutputCount   = 256
	maxSmallOutputBytes = 128
)

// Field numbers of steplog.proto.
const (
	recordStepField        protowire.Number = 1
	recordCheckpointField  protowire.Number = 2
	stepRecordedValueField protowire.Number = 6
	stepOutputField        protowire.Number = 7
	recordedValueField     protowire.Number = 1
	outputPayloadField     protowire.Number = 2
	checkpointDataField    protowire.Number = 4
	stepPublishedField     protowire.Number = 2
	publishedPayloadField  protowire.Number = 3
	entryFragmentField     protowire.Number = 3
	fragmentDataField      protowire.Number = 3
)

// fragmenter yields the fragments of one record. Its buffers refer to the record's payloads without a copy.
type fragmenter struct {
	buffers        [][]byte
	remainingBytes int
	maxBytes       int
	nextOrdinal    uint32
}

func newFragmenter(content *steplogpb.Record, maxBytes int) *fragmenter {
	f := &fragmenter{maxBytes: maxBytes}
	// The large fields are detached from content until the others have been encoded.
	if step := content.Step; step != nil {
		outputs, values := step.Outputs, step.RecordedValues
		step.Outputs, step.RecordedValues = nil, nil
		defer func() { step.Outputs, step.RecordedValues = outputs, values }()
		f.addOutputs(outputs)
		for _, value := range values {
			f.addField(encodeWithout(value, &value.Value), value.Value, recordedValueField, stepRecordedValueField, recordStepField)
		}
		if published := step.GetPublished(); len(published.GetPayload()) > LargePayloadBytes {
			payload := published.Payload
			published.Payload = nil
			defer func() { published.Payload = payload }()
			f.addField(nil, payload, publishedPayloadField, stepPublishedField, recordStepField)
		}
	}
	snapshot := new([]byte)
	if content.Checkpoint != nil {
		snapshot = &content.Checkpoint.Data
		f.addField(nil, *snapshot, checkpointDataField, recordCheckpointField)
	}
	f.addBuffer(encodeWithout(content, snapshot))
	return f
}

// addOutputs copies each run of small outputs into one buffer, because an allocation per output would take longer.
func (f *fragmenter) addOutputs(outputs []*steplogpb.Output) {
	for len(outputs) > 0 {
		count := 0
		for count < min(len(outputs), maxRunOutputCount) && len(outputs[count].Key)+len(outputs[count].Payload) <= maxSmallOutputBytes {
			count++
		}
		if count > 0 {
			f.addBuffer(platform.Encode(&steplogpb.Record{Step: &steplogpb.Step{Outputs: outputs[:count]}}))
		} else {
			f.addField(encodeWithout(outputs[0], &outputs[0].Payload), outputs[0].Payload, outputPayloadField, stepOutputField, recordStepField)
		}
		outputs = outputs[max(1, count):]
	}
}

// encodeWithout encodes message as if field, which it contains, were empty.
func encodeWithout(message platform.Message, field *[]byte) []byte {
	defer func(value []byte) { *field = value }(*field)
	*field = nil
	return platform.Encode(message)
}

// addField adds data as a nested field, after its encoded siblings. path lists the field numbers, innermost first.
func (f *fragmenter) addField(siblings, data []byte, path ...protowire.Number) {
	header := appendFieldHeader(siblings, path[0], len(data))
	for _, number := range path[1:] {
		header = append(appendFieldHeader(nil, number, len(header)+len(data)), header...)
	}
	f.addBuffer(header)
	f.addBuffer(data)
}

func appendFieldHeader(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}

func (f *fragmenter) addBuffer(buffer []byte) {
	f.buffers = append(f.buffers, buffer)
	f.remainingBytes += len(buffer)
}

func (f *fragmenter) takeFragment() *steplogpb.Fragment {
	data := make([]byte, min(f.remainingBytes, f.maxBytes))
	for free := data; len(free) > 0; {
		size := copy(free, f.buffers[0])
		if free, f.buffers[0] = free[size:], f.buffers[0][size:]; len(f.buffers[0]) == 0 {
			f.buffers = f.buffers[1:]
		}
	}
	f.remainingBytes -= len(data)
	f.nextOrdinal++
	return &steplogpb.Fragment{Ordinal: f.nextOrdinal - 1, IsLast: f.remainingBytes == 0, Data: data}
}

// mergeCompleteFields decodes the complete fields at the start of data into record, and returns the remaining bytes.
func mergeCompleteFields(record *steplogpb.Record, data []byte) (remainder []byte, err error) {
	for {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return data, nil
		}
		if snapshot := unwrapField(unwrapField(data[:size], recordCheckpointField), checkpointDataField); snapshot != nil && record.Checkpoint == nil {
			record.Checkpoint = &steplogpb.Checkpoint{Data: snapshot} // UnmarshalVT would copy up to 1 GiB.
		} else if err := record.UnmarshalVT(data[:size]); err != nil {
			return nil, err
		}
		data = data[size:]
	}
}

// unwrapField returns the value of the field with the given number, or nil unless data is exactly that field.
func unwrapField(data []byte, number protowire.Number) []byte {
	data, hasTag := bytes.CutPrefix(data, protowire.AppendTag(nil, number, protowire.BytesType))
	if value, size := protowire.ConsumeBytes(data); hasTag && size == len(data) {
		return value[:len(value):len(value)]
	}
	return nil
}

// reserveField returns prefix with capacity for its whole field.
func reserveField(prefix []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(prefix)
	size, _ := protowire.ConsumeVarint(prefix[max(0, tagSize):])
	if size <= uint64(cap(prefix)) || size > maxFieldBytes {
		return prefix
	}
	// The fragment that completes the field also holds the start of the next one.
	return append(make([]byte, 0, size+2*fragmentBytes), prefix...)
}
