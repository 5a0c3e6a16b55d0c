package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newNodeCommand(connector *connector) *cobra.Command {
	return newGroupCommand("node", "Enroll, list, drain and revoke nodes",
		newEnrollCommand(connector),
		addJSONFlag(&cobra.Command{
			Use: "list", Short: "List the members with their zones, load and disk use", Args: requireArguments(0),
			RunE: connector.withClient(listNodes),
		}),
		newDrainCommand(connector),
		&cobra.Command{
			Use: "revoke NAME", Short: "Lock a node's name out of the cluster permanently", Args: requireArguments(1),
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
		header := table.Row{"name", "status", "zone", "voter", "tasks", "standbys", "disk", "address", "api", "labels", "version"}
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
	zone := cmp.Or(node.GetZone(), "-")
	if node.GetCell() != "" {
		zone += " (in " + node.GetCell() + ")"
	}
	return table.Row{
		node.GetName(), node.GetStatus(), zone, formatBool(node.GetIsVoter()), node.GetTaskCount(),
		node.GetStandbyCount(), disk, cmp.Or(node.GetAddress(), "-"), cmp.Or(node.GetApiAddress(), "-"), formatNames(labels),
		cmp.Or(node.GetVersion(), "-"),
	}
}
