package task

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"reflect"
	"time"
)

// MaxEntryBytes is the largest value of an entry of keyed state. Its name is limited to MaxKeyBytes.
const MaxEntryBytes = 1 << 20

// Entries is the state under the key of the current message: named values that the runtime stores on disk. It is valid
// until the handler returns, on the handler's goroutine. Writes commit together with the step's other effects.
type Entries interface {
	// Get returns a copy of an entry's value.
	Get(name string) (value []byte, found bool)
	// Put stores a copy of value.
	Put(name string, value []byte)
	// Delete removes an entry, if it exists.
	Delete(name string)
	// All yields the entries in the order of their names. The loop may modify them.
	All() iter.Seq2[string, []byte]
	// Range is like All for the names from start, and below end unless that is "". It reads only as far as the loop
	// continues, and may yield an entry that the loop has added.
	Range(start, end string) iter.Seq2[string, []byte]
	// SetExpiry deletes an entry after delay, as a timer would. The expiry lasts while the entry changes, until it is set
	// again or canceled, or a step ends without the entry.
	SetExpiry(name string, delay time.Duration)
	// CancelExpiry keeps an entry without a limit.
	CancelExpiry(name string)
}

// KeyedFunc is a task that keeps all its state in Entries. It recovers without replay, so it need not be
// deterministic. Each key has its own timers, whose messages have that Key.
type KeyedFunc func(ctx Context, entries Entries, message Message) error

// KeyedEntries returns the factory of a task that has any number of entries per key.
func KeyedEntries(process KeyedFunc) Factory {
	return func(Config) (Task, error) { return process, nil }
}

// Process fails, because only the runtime can provide the entries. It calls the function itself.
func (KeyedFunc) Process(Context, Message) error {
	return errors.New("a factory must return a task.KeyedFunc directly, not inside another task")
}

// Snapshot writes nothing.
func (KeyedFunc) Snapshot(io.Writer) error { return nil }

// Restore reads nothing.
func (KeyedFunc) Restore(io.Reader) error { return nil }

// Keyed returns the factory of a task that has one plain value per key, initially zero. The value is the entry with the
// empty name, and is encoded as by Stateful. Setting it to zero deletes that entry.
func Keyed[State any](process func(ctx Context, state *State, message Message) error) Factory {
	processEntries := KeyedFunc(func(ctx Context, entries Entries, message Message) error {
		var state State
		stored, found := entries.Get("")
		if found {
			if err := gob.NewDecoder(bytes.NewReader(stored)).Decode(&state); err != nil {
				return fmt.Errorf("decode the state of key %.80q: %w", message.Key, err)
			}
		}
		if err := process(ctx, &state, message); err != nil {
			return err
		}
		if reflect.ValueOf(&state).Elem().IsZero() {
			if found {
				entries.Delete("")
			}
			return nil
		}
		var encoded bytes.Buffer
		err := encodeState(&encoded, &state)
		if !bytes.Equal(encoded.Bytes(), stored) {
			entries.Put("", encoded.Bytes())
		}
		return err
	})
	return func(Config) (Task, error) {
		return processEntries, checkAllFieldsSaved(reflect.TypeFor[State](), map[reflect.Type]bool{})
	}
}
