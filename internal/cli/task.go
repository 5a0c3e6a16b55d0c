package cli

import (
	"context"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

func newTaskCommand(connector *connector) *cobra.Command {
	return newGroupCommand("task", "Operate on one task of a pipeline", newLogsCommand(connector), newMoveCommand(connector))
}

func newMoveCommand(connector *connector) *cobra.Command {
	var partition uint32
	var node string
	command := &cobra.Command{
		Use: "move PIPELINE STAGE", Short: "Migrate a task to another node", Args: requireArguments(2),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) (err error) {
			pipeline, stage := in.arguments[0], in.arguments[1]
			if node == "" {
				if node, err = findStandby(ctx, in.client, pipeline, stage, partition); err != nil {
					return err
				}
			}
			err = in.client.MoveTask(ctx, pipeline, stage, partition, node)
			return in.printOnSuccess(err, "Moved partition %d of stage %s to node %s.", partition, stage, node)
		}),
	}
	command.Flags().Uint32Var(&partition, "partition", 0, "the task's `INDEX` in its stage")
	command.Flags().StringVar(&node, "to", "", "`NAME` of the new owner (default: the task's standby)")
	return command
}

func findStandby(ctx context.Context, connection *client.Client, pipeline, stage string, partition uint32) (string, error) {
	status, err := connection.GetPipelineStatus(ctx, pipeline)
	if err != nil {
		return "", err
	}
	for _, task := range status.GetTasks() {
		if task.GetStage() == stage && task.GetPartition() == partition {
			if task.GetStandby() == "" {
				return "", errcode.New(errcode.InvalidArgument, "--to is required: partition %d of stage %q has no standby", partition, stage)
			}
			return task.GetStandby(), nil
		}
	}
	return "", errcode.New(errcode.NotFound, "pipeline %q has no partition %d of a stage %q", pipeline, partition, stage)
}
