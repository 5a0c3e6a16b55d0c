package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newConsumerCommand(connector *connector) *cobra.Command {
	var deadLetters, isLocal bool
	var stage string
	deleteCommand := &cobra.Command{
		Use: "delete PIPELINE NAME", Short: "Delete a consumer's cursor, so that it retains no results", Args: requireArguments(2),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			config := client.ConsumerConfig{Pipeline: in.arguments[0], Name: in.arguments[1], Stage: stage, DeadLetters: deadLetters}
			if isLocal {
				return deleteLocalConsumer(ctx, in, config)
			}
			if stage != "" {
				return errcode.New(errcode.InvalidArgument, "--stage needs --local")
			}
			return deleteConsumer(ctx, in, config)
		}),
	}
	deleteCommand.Flags().BoolVar(&deadLetters, "dead-letters", false, "delete the cursor of the dead letters instead of the results")
	deleteCommand.Flags().BoolVar(&isLocal, "local", false, "delete the cursor that consume --local has on one node")
	deleteCommand.Flags().StringVar(&stage, "stage", "", "with --local: the `NAME` of the per-node stage, if there are several")
	return newGroupCommand("consumer", "Manage the durable cursors of consumers",
		addJSONFlag(&cobra.Command{
			Use: "list PIPELINE", Short: "List the consumers with what they have yet to acknowledge", Args: requireArguments(1),
			RunE: connector.withClient(listConsumers),
		}),
		deleteCommand,
	)
}

// deleteConsumer succeeds for an unknown name too, so that the command is safe to repeat.
func deleteConsumer(ctx context.Context, in *invocation, config client.ConsumerConfig) error {
	listed, err := in.client.ListConsumers(ctx, config.Pipeline)
	if err != nil {
		return err
	}
	isListed := slices.ContainsFunc(listed.GetConsumers(), func(consumer *furrowv1.Consumer) bool {
		return consumer.GetName() == config.Name && consumer.GetDeadLetters() == config.DeadLetters
	})
	err = in.client.DeleteConsumer(ctx, config)
	switch {
	case isListed:
		return in.printOnSuccess(err, "Deleted consumer %s.", config.Name)
	case len(listed.GetUnknownTasks()) > 0:
		return in.printOnSuccess(err, "Consumer %q has no such cursor now. Not all tasks reported whether it had one.", config.Name)
	}
	return in.printOnSuccess(err, "Consumer %q had no such cursor; see `furrow consumer list %s`.", config.Name, config.Pipeline)
}

func listConsumers(ctx context.Context, in *invocation) error {
	response, err := in.client.ListConsumers(ctx, in.arguments[0])
	if err != nil {
		return err
	}
	err = printValue(in.Command, response, func() {
		printTable(in.Command, table.Row{"name", "reads", "unacknowledged", "lag", "missed"}, response.GetConsumers(), formatConsumer)
	})
	if unknownTasks := response.GetUnknownTasks(); err == nil && len(unknownTasks) > 0 {
		return errcode.New(errcode.Unavailable, "the list lacks the cursors of the tasks %s; see `furrow pipeline status %s`",
			formatNames(unknownTasks), in.arguments[0])
	}
	return err
}

func formatConsumer(consumer *furrowv1.Consumer) table.Row {
	output := "results"
	if consumer.GetDeadLetters() {
		output = "dead-letters"
	}
	return table.Row{
		cmp.Or(consumer.GetName(), "(none)"), output, consumer.GetUnacknowledgedCount(), formatLag(new(consumer.GetLagMs())), consumer.GetMissedCount(),
	}
}
