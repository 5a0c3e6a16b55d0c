package steplog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// LargePayloadBytes is the size above which an output is delivered from the log, one fragment at a time.
	LargePayloadBytes = replog.MaxEntryBytes
	// maxOutputHeaderBytes exceeds the key and the routes of an output, which precede its payload.
	maxOutputHeaderBytes = 16 << 10
)

// StoredPayload locates the payload of an output in the fragments of its record.
type StoredPayload struct {
	Size int
	// The payload starts at recordOffset of the encoded record, whose first entry is recordIndex. All fragments but the
	// last have fragmentBytes.
	recordIndex                 uint64
	recordOffset, fragmentBytes int
}

// FragmentRange is a part of the data of the fragment at Index.
type FragmentRange struct {
	Index        uint64
	Offset, Size int
}

// Locate returns the longest range that starts at payloadOffset, and lies within one fragment.
func (p *StoredPayload) Locate(payloadOffset int) FragmentRange {
	ordinal, offset := (p.recordOffset+payloadOffset)/p.fragmentBytes, (p.recordOffset+payloadOffset)%p.fragmentBytes
	return FragmentRange{Index: p.recordIndex + uint64(ordinal), Offset: offset, Size: min(p.fragmentBytes-offset, p.Size-payloadOffset)}
}

// Extract returns the range from the data of its entry, without a copy.
func (r FragmentRange) Extract(entryData []byte) ([]byte, error) {
	data := parseFragment(entryData).GetData()
	if r.Offset < 0 || r.Size <= 0 || r.Size > len(data)-r.Offset {
		return nil, newFormatError(r.Index, fmt.Sprintf("its fragment has %d bytes, expected %d at offset %d", len(data), r.Size, r.Offset))
	}
	return data[r.Offset : r.Offset+r.Size : r.Offset+r.Size], nil
}

// parseFragment returns a fragment whose Data is a part of entryData, or nil if the entry has no valid fragment.
func parseFragment(entryData []byte) *steplogpb.Fragment {
	_, encoded, found := cutField(entryData, entryFragmentField)
	if !found {
		return nil
	}
	siblings, data, found := cutField(encoded, fragmentDataField)
	fragment := &steplogpb.Fragment{Data: data}
	if !found || fragment.UnmarshalVT(siblings) != nil {
		return nil
	}
	return fragment
}

// cutField returns the value of the last field of message, and the fields before it, if that field has the given number.
func cutField(message []byte, number protowire.Number) (siblings, value []byte, found bool) {
	start, valueStart, size, found := findField(message, number)
	if !found || size != uint64(len(message)-valueStart) {
		return nil, nil, false
	}
	return message[:start], message[valueStart:len(message):len(message)], true
}

// findField locates the first length-delimited field with the given number. message may end within its value.
func findField(message []byte, number protowire.Number) (start, valueStart int, size uint64, found bool) {
	for start < len(message) {
		fieldNumber, wireType, tagBytes := protowire.ConsumeTag(message[start:])
		if tagBytes > 0 && fieldNumber == number && wireType == protowire.BytesType {
			size, lengthBytes := protowire.ConsumeVarint(message[start+tagBytes:])
			return start, start + tagBytes + lengthBytes, size, lengthBytes > 0
		}
		_, _, fieldBytes := protowire.ConsumeField(message[start:])
		if fieldBytes < 0 {
			break
		}
		start += fieldBytes
	}
	return 0, 0, 0, false
}

// parseOutputHeader decodes the start of a field of a record that consists of one output, whose payload comes last.
func parseOutputHeader(field []byte) (output *steplogpb.Output, headerBytes, payloadBytes int) {
	stepStart, stepOffset, stepBytes, hasStep := findField(field, recordStepField)
	outputStart, outputOffset, outputBytes, hasOutput := findField(field[stepOffset:], stepOutputField)
	if !hasStep || !hasOutput || stepStart+outputStart > 0 || stepBytes > maxFieldBytes || stepBytes != uint64(outputOffset)+outputBytes {
		return nil, 0, 0
	}
	encoded := field[stepOffset+outputOffset:]
	payloadStart, payloadOffset, size, hasPayload := findField(encoded, outputPayloadField)
	if output = new(steplogpb.Output); !hasPayload || outputBytes != uint64(payloadOffset)+size || output.UnmarshalVT(encoded[:payloadStart]) != nil {
		return nil, 0, 0
	}
	return output, stepOffset + outputOffset + payloadOffset, int(size)
}

// startSkip adds the output whose start is d.remainder to the record without its payload, if that is large.
func (d *Decoder) startSkip() (hasStarted bool) {
	if d.MaxPayloadBytes == 0 {
		return false
	}
	output, headerBytes, payloadBytes := parseOutputHeader(d.remainder)
	if payloadBytes <= d.MaxPayloadBytes {
		return false
	}
	record := &d.partial
	if record.Step == nil {
		record.Step = &steplogpb.Step{}
	}
	if record.stored == nil {
		record.stored = map[*steplogpb.Output]*StoredPayload{}
	}
	record.Step.Outputs = append(record.Step.Outputs, output)
	record.stored[output] = &StoredPayload{
		Size: payloadBytes, recordIndex: record.Index, recordOffset: record.EncodedBytes - len(d.remainder) + headerBytes, fragmentBytes: d.fragmentBytes,
	}
	d.remainder, d.skippedBytes = nil, headerBytes+payloadBytes-len(d.remainder)
	return true
}

// SkipFragments passes the fragments that hold only a part of a skipped payload, and returns the next index to decode. The
// log must have the last fragment of the incomplete record.
func (d *Decoder) SkipFragments() (nextIndex uint64) {
	count := max(0, d.skippedBytes-1) / d.fragmentBytes
	d.skippedBytes -= count * d.fragmentBytes
	d.partial.EncodedBytes += count * d.fragmentBytes
	d.partial.LastIndex += uint64(count)
	return d.partial.LastIndex + 1
}

// HasLargePayload reports whether an output of r exceeds LargePayloadBytes, or was skipped.
func (r Record) HasLargePayload() bool {
	if len(r.stored) > 0 || r.EncodedBytes <= LargePayloadBytes {
		return len(r.stored) > 0
	}
	return HasLargeOutput(r.GetStep())
}

// HasLargeOutput reports whether the payload of an output of step exceeds LargePayloadBytes.
func HasLargeOutput(step *steplogpb.Step) bool {
	return slices.ContainsFunc(step.GetOutputs(), func(output *steplogpb.Output) bool { return len(output.Payload) > LargePayloadBytes })
}

// hasSkippedInput reports whether a replay of r needs a payload that its Decoder has skipped.
func (r Record) hasSkippedInput() bool {
	if len(r.stored) == 0 {
		return false
	}
	for _, batched := range r.BatchedSteps {
		if batched.Step.GetPublished().GetPayloadOutput() != 0 {
			return true
		}
	}
	return r.Step.GetPublished().GetPayloadOutput() != 0
}
