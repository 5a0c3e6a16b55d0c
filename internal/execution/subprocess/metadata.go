package subprocess

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/execution/executor"
)

// The flags of a step. Before limitVersion, it has only the first.
const (
	stepIsReplay    = 1
	stepHasMetadata = 2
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
	*e = append(*e, flags)
	if e.writeRecords(step.Records); flags&stepHasMetadata != 0 {
		e.writeMetadata(step.Message.EventTime, step.Message.Headers)
	}
}

func (d *decoder) readStepEnd(step *executor.Step) {
	flags := d.readInteger(1)
	if step.IsReplay, step.Records = flags&stepIsReplay != 0, d.readRecords(); flags&stepHasMetadata != 0 {
		step.Message.EventTime, step.Message.Headers = d.readMetadata()
	}
}
