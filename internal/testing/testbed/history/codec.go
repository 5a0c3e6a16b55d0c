package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"furrow.example/furrow/checker"
)

// An encoded record is the index of its event's type (1 byte), its Unix time in nanoseconds (8), the length of the
// event (4) and the event. Both ends are the same executable, so the format has no version.
const recordHeaderBytes = 13

var eventTypes = []reflect.Type{
	reflect.TypeFor[checker.Stepped](),
	reflect.TypeFor[checker.Published](),
	reflect.TypeFor[checker.Acknowledged](),
	reflect.TypeFor[checker.Delivered](),
	reflect.TypeFor[checker.Synced](),
	reflect.TypeFor[checker.Snapshotted](),
	reflect.TypeFor[checker.Restored](),
	reflect.TypeFor[checker.Closed](),
	reflect.TypeFor[checker.ProducerStopped](),
	reflect.TypeFor[checker.Exited](),
	reflect.TypeFor[checker.DiskUsed](),
	reflect.TypeFor[checker.ClientFailed](),
	reflect.TypeFor[checker.Spooled](),
	reflect.TypeFor[checker.SpoolDestroyed](),
	reflect.TypeFor[checker.SpoolReported](),
	reflect.TypeFor[Trace](),
	reflect.TypeFor[Status](),
	reflect.TypeFor[VotersChanged](),
	reflect.TypeFor[LeaveCommitted](),
	reflect.TypeFor[NodeStatusChanged](),
	reflect.TypeFor[Usage](),
	reflect.TypeFor[HostUsage](),
}

var errTruncated = errors.New("record is truncated")

// appendRecord appends event, with the present time, to buffer.
func appendRecord(buffer []byte, event any) []byte {
	typeIndex := slices.Index(eventTypes, reflect.TypeOf(event).Elem())
	if typeIndex < 0 {
		panic(fmt.Sprintf("history: %T is not in eventTypes", event))
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(typeIndex)), uint64(time.Now().UnixNano()))
	c := coder{data: append(buffer, 0, 0, 0, 0)}
	start := len(c.data)
	if c.codeEvent(event); c.err != nil {
		panic(c.err) // Events hold only integers, strings and collections of them.
	}
	binary.LittleEndian.PutUint32(c.data[start-4:], uint32(len(c.data)-start))
	return c.data
}

// Chunk holds consecutive encoded records of one node, or of the clients of one machine if Node is empty.
type Chunk struct {
	Node string
	Data []byte
}

// Decode returns the records of the chunk. origin is the start of the run, on the clock of the recording machine.
func (c Chunk) Decode(origin time.Time) ([]checker.Record, error) {
	var records []checker.Record
	for data := c.Data; len(data) > 0; {
		if len(data) < recordHeaderBytes || int(data[0]) >= len(eventTypes) {
			return nil, fmt.Errorf("record %d of %q has an invalid header", len(records), c.Node)
		}
		end := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[9:]))
		if end > int64(len(data)) {
			return nil, fmt.Errorf("record %d of %q: %w", len(records), c.Node, errTruncated)
		}
		event := reflect.New(eventTypes[data[0]]).Interface()
		decoder := coder{data: data[recordHeaderBytes:end], isDecoding: true}
		if decoder.codeEvent(event); decoder.err != nil {
			return nil, fmt.Errorf("record %d of %q: %w", len(records), c.Node, decoder.err)
		}
		recordedAt := time.Unix(0, int64(binary.LittleEndian.Uint64(data[1:])))
		records = append(records, checker.Record{Time: recordedAt.Sub(origin), Node: c.Node, Event: event})
		data = data[end:]
	}
	return records, nil
}

// coder appends fields to data or, if isDecoding, reads them from it. One list of fields thus serves both directions.
type coder struct {
	data       []byte
	isDecoding bool
	err        error
}

// codeEvent uses varints for the events that occur for each message, and JSON for the rare ones.
func (c *coder) codeEvent(event any) {
	switch event := event.(type) {
	case *checker.Stepped:
		c.codeStep(event)
	case *checker.Published:
		c.codeMessage(&event.Message)
		c.codeFlags(&event.YieldsResult)
	case *checker.Acknowledged:
		c.codeMessage(&event.Message)
	case *checker.Spooled:
		c.codeMessage(&event.Message)
	case *checker.Delivered:
		codeIntegers(c, &event.Pipeline)
		c.codeMessage(&event.Message)
	case *checker.Synced:
		codeIntegers(c, &event.Digest)
	default:
		if c.isDecoding {
			c.err = json.Unmarshal(c.data, event)
			return
		}
		var encoded []byte
		encoded, c.err = json.Marshal(event)
		c.data = append(c.data, encoded...)
	}
}

func (c *coder) codeStep(event *checker.Stepped) {
	codeIntegers(c, &event.Task)
	codeIntegers(c, &event.Instance, &event.Epoch, &event.Ballot, &event.Position.Step, &event.Position.Chain, &event.PreviousChain)
	codeIntegers(c, &event.Entry.ID, &event.Entry.ReadVersion, &event.Entry.WrittenVersion)
	codeIntegers(c, &event.Elapsed)
	c.codeFlags(&event.IsReplay)
	c.codeMessage(&event.Input)
	outputCount := len(event.Outputs)
	codeIntegers(c, &outputCount)
	for index := 0; index < outputCount && c.err == nil; index++ {
		if c.isDecoding {
			event.Outputs = append(event.Outputs, checker.Message{})
		}
		c.codeMessage(&event.Outputs[index])
	}
}

func (c *coder) codeMessage(message *checker.Message) {
	codeIntegers(c, &message.Sender)
	codeIntegers(c, &message.Sequence, &message.Epoch, &message.Digest, &message.KeyHash)
	codeIntegers(c, &message.Size)
	codeIntegers(c, &message.ScheduledAt)
	c.codeFlags(&message.IsSampled, &message.IsProbe, &message.IsDamaged)
}

func (c *coder) codeFlags(flags ...*bool) {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if codeIntegers(c, &bits); c.isDecoding {
		for index, flag := range flags {
			*flag = bits>>index&1 == 1
		}
	}
}

func codeIntegers[T ~int | ~int64 | ~uint64](c *coder, fields ...*T) {
	for _, field := range fields {
		if !c.isDecoding {
			c.data = binary.AppendUvarint(c.data, uint64(*field))
		} else if value, length := binary.Uvarint(c.data); length > 0 {
			*field, c.data = T(value), c.data[length:]
		} else {
			c.err = errTruncated
		}
	}
}
