// Package handlers holds the Go handlers of the stock binary.
package handlers

import (
	"maps"
	"strconv"

	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/task"
)

// Stock returns identity, count and the handlers of the crop survey.
func Stock() task.Registry {
	registry := task.Registry{
		"identity": task.Stateless(forwardMessage),
		"count":    task.Stateful(countMessage),
	}
	maps.Copy(registry, cropsurvey.Handlers())
	return registry
}

func forwardMessage(ctx task.Context, message task.Message) error {
	ctx.Emit(message.Key, message.Payload)
	return nil
}

// countMessage emits the number of messages seen for the key, a space, and the payload.
func countMessage(ctx task.Context, counts *map[string]uint64, message task.Message) error {
	if *counts == nil {
		*counts = map[string]uint64{}
	}
	(*counts)[message.Key]++
	prefix := append(strconv.AppendUint(nil, (*counts)[message.Key], 10), ' ')
	ctx.Emit(message.Key, append(prefix, message.Payload...))
	return nil
}
