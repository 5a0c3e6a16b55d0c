package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

const (
	// writeChunkBytes is PIPE_BUF. A blocked write of that size has added nothing to its pipe, so writtenBytes is exact.
	writeChunkBytes = 4096
	// finalPollInterval is how often a command that has written all results checks whether they have been read.
	finalPollInterval = 10 * time.Millisecond
	// signaledReaderTimeout is how long a command that has received a signal waits for a reader that reads nothing.
	signaledReaderTimeout = 5 * time.Second
)

// outputWriter writes the standard output of a resultPrinter, and watches its reader while a write blocks.
type outputWriter struct {
	*resultPrinter
	ctx context.Context
}

func (w outputWriter) Write(data []byte) (int, error) {
	result := make(chan error, 1)
	w.hasUnfinishedWrite = true
	go func() { result <- w.writeChunks(data) }()
	for {
		select {
		case err := <-result:
			if w.hasUnfinishedWrite = err != nil; errors.Is(err, syscall.EPIPE) && w.inspectPipe().isPipe {
				err = cmp.Or(w.acknowledgeReadResults(), err)
			}
			return len(data), err
		case <-time.After(pipePollInterval):
			if err := w.checkReader(w.ctx, false); err != nil {
				return 0, err
			}
		}
	}
}

func (p *resultPrinter) writeChunks(data []byte) error {
	chunkBytes := max(1, len(data))
	if p.inspectPipe().isPipe {
		chunkBytes = writeChunkBytes
	}
	for chunk := range slices.Chunk(data, chunkBytes) {
		count, err := p.rawOutput.Write(chunk)
		p.writtenBytes.Add(int64(count))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkReader acknowledges what has been read. It waits for a stalled reader without limit, except after a signal, with
// --timeout, and if the output isComplete and the reader has not started: it may be waiting for the exit.
func (p *resultPrinter) checkReader(ctx context.Context, isComplete bool) error {
	if err := p.acknowledgeReadResults(); err != nil {
		return err
	}
	if p.stallStart.IsZero() {
		p.stallStart = time.Now()
	}
	hasTimeout := p.Flags().Changed("timeout") || isComplete && p.readBytes == 0
	if stall := time.Since(p.stallStart); ctx.Err() != nil && stall > signaledReaderTimeout || hasTimeout && stall > p.timeout {
		return fmt.Errorf("after %v without a read, %w", stall.Round(time.Second), p.newUnreadError())
	}
	return nil
}

func (p *resultPrinter) newUnreadError() error {
	return fmt.Errorf("the reader of standard output left %d results unread; the next run repeats them", len(p.unacknowledged))
}
