package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newStateCommand(connector *connector) *cobra.Command {
	var key string
	inspectCommand := addJSONFlag(&cobra.Command{
		Use: "inspect FILE", Short: "Verify a state file and print its content, offline", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withInputFile(command.Context(), command, arguments[0], func(input io.Reader) error { return inspectState(command, input, key) })
		},
	})
	inspectCommand.Flags().StringVar(&key, "key", "", "print only the entries and timers of this `KEY`")
	return newGroupCommand("state", "Read the state of a key, or copy that of a stage to a file and into a new pipeline",
		newStateGetCommand(connector),
		&cobra.Command{
			Use: "export PIPELINE STAGE FILE", Short: "Write a stage's state to a file, while the pipeline continues", Args: requireArguments(3),
			RunE: connector.withStateTransfer("Exported", exportState),
		},
		inspectCommand,
		&cobra.Command{
			Use: "import PIPELINE STAGE FILE", Short: "Give a stage of a pipeline from `pipeline submit --paused` the state in a file", Args: requireArguments(3),
			RunE: connector.withStateTransfer("Imported", func(ctx context.Context, in *invocation, config client.StateConfig) error {
				return withInputFile(ctx, in.Command, in.arguments[2], func(input io.Reader) error { return in.client.ImportState(ctx, config, input) })
			}),
		},
	)
}

// withInputFile passes use the file at path, or standard input for "-".
func withInputFile(ctx context.Context, command *cobra.Command, path string, use func(io.Reader) error) error {
	if path == "-" {
		return use(interruptibleStream{ctx: ctx, input: command.InOrStdin()})
	}
	file, err := openInputFile(ctx, path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(interruptibleStream{ctx: ctx, input: file})
}

// withStateTransfer applies --timeout to each page, because the whole state may take much longer.
func (c *connector) withStateTransfer(outcome string, transfer func(context.Context, *invocation, client.StateConfig) error) runFunction {
	return c.withStreamingClient(func(ctx context.Context, in *invocation) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timeout := time.AfterFunc(in.timeout, func() { cancel(context.DeadlineExceeded) })
		defer timeout.Stop()
		var totals stateTotals
		err := transfer(ctx, in, client.StateConfig{Pipeline: in.arguments[0], Stage: in.arguments[1], OnPage: func(page *furrowv1.StatePage) {
			timeout.Reset(in.timeout)
			totals.addPage(page)
		}})
		if err == nil {
			in.PrintErrf("%s %s.\n", outcome, totals)
		}
		return err
	})
}

// exportState replaces its file only with a complete one.
func exportState(ctx context.Context, in *invocation, config client.StateConfig) error {
	path := in.arguments[2]
	if output := getRawWriter(in.OutOrStdout()); path == "-" && isTerminal(output) {
		return errcode.New(errcode.InvalidArgument, "a state file is binary; pipe it to `furrow state inspect -`, or name a file")
	} else if path == "-" {
		return in.client.ExportState(ctx, config, interruptibleStream{ctx: ctx, output: output})
	}
	path, err := resolveExportPath(path)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := in.client.ExportState(ctx, config, file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// resolveExportPath returns the path that an export replaces: the target of a symbolic link, and never a FIFO or a device.
func resolveExportPath(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		if target, err := os.Readlink(path); err == nil { // A cycle of links has another error.
			if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
				target = directory + target
			}
			return resolveExportPath(target)
		}
		return path, nil
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", errcode.New(errcode.InvalidArgument, "%q is not a regular file; pass - and redirect the standard output", path)
	}
	return filepath.EvalSymlinks(path)
}

type stateTotals struct{ entryCount, timerCount, snapshotCount, byteCount int }

func (t *stateTotals) addPage(page *furrowv1.StatePage) {
	t.entryCount, t.timerCount, t.byteCount = t.entryCount+len(page.GetEntries()), t.timerCount+len(page.GetTimers()), t.byteCount+page.SizeVT()
	if page.SnapshotBytes != nil {
		t.snapshotCount++
	}
}

func (t stateTotals) String() string {
	return fmt.Sprintf("%s (entries: %d, snapshots: %d, timers: %d)", humanize.IBytes(uint64(t.byteCount)), t.entryCount, t.snapshotCount, t.timerCount)
}

// stateRecord is one line of `state inspect --json`.
type stateRecord struct {
	Kind        string  `json:"kind"`
	Partition   uint32  `json:"partition"`
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Name        *string `json:"name,omitempty"`
	NameBase64  []byte  `json:"name_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	RemainingMs *uint64 `json:"remaining_ms,omitempty"`
}

// statePrinter prints the pages of a file. The first error of a write stays in err.
type statePrinter struct {
	*cobra.Command
	isJSON bool
	// key is nil unless the output is restricted to one key.
	key *string
	err error
}

func inspectState(command *cobra.Command, input io.Reader, key string) error {
	reader, err := statefile.NewReader(input)
	if err != nil {
		return err
	}
	printer, totals := &statePrinter{Command: command}, stateTotals{}
	printer.isJSON, _ = command.Flags().GetBool("json")
	if command.Flags().Changed("key") {
		printer.key = &key
	}
	for printer.err == nil {
		partition, page, err := reader.ReadPage()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		totals.addPage(page)
		printer.printPage(partition, page)
	}
	header := reader.Header
	command.PrintErrf("Stage %s of pipeline %s at revision %d, with parallelism %d: %s.\n",
		header.GetStage(), header.GetPipeline(), header.GetRevision(), header.GetParallelism(), totals)
	return printer.err
}

func (p *statePrinter) printPage(partition uint32, page *furrowv1.StatePage) {
	if data := page.GetSnapshotData(); p.key == nil && p.isJSON && len(data) > 0 {
		p.printJSON(stateRecord{Kind: "snapshot", Partition: partition, ValueBase64: data}, nil, nil)
	} else if p.key == nil && !p.isJSON && page.SnapshotBytes != nil {
		p.Printf("%d snapshot of %s\n", partition, humanize.IBytes(page.GetSnapshotBytes()))
	}
	for _, entry := range page.GetEntries() {
		switch record := (stateRecord{Kind: "entry", Partition: partition}); {
		case p.key != nil && *p.key != string(entry.GetKey()):
		case p.isJSON:
			record.Value, record.ValueBase64 = splitTextAndBinary(entry.GetValue())
			p.printJSON(record, append([]byte{}, entry.GetKey()...), append([]byte{}, entry.GetName()...))
		default:
			p.Printf("%d entry %q %q of %d bytes: %.60q\n", partition, entry.GetKey(), entry.GetName(), len(entry.GetValue()), entry.GetValue())
		}
	}
	for _, timer := range page.GetTimers() {
		switch {
		case p.key != nil && (timer.Key == nil || *p.key != string(timer.GetKey())):
		case p.isJSON:
			p.printJSON(stateRecord{Kind: "timer", Partition: partition, RemainingMs: &timer.RemainingMs}, timer.GetKey(), timer.GetName())
		default:
			p.Printf("%d timer %q %q in %v\n", partition, timer.GetKey(), timer.GetName(), time.Duration(timer.GetRemainingMs())*time.Millisecond)
		}
	}
}

// printJSON omits key and name if they are nil.
func (p *statePrinter) printJSON(record stateRecord, key, name []byte) {
	if key != nil {
		record.Key, record.KeyBase64 = splitTextAndBinary(key)
	}
	if name != nil {
		record.Name, record.NameBase64 = splitTextAndBinary(name)
	}
	if p.err == nil {
		p.err = json.NewEncoder(p.OutOrStdout()).Encode(record)
	}
}
