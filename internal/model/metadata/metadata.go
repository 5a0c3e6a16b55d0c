// Package metadata encodes the event time, the headers and the age of a message. A message without them has no metadata, and
// all that stores or sends messages copies it as opaque bytes.
package metadata

import (
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata/metadatapb"
	"furrow.example/furrow/task"
)

// headerOverheadBytes is what a header counts for beyond its name and value.
const headerOverheadBytes = 8

// These start the first two fields of metadatapb.Metadata.
const (
	originTag    = 1<<3 | byte(protowire.VarintType)
	eventTimeTag = 2<<3 | byte(protowire.Fixed64Type)
)

// The bounds of an event time leave room for the arithmetic of windows in nanoseconds.
var (
	minEventTime = time.Date(1824, 1, 1, 0, 0, 0, 0, time.UTC)
	endEventTime = time.Date(2116, 1, 1, 0, 0, 0, 0, time.UTC)
)

// ErrUnsupported refuses an event time and headers while any node would drop them.
var ErrUnsupported = errcode.New(errcode.InvalidArgument, "an event time and headers need protocol version 4 on every node")

// Validate returns an error unless a message may have eventTime, which may be zero, and headers.
func Validate(eventTime time.Time, headers map[string]string) error {
	if !eventTime.IsZero() && (eventTime.Before(minEventTime) || !eventTime.Before(endEventTime)) {
		return errcode.New(errcode.InvalidArgument, "event time %s is not in the years 1824 to 2115", eventTime.UTC().Format(time.RFC3339))
	}
	for name, value := range headers {
		if name == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return errcode.New(errcode.InvalidArgument, "a header has an empty name, or a name or value that is not valid UTF-8")
		}
	}
	if byteCount := MeasureHeaders(headers); byteCount > task.MaxHeaderBytes {
		return errcode.New(errcode.TooLarge, "headers of %d bytes exceed the limit of %d", byteCount, task.MaxHeaderBytes)
	}
	return nil
}

// MeasureHeaders returns the bytes that headers count for in limits.
func MeasureHeaders(headers map[string]string) (byteCount int) {
	if len(headers) == 0 {
		return 0
	}
	for name, value := range headers {
		byteCount += len(name) + len(value) + headerOverheadBytes
	}
	return byteCount
}

// EncodeTime returns an event time in the form of the API.
func EncodeTime(eventTime time.Time) (unixNanoseconds *int64) {
	if eventTime.IsZero() {
		return nil
	}
	return new(eventTime.UnixNano())
}

// DecodeTime is the inverse of EncodeTime.
func DecodeTime(unixNanoseconds *int64) time.Time {
	if unixNanoseconds == nil {
		return time.Time{}
	}
	return time.Unix(0, *unixNanoseconds).UTC()
}

// Encode returns metadata without an origin.
func Encode(eventTime time.Time, headers map[string]string) []byte {
	if eventTime.IsZero() && len(headers) == 0 {
		return nil
	}
	content := metadatapb.Metadata{EventTimeUnixNs: EncodeTime(eventTime)}
	if len(headers) > 0 {
		for _, name := range slices.Sorted(maps.Keys(headers)) {
			content.Headers = append(content.Headers, &metadatapb.Header{Name: name, Value: headers[name]})
		}
	}
	encoded, _ := content.MarshalVT() // It has no field that can fail.
	return encoded
}

// Decode is the inverse of Encode, and ignores an origin.
func Decode(encoded []byte) (eventTime time.Time, headers map[string]string) {
	if len(encoded) == 0 {
		return eventTime, nil
	}
	var content metadatapb.Metadata
	_ = content.UnmarshalVT(encoded) // Only nodes encode it, and checksums protect it.
	if len(content.Headers) > 0 {
		headers = make(map[string]string, len(content.Headers))
	}
	for _, header := range content.Headers {
		headers[header.Name] = header.Value
	}
	return DecodeTime(content.EventTimeUnixNs), headers
}

// ReadEventTime is a fast way to the event time that Decode returns.
func ReadEventTime(encoded []byte) (unixNanoseconds int64, found bool) {
	content, _, _ := CutOrigin(encoded)
	if len(content) == 0 || content[0] != eventTimeTag {
		return 0, false
	}
	value, size := protowire.ConsumeFixed64(content[1:])
	return int64(value), size > 0
}

// AddOrigin returns content, which has no origin, with the time at which its message had the age 0. It rounds that up.
func AddOrigin(content []byte, origin time.Duration) []byte {
	encoded := append(make([]byte, 0, 8+len(content)), originTag)
	return append(protowire.AppendVarint(encoded, protowire.EncodeZigZag(origin.Milliseconds()+1)), content...)
}

// CutOrigin is the inverse of AddOrigin.
func CutOrigin(encoded []byte) (content []byte, origin time.Duration, found bool) {
	if len(encoded) == 0 || encoded[0] != originTag {
		return encoded, 0, false
	}
	value, size := protowire.ConsumeVarint(encoded[1:])
	return encoded[1+max(0, size):], time.Duration(protowire.DecodeZigZag(value)) * time.Millisecond, true
}
