// Package cli implements the furrow command. It reaches clusters only through the public client.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/task"
)

// duplicateNodeExitStatus is EX_CONFIG of sysexits.h. The systemd unit does not restart an agent after it.
const duplicateNodeExitStatus = 78

// Main runs the process's command line, and returns its exit status. Nodes run the given handlers.
func Main(handlers task.Registry, extraCommands ...*cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	root := NewCommand(handlers)
	root.AddCommand(extraCommands...)
	if err := root.ExecuteContext(ctx); err != nil {
		root.PrintErrln("furrow:", err)
		if errors.Is(err, daemon.ErrDuplicateNode) {
			return duplicateNodeExitStatus
		}
		return 1
	}
	return 0
}

// NewCommand returns the root command.
func NewCommand(handlers task.Registry) *cobra.Command {
	root := &cobra.Command{
		Use:           "furrow",
		Short:         "Furrow runs pipelines on a fleet whose nodes join and leave at any time",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(escapingWriter{os.Stdout})
	root.SetErr(escapingWriter{os.Stderr})
	root.SetFlagErrorFunc(newUsageError)
	connector := &connector{}
	connector.registerFlags(root.PersistentFlags())
	root.AddCommand(
		newInitCommand(), newTokenCommand(connector), newAgentCommand(handlers), newDevCommand(),
		newClusterCommand(connector), newNodeCommand(connector), newPipelineCommand(connector, handlers), newTaskCommand(connector),
		newStateCommand(connector),
		newPublishCommand(connector), newProducerCommand(connector), newConsumeCommand(connector), newConsumerCommand(connector), newVersionCommand(),
		newSpoolCommand(connector), newSecretCommand(connector),
	)
	return root
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func requireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return newUsageError(command, fmt.Errorf("argument count is %d, expected %d", len(arguments), count))
		}
		return nil
	}
}

func newUsageError(command *cobra.Command, cause error) error {
	return fmt.Errorf("%w\nUsage: %s", cause, command.UseLine())
}

func getVersion() string {
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use: "version", Short: "Print the version", Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return printValue(command, map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": platform},
				func() { command.Println("furrow", getVersion(), runtime.Version(), platform) })
		},
	})
}
