package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// pipelineDeletion holds the flags of `pipeline delete`.
type pipelineDeletion struct {
	isForced, isConfirmed bool
}

func newDeleteCommand(connector *connector) *cobra.Command {
	var deletion pipelineDeletion
	command := &cobra.Command{
		Use: "delete NAME", Short: "Delete a pipeline with all of its messages and state", Args: requireArguments(1),
		RunE: connector.withStreamingClient(func(ctx context.Context, in *invocation) error {
			isInteractive := isTerminal(in.InOrStdin()) && isTerminal(getRawWriter(in.OutOrStdout())) && isTerminal(getRawWriter(in.ErrOrStderr()))
			deletion.isConfirmed = deletion.isConfirmed || !isInteractive
			return deletion.deletePipeline(ctx, in)
		}),
	}
	command.Flags().BoolVar(&deletion.isForced, "force", false, "delete although unreachable replicas may still acknowledge messages, which are then lost")
	command.Flags().BoolVarP(&deletion.isConfirmed, "yes", "y", false, "do not ask for confirmation on a terminal")
	return command
}

func (d pipelineDeletion) deletePipeline(ctx context.Context, in *invocation) error {
	name, send := in.arguments[0], in.client.DeletePipeline
	if d.isForced {
		send = in.client.ForceDeletePipeline
	}
	if !d.isConfirmed {
		id, err := confirmDeletion(ctx, in, name)
		if err != nil {
			return err
		}
		// Another pipeline may have taken the name while the question was open.
		send = func(ctx context.Context, _ string) error { return in.client.DeletePipelineByID(ctx, id, d.isForced) }
	}
	ctx, cancel := context.WithTimeout(ctx, in.timeout)
	defer cancel()
	return in.printOnSuccess(send(ctx, name), "Deleted pipeline %s.", name)
}

// confirmDeletion returns the id of the pipeline whose loss the user has accepted. The timeout excludes the wait for the answer.
func confirmDeletion(ctx context.Context, in *invocation, name string) (pipelineID uint64, _ error) {
	queryContext, cancel := context.WithTimeout(ctx, in.timeout)
	defer cancel()
	status, err := in.client.GetPipelineStatus(queryContext, name)
	if err != nil {
		return 0, err
	}
	consumers, err := in.client.ListConsumers(queryContext, name)
	if err != nil {
		return 0, err
	}
	if losses := slices.Concat(describeUnreadOutputs(consumers), describeTaskContents(status.GetTasks()), describePerNodeContents(status)); len(losses) > 0 {
		in.PrintErrf("Deleting pipeline %s discards:\n  - %s\n", name, strings.Join(losses, "\n  - "))
	} else {
		in.PrintErrf("Pipeline %s has no unread results, no waiting messages and no state.\n", name)
	}
	in.PrintErrf("Delete pipeline %s? [y/N] ", name)
	answer, err := bufio.NewReader(interruptibleStream{ctx: ctx, input: in.InOrStdin()}).ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return 0, fmt.Errorf("pipeline %s was not deleted", name)
	}
	return status.GetId(), nil
}

func describeUnreadOutputs(response *furrowv1.ListConsumersResponse) (losses []string) {
	for _, consumer := range response.GetConsumers() {
		noun, reader := "result", "no consumer has read"
		if consumer.GetDeadLetters() {
			noun = "dead letter"
		}
		if consumer.GetName() != "" {
			reader = fmt.Sprintf("consumer %q has not acknowledged", consumer.GetName())
		}
		if count := consumer.GetUnacknowledgedCount(); count > 0 {
			losses = append(losses, fmt.Sprintf("%s that %s", formatQuantity(count, noun), reader))
		}
	}
	if unknownTasks := response.GetUnknownTasks(); len(unknownTasks) > 0 {
		losses = append(losses, "any unread results of the tasks that did not report: "+formatNames(unknownTasks))
	}
	return losses
}

func describeTaskContents(tasks []*furrowv1.TaskStatus) (losses []string) {
	var backlogCount uint64
	for _, task := range tasks {
		backlogCount += task.GetBacklogCount()
		loss := "the state and timers of stage " + task.GetStage()
		switch {
		case task.GetKind() == "" || task.BacklogCount == nil:
			loss = "any state and messages of stage " + task.GetStage() + ", which did not report them"
		case task.GetKind() != taskstatus.KindStateless:
		case task.TimerCount == nil:
			loss = "any timers of stage " + task.GetStage() + ", which did not report them"
		case task.GetTimerCount() > 0:
			loss = "the timers of stage " + task.GetStage()
		default:
			continue
		}
		if !slices.Contains(losses, loss) {
			losses = append(losses, loss)
		}
	}
	if backlogCount > 0 {
		losses = append(losses, formatQuantity(backlogCount, "unprocessed message"))
	}
	return losses
}

func formatQuantity(count uint64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}
