package task

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
)

// Func is a stateless task. It recovers without replay.
type Func func(ctx Context, message Message) error

// Stateless returns the factory of a task that is one function.
func Stateless(process Func) Factory {
	return func(Config) (Task, error) { return process, nil }
}

// Process calls f.
func (f Func) Process(ctx Context, message Message) error { return f(ctx, message) }

// Snapshot writes nothing.
func (Func) Snapshot(io.Writer) error { return nil }

// Restore reads nothing.
func (Func) Restore(io.Reader) error { return nil }

// Stateful returns the factory of a task whose state is a plain value, initially zero. The value is saved with
// encoding/gob, so its struct fields must be exported, may point only to structs and arrays, and may not embed a type
// with its own encoder, such as time.Time, beside other fields; the task refuses to start otherwise. A snapshot fails
// if an interface holds such a struct, or if references form a cycle.
// After each snapshot the task continues from the saved copy, as it would after a failover. So
// between any two steps, an empty slice may become nil, and two pointers to one value may become pointers to two copies.
func Stateful[State any](process func(ctx Context, state *State, message Message) error) Factory {
	return func(Config) (Task, error) {
		return &valueTask[State]{process: process}, checkAllFieldsSaved(reflect.TypeFor[State](), map[reflect.Type]bool{})
	}
}

// checkAllFieldsSaved finds the fields that gob would skip without an error, and that a failover would thus reset.
func checkAllFieldsSaved(valueType reflect.Type, isChecked map[reflect.Type]bool) error {
	if isChecked[valueType] {
		return nil
	}
	isChecked[valueType] = true
	if encoder := findEncoder(valueType); encoder != nil {
		return checkPromotedEncoder(valueType, encoder)
	}
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return checkAllFieldsSaved(valueType.Elem(), isChecked)
	case reflect.Map:
		return errors.Join(checkAllFieldsSaved(valueType.Key(), isChecked), checkAllFieldsSaved(valueType.Elem(), isChecked))
	case reflect.Struct:
		for field := range valueType.Fields() {
			if kind := field.Type.Kind(); !field.IsExported() || kind == reflect.Func || kind == reflect.Chan {
				return fmt.Errorf("a snapshot would lose field %s of %v: export it and make it a plain value, or implement task.Task",
					field.Name, valueType)
			}
			if isPointerToOmittedZero(field.Type) {
				return fmt.Errorf("a snapshot would restore field %s of %v as nil if it points to a zero value: "+
					"use a value and a bool, or implement task.Task", field.Name, valueType)
			}
			if err := checkAllFieldsSaved(field.Type, isChecked); err != nil {
				return err
			}
		}
	}
	return nil
}

// isPointerToOmittedZero reports whether gob omits a field of fieldType that points to a zero value.
func isPointerToOmittedZero(fieldType reflect.Type) bool {
	return fieldType.Kind() == reflect.Pointer &&
		!slices.Contains([]reflect.Kind{reflect.Struct, reflect.Array}, fieldType.Elem().Kind())
}

type valueTask[State any] struct {
	state   State
	process func(Context, *State, Message) error
}

func (t *valueTask[State]) Process(ctx Context, message Message) error {
	return t.process(ctx, &t.state, message)
}

func (t *valueTask[State]) Snapshot(w io.Writer) error {
	var snapshot bytes.Buffer
	if err := encodeState(io.MultiWriter(w, &snapshot), &t.state); err != nil {
		return err
	}
	return t.Restore(&snapshot)
}

func (t *valueTask[State]) ComputeChecksum(maxBytes int) uint32 {
	return computeChecksum(reflect.ValueOf(&t.state), maxBytes)
}

// ComputePartialChecksum verifies the replay of steps that a node of protocol version 2 has logged.
func (t *valueTask[State]) ComputePartialChecksum(maxBytes int) uint32 {
	hasher := valueHasher{remainingBytes: int64(maxBytes), isPartial: true}
	return hasher.computeChecksum(reflect.ValueOf(&t.state))
}

func (t *valueTask[State]) Restore(r io.Reader) error {
	t.state = *new(State)
	return gob.NewDecoder(r).Decode(&t.state)
}
