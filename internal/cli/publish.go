package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

// publisher is one run of the publish command.
type publisher struct {
	*invocation
	lineFormat
	config        client.ProducerConfig
	paths         []string
	isKeyFileName bool
	isSpooling    bool
	minSpooled    spooledCount
	// positionalPathCount is how many of paths had no --file of their own.
	positionalPathCount int

	producer          *client.Producer
	publishedCount    atomic.Uint64
	acknowledgedCount atomic.Uint64
	onCompletion      func(error)
	unacknowledged    unacknowledgedSet
}

func newPublishCommand(connector *connector) *cobra.Command {
	p := &publisher{}
	command := &cobra.Command{
		Use:   "publish PIPELINE [--file FILE...]",
		Short: "Publish each line of standard input, or each file, as a message",
		Long: "Publish each line of standard input, or each file, as a message. The exit status is 0 when all are\n" +
			"fsynced on three nodes.\n\nWith --producer, repeating an interrupted command with the same input adds no duplicates.\n" +
			"Add --append for a source that cannot repeat its input.\n" +
			"After the first acknowledgement the command retries without limit, unless --timeout is given.\n\n" +
			"With --spool, the exit status is 0 when all are fsynced on one node, which needs no other for that, and uploads them later.",
		Args: func(command *cobra.Command, arguments []string) error {
			if p.isKeyFileName && len(p.paths) == 0 {
				return newUsageError(command, errors.New("--key-from-name requires --file"))
			}
			if command.Flags().Changed("producer") && p.config.Name == "" { // A repetition would add duplicates.
				return errcode.New(errcode.InvalidArgument, "--producer is empty; give an id, or omit the flag for a new producer")
			}
			if p.minSpooled.count > 0 && !p.isSpooling {
				return newUsageError(command, errors.New("--min-spooled requires --spool"))
			}
			if len(p.paths) > 0 && len(arguments) > 1 {
				return nil // The shell expanded --file *.png.
			}
			return requireArguments(1)(command, arguments)
		},
		RunE: connector.withStreamingClient(p.run),
	}
	flags := command.Flags()
	flags.StringVar(&p.config.Name, "producer", "", "`ID` that makes the command safe to repeat (default: a new producer)")
	flags.BoolVar(&p.config.Append, "append", false, "continue after the stored messages of --producer, instead of repeating them")
	flags.BoolVar(&p.isSpooling, "spool", false, "hand the messages to the node at --address (default "+client.DefaultSpoolAddress+"), even while it is out of range")
	flags.Func("min-spooled", "fail with SPOOL_LOST unless the node has the messages of earlier runs of --producer, as `[PIPELINE_ID:]COUNT`", p.minSpooled.parse)
	flags.StringVar(&p.config.Stage, "stage", "", "`NAME` of the source stage, if the pipeline has several")
	flags.StringVar(&p.key, "key", "", "`KEY` of the messages")
	flags.StringVar(&p.keySeparator, "key-separator", "", "split each line into key and payload at the first `SEPARATOR`")
	flags.BoolVar(&p.isBinary, "binary", false, "keep the byte order marks and carriage returns of lines")
	flags.Func("file", "publish the content of `FILE` as one message; repeatable", func(path string) error {
		p.addPositionalPaths(flags.Args()) // The arguments before this flag.
		p.paths = append(p.paths, path)
		return nil
	})
	flags.BoolVar(&p.isKeyFileName, "key-from-name", false, "use the name of each --file, without its directory, as the key")
	p.addFlags(command)
	command.MarkFlagsMutuallyExclusive("file", "key-separator")
	command.MarkFlagsMutuallyExclusive("key", "key-from-name")
	return command
}

// addPositionalPaths adds the arguments after the pipeline's name that it has not added yet.
func (p *publisher) addPositionalPaths(arguments []string) {
	for ; p.positionalPathCount+1 < len(arguments); p.positionalPathCount++ {
		p.paths = append(p.paths, arguments[p.positionalPathCount+1])
	}
}

func (p *publisher) run(ctx context.Context, in *invocation) error {
	p.invocation, p.config.Pipeline = in, in.arguments[0]
	p.addPositionalPaths(in.arguments)
	p.config.AllowGaps = true // The command never resumes its input at a count.
	if p.isSpooling {
		return p.runSpooler(ctx, in.Flag("address").Value.String())
	}
	err := p.waitWhileProgressing(ctx, func(ctx context.Context) (err error) {
		p.producer, err = p.client.NewProducer(ctx, p.config)
		return err
	})
	if err != nil {
		return err
	}
	if err := p.publishAndClose(ctx); err != nil {
		return p.addRetryAdvice(err)
	}
	if p.producer.IsUnconfirmed() {
		in.PrintErrf("furrow: warning: no quorum confirmed that pipeline %s still exists; if it was deleted, the messages are discarded\n", p.config.Pipeline)
	}
	return nil
}

// addRetryAdvice says how to repeat the command without duplicates, if it may have stored a message.
func (p *publisher) addRetryAdvice(err error) error {
	acknowledgedCount, publishedCount := p.countAcknowledgedPrefix(), p.publishedCount.Load()
	if code := errcode.Of(err); publishedCount == 0 || code == errcode.NotFound || code == errcode.ProducerMismatch {
		return err
	}
	advice := "Repeating the input adds duplicates, unless the command has --producer " + p.producer.Name()
	switch {
	case p.config.Append && p.config.Name != "":
		advice = "With --append, repeating them adds duplicates"
	case p.config.Name != "":
		advice = "Repeating the command with the same input adds no duplicates"
	case p.config.Append:
		advice += " and no --append"
	}
	return fmt.Errorf("%w\nMessages: %d acknowledged, %d more may still be stored. %s", err, acknowledgedCount, publishedCount-acknowledgedCount, advice)
}

// countAcknowledgedPrefix omits the messages that one partition has acknowledged ahead of an earlier one of another.
func (p *publisher) countAcknowledgedPrefix() uint64 {
	return p.unacknowledged.findLowestIndex(p.publishedCount.Load())
}

func (p *publisher) publishAndClose(ctx context.Context) (err error) {
	// A read of standard input cannot be interrupted, so it must not delay the report of a failure or a signal.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p.onCompletion = func(err error) {
		if err != nil {
			fail(err)
		} else {
			p.acknowledgedCount.Add(1)
		}
	}
	if len(p.paths) > 0 || !isTerminal(p.InOrStdin()) { // The display would overwrite what the user types.
		defer p.showProgress("Acknowledged", cmp.Or(len(p.paths), -1), p.acknowledgedCount.Load)()
	}
	go p.monitorProgress(ctx, fail)
	inputResult := make(chan error, 1)
	go func() { inputResult <- p.publishInput(ctx) }()
	select {
	case err = <-inputResult:
	case <-ctx.Done():
	}

	// The messages that precede an invalid one are still stored.
	if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		err = cmp.Or(err, p.waitWhileProgressing(ctx, p.producer.Flush))
	}
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	return p.producer.Close(ctx)
}

// monitorProgress applies the timeout while the command waits for input.
func (p *publisher) monitorProgress(ctx context.Context, fail func(error)) {
	const pollInterval = 100 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if err := p.waitWhileProgressing(ctx, p.producer.Flush); errors.Is(err, context.DeadlineExceeded) {
			fail(err)
		}
	}
}

// waitWhileProgressing runs wait, and repeats it after a timeout while acknowledgements are still expected.
func (p *publisher) waitWhileProgressing(ctx context.Context, wait func(context.Context) error) error {
	for {
		initialCount := p.acknowledgedCount.Load()
		err := waitWhileTransferring(ctx, p.timeout, p.estimateTransferEndTime, wait)
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if count := p.acknowledgedCount.Load(); count == 0 || count == initialCount && p.Flags().Changed("timeout") {
			return p.explainTimeout(err)
		}
	}
}

func (p *publisher) estimateTransferEndTime() time.Time {
	if p.producer == nil {
		return time.Time{}
	}
	return p.producer.EstimateTransferEndTime()
}

func (p *publisher) publishInput(ctx context.Context) error {
	isRepeating := true
	publish := func(message client.Message) error {
		isRepeating = isRepeating && p.producer.IsRepeating()
		done := p.unacknowledged.addMessage(p.publishedCount.Load(), isRepeating, p.onCompletion)
		err := p.waitWhileProgressing(ctx, func(ctx context.Context) error { return p.producer.Publish(ctx, message, done) })
		if err == nil {
			p.publishedCount.Add(1)
		}
		return err
	}
	return p.readInput(p.InOrStdin(), publish)
}

// readInput passes each file to publish or, if there is none, each line of lines.
func (p *publisher) readInput(lines io.Reader, publish func(client.Message) error) error {
	if len(p.paths) == 0 {
		return p.readMessages(lines, publish)
	}
	for _, path := range p.paths {
		message, err := p.readFileMessage(path)
		if err != nil {
			return err
		}
		if message.Key = p.key; p.isKeyFileName {
			message.Key = filepath.Base(path)
		}
		if err := publish(message); err != nil {
			return err
		}
	}
	return nil
}
