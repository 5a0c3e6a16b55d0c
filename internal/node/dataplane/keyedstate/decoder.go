package keyedstate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Field numbers of steplog.proto.
const (
	entryRecordField    protowire.Number = 2
	recordWriteField    protowire.Number = 30
	recordIsStagedField protowire.Number = 31
	writeKeyField       protowire.Number = 1
	writeNameField      protowire.Number = 2
	writeValueField     protowire.Number = 3
	writeIsDeletedField protowire.Number = 4
)

// writeDecoder is a steplog.Decoder that may omit all fields of a record but KeyedWrites and IsStaged. Outputs are most
// of a log, so it skips them, and the writes refer to the entry's data instead of a copy.
type writeDecoder struct {
	fallback steplog.Decoder
	// isNeeded, if not nil, lets the decoder omit the writes for which it is false.
	isNeeded func(key, name []byte) bool
}

func (d *writeDecoder) decodeEntry(entry replog.Entry) (record steplog.Record, isComplete bool, err error) {
	var content *steplogpb.Record
	isValid := visitFields(entry.Data, func(number protowire.Number, data []byte, _ uint64) bool {
		if number == entryRecordField {
			content = d.decodeWrites(data)
		}
		return true
	})
	if !isValid || content == nil { // A fragment, or an error that the fallback describes.
		d.fallback.MaxPayloadBytes = steplog.LargePayloadBytes
		return d.fallback.Decode(entry)
	}
	d.fallback.Reset()
	return steplog.Record{Record: content, Index: entry.Index, LastIndex: entry.Index, Epoch: entry.Epoch, EncodedBytes: len(entry.Data)}, true, nil
}

// decodeWrites returns nil if encodedRecord is malformed.
func (d *writeDecoder) decodeWrites(encodedRecord []byte) *steplogpb.Record {
	record := &steplogpb.Record{}
	isValid := visitFields(encodedRecord, func(number protowire.Number, data []byte, integer uint64) bool {
		if number == recordIsStagedField {
			record.IsStaged = integer != 0
		}
		if number != recordWriteField {
			return true
		}
		var key, name, value []byte
		isDeleted := false
		isValid := visitFields(data, func(number protowire.Number, data []byte, integer uint64) bool {
			switch number {
			case writeKeyField:
				key = data
			case writeNameField:
				name = data
			case writeValueField:
				value = data
			case writeIsDeletedField:
				isDeleted = integer != 0
			default:
				return false // Compaction must not drop a field.
			}
			return true
		})
		if d.isNeeded == nil || d.isNeeded(key, name) {
			record.KeyedWrites = append(record.KeyedWrites, &steplogpb.KeyedWrite{Key: key, Name: name, Value: value, IsDeleted: isDeleted})
		}
		return isValid
	})
	if !isValid {
		return nil
	}
	return record
}

// visitFields passes visit the data of each length-delimited field of message, and the value of each varint. It returns
// false if visit does, or if message is malformed.
func visitFields(message []byte, visit func(number protowire.Number, data []byte, integer uint64) bool) bool {
	for len(message) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 {
			return false
		}
		var data []byte
		var integer uint64
		var valueBytes int
		switch message = message[tagBytes:]; wireType {
		case protowire.BytesType:
			data, valueBytes = protowire.ConsumeBytes(message)
		case protowire.VarintType:
			integer, valueBytes = protowire.ConsumeVarint(message)
		default:
			valueBytes = protowire.ConsumeFieldValue(number, wireType, message)
		}
		if valueBytes < 0 || !visit(number, data, integer) {
			return false
		}
		message = message[valueBytes:]
	}
	return true
}
