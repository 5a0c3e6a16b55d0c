package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/cli/devcluster"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newClusterCommand(connector *connector) *cobra.Command {
	return newGroupCommand("cluster", "Found, inspect and recover a cluster",
		newBootstrapCommand(connector),
		addJSONFlag(&cobra.Command{
			Use: "status", Short: "Show the quorum, and the nodes, pipelines and tasks that need attention", Args: requireArguments(0),
			RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
				status, err := in.client.GetClusterStatus(ctx)
				if err != nil {
					return err
				}
				return printValue(in.Command, status, func() { printClusterStatus(in.Command, status) })
			}),
		}),
		newRecoverCommand(connector),
	)
}

func newBootstrapCommand(connector *connector) *cobra.Command {
	var isForced bool
	location := &authorityFlag{connector: connector}
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Found the cluster, once",
		Long: "Found the cluster on the node at --address, or at the first configured address. This needs " + devcluster.AuthorityFile + ".\n\n" +
			"Run it once in a cluster's life. The other nodes join through their --join addresses.\n" +
			"A founder that restarts before the cluster has three nodes needs it again; `furrow cluster status` then says so.",
		Args: requireArguments(0),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			return bootstrapCluster(ctx, in, location, isForced)
		}),
	}
	location.registerFlag(command)
	command.Flags().BoolVar(&isForced, "force", false, "proceed although a cluster of this authority may still be running")
	return command
}

func printClusterStatus(command *cobra.Command, status *furrowv1.ClusterStatus) {
	command.Printf("Answered by:  %s\n", status.GetNode())
	if !status.GetIsMember() {
		command.Println("              This node is not a member yet, so what follows may be stale.")
	}
	command.Printf("Quorum:       %s\n", formatBool(status.GetHasQuorum()))
	if reason := status.GetNoQuorumReason(); reason != "" {
		command.Printf("              %s\n", reason)
	}
	command.Printf("Voters:       %s (target %d)\n", formatNames(status.GetVoters()), status.GetTargetVoterCount())
	printNames(command, "absent", status.GetAbsentVoters())
	printNames(command, "absent, without a replacement", status.GetRetainedVoters())
	command.Printf("Nodes:        %d live of %d\n", status.GetLiveNodeCount(), int(status.GetNodeCount())+len(status.GetAbsentNodes()))
	printNames(command, "silent", status.GetSilentNodes())
	printNames(command, "down", status.GetDownNodes())
	printNames(command, "absent", status.GetAbsentNodes())
	printNames(command, "draining", status.GetDrainingNodes())
	printRadioStatus(command, status.GetRadio())
	command.Printf("Protocol:     %d\n", status.GetProtocolVersion())
	command.Printf("Pipelines:    %d%s\n", status.GetPipelineCount(), formatHealthCounts(status.GetUnhealthyPipelines()))
	command.Printf("Tasks:        %d (%d waiting, %d under-replicated)\n",
		status.GetTaskCount(), len(status.GetWaitingTasks()), len(status.GetUnderReplicatedTasks()))
	printSpoolSummary(command, status.GetSpools())
	for _, pipeline := range status.GetUnhealthyPipelines() {
		printHealth(command, pipeline.GetName(), pipeline.GetHealth())
	}
	printUnhealthyTasks(command, "Waiting tasks", status.GetWaitingTasks())
	printUnhealthyTasks(command, "Under-replicated tasks", status.GetUnderReplicatedTasks())
	printUnhealthyTasks(command, "Tasks with data on draining nodes", status.GetDrainingTasks())
}

func printNames(command *cobra.Command, label string, names []string) {
	if len(names) > 0 {
		command.Printf("              %s: %s\n", label, formatNames(names))
	}
}

// formatHealthCounts returns text such as " (1 failed, 2 late)". pipelines is sorted by state.
func formatHealthCounts(pipelines []*furrowv1.PipelineHealth) string {
	var counts []string
	firstIndex := 0
	for index, pipeline := range pipelines {
		if state := pipeline.GetHealth().GetState(); index+1 == len(pipelines) || pipelines[index+1].GetHealth().GetState() != state {
			counts, firstIndex = append(counts, fmt.Sprint(index+1-firstIndex, " ", state)), index+1
		}
	}
	if len(counts) == 0 {
		return ""
	}
	return " (" + strings.Join(counts, ", ") + ")"
}

func printUnhealthyTasks(command *cobra.Command, title string, tasks []*furrowv1.TaskStatus) {
	if len(tasks) == 0 {
		return
	}
	command.Printf("\n%s:\n", title)
	header := table.Row{"pipeline", "stage", "partition", "node", "state", "replicas", "reason"}
	printTable(command, header, tasks, func(task *furrowv1.TaskStatus) table.Row {
		return table.Row{
			task.GetPipeline(), task.GetStage(), task.GetPartition(), cmp.Or(task.GetNode(), "-"), task.GetState(),
			formatNames(task.GetReplicas()), task.GetReason(),
		}
	})
}

func formatNames(names []string) string { return cmp.Or(strings.Join(names, ","), "-") }

func newRecoverCommand(connector *connector) *cobra.Command {
	var isForced bool
	location := &authorityFlag{connector: connector}
	command := addJSONFlag(&cobra.Command{
		Use:   "recover",
		Short: "Force a new quorum after the permanent loss of most voters",
		Long: "Force a new quorum after the permanent loss of most voters.\n\nChanges that only the missing nodes knew are lost. " +
			"If the voters can return, wait for them instead:\nthe quorum resumes by itself. Without --force, the command only reports what it would do.\n" +
			"--force needs " + devcluster.AuthorityFile + ".",
		Args: requireArguments(0),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			report, err := recoverCluster(ctx, in, location, isForced)
			if err != nil {
				return err
			}
			return printValue(in.Command, report, func() { printRecoveryReport(in.Command, report, isForced) })
		}),
	})
	command.Flags().BoolVar(&isForced, "force", false, "perform the recovery")
	location.registerFlag(command)
	return command
}

func recoverCluster(ctx context.Context, in *invocation, location *authorityFlag, isForced bool) (*furrowv1.RecoverClusterResponse, error) {
	var authorityPEM []byte
	if isForced {
		authority, err := location.loadAuthority()
		if err != nil {
			return nil, err
		}
		authorityPEM = authority.Encode()
	}
	address, err := in.client.FindLiveNode(ctx)
	if err != nil {
		return nil, err
	}
	in.PrintErrf("The node at %s is contacting all members, which takes 5 s or more ...\n", address)
	if isForced {
		return in.client.ForceRecovery(ctx, address, authorityPEM)
	}
	return in.client.RecoverCluster(ctx, address, true)
}

func printRecoveryReport(command *cobra.Command, report *furrowv1.RecoverClusterResponse, isForced bool) {
	command.Printf("Reachable nodes:  %s\n", formatNames(report.GetReachableNodes()))
	command.Printf("Missing nodes:    %s\n", formatNames(report.GetMissingNodes()))
	command.Printf("Missing voters:   %s\n", formatNames(report.GetMissingVoters()))
	command.Printf("Pipelines:        %d\n", report.GetPipelineCount())
	for _, loss := range report.GetPossibleLosses() {
		command.Printf("Possible loss:    %s\n", loss)
	}
	if isForced {
		command.Printf("Recovered the cluster as generation %d.\n", report.GetGeneration())
	} else {
		command.Println("Nothing was changed. Repeat with --force to recover.")
	}
}
