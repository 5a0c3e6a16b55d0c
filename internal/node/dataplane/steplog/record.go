package steplog

import (
	"io"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Record is a record with its location in the log.
type Record struct {
	*steplogpb.Record
	// Index and LastIndex are the record's first and last entry. They differ only for a fragmented record.
	Index, LastIndex uint64
	// Epoch is the epoch of the owner that appended the record.
	Epoch uint64
	// EncodedBytes is the size of the record's encoding.
	EncodedBytes int
	// stored holds the payloads that the Decoder has skipped.
	stored map[*steplogpb.Output]*StoredPayload
}

// Messages yields each output of the record once for every edge that carries it.
func (r Record) Messages(yield func(Edge, Message) bool) {
	for _, output := range r.GetStep().GetOutputs() {
		key, stored := string(output.Key), r.stored[output]
		for _, route := range output.Routes {
			position := Position{Sequence: route.Sequence, Index: r.Index, Epoch: r.Epoch}
			if !yield(Edge(route.Edge), Message{Position: position, Key: key, Payload: output.Payload, Metadata: output.Metadata, Stored: stored, IsControl: output.IsControl}) {
				return
			}
		}
	}
}

// CountCheckpointBytes returns the size of a record that starts a checkpoint, without its steps.
func (r Record) CountCheckpointBytes() int64 {
	if r.Step != nil {
		return int64(r.Checkpoint.SizeVT())
	}
	return int64(r.EncodedBytes)
}

// Decoder turns consecutive entries into records. It skips the fragments of a record whose start was trimmed, or
// whose end was lost in a failover. The zero Decoder is ready for use.
type Decoder struct {
	// MaxPayloadBytes, if not 0, is the size above which the payload of an output may be skipped. Its Message is then Stored.
	MaxPayloadBytes int
	// partial holds the decoded fields of a fragmented record, and remainder the start of its next field.
	partial   Record
	remainder []byte
	// fragmentBytes is the size of the record's first fragment. skippedBytes is the rest of the payload that is being skipped.
	fragmentBytes, skippedBytes int
}

// Reset discards an incomplete record.
func (d *Decoder) Reset() { *d = Decoder{MaxPayloadBytes: d.MaxPayloadBytes} }

// Decode adds the next entry, and returns the record that it completes, if any.
func (d *Decoder) Decode(entry replog.Entry) (record Record, isComplete bool, err error) {
	decoded, err := decodeEntry(entry)
	if err != nil {
		return Record{}, false, err
	}
	fragment := decoded.GetFragment()
	switch {
	case fragment == nil:
		d.Reset()
		return Record{Record: decoded.GetRecord(), Index: entry.Index, LastIndex: entry.Index, Epoch: entry.Epoch, EncodedBytes: len(entry.Data)}, true, nil
	case fragment.Ordinal == 0:
		d.Reset()
		d.partial, d.fragmentBytes = Record{Record: &steplogpb.Record{}, Index: entry.Index, Epoch: entry.Epoch}, max(1, len(fragment.Data))
	case d.partial.Record == nil || entry.Index != d.partial.LastIndex+1 || entry.Epoch != d.partial.Epoch:
		d.Reset()
		return Record{}, false, nil
	}
	d.partial.LastIndex = entry.Index
	if err = d.addFragmentData(fragment.Data); err == nil && !fragment.IsLast {
		return Record{}, false, nil
	}
	record = d.partial
	if err == nil && d.skippedBytes > 0 {
		err = io.ErrUnexpectedEOF
	} else if err == nil {
		err = record.UnmarshalVT(d.remainder)
	}
	d.Reset()
	if err != nil {
		return Record{}, false, newFormatError(record.Index, err.Error())
	}
	return record, true, nil
}

func (d *Decoder) addFragmentData(data []byte) (err error) {
	d.partial.EncodedBytes += len(data)
	skippedBytes := min(d.skippedBytes, len(data))
	d.skippedBytes, data = d.skippedBytes-skippedBytes, data[skippedBytes:]
	if len(d.remainder) > 0 { // Otherwise it becomes a part of data, which has no capacity for an append.
		data = append(d.remainder, data...)
	}
	if d.remainder, err = mergeCompleteFields(d.partial.Record, data); err != nil || d.startSkip() {
		return err
	}
	if len(d.remainder) >= maxOutputHeaderBytes {
		d.remainder = reserveField(d.remainder)
	}
	return nil
}

// TakeOutputs removes the outputs that have been decoded from an incomplete record, and returns them as a record with
// its Index and Epoch. They exist only if the log has the record's last fragment.
func (d *Decoder) TakeOutputs() Record {
	taken := d.partial
	if step := taken.GetStep(); step != nil {
		taken.Record = &steplogpb.Record{Step: &steplogpb.Step{Outputs: step.Outputs}}
		step.Outputs = nil
	}
	return taken
}

func decodeEntry(entry replog.Entry) (*steplogpb.Entry, error) {
	decoded, encoded := &steplogpb.Entry{}, entry.Data
	if fragment := parseFragment(encoded); fragment != nil { // UnmarshalVT would copy its data.
		decoded.Content = &steplogpb.Entry_Fragment{Fragment: fragment}
		encoded, _, _ = cutField(encoded, entryFragmentField)
	}
	if err := decoded.UnmarshalVT(encoded); err != nil {
		return nil, newFormatError(entry.Index, err.Error())
	}
	if decoded.Content == nil {
		return nil, newFormatError(entry.Index, "it has neither a record nor a fragment")
	}
	return decoded, nil
}

// findCheckpointIndex returns the index of the last checkpoint that is complete at entry, or 0 if there is none.
func findCheckpointIndex(entry replog.Entry) (uint64, error) {
	decoded, err := decodeEntry(entry)
	switch {
	case err != nil:
		return 0, err
	case decoded.CheckpointSpan == 0:
		return 0, nil
	case decoded.CheckpointSpan > entry.Index:
		return 0, newFormatError(entry.Index, "its checkpoint precedes index 1")
	}
	return entry.Index - decoded.CheckpointSpan + 1, nil
}

func newFormatError(index uint64, cause string) error {
	return errcode.New(errcode.DataUnavailable, "log entry %d is unusable: %s", index, cause)
}
