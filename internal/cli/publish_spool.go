package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/server/api/wire"
)

// spooledCount is the value of --min-spooled.
type spooledCount struct{ pipelineID, count uint64 }

func (c *spooledCount) parse(text string) (err error) {
	countText := text
	if idText, rest, hasID := strings.Cut(text, ":"); hasID {
		countText = rest
		c.pipelineID, err = strconv.ParseUint(idText, 10, 64)
	}
	if err == nil {
		c.count, err = strconv.ParseUint(countText, 10, 64)
	}
	return err
}

// spooler is one run of the publish command with --spool.
type spooler struct {
	*publisher
	producer *client.SpoolProducer
	// spooledCount is that of producer, for the goroutine that reports a signal.
	spooledCount atomic.Uint64
	initialCount uint64
}

func (p *publisher) runSpooler(ctx context.Context, address string) error {
	s := &spooler{publisher: p}
	err := s.callProducer(ctx, func(ctx context.Context) (err error) {
		s.producer, err = p.client.NewSpoolProducer(ctx, client.SpoolConfig{
			Address: address, Pipeline: p.config.Pipeline, Stage: p.config.Stage, Name: p.config.Name, Append: p.config.Append,
			MinSpooledCount: p.minSpooled.count, MinSpooledPipelineID: p.minSpooled.pipelineID,
		})
		return err
	})
	if err != nil {
		return err
	}
	s.initialCount = s.spooledCount.Load()

	// A read of standard input cannot be interrupted, so it must not delay the report of a signal.
	result := make(chan error, 1)
	go func() { result <- s.spoolInput(ctx) }()
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	summary := fmt.Sprintf("Messages spooled: %d", s.spooledCount.Load()-s.initialCount)
	if p.config.Name != "" {
		summary += fmt.Sprintf(" (%d in all runs of %s)", s.spooledCount.Load(), p.config.Name)
	} else if err != nil {
		summary += ". Repeating the input adds duplicates, unless the command has --producer " + s.producer.Name() + " and no --append"
	}
	if err != nil && ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		summary += "\nThe node may also have spooled the batch that was in flight"
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", err, summary)
	}
	p.Printf("%s. They are on one node until it has uploaded them.\n", summary)
	if p.Flags().Changed("min-spooled") {
		p.Printf("The next run can pass --min-spooled %d:%d\n", s.producer.PipelineID(), s.spooledCount.Load())
	}
	return nil
}

// callProducer applies the default timeout only until a message has been spooled.
func (s *spooler) callProducer(ctx context.Context, call func(context.Context) error) error {
	if s.spooledCount.Load() == s.initialCount || s.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.timeout)
		defer cancel()
	}
	err := call(ctx)
	if s.producer != nil {
		s.spooledCount.Store(s.producer.SpooledCount())
	}
	return err
}

func (s *spooler) spoolInput(ctx context.Context) error {
	var producerError error
	input := newFlushingReader(ctx, s.InOrStdin(), func() error {
		if !s.producer.IsRepeating() {
			producerError = s.callProducer(ctx, s.producer.Flush)
		}
		return producerError
	})
	inputError := s.readInput(input, func(message client.Message) error {
		if err := wire.ValidateMessage(message.Key, int64(len(message.Payload))); err != nil {
			return err
		}
		if producerError == nil {
			producerError = s.callProducer(ctx, func(ctx context.Context) error { return s.producer.Enqueue(ctx, message) })
		}
		return producerError
	})
	if producerError != nil {
		return producerError
	}
	if inputError != nil { // The messages that precede an invalid one are still spooled. Close would let the node forget the name.
		return cmp.Or(inputError, s.callProducer(ctx, s.producer.Flush))
	}
	return s.callProducer(ctx, s.producer.Close)
}
