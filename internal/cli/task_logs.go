package cli

import (
	"context"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const logPollInterval = 500 * time.Millisecond

func newLogsCommand(connector *connector) *cobra.Command {
	var isFollowing, isJSON bool
	request := &furrowv1.GetTaskLogsRequest{}
	command := &cobra.Command{
		Use: "logs PIPELINE STAGE", Short: "Print the recent stdout and stderr of a subprocess task", Args: requireArguments(2),
		RunE: connector.withStreamingClient(func(ctx context.Context, in *invocation) error {
			if !isFollowing {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, in.timeout)
				defer cancel()
			}
			pipeline, err := in.client.GetPipeline(ctx, in.arguments[0])
			if err != nil {
				return err
			}
			request.Pipeline, request.PipelineId, request.Stage = pipeline.GetName(), pipeline.GetId(), in.arguments[1]
			for ; ; time.Sleep(logPollInterval) {
				logs, err := in.client.GetTaskLogs(ctx, request)
				if isFollowing && ctx.Err() != nil {
					return nil
				}
				if err != nil {
					return err
				}
				if err := printLogs(in, logs, isJSON); err != nil || !isFollowing {
					return err
				}
				request.Cursor = logs.GetCursor()
			}
		}),
	}
	command.Flags().Uint32Var(&request.Partition, "partition", 0, "the task's `INDEX` in its stage")
	command.Flags().StringVar(&request.Node, "node", "", "`NAME` of a former owner or the standby (default: the owner)")
	command.Flags().BoolVarP(&isFollowing, "follow", "f", false, "keep printing new lines, also after a failover")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per line, with time, node, stream and text")
	return command
}

func printLogs(in *invocation, logs *furrowv1.TaskLogs, isJSON bool) error {
	if count := logs.GetDroppedCount(); count > 0 {
		in.PrintErrf("furrow: node %s has dropped %d older lines\n", logs.GetNode(), count)
	}
	encoder := json.NewEncoder(in.OutOrStdout())
	encoder.SetEscapeHTML(false)
	for _, line := range logs.GetLines() {
		if !isJSON {
			in.Println(line.GetText())
		} else if err := encoder.Encode(map[string]any{
			"time": time.UnixMilli(line.GetUnixTimeMs()).UTC(), "node": logs.GetNode(), "stream": line.GetStream(), "text": line.GetText(),
		}); err != nil {
			return err
		}
	}
	return nil
}
