// Package agent builds node programs that have Go handlers of their own.
package agent

import (
	"context"
	"fmt"
	"maps"
	"os"

	"furrow.example/furrow/internal/cli"
	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/internal/execution/subprocess"
	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/task"
)

// Config describes one node. Its fields correspond to the flags of "furrow agent".
type Config = daemon.Config

// Main is the furrow command with the stock handlers and those of custom. It returns the exit code:
//
//	func main() { os.Exit(agent.Main(task.Registry{"detect": newDetector})) }
//
// A node starts this program again, with the same arguments, to run a handler that may have crashed other nodes. So the
// code before Main must be safe to run twice.
func Main(custom task.Registry) int {
	switch isChild, err := subprocess.ServeHandlerIfChild(custom); {
	case err != nil:
		fmt.Fprintln(os.Stderr, err)
		return 1
	case isChild:
		return 0
	}
	return cli.Main(addStockHandlers(custom))
}

// Run embeds a node in the calling program, with the stock handlers and those of config, until ctx ends.
func Run(ctx context.Context, config Config) error {
	config.Handlers = addStockHandlers(config.Handlers)
	return daemon.Run(ctx, config)
}

func addStockHandlers(custom task.Registry) task.Registry {
	registry := handlers.Stock()
	maps.Copy(registry, custom)
	return registry
}
