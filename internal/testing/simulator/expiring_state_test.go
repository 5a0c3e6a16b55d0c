package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestTimersDeleteKeyedStateThatHasFilledTheDisk(t *testing.T) {
	t.Parallel()
	for _, laterPayload := range []string{"100000", "700000"} { // The step of the second has already run when it blocks.
		t.Run(laterPayload, func(t *testing.T) { requireExpiryOnFullDisks(t, laterPayload) })
	}
}

func requireExpiryOnFullDisks(t *testing.T, laterPayload string) {
	const expiry = time.Minute
	storeUntilExpiry := task.KeyedEntries(func(context task.Context, entries task.Entries, message task.Message) error {
		if message.Timer != "" {
			entries.Delete("value")
			return nil
		}
		context.SetTimer("expiry", expiry)
		return storeValue(context, entries, message)
	})
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"store": storeUntilExpiry}})
	require.NoError(t, err)
	(&chain{Cluster: cluster}).setDiskCapacity(1 << 30)
	c := addPipeline(t, cluster, "keyed", storingSink)
	c.startConsumer()
	c.publishToKeys(50, "100000")
	c.requireDelivery()
	c.setDiskCapacity(5_600_000)
	c.World.RunFor(3 * time.Second)
	for index := range 10 {
		c.published = append(c.published, laterPayload)
		c.producer.Publish(fmt.Sprint("later", index), []byte(laterPayload))
		c.World.RunFor(time.Second)
	}
	c.waitUntil("the task is blocked", func() bool { return c.GetTaskStatus(c.sink).State == taskstatus.Blocked })
	c.World.RunFor(expiry)
	c.waitForResults(len(c.published))
	c.requireDelivery()
}
