package cli

import (
	"context"
	"io"
	"os"
)

// runInterruptibly returns when ctx ends, even if operation blocks on a pipe or a terminal. The operation then continues
// until the process exits.
func runInterruptibly[T any](ctx context.Context, operation func() (T, error)) (zero T, _ error) {
	var value T
	result := make(chan error, 1)
	if ctx.Err() == nil {
		go func() {
			var err error
			value, err = operation()
			result <- err
		}()
	}
	select {
	case err := <-result:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// openInputFile is os.Open, which blocks on a named pipe without a writer, until ctx ends.
func openInputFile(ctx context.Context, path string) (*os.File, error) {
	return runInterruptibly(ctx, func() (*os.File, error) { return os.Open(path) })
}

// interruptibleStream applies runInterruptibly to each read and write.
type interruptibleStream struct {
	ctx    context.Context
	input  io.Reader
	output io.Writer
}

func (s interruptibleStream) Read(buffer []byte) (int, error) {
	return runInterruptibly(s.ctx, func() (int, error) { return s.input.Read(buffer) })
}

func (s interruptibleStream) Write(data []byte) (int, error) {
	return runInterruptibly(s.ctx, func() (int, error) { return s.output.Write(data) })
}
