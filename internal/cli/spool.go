package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/spool"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newSpoolCommand(connector *connector) *cobra.Command {
	return newGroupCommand("spool", "Inspect the messages that nodes have spooled and not yet uploaded",
		addJSONFlag(&cobra.Command{
			Use: "list", Short: "List the spools of all reachable nodes", Args: requireArguments(0),
			RunE: connector.withClient(listSpools),
		}),
		&cobra.Command{
			Use: "release ID", Short: "Upload a held spool to the pipeline that now has its name", Args: requireArguments(1),
			RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
				held, err := findSpool(ctx, in)
				if err != nil {
					return err
				}
				if !spool.NeedsOperator(held) {
					return errcode.New(errcode.Conflict, "spool %s is %s, not held", held.GetId(), held.GetState())
				}
				return in.printOnSuccess(in.client.ReleaseSpool(ctx, held), "Released %d messages to pipeline %s.", held.GetMessageCount(), held.GetPipeline())
			}),
		},
		&cobra.Command{
			Use: "discard ID", Short: "Delete the messages of a spool permanently, or the report of a loss", Args: requireArguments(1),
			RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
				discarded, err := findSpool(ctx, in)
				if err != nil {
					return err
				}
				if !spool.NeedsOperator(discarded) {
					return in.printOnSuccess(in.client.DiscardSpool(ctx, discarded),
						"Discarded spool %s with %d messages, except for those that it has already sent.", discarded.GetId(), discarded.GetMessageCount())
				}
				return in.printOnSuccess(in.client.DiscardSpool(ctx, discarded), "Discarded spool %s with %d messages.", discarded.GetId(), discarded.GetMessageCount())
			}),
		},
	)
}

func findSpool(ctx context.Context, in *invocation) (*furrowv1.Spool, error) {
	response, err := in.client.ListSpools(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(response.GetSpools(), func(listed *furrowv1.Spool) bool { return listed.GetId() == in.arguments[0] })
	if index < 0 {
		return nil, errcode.New(errcode.NotFound, "no reachable node has a spool with the id %q; see `furrow spool list`", in.arguments[0])
	}
	return response.GetSpools()[index], nil
}

func listSpools(ctx context.Context, in *invocation) error {
	response, err := in.client.ListSpools(ctx)
	if err != nil {
		return err
	}
	return printValue(in.Command, response, func() {
		header := table.Row{"id", "node", "pipeline", "stage", "state", "messages", "size", "oldest", "newest"}
		printTable(in.Command, header, response.GetSpools(), formatSpool)
		for _, listed := range response.GetSpools() {
			printSpoolCause(in.Command, listed)
		}
		if unknown := response.GetUnknownNodes(); len(unknown) > 0 {
			const maxNamedNodeCount = 10
			in.Printf("\nThe spools of %d unreachable nodes are unknown, such as those of %s.\n", len(unknown), formatNames(unknown[:min(len(unknown), maxNamedNodeCount)]))
		}
	})
}

func formatSpool(listed *furrowv1.Spool) table.Row {
	formatTime := func(unixMilliseconds int64) string {
		if unixMilliseconds == 0 {
			return "-"
		}
		return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
	}
	return table.Row{
		listed.GetId(), listed.GetNode(), cmp.Or(listed.GetPipeline(), "-"), cmp.Or(listed.GetStage(), "-"), listed.GetState(), listed.GetMessageCount(),
		humanize.IBytes(uint64(listed.GetUsedBytes())) + " of " + humanize.IBytes(uint64(listed.GetLimitBytes())),
		formatTime(listed.GetOldestUnixMs()), formatTime(listed.GetNewestUnixMs()),
	}
}

// printSpoolCause prints nothing for a spool that is uploading, or is empty and retains nothing.
func printSpoolCause(command *cobra.Command, listed *furrowv1.Spool) {
	id, subject := listed.GetId(), fmt.Sprintf("Spool %s of %s", listed.GetId(), listed.GetNode())
	cause := escapeCell(listed.GetCause())
	switch listed.GetState() {
	case spool.StateEmpty:
		if cause != "" {
			command.Printf("\n%s retains outputs\n  cause:   %s\n", subject, cause)
		}
	case spool.StateWaiting:
		command.Printf("\n%s is waiting\n  cause:   %s\n", subject, cause)
	case spool.StateHeld:
		command.Printf("\n%s holds %d messages for %s\n  cause:   %s\n  remedy:  `furrow spool release %s` uploads them; `furrow spool discard %s` deletes them\n",
			subject, listed.GetMessageCount(), listed.GetPipeline(), cause, id, id)
	case spool.StateLoss:
		command.Printf("\n%s reports a loss\n  cause:   %s\n  remedy:  `furrow spool discard %s` clears this report\n", subject, cause, id)
	}
}

// printSpoolSummary prints the line of `cluster status`, unless all spools are empty.
func printSpoolSummary(command *cobra.Command, spools []*furrowv1.Spool) {
	var messageCount uint64
	stateCounts := map[string]int{}
	for _, listed := range spools {
		messageCount += listed.GetMessageCount()
		stateCounts[listed.GetState()]++
	}
	if len(spools) > 0 {
		command.Printf("Spooled:      %d messages on live nodes (spools: %d uploading, %d waiting, %d held, %d with a loss)\n", messageCount,
			stateCounts[spool.StateUploading], stateCounts[spool.StateWaiting], stateCounts[spool.StateHeld], stateCounts[spool.StateLoss])
	}
	for _, listed := range spools {
		printSpoolCause(command, listed)
	}
}
