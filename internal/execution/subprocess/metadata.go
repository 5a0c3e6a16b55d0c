package subprocess

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// The flags of a step. Before limitVersion, it has only the first.
const (
	stepIsReplay    = 1
	stepHasMetadata = 2
	stepHasWindow   = 4
	stepHasMatch    = 8
)

func (e *encoder) writeMetadata(eventTime time.Time, headers map[string]string) {
	if e.writeBool(!eventTime.IsZero()); eventTime.IsZero() {
		eventTime = time.Unix(0, 0)
	}
	e.writeUint64(uint64(eventTime.UnixNano()))
	e.writeBool(headers != nil)
	e.writeTextMap(headers)
}

func (d *decoder) readMetadata() (eventTime time.Time, headers map[string]string) {
	if hasEventTime, decoded := d.readBool(), d.readTime(); hasEventTime {
		eventTime = decoded
	}
	if hasHeaders, count := d.readBool(), d.readUint32(); hasHeaders {
		headers = d.readTextPairs(count)
	}
	return eventTime, headers
}

func (d *decoder) readTime() time.Time { return time.Unix(0, int64(d.readUint64())).UTC() }

func (e *encoder) writeTextMap(texts map[string]string) {
	if e.writeUint32(len(texts)); len(texts) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		e.writeString(name)
		e.writeString(texts[name])
	}
}

func (d *decoder) readTextPairs(count uint64) map[string]string {
	texts := map[string]string{}
	for ; count > 0 && !d.isTruncated; count-- {
		name := d.readString()
		texts[name] = d.readString()
	}
	return texts
}

// writeStepEnd writes the fields of a step from its flags on.
func (e *encoder) writeStepEnd(version uint64, step *executor.Step) {
	var flags byte
	if step.IsReplay {
		flags |= stepIsReplay
	}
	if version >= limitVersion && (!step.Message.EventTime.IsZero() || step.Message.Headers != nil) {
		flags |= stepHasMetadata
	}
	window, match := step.Message.Window, step.Message.Match
	if window != nil {
		flags |= stepHasWindow
	}
	if match != nil {
		flags |= stepHasMatch
	}
	*e = append(*e, flags)
	if e.writeRecords(step.Records); flags&stepHasMetadata != 0 {
		e.writeMetadata(step.Message.EventTime, step.Message.Headers)
	}
	if window != nil {
		e.writeUint64(uint64(window.Start.UnixNano()))
		e.writeUint64(uint64(window.End.UnixNano()))
		e.writeUint32(len(window.Messages))
		for index := range window.Messages {
			e.writeMember(&window.Messages[index])
		}
	}
	if match != nil {
		e.writeMember(match)
	}
}

func (e *encoder) writeMember(member *task.Message) {
	e.writeString(member.Stage)
	e.writeBytes(member.Payload)
	e.writeMetadata(member.EventTime, member.Headers)
}

func (d *decoder) readStepEnd(step *executor.Step) {
	flags := d.readInteger(1)
	if step.IsReplay, step.Records = flags&stepIsReplay != 0, d.readRecords(); flags&stepHasMetadata != 0 {
		step.Message.EventTime, step.Message.Headers = d.readMetadata()
	}
	readMember := func() task.Message {
		member := task.Message{Key: step.Message.Key, Stage: d.readString(), Payload: d.readBytes()}
		member.EventTime, member.Headers = d.readMetadata()
		return member
	}
	if flags&stepHasWindow != 0 {
		step.Message.Window = &task.Window{Start: d.readTime(), End: d.readTime(), Messages: readList(d, readMember)}
	}
	if flags&stepHasMatch != 0 {
		step.Message.Match = new(readMember())
	}
}
