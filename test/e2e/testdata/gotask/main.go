// Command gotask runs the stock handler count as a subprocess, or the handler that its argument names.
package main

import (
	"os"
	"strconv"

	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/task"
	"furrow.example/furrow/task/taskprocess"
)

// Both handlers emit how many messages a call has covered, and then a count or a match.
var registry = task.Registry{
	"keyed": task.KeyedEntries(func(ctx task.Context, entries task.Entries, message task.Message) error {
		stored, _ := entries.Get("")
		count, _ := strconv.Atoi(string(stored))
		entries.Put("", strconv.AppendInt(nil, int64(count+1), 10))
		ctx.Emit(message.Key, strconv.AppendInt([]byte("1 "), int64(count+1), 10))
		return nil
	}),
	"operator": task.Stateless(func(ctx task.Context, message task.Message) error {
		if message.Window != nil {
			ctx.Emit(message.Key, append(strconv.AppendInt(nil, int64(len(message.Window.Messages)), 10), ' '))
		} else {
			ctx.Emit(message.Key, strconv.AppendBool([]byte("1 "), message.Match != nil))
		}
		return nil
	}),
}

func main() {
	if len(os.Args) > 1 {
		os.Exit(taskprocess.Main(registry[os.Args[1]]))
	}
	os.Exit(taskprocess.Main(handlers.Stock()["count"]))
}
