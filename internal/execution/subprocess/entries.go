package subprocess

import (
	"errors"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// During a step, a keyed task sends the lower-case frames, and the node answers each with the upper-case one.
const (
	frameGetValues = 'g'
	frameValues    = 'G'
	frameListNames = 'l'
	frameNames     = 'L'
)

// answerEntryRequests returns when the task's next frame is of another type, or cannot be read.
func (b *backend) answerEntryRequests(entries executor.EntryReader) error {
	for {
		header, _ := b.process.reader.Peek(1) // The caller's read reports the error.
		if entries == nil || len(header) == 0 || header[0] != frameGetValues && header[0] != frameListNames {
			return nil
		}
		replyType, encodeReply := byte(frameValues), encodeValuesReply
		if header[0] == frameListNames {
			replyType, encodeReply = frameNames, encodeNamesReply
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
	reply.writeUint32(len(names))
	for _, name := range names {
		reply.writeString(name)
	}
	return reply, errors.Join(err, request.checkEnd())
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

// ReadValues implements executor.EntryReader on the task's side.
func (s *server) ReadValues(ids []executor.EntryID) ([][]byte, error) {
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
