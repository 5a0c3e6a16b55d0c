// Package taskprocess runs a Go task as a program of its own. Such a task can be updated without a new node binary,
// and its crash, hang or memory use does not affect the node.
package taskprocess

import (
	"fmt"
	"os"

	"furrow.example/furrow/internal/execution/subprocess"
	"furrow.example/furrow/task"
)

// Main serves the task to the node that started this program, and returns the exit code:
//
//	func main() { os.Exit(taskprocess.Main(task.Stateful(countPlants))) }
//
// The node ends the program with SIGKILL, so a Close method of the task is not called.
func Main(factory task.Factory) int {
	if err := subprocess.Serve(factory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}
