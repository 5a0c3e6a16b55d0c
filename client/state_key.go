package client

import (
	"context"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// KeyState is the committed state of one key of a keyed stage.
type KeyState struct {
	Partition int
	// Entries has the values by name, as the task's code has encoded them. The value of task.Keyed has the name "", and is a gob.
	Entries map[string][]byte
}

// GetState reads all entries of key from the running task, and includes every step that committed before the call. Up to 1,000
// entries or 4 MiB are from one step. A key without state has no entries. It needs the admin role.
func (c *Client) GetState(ctx context.Context, pipeline, stage, key string) (KeyState, error) {
	return c.readKeyRange(ctx, &furrowv1.GetStateRequest{Pipeline: pipeline, Stage: stage, Key: []byte(key)})
}

// GetStateEntry is like GetState, and reads only the named entry.
func (c *Client) GetStateEntry(ctx context.Context, pipeline, stage, key, name string) (KeyState, error) {
	return c.readKeyRange(ctx, &furrowv1.GetStateRequest{Pipeline: pipeline, Stage: stage, Key: []byte(key), StartName: []byte(name), EndName: []byte(name + "\x00")})
}

func (c *Client) readKeyRange(ctx context.Context, request *furrowv1.GetStateRequest) (KeyState, error) {
	entries := map[string][]byte{}
	for {
		response, err := callIdempotent(withBulkTimeout(ctx), c, c.stateRPC.GetState, request)
		if err != nil {
			return KeyState{}, err
		}
		for _, entry := range response.GetEntries() {
			entries[string(entry.GetName())] = entry.GetValue()
		}
		if request.StartName = response.GetNextStartName(); len(request.GetStartName()) == 0 {
			return KeyState{Partition: int(response.GetPartition()), Entries: entries}, nil
		}
	}
}
