package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const localFlagUsage = "read the provisional outputs of a per-node stage on one node, also out of range (default address " + client.DefaultSpoolAddress + ")"

// resultSource is a client.Consumer or a client.LocalConsumer.
type resultSource interface {
	Receive(ctx context.Context) (client.Result, error)
	BufferedCount() int
	LastTransferTime() time.Time
	Acknowledge(result client.Result)
	Commit(ctx context.Context) error
	Close(ctx context.Context) error
}

func (p *resultPrinter) openConsumer(ctx context.Context) (resultSource, error) {
	if !p.isLocal {
		return p.client.NewConsumer(ctx, p.config)
	}
	return p.client.NewLocalConsumer(ctx, convertToLocalConfig(p.invocation, p.config))
}

func convertToLocalConfig(in *invocation, config client.ConsumerConfig) client.LocalConsumerConfig {
	address := in.Flag("address").Value.String()
	return client.LocalConsumerConfig{
		Address: address, Pipeline: config.Pipeline, Name: config.Name, Stage: config.Stage, DeadLetters: config.DeadLetters, StopAtEnd: config.StopAtEnd,
	}
}

func deleteLocalConsumer(ctx context.Context, in *invocation, config client.ConsumerConfig) error {
	err := in.client.DeleteLocalConsumer(ctx, convertToLocalConfig(in, config))
	output := "results"
	if config.DeadLetters {
		output = "dead letters"
	}
	return in.printOnSuccess(err, "Local consumer %s has no cursor of the %s on that node now.", config.Name, output)
}

func formatPartition(task *furrowv1.TaskStatus) any {
	if task.GetIsCollector() {
		return "collector"
	}
	return task.GetPartition()
}

// printPerNodeStages lists the tasks that the status has, and sums up all.
func printPerNodeStages(command *cobra.Command, stages []*furrowv1.PerNodeStatus) {
	var tasks []*furrowv1.NodeTaskStatus
	for _, stage := range stages {
		tasks = append(tasks, stage.GetTasks()...)
	}
	if len(tasks) > 0 {
		command.Println()
		header := table.Row{"per-node stage", "node", "revision", "state", "inputs", "outputs", "backlog", "to upload", "timers", "reason"}
		printTable(command, header, tasks, func(task *furrowv1.NodeTaskStatus) table.Row {
			return table.Row{
				task.GetStage(), task.GetNode(), task.GetRevision(), task.GetState(), task.GetInputCount(), task.GetOutputCount(),
				task.GetBacklogCount(), task.GetSpooledOutputCount(), task.GetTimerCount(), task.GetReason(),
			}
		})
	}
	for _, stage := range stages {
		command.Printf("Per-node stage %s: %s.\n", stage.GetStage(), describeNodeTasks(stage))
	}
}

func describeNodeTasks(stage *furrowv1.PerNodeStatus) string {
	var counts []string
	for _, state := range slices.Sorted(maps.Keys(stage.GetTaskCounts())) {
		counts = append(counts, fmt.Sprint(stage.GetTaskCounts()[state], " ", state))
	}
	if len(counts) == 0 {
		return "no known node meets its constraints"
	}
	description := fmt.Sprintf("%s; backlog %d, to upload %d", strings.Join(counts, ", "), stage.GetBacklogCount(), stage.GetSpooledOutputCount())
	if count := stage.GetOutdatedCount(); count > 0 {
		description += fmt.Sprintf("; %d on an earlier revision", count)
	}
	return description
}

func listFailedNodeTasks(status *furrowv1.PipelineStatus) (names []string) {
	for _, stage := range status.GetPerNodeStages() {
		for _, task := range stage.GetTasks() {
			if task.GetHealth().GetState() == health.Failed {
				names = append(names, task.GetStage()+" on "+task.GetNode())
			}
		}
	}
	return names
}

func describePerNodeContents(status *furrowv1.PipelineStatus) (losses []string) {
	for _, stage := range status.GetPerNodeStages() {
		losses = append(losses, fmt.Sprintf("any state and timers of the per-node stage %s; the nodes hold its spooled messages", stage.GetStage()))
	}
	return losses
}
