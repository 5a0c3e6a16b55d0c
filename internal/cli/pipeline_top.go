package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	topInterval = 2 * time.Second
	// The pause after a slow query is topPauseFactor times its duration, so that a narrow radio is mostly left to the pipelines.
	topPauseFactor = 3
	clearScreen    = "\x1b[H\x1b[2J"
	// minFullTableWidth is the width of a terminal below which the rows of all columns would wrap.
	minFullTableWidth = 100
)

func newTopCommand(connector *connector) *cobra.Command {
	var count uint
	command := addJSONFlag(&cobra.Command{
		Use: "top NAME", Short: "Show each stage's queue, handler and commit time, every 2 s", Args: requireArguments(1),
		RunE: connector.withStreamingClient(func(ctx context.Context, in *invocation) error {
			for index := uint(1); ; index++ {
				startTime := time.Now()
				err := showTop(ctx, in, index == 1)
				switch isTransient := errcode.Of(err) == errcode.Unavailable || errors.Is(err, context.DeadlineExceeded); {
				case ctx.Err() != nil:
					return nil
				case index == count, err != nil && (index == 1 || !isTransient):
					return err
				case err != nil:
					in.PrintErrln("furrow: warning:", err)
				}
				select {
				case <-ctx.Done():
					return nil
				case <-time.After(max(topInterval, topPauseFactor*min(time.Since(startTime), 5*topInterval))):
				}
			}
		}),
	})
	command.Flags().UintVar(&count, "count", 0, "exit after `N` updates (default: when interrupted)")
	return command
}

func showTop(ctx context.Context, in *invocation, isFirst bool) error {
	ctx, cancel := context.WithTimeout(ctx, in.timeout)
	defer cancel()
	status, err := in.client.GetPipelineStatus(ctx, in.arguments[0])
	if err != nil {
		return err
	}
	summary := &furrowv1.PipelineStatus{
		Name: status.GetName(), Id: status.GetId(), Revision: status.GetRevision(), IsPaused: status.GetIsPaused(), Priority: status.GetPriority(),
		Health: status.GetHealth(), Latencies: status.GetLatencies(), Spools: status.GetSpools(),
	}
	return printValue(in.Command, summary, func() {
		if output := getRawWriter(in.OutOrStdout()); !isFirst && isTerminal(output) {
			_, _ = fmt.Fprint(output, clearScreen)
		} else if !isFirst {
			in.Println()
		}
		in.Printf("%s at %s: %s, lag %s. Times are p50/p99 of the last 5 to 10 s.\n",
			status.GetName(), time.Now().Format(time.TimeOnly), status.GetHealth().GetState(), formatLag(status.GetHealth().LagMs))
		header := table.Row{"stage", "tasks", "steps/s", "input/s", "busy", "queue", "handler", "commit", "backlog", "spooled", "lag"}
		width := measureTerminalWidth(getRawWriter(in.OutOrStdout()))
		printTable(in.Command, selectTopColumns(header, width), status.GetLatencies(), func(stage *furrowv1.StageLatency) table.Row {
			return selectTopColumns(formatLatencyRow(stage), width)
		})
		printSpoolBacklogs(in.Command, status.GetSpools())
		printHealth(in.Command, status.GetName(), status.GetHealth())
	})
}

// measureTerminalWidth returns 0 unless stream is a terminal of a known size.
func measureTerminalWidth(stream any) (width int) {
	if file, isFile := stream.(*os.File); isFile {
		width, _, _ = term.GetSize(int(file.Fd()))
	}
	return width
}

// selectTopColumns omits the task count and the input rate on a narrow terminal.
func selectTopColumns(row table.Row, terminalWidth int) table.Row {
	if terminalWidth <= 0 || terminalWidth >= minFullTableWidth {
		return row
	}
	return slices.Concat(row[:1], row[2:3], row[4:])
}

func formatLatencyRow(stage *furrowv1.StageLatency) table.Row {
	rates := table.Row{"-", "-", "-"}
	if stage.GetMeasuredTaskCount() > 0 {
		byteRate := strings.ReplaceAll(humanize.IBytes(uint64(stage.GetInputByteRate())), " ", "")
		rates = table.Row{fmt.Sprintf("%.1f", stage.GetStepRate()), byteRate, fmt.Sprintf("%.0f%%", 100*stage.GetBusyFraction())}
	}
	return append(append(table.Row{stage.GetStage(), stage.GetMeasuredTaskCount()}, rates...),
		formatQuantiles(stage.GetQueue()), formatQuantiles(stage.GetHandler()), formatQuantiles(stage.GetCommit()),
		stage.GetBacklogCount(), stage.GetSpooledCount(), formatLag(stage.LagMs))
}

// formatQuantiles has two significant digits, and no space, so that it is one column for awk.
func formatQuantiles(quantiles *furrowv1.Quantiles) string {
	if quantiles == nil {
		return "-"
	}
	format := func(milliseconds float32) time.Duration {
		duration, unit := time.Duration(milliseconds*float32(time.Millisecond)), time.Microsecond
		for duration >= 100*unit {
			unit *= 10
		}
		return duration.Round(unit)
	}
	return fmt.Sprintf("%v/%v", format(quantiles.GetP50Ms()), format(quantiles.GetP99Ms()))
}

func printSpoolBacklogs(command *cobra.Command, spools []*furrowv1.SpoolBacklog) {
	if len(spools) == 0 {
		return
	}
	command.Println()
	printTable(command, table.Row{"spool of", "node", "content", "state", "messages", "size", "lag"}, spools, func(spool *furrowv1.SpoolBacklog) table.Row {
		content := "inputs"
		if spool.GetIsOutput() {
			content = "outputs"
		}
		return table.Row{
			spool.GetStage(), spool.GetNode(), content, spool.GetState(), spool.GetMessageCount(), humanize.IBytes(uint64(spool.GetUsedBytes())), formatLag(spool.GetHealth().LagMs),
		}
	})
}
