package steplog

import (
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
}

// Messages yields each output of the record once for every edge that carries it.
func (r Record) Messages(yield func(Edge, Message) bool) {
	for _, output := range r.GetStep().GetOutputs() {
		key := string(output.Key)
		for _, route := range output.Routes {
			position := Position{Sequence: route.Sequence, Index: r.Index, Epoch: r.Epoch}
			if !yield(Edge(route.Edge), Message{Position: position, Key: key, Payload: output.Payload, IsControl: output.IsControl}) {
				return
			}
		}
	}
}

// Decoder turns consecutive entries into records. It skips the fragments of a record whose start was trimmed, or
// whose end was lost in a failover. The zero Decoder is ready for use.
type Decoder struct {
	// partial holds the decoded fields of a fragmented record, and remainder the start of its next field.
	partial   Record
	remainder []byte
}

// Decode adds the next entry, and returns the record that it completes, if any.
func (d *Decoder) Decode(entry replog.Entry) (record Record, isComplete bool, err error) {
	decoded, err := decodeEntry(entry)
	if err != nil {
		return Record{}, false, err
	}
	fragment := decoded.GetFragment()
	switch {
	case fragment == nil:
		*d = Decoder{}
		return Record{decoded.GetRecord(), entry.Index, entry.Index, entry.Epoch, len(entry.Data)}, true, nil
	case fragment.Ordinal == 0:
		*d = Decoder{partial: Record{Record: &steplogpb.Record{}, Index: entry.Index, Epoch: entry.Epoch}}
	case d.partial.Record == nil || entry.Index != d.partial.LastIndex+1 || entry.Epoch != d.partial.Epoch:
		*d = Decoder{}
		return Record{}, false, nil
	}
	d.partial.LastIndex = entry.Index
	d.partial.EncodedBytes += len(fragment.Data)
	d.remainder, err = mergeCompleteFields(d.partial.Record, append(d.remainder, fragment.Data...))
	if err == nil && !fragment.IsLast {
		return Record{}, false, nil
	}

	record = d.partial
	if err == nil {
		err = record.UnmarshalVT(d.remainder)
	}
	*d = Decoder{}
	if err != nil {
		return Record{}, false, newFormatError(record.Index, err.Error())
	}
	return record, true, nil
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
	decoded := &steplogpb.Entry{}
	if err := decoded.UnmarshalVT(entry.Data); err != nil {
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
