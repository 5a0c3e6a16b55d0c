package simulator_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
)

var diskSeedCount = flag.Uint64("disk-seeds", 6, "number of seeds of TestRandomWorkloadsDrainFullDisks")

// diskWorkload fills the disks through a new pipeline. drain starts its consumers, and waits for the results of all
// acknowledged messages.
type diskWorkload func(t *testing.T, cluster *simulator.Cluster, name string) (drain func())

func (c *chain) publishRandomBacklog() {
	messageBytes := 20_000 << c.World.Random.IntN(4)
	c.publish(1+c.World.Random.IntN(admissionDiskBytes/messageBytes), messageBytes)
}

func (c *chain) drainResults() {
	c.startConsumer()
	c.waitForResults(len(c.published) - c.producer.PendingCount())
}

func startStalledWorkload(t *testing.T, cluster *simulator.Cluster, name string) (drain func()) {
	c := addPipeline(t, cluster, name, identitySink)
	c.publishRandomBacklog()
	return c.drainResults
}

func startKeyedWorkload(t *testing.T, cluster *simulator.Cluster, name string) (drain func()) {
	c := addPipeline(t, cluster, name, storingSink)
	maxKeyCount := int(admissionDiskBytes*7/8-c.measureLiveBytes()) / valueBytes // A state that does not fit must wait.
	keyCount := max(1, min(maxKeyCount, c.World.Random.IntN(30)))
	c.publishToKeys(keyCount, fmt.Sprint(valueBytes))
	c.publishRandomBacklog()
	c.publishToKeys(keyCount, "delete")
	return c.drainResults
}

func startDeadLetterWorkload(t *testing.T, cluster *simulator.Cluster, name string) (drain func()) {
	c := addPipeline(t, cluster, name, "- {name: sink, inputs: [source], handler: store, max_attempts: 1, on_failure: dead_letter}")
	c.startConsumer()
	c.publishToKeys(3, fmt.Sprint(valueBytes))
	c.publishToKeys(1, "fail")
	c.publishRandomBacklog()
	return func() {
		c.NewConsumer(c.sink, gateway.OutputDeadLetters, "consumer")
		c.waitForResults(len(c.published) - c.producer.PendingCount() - 1)
	}
}

func startSpoolWorkload(t *testing.T, cluster *simulator.Cluster, name string) (drain func()) {
	c := addPipeline(t, cluster, name, identitySink)
	c.setPipelinePaused(c.World.Random.IntN(2) == 0)
	spooler := c.NewSpoolProducer(c.DrawActiveNode().Env.Self.Name, c.pipeline)
	for messageBytes := 20_000 << c.World.Random.IntN(4); len(spooler.Errors) == 0; {
		spooler.Spool("key", make([]byte, messageBytes))
		c.waitUntil("the spool has answered", spooler.IsIdle)
	}
	return func() {
		c.setPipelinePaused(false)
		c.startConsumer()
		c.waitForResults(len(spooler.Spooled))
	}
}

// The import may fail, and its pipeline keeps the space to the end.
func startImportWorkload(t *testing.T, cluster *simulator.Cluster, name string) (drain func()) {
	c := addPipeline(t, cluster, name, storingSink)
	c.setPipelinePaused(true)
	t.Log("import:", c.importValues(1+c.World.Random.IntN(admissionDiskBytes/valueBytes)))
	return func() {}
}

// Each pipeline must drain while those after it in a random order are still stalled.
func TestRandomWorkloadsDrainFullDisks(t *testing.T) {
	t.Parallel()
	workloads := []diskWorkload{startStalledWorkload, startKeyedWorkload, startDeadLetterWorkload, startSpoolWorkload, startImportWorkload}
	runDiskSeeds(t, *diskSeedCount, func(t *testing.T, seed uint64) {
		cluster := startSharedDisks(t, seed)
		unrelated := addChain(t, cluster, "unrelated")
		var drains []func()
		for index := range 4 {
			workloadIndex := cluster.World.Random.IntN(len(workloads))
			t.Log("workload", workloadIndex)
			drains = append(drains, workloads[workloadIndex](t, cluster, fmt.Sprint("pipeline", index)))
			cluster.World.RunFor(time.Duration(cluster.World.Random.IntN(10)) * time.Second)
		}
		unrelated.requireDelivery()
		require.LessOrEqual(t, unrelated.measureLiveBytes(), int64(admissionDiskBytes))
		for _, index := range cluster.World.Random.Perm(len(drains)) {
			drains[index]()
		}
	})
}
