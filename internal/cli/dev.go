package cli

import (
	"context"
	"net/url"
	"time"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/cli/devcluster"
)

const devStartTimeout = 2 * time.Minute

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	command := &cobra.Command{
		Use:   "dev [-- AGENT_FLAGS]",
		Short: "Run a local cluster of node processes",
		Long: "Run a local cluster of node processes until SIGINT or SIGTERM.\n\nWhen it accepts submissions, DIR/client.yaml " +
			"and then DIR/cluster.json appear. No node is\nrestarted automatically; run its argv from cluster.json. An existing DIR is resumed.",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return requireArguments(0)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if config.NodeCount < 1 {
				return errcode.New(errcode.InvalidArgument, "--nodes %d is not positive", config.NodeCount)
			}
			if !command.Flags().Changed("nodes") {
				config.NodeCount = 0 // A resumed cluster keeps its size.
			}
			config.AgentArguments = arguments
			return runDev(command, config)
		},
	}
	command.Flags().IntVar(&config.NodeCount, "nodes", devcluster.DefaultNodeCount, "number of nodes")
	command.Flags().IntVar(&config.ZoneCount, "zones", devcluster.DefaultZoneCount, "number of zones")
	command.Flags().StringVar(&config.Directory, "dir", "furrow-dev", "`DIR` for credentials, data and logs")
	return command
}

func runDev(command *cobra.Command, config devcluster.Config) error {
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	command.PrintErrf("Starting the nodes in %s ...\n", config.Directory)
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	printTable(command, table.Row{"name", "pid", "zone", "api", "log"}, cluster.Nodes(), func(node devcluster.Node) table.Row {
		return table.Row{node.Name, node.PID, node.Zone, node.APIAddress, node.LogPath}
	})
	command.Printf("\nThe cluster is ready. In another shell:\n  export %s=%q\n", configVariable, cluster.ClientConfigPath())
	command.Printf("Dashboard (the browser warns until it trusts %s):\n  %s\n",
		devcluster.TrustFile, &url.URL{Scheme: "file", Path: cluster.DashboardPath()})
	<-command.Context().Done()
	return cluster.Stop()
}
