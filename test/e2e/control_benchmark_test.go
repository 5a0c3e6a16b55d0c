package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// BenchmarkControl measures administration on nine nodes, with five tasks in each pipeline. The steps share a cluster,
// and each repetition of submit adds pipelines: use -benchtime 1x.
func BenchmarkControl(b *testing.B) {
	for _, pipelineCount := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint("pipelines=", pipelineCount), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, 9)
			var lastName string
			cluster.runMeasured(b, "submit", func(b *testing.B) { lastName = cluster.submitPipelines(b, pipelineCount) })
			cluster.runMeasured(b, "start_tasks", cluster.waitForTasks)
			time.Sleep(5 * time.Second) // Excludes the first replica changes from the other steps.
			for _, arguments := range [][]string{{"cluster", "status"}, {"pipeline", "status", lastName}, {"pipeline", "list"}, {"node", "list"}} {
				cluster.runMeasured(b, strings.Join(arguments[:2], "_"), func(b *testing.B) { cluster.runCommand(b, nil, io.Discard, arguments...) })
			}
			cluster.runMeasured(b, "idle_10s", func(*testing.B) { time.Sleep(10 * time.Second) })
			cluster.runMeasured(b, "join", func(b *testing.B) {
				_, err := cluster.AddNode()
				require.NoError(b, err)
				require.NoError(b, cluster.WaitUntilReady(b.Context()))
			})
		})
	}
}

// submitPipelines keeps 16 submissions in flight.
func (c benchmarkCluster) submitPipelines(b *testing.B, count int) (lastName string) {
	var group errgroup.Group
	group.SetLimit(16)
	for range count {
		lastName = rand.Text()
		spec := &furrowv1.PipelineSpec{Name: lastName, Stages: []*furrowv1.StageSpec{
			{Name: "ingest", Handler: "identity"},
			{Name: "detect", Handler: "identity", Inputs: []string{"ingest"}, Parallelism: 2},
			{Name: "count", Handler: "count", Inputs: []string{"detect"}},
			{Name: "output", Handler: "identity", Inputs: []string{"count"}},
		}}
		group.Go(func() error {
			_, err := c.client.SubmitPipeline(b.Context(), spec, "")
			return err
		})
	}
	require.NoError(b, group.Wait())
	return lastName
}
