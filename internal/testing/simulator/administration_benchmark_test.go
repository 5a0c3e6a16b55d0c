package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const fiveTaskPipeline = `
name: survey-%d
stages:
  - {name: ingest, handler: identity}
  - {name: detect, handler: identity, inputs: [ingest], parallelism: 2}
  - {name: count, handler: count, inputs: [detect]}
  - {name: output, handler: identity, inputs: [count]}
`

// BenchmarkAdministration reports the virtual times of administration on nine nodes over the radio, which do not depend
// on the host. Its CPU profile shows the work of the state machines that grows with the task count.
func BenchmarkAdministration(b *testing.B) {
	for _, pipelineCount := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint("pipelines=", pipelineCount), func(b *testing.B) {
			for b.Loop() {
				cluster, err := StartCluster(Options{Seed: 1, NodeCount: 9})
				require.NoError(b, err)
				world := cluster.World
				measureStep := func(unit string, step func()) {
					startTime := world.Now()
					step()
					b.ReportMetric(float64((world.Now() - startTime).Milliseconds()), unit)
				}
				measureStep("submit-ms", func() { submitPipelines(b, cluster, pipelineCount) })
				world.RunFor(time.Minute)
				measureStep("join-ms", func() {
					require.True(b, world.RunUntil(SettleTimeout, cluster.Node(cluster.AddNode().Name).Control.IsMember))
				})
			}
		})
	}
}

// submitPipelines keeps 16 submissions in flight.
func submitPipelines(b *testing.B, cluster *Cluster, count int) {
	pendingCount := 0
	for index := range count {
		file, err := spec.Parse(fmt.Appendf(nil, fiveTaskPipeline, index))
		require.NoError(b, err)
		pendingCount++
		creation := controlstate.CreatePipeline{ID: ident.NewPipelineID(cluster.World.Random.Uint64()), Spec: file.Pipeline}
		submitOperation(cluster.Node("n1"), creation, func(err error) {
			require.NoError(b, err)
			pendingCount--
		})
		require.True(b, cluster.World.RunUntil(SettleTimeout, func() bool { return pendingCount < 16 }))
	}
	require.True(b, cluster.World.RunUntil(SettleTimeout, func() bool { return pendingCount == 0 }))
}
