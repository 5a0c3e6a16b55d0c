package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newProducerCommand(connector *connector) *cobra.Command {
	var stage string
	listCommand := &cobra.Command{
		Use: "list PIPELINE", Short: "List the producers whose messages are deduplicated", Args: requireArguments(1),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			response, err := in.client.ListProducers(ctx, in.arguments[0], stage)
			if err != nil {
				return err
			}
			return printValue(in.Command, response, func() {
				printTable(in.Command, table.Row{"name", "messages", "last message"}, response.GetProducers(), formatProducer)
			})
		}),
	}
	deleteCommand := &cobra.Command{
		Use: "delete PIPELINE NAME...", Short: "End the deduplication of finished producers; their messages stay",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) < 2 {
				return newUsageError(command, fmt.Errorf("argument count is %d, expected at least 2", len(arguments)))
			}
			return nil
		},
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			names := in.arguments[1:]
			deletedCount, err := in.client.DeleteProducers(ctx, in.arguments[0], stage, names...)
			return in.printOnSuccess(err, "Producers deleted: %d; not found: %d.", deletedCount, len(names)-deletedCount)
		}),
	}
	group := newGroupCommand("producer", "Manage the positions with which publishes are deduplicated", addJSONFlag(listCommand), deleteCommand)
	group.PersistentFlags().StringVar(&stage, "stage", "", "`NAME` of the source stage, if the pipeline has several")
	return group
}

func formatProducer(producer *furrowv1.Producer) table.Row {
	lastMessageTime := "-"
	if unixSeconds := producer.GetLastMessageUnixSeconds(); unixSeconds != 0 {
		lastMessageTime = time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
	}
	return table.Row{producer.GetName(), producer.GetMessageCount(), lastMessageTime}
}
