//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"strconv"

	"furrow.example/furrow/task"
)

// The counting stage with state_bytes of additional state. padded_count.py is the same in Python.
const (
	statefulHandler = "stateful"
	keyedHandler    = "keyed"

	// The first inputs of a keyed stage each add entriesPerInput entries of entryBytes.
	entryBytes      = 4 << 10
	entriesPerInput = 16
)

var paddedHandlers = task.Registry{
	statefulHandler: func(config task.Config) (task.Task, error) {
		stateBytes, err := strconv.Atoi(config.Settings[stateBytesSetting])
		return &paddedCounter{state: make([]byte, max(stateBytes, keyCount*8))}, err
	},
	keyedHandler: func(config task.Config) (task.Task, error) {
		stateBytes, err := strconv.Atoi(config.Settings[stateBytesSetting])
		return task.KeyedFunc(func(ctx task.Context, entries task.Entries, message task.Message) error {
			value, _ := entries.Get("count")
			count, _ := binary.Uvarint(value)
			entries.Put("count", binary.AppendUvarint(nil, count+1))
			if getSequence(message.Payload) < uint64(stateBytes/(entryBytes*entriesPerInput)) {
				for index := range entriesPerInput {
					entries.Put(fmt.Sprint(count, "/", index), make([]byte, entryBytes))
				}
			}
			ctx.Emit(message.Key, fmt.Appendf(nil, "%d %s", count+1, message.Payload))
			return nil
		}), err
	},
}

// paddedCounter keeps the count of each key at the start of its state.
type paddedCounter struct{ state []byte }

func (c *paddedCounter) Process(ctx task.Context, message task.Message) error {
	field := c.state[getSequence(message.Payload)%keyCount*8:]
	count := binary.BigEndian.Uint64(field) + 1
	binary.BigEndian.PutUint64(field, count)
	ctx.Emit(message.Key, fmt.Appendf(nil, "%d %s", count, message.Payload))
	return nil
}

func (c *paddedCounter) Snapshot(w io.Writer) error {
	_, err := w.Write(c.state)
	return err
}

func (c *paddedCounter) Restore(r io.Reader) error {
	_, err := io.ReadFull(r, c.state)
	return err
}
