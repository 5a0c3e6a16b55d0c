// Command gotask runs the stock handler count as a subprocess.
package main

import (
	"os"

	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/task/taskprocess"
)

func main() { os.Exit(taskprocess.Main(handlers.Stock()["count"])) }
