package subprocess

import (
	"errors"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// During a step, a keyed task sends the lower-case frames, and the node answers each with the upper-case one.
const (
	frameGetValues = 'g'
	frameValues    = 'G'
	frameListNames = 'l'
	frameNames     = 'L'
	frameListRange = 'n'
	frameRange     = 'N'
)

// answerEntryRequests returns when the task's next frame is of another type, or cannot be read.
func (b *backend) answerEntryRequests(entries executor.EntryReader) error {
	for {
		header, _ := b.process.reader.Peek(1) // The caller's read reports the error.
		if entries == nil || len(header) == 0 {
			return nil
		}
		replyType, encodeReply := byte(frameValues), encodeValuesReply
		switch header[0] {
		case frameGetValues:
		case frameListNames:
			replyType, encodeReply = frameNames, encodeNamesReply
		case frameListRange:
			replyType, encodeReply = frameRange, encodeRangeReply
		default:
			return nil
		}
		request, err := b.readReply(header[0], task.MaxInlineBytes)
		if err != nil {
			return err
		}
		reply, err := encodeReply(entries, &decoder{data: request, maxElementCount: task.MaxStepEffects})
		if err != nil {
			return err
		}
		if err := writeFrame(b.process.socket, replyType, reply); err != nil {
			return b.process.explainDisconnection()
		}
	}
}

func encodeValuesReply(entries executor.EntryReader, request *decoder) (reply encoder, err error) {
	ids := readList(request, func() executor.EntryID {
		return executor.EntryID{Key: request.readString(), Name: request.readString()}
	})
	var values [][]byte
	if err = request.checkEnd(); err == nil && len(ids) > 0 {
		values, err = entries.ReadValues(ids)
	}
	reply.writeUint32(len(values))
	for _, value := range values {
		reply.writeEntryValue(value)
	}
	return reply, err
}

func encodeNamesReply(entries executor.EntryReader, request *decoder) (reply encoder, err error) {
	names, err := entries.ListNames(request.readString())
	reply.writeNames(names)
	return reply, errors.Join(err, request.checkEnd())
}

func encodeRangeReply(entries executor.EntryReader, request *decoder) (reply encoder, err error) {
	page, nextStart, err := entries.ListRange(request.readString(), executor.NameRange{Start: request.readString(), End: request.readString()})
	reply.writeNames(append(page, nextStart))
	return reply, errors.Join(err, request.checkEnd())
}

func (e *encoder) writeNames(names []string) {
	e.writeUint32(len(names))
	for _, name := range names {
		e.writeString(name)
	}
}

func (e *encoder) writeEntryValue(value []byte) {
	e.writeBool(value != nil)
	e.writeBytes(value)
}

func (d *decoder) readEntryValue() []byte {
	if exists, value := d.readBool(), d.readBytes(); exists {
		return value
	}
	return nil
}

// ReadValues implements executor.EntryReader on the task's side. One request fetches the entry "", which is the value of
// task.Keyed, for the later steps of the batch too.
func (s *server) ReadValues(ids []executor.EntryID) ([][]byte, error) {
	if len(ids) > 1 || ids[0].Name != "" {
		return s.requestValues(ids)
	}
	key := ids[0].Key
	if _, found := s.prefetchedValues[key]; !found {
		ids, isRequested := slices.Clip(ids), map[string]bool{key: true}
		for index := range s.steps {
			if laterKey := s.steps[index].Message.Key; !isRequested[laterKey] {
				ids, isRequested[laterKey] = append(ids, executor.EntryID{Key: laterKey}), true
			}
		}
		values, err := s.requestValues(ids)
		if err != nil {
			return nil, err
		}
		s.prefetchedValues = make(map[string][]byte, len(values))
		for index, value := range values {
			s.prefetchedValues[ids[index].Key] = value
		}
	}
	return [][]byte{s.prefetchedValues[key]}, nil
}

// finishStep applies the writes of the first of s.steps to the prefetched values.
func (s *server) finishStep(writes []executor.EntryWrite) {
	if s.prefetchedValues != nil && len(writes) > 0 && writes[0].Name == "" {
		s.prefetchedValues[s.steps[0].Message.Key] = writes[0].Value
	}
	s.steps = s.steps[1:]
}

func (s *server) requestValues(ids []executor.EntryID) ([][]byte, error) {
	var request encoder
	request.writeUint32(len(ids))
	for _, id := range ids {
		request.writeString(id.Key)
		request.writeString(id.Name)
	}
	return requestList(s, frameGetValues, request, (*decoder).readEntryValue)
}

// ListNames implements executor.EntryReader on the task's side.
func (s *server) ListNames(key string) ([]string, error) {
	var request encoder
	request.writeString(key)
	return requestList(s, frameListNames, request, (*decoder).readString)
}

// ListRange implements executor.EntryReader on the task's side.
func (s *server) ListRange(key string, names executor.NameRange) (page []string, nextStart string, err error) {
	if s.version < limitVersion {
		return nil, "", fmt.Errorf("task.Entries.Range needs subprocess protocol %d: upgrade the node", limitVersion)
	}
	var request encoder
	request.writeString(key)
	request.writeString(names.Start)
	request.writeString(names.End)
	if page, err = requestList(s, frameListRange, request, (*decoder).readString); err != nil {
		return nil, "", err
	}
	return page[:len(page)-1], page[len(page)-1], nil
}

func requestList[Element any](s *server, frameType byte, request []byte, readElement func(*decoder) Element) ([]Element, error) {
	if err := writeFrame(s.socket, frameType, request); err != nil {
		return nil, err
	}
	_, body, err := readFrame(s.reader)
	if err != nil {
		return nil, err
	}
	reply := &decoder{data: body}
	return readList(reply, func() Element { return readElement(reply) }), reply.checkEnd()
}
