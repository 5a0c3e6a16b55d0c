package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
)

// These bound the results that wait for their acknowledgement while output is continuous.
const (
	maxUnflushedCount = 1024
	maxFlushInterval  = 250 * time.Millisecond
)

// pipePollInterval is how often an idle command checks whether the results in its output pipe have been read.
const pipePollInterval = 100 * time.Millisecond

type pipeState struct {
	unreadBytes int64
	isPipe      bool
	isClosed    bool
	// hasHungUp means that the peer of a socket has closed it, with or without unread bytes.
	hasHungUp bool
	// err means that unreadBytes is unknown.
	err error
}

// printedResult is a result whose line ends at endOffset of the output. That excludes the line feed of a line with
// content, which a JSON decoder need not read.
type printedResult struct {
	client.Result
	endOffset int64
}

// resultPrinter is one run of the consume command. It acknowledges a result only after it has written it,
// and it has left the output pipe, if there is one.
type resultPrinter struct {
	*invocation
	config          client.ConsumerConfig
	count           uint64
	isFollowing     bool
	isLocal         bool
	isJSON          bool
	outputDirectory string

	consumer       resultSource
	rawOutput      io.Writer
	isTerminal     bool
	output         *bufio.Writer
	unacknowledged []printedResult
	unflushedCount int
	lastFlushTime  time.Time
	printedBytes   int64
	writtenBytes   atomic.Int64
	readBytes      int64
	// hasUnfinishedWrite is set during a write, and after one that has failed.
	hasUnfinishedWrite bool
	// hasLocalPeer is set once the TCP peer of rawOutput was found on this host.
	hasLocalPeer atomic.Bool
	// stallStart is when the command began to wait for readBytes to grow, or zero.
	stallStart time.Time
}

// resultRecord is the JSON form of a result. It has exactly one of the key fields, and one of the payload fields and Path.
type resultRecord struct {
	Stage         string  `json:"stage"`
	Generation    int     `json:"generation,omitempty"`
	Partition     int     `json:"partition"`
	Sequence      uint64  `json:"sequence"`
	ID            string  `json:"id"`
	Epoch         uint64  `json:"epoch"`
	Key           *string `json:"key,omitempty"`
	KeyBase64     []byte  `json:"key_base64,omitempty"`
	Payload       *string `json:"payload,omitempty"`
	PayloadBase64 []byte  `json:"payload_base64,omitempty"`
	Path          string  `json:"path,omitempty"`

	EventTime     time.Time         `json:"event_time,omitzero"`
	Headers       map[string]string `json:"headers,omitempty"`
	IsProvisional bool              `json:"provisional,omitempty"`
}

func newConsumeCommand(connector *connector) *cobra.Command {
	p := &resultPrinter{}
	command := &cobra.Command{
		Use:   "consume PIPELINE --consumer NAME",
		Short: "Print results, one per line, from a consumer's durable cursor",
		Long: "Print results, one per line, and advance the consumer's durable cursor past them.\n\n" +
			"By default the command prints the results that exist and exits. With --count or --follow it waits\n" +
			"for more, without limit unless --timeout is given.",
		Args: requireArguments(1),
		RunE: connector.withStreamingClient(p.run),
	}
	flags := command.Flags()
	flags.StringVar(&p.config.Name, "consumer", "", "`NAME` of the durable cursor (required)")
	flags.StringVar(&p.config.Stage, "stage", "", "read only the stage of this `NAME`")
	flags.BoolVar(&p.config.DeadLetters, "dead-letters", false, "read the messages that stages failed to process")
	flags.BoolVar(&p.isLocal, "local", false, localFlagUsage)
	flags.Uint64Var(&p.count, "count", 0, "exit after `N` results")
	flags.BoolVar(&p.isFollowing, "follow", false, "wait for new results until interrupted")
	flags.BoolVar(&p.isJSON, "json", false, "print one JSON object per result")
	flags.StringVar(&p.outputDirectory, "output-dir", "", "write each payload to a file in `DIRECTORY`, and print its path")
	cobra.CheckErr(command.MarkFlagRequired("consumer"))
	return command
}

func (p *resultPrinter) run(ctx context.Context, in *invocation) (err error) {
	p.invocation, p.config.Pipeline, p.rawOutput = in, in.arguments[0], getRawWriter(in.OutOrStdout())
	p.output, p.isTerminal = bufio.NewWriterSize(outputWriter{p, ctx}, 64<<10), isTerminal(p.rawOutput)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // The cursor must be committed after the reader has closed the pipe.
	if !p.Flags().Changed("count") {
		p.count, p.config.StopAtEnd = math.MaxUint64, !p.isFollowing
	}
	if p.outputDirectory != "" {
		if err := os.MkdirAll(p.outputDirectory, 0o755); err != nil {
			return err
		}
	}
	p.config.OnMissed = func(stage string, partition int, missedCount uint64) {
		p.PrintErrf("furrow: warning: consumer %q missed the first %d messages of %s/%d, which the other consumers had acknowledged before it subscribed\n",
			p.config.Name, missedCount, stage, partition)
	}
	startCtx, cancelStart := context.WithTimeout(ctx, p.timeout)
	defer cancelStart()
	if p.consumer, err = p.openConsumer(startCtx); err != nil {
		return err
	}

	err = p.printResults(ctx)
	if errors.Is(err, io.EOF) || p.isFollowing && errors.Is(err, context.Canceled) {
		err = nil
	} else if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	err = cmp.Or(err, p.finishOutput(ctx))
	// The cursor is committed after a signal too, so that the next run repeats nothing.
	ctx = context.WithoutCancel(ctx)
	if commitErr := waitWhileTransferring(ctx, p.timeout, p.consumer.LastTransferTime, p.consumer.Commit); commitErr != nil {
		return p.explainTimeout(cmp.Or(err, commitErr))
	}
	closeCtx, cancelClose := withTransferTimeout(ctx, p.timeout, p.consumer.LastTransferTime)
	defer cancelClose()
	return p.explainTimeout(cmp.Or(err, p.consumer.Close(closeCtx)))
}

// waitWhileTransferring repeats wait until it ends by itself, or getTransferTime has not advanced for timeout.
func waitWhileTransferring(ctx context.Context, timeout time.Duration, getTransferTime func() time.Time, wait func(context.Context) error) error {
	for startTime := time.Now(); ; startTime = getTransferTime() {
		waitCtx, cancel := context.WithDeadline(ctx, startTime.Add(timeout))
		err := wait(waitCtx)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || !getTransferTime().After(startTime) {
			return err
		}
	}
}

// withTransferTimeout returns a context with the timeout of waitWhileTransferring, for a call that cannot be repeated.
func withTransferTimeout(parent context.Context, timeout time.Duration, getTransferTime func() time.Time) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		cancel(waitWhileTransferring(ctx, timeout, getTransferTime, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}))
	}()
	return causeContext{ctx}, func() { cancel(nil) }
}

// causeContext returns its cause from Err, so that a cancellation can report context.DeadlineExceeded.
type causeContext struct{ context.Context }

func (c causeContext) Err() error { return context.Cause(c.Context) }

func (p *resultPrinter) printResults(ctx context.Context) error {
	for range p.count {
		result, err := p.receiveResult(ctx)
		if err != nil {
			return err
		}
		startOffset := p.printedBytes
		if err := p.printResult(result); err != nil {
			return err
		}
		result.Payload = nil
		p.unacknowledged = append(p.unacknowledged, printedResult{result, max(startOffset+1, p.printedBytes-1)})
		p.unflushedCount++
		if p.consumer.BufferedCount() == 0 || p.unflushedCount >= maxUnflushedCount || time.Since(p.lastFlushTime) > maxFlushInterval {
			if err := p.flushOutput(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *resultPrinter) receiveResult(ctx context.Context) (result client.Result, err error) {
	if err := ctx.Err(); err != nil {
		return client.Result{}, err
	}
	if !p.config.StopAtEnd && !p.Flags().Changed("timeout") {
		return p.waitForResult(ctx)
	}
	err = waitWhileTransferring(ctx, p.timeout, p.consumer.LastTransferTime, func(ctx context.Context) (err error) {
		result, err = p.waitForResult(ctx)
		return err
	})
	return result, err
}

func (p *resultPrinter) waitForResult(ctx context.Context) (client.Result, error) {
	for len(p.unacknowledged) > 0 && p.consumer.BufferedCount() == 0 && ctx.Err() == nil {
		pollCtx, cancel := context.WithTimeout(ctx, pipePollInterval)
		result, err := p.consumer.Receive(pollCtx)
		hasTimedOut := err != nil && pollCtx.Err() != nil
		cancel()
		if !hasTimedOut {
			return result, err
		}
		if err := p.flushOutput(); err != nil {
			return client.Result{}, err
		}
	}
	return p.consumer.Receive(ctx)
}

func (p *resultPrinter) printResult(result client.Result) (err error) {
	line := result.Payload
	record := resultRecord{
		Stage: result.Stage, Generation: result.Generation, Partition: result.Partition, Sequence: result.Sequence, ID: result.ID, Epoch: result.Epoch,
		IsProvisional: result.IsProvisional, EventTime: result.EventTime, Headers: result.Headers,
	}
	switch {
	case p.outputDirectory != "":
		record.Path = filepath.Join(p.outputDirectory, formatResultFileName(result))
		line, err = []byte(record.Path), writeResultFile(record.Path, result.Payload)
	case p.isJSON:
		record.Payload, record.PayloadBase64 = splitTextAndBinary(result.Payload)
	}
	if err == nil && p.isJSON {
		record.Key, record.KeyBase64 = splitTextAndBinary([]byte(result.Key))
		line, err = json.Marshal(record)
	}
	if p.isTerminal {
		line = []byte(escapeControls(string(line)))
	}
	if p.printedBytes == 0 && endsWithIncompleteLine(p.rawOutput) {
		line = append([]byte{'\n'}, line...)
	}
	if err == nil && len(line) >= p.output.Available() { // A write has whole lines, because other commands may append to the same file.
		err = p.output.Flush()
	}
	if err == nil {
		_, err = p.output.Write(append(append(slices.Grow(p.output.AvailableBuffer(), len(line)+1), line...), '\n'))
		p.printedBytes += int64(len(line)) + 1
	}
	return err
}

// splitTextAndBinary returns content as text if a JSON string can hold it, and as binary otherwise.
func splitTextAndBinary(content []byte) (text *string, binary []byte) {
	if utf8.Valid(content) {
		return new(string(content)), nil
	}
	return nil, content
}

func (p *resultPrinter) flushOutput() error {
	if err := p.output.Flush(); err != nil {
		return err
	}
	err := p.acknowledgeReadResults()
	p.unflushedCount, p.lastFlushTime = 0, time.Now()
	return err
}

func (p *resultPrinter) acknowledgeReadResults() error {
	writtenBytes := p.writtenBytes.Load() // A write may be in progress, so this must precede the fsync and the inspection.
	if err := p.syncOutput(); err != nil {
		p.unacknowledged = nil // Linux reports a write error to only one fsync, so a later success proves nothing.
		return err
	}
	pipe := p.inspectPipe()
	if pipe.err != nil {
		return pipe.err
	}
	if pipe.hasHungUp && p.hasUnfinishedWrite { // The write may have cleared the error that reports unread bytes.
		return p.newUnreadError()
	}
	if readBytes := writtenBytes - pipe.unreadBytes; readBytes > p.readBytes {
		p.readBytes, p.stallStart = readBytes, time.Time{}
	}
	p.acknowledgeResults(p.readBytes)
	if pipe.isClosed && len(p.unacknowledged) > 0 {
		return p.newUnreadError()
	}
	return nil
}

// finishOutput waits until the results in a pipe have been read.
func (p *resultPrinter) finishOutput(ctx context.Context) error {
	err := p.flushOutput()
	for err == nil && len(p.unacknowledged) > 0 {
		time.Sleep(finalPollInterval)
		err = p.checkReader(ctx, true)
	}
	return err
}

func (p *resultPrinter) acknowledgeResults(endOffset int64) {
	for ; len(p.unacknowledged) > 0 && p.unacknowledged[0].endOffset <= endOffset; p.unacknowledged = p.unacknowledged[1:] {
		p.consumer.Acknowledge(p.unacknowledged[0].Result)
	}
}
