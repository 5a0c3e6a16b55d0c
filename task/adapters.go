package task

import (
	"encoding/gob"
	"io"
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
// encoding/gob.
func Stateful[State any](process func(ctx Context, state *State, message Message) error) Factory {
	return func(Config) (Task, error) { return &valueTask[State]{process: process}, nil }
}

type valueTask[State any] struct {
	state   State
	process func(Context, *State, Message) error
}

func (t *valueTask[State]) Process(ctx Context, message Message) error {
	return t.process(ctx, &t.state, message)
}

func (t *valueTask[State]) Snapshot(w io.Writer) error { return gob.NewEncoder(w).Encode(&t.state) }

func (t *valueTask[State]) Restore(r io.Reader) error {
	t.state = *new(State)
	return gob.NewDecoder(r).Decode(&t.state)
}
