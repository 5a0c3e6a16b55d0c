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

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// drainPollInterval is long because each poll queries every task owner.
const drainPollInterval = time.Second

func newNodeCommand(connector *connector) *cobra.Command {
	return newGroupCommand("node", "Enroll, list, drain and revoke nodes",
		newEnrollCommand(),
		addJSONFlag(&cobra.Command{
			Use: "list", Short: "List the members with their zones, load and disk use", Args: requireArguments(0),
			RunE: connector.withClient(listNodes),
		}),
		newDrainCommand(connector),
		&cobra.Command{
			Use: "revoke NAME", Short: "Lock a node's credentials out of the cluster permanently", Args: requireArguments(1),
			RunE: connector.withClient(revokeNode),
		},
	)
}

// revokeNode accepts any name, because a stolen node may have been removed already. The warning reveals a typing error.
func revokeNode(ctx context.Context, in *invocation) error {
	name := in.arguments[0]
	members, err := in.client.ListMembers(ctx)
	if err == nil && !slices.ContainsFunc(members, func(member *furrowv1.Node) bool { return member.GetName() == name }) {
		in.PrintErrf("furrow: warning: no current member has the name %q; check its spelling\n", name)
	}
	return in.printOnSuccess(in.client.RevokeNode(ctx, name), "Revoked node %s.", name)
}

func listNodes(ctx context.Context, in *invocation) error {
	nodes, err := in.client.ListNodes(ctx)
	if err != nil {
		return err
	}
	return printValue(in.Command, &furrowv1.ListNodesResponse{Nodes: nodes}, func() {
		header := table.Row{"name", "status", "zone", "voter", "tasks", "standbys", "disk", "address", "api", "labels"}
		printTable(in.Command, header, nodes, formatNode)
	})
}

func formatNode(node *furrowv1.Node) table.Row {
	disk := "-"
	if node.GetHasUsage() {
		disk = humanize.IBytes(uint64(node.GetDiskUsedBytes())) + " of " + humanize.IBytes(uint64(max(0, node.GetDiskCapacityBytes())))
	}
	var labels []string
	for key, value := range node.GetLabels() {
		labels = append(labels, key+"="+value)
	}
	slices.Sort(labels)
	return table.Row{
		node.GetName(), node.GetStatus(), cmp.Or(node.GetZone(), "-"), formatBool(node.GetIsVoter()), node.GetTaskCount(),
		node.GetStandbyCount(), disk, node.GetAddress(), node.GetApiAddress(), formatNames(labels),
	}
}

func newDrainCommand(connector *connector) *cobra.Command {
	var isDetached bool
	command := &cobra.Command{
		Use: "drain NAME", Short: "Move all work off a node, and wait until it can be switched off", Args: requireArguments(1),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			name := in.arguments[0]
			if err := in.client.DrainNode(ctx, name); err != nil || isDetached {
				return in.printOnSuccess(err, "Node %s is draining.", name)
			}
			return in.printOnSuccess(waitUntilDrained(ctx, in, name), "Node %s is drained, and can be switched off.", name)
		}),
	}
	command.Flags().BoolVar(&isDetached, "detach", false, "return as soon as the drain has started")
	return command
}

func waitUntilDrained(ctx context.Context, in *invocation, name string) error {
	for lastProgress := ""; ; {
		status, err := in.client.GetClusterStatus(ctx)
		if ctx.Err() != nil {
			return fmt.Errorf("node %s is still draining (%w); see `furrow cluster status`", name, ctx.Err())
		}
		if err == nil && !slices.Contains(status.GetDrainingNodes(), name) {
			return fmt.Errorf("node %s is no longer draining according to node %s; a failure or restart ends a drain, so repeat the command "+
				"once it is up", name, status.GetNode())
		}
		if err != nil || isDrained(status, name) {
			return err
		}
		progress := fmt.Sprintf("Draining: %d tasks have data on draining nodes, %d are under-replicated; voter: %s; witness: %s",
			len(status.GetDrainingTasks()), len(status.GetUnderReplicatedTasks()),
			formatBool(slices.Contains(status.GetVoters(), name)), formatBool(slices.Contains(status.GetDrainingWitnesses(), name)))
		if progress != lastProgress {
			in.PrintErrln(progress)
			lastProgress = progress
		}
		time.Sleep(drainPollInterval)
	}
}

// isDrained reports whether nothing depends on the named node. A task that is under-replicated, or whose owner did not
// report its replicas, may still need the node's copy.
func isDrained(status *furrowv1.ClusterStatus, name string) bool {
	mayUseNode := func(task *furrowv1.TaskStatus) bool {
		return slices.Contains(task.GetReplicas(), name) || task.GetNode() != "" && len(task.GetReplicas()) == 0
	}
	return !slices.Contains(slices.Concat(status.GetVoters(), status.GetDrainingWitnesses()), name) && len(status.GetUnderReplicatedTasks()) == 0 &&
		!slices.ContainsFunc(slices.Concat(status.GetDrainingTasks(), status.GetWaitingTasks()), mayUseNode)
}
