package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

// Three of the five disks cannot store all backlogs, so most repairs cannot finish while two nodes are absent.
func TestRepairsThatDoNotFitLeaveSpaceToAnotherPipeline(t *testing.T) {
	t.Parallel()
	runDiskSeeds(t, 6, func(t *testing.T, seed uint64) {
		unrelated := startChain(t, seed, 5)
		unrelated.setDiskCapacity(admissionDiskBytes)
		var backlogs []*chain
		for index := range 5 {
			backlogs = append(backlogs, addPipeline(t, unrelated.Cluster, fmt.Sprint("backlog", index), ""))
		}
		for range 200 {
			for _, backlog := range backlogs {
				backlog.publish(1, 20_000)
			}
		}
		for _, backlog := range backlogs {
			backlog.waitUntil("the producer is refused", func() bool { return errcode.Of(backlog.producer.LastError) == errcode.Backpressure })
		}
		for _, absent := range [][]string{{"n3", "n4"}, {"n1", "n2"}, {"n2", "n4"}} {
			unrelated.crashNodes(absent...)
			unrelated.World.RunFor(15 * time.Second)
			unrelated.requireThroughput(10_000)
			unrelated.startNodes(absent...)
			unrelated.World.RunFor(15 * time.Second)
			unrelated.requireThroughput(10_000)
		}
		for _, backlog := range backlogs {
			backlog.startConsumer()
			backlog.waitForResults(len(backlog.published))
		}
		require.NoError(t, unrelated.WaitUntilHealthy())
	})
}
