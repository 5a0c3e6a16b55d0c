package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
)

// twoSourcePipeline takes the settings of the middle stage.
const twoSourcePipeline = `
name: survey
stages:
- {name: vehicle, handler: identity, constraints: {name: n7}}
- {name: mast, handler: identity}
- {name: middle, inputs: [vehicle, mast], %s}
- {name: sink, inputs: [middle], handler: identity}`

// startWithAbsentVehicle returns a chain whose source is the mast. The vehicle has published and crashed.
func startWithAbsentVehicle(t *testing.T, middleSettings string) *chain {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 7})
	require.NoError(t, err)
	pipeline, err := cluster.Submit(fmt.Sprintf(twoSourcePipeline, middleSettings))
	require.NoError(t, err)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0), sink: ident.NewTaskID(pipeline.ID, 3, 0)}
	c.World.RunFor(3 * time.Second)
	c.publishAndFlush("vehicle", 5, 0)
	c.World.RunFor(time.Second)
	c.crashNodes("n7")
	c.source = ident.NewTaskID(pipeline.ID, 1, 0)
	c.publishAndFlush("mast", 5, 0)
	return c
}

func TestReplayReadsTheLogOfAnUnplacedSource(t *testing.T) {
	t.Parallel()
	c := startWithAbsentVehicle(t, "handler: count")
	c.crashNodes(c.getOwner(ident.NewTaskID(c.pipeline.ID, 2, 0)))
	c.publishAndFlush("later", 5, 0)
	c.requireCounts()
}

func TestRescaleDoesNotWaitForAnUnplacedSource(t *testing.T) {
	t.Parallel()
	c := startWithAbsentVehicle(t, "handler: identity")
	file, err := spec.Parse(fmt.Appendf(nil, twoSourcePipeline, "handler: identity, parallelism: 2"))
	require.NoError(t, err)
	require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.UpdatePipeline{ID: c.pipeline.ID, Revision: 1, Spec: file.Pipeline}))
	c.World.RunFor(time.Second)
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.requireDelivery()
}
