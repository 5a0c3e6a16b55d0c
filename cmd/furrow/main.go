// Command furrow runs a node with the stock handlers, and operates a cluster.
package main

import (
	"os"

	"furrow.example/furrow/internal/cli"
	"furrow.example/furrow/internal/cli/demo"
	"furrow.example/furrow/internal/execution/handlers"
)

func main() {
	os.Exit(cli.Main(handlers.Stock(), demo.NewCommand()))
}
