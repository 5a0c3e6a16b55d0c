package api

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// serveSimulatedNode returns the API of the first running node, normally n1. Until the test ends, its event loop advances cluster whenever mayAdvance holds.
func serveSimulatedNode(t *testing.T, cluster *simulator.Cluster, mayAdvance func(*server) bool) *server {
	hosts := cluster.World.Hosts()
	served := cluster.Node(hosts[slices.IndexFunc(hosts, (*sim.Host).IsRunning)].Name)
	s := &server{loop: eventloop.New(time.Now), node: served, logger: slog.New(slog.DiscardHandler), pipelineReads: pipelineReads{}}
	var advanceWorld func()
	advanceWorld = func() {
		if mayAdvance(s) {
			cluster.World.RunFor(10 * time.Millisecond)
		}
		s.loop.AfterFunc(time.Millisecond, advanceWorld)
	}
	s.loop.Post(advanceWorld)
	go s.loop.Run(t.Context())
	return s
}

func startSimulatedPipeline(t *testing.T, handler string) (*simulator.Cluster, *controlstate.Pipeline) {
	handlers := task.Registry{"broken": func(task.Config) (task.Task, error) { return nil, errors.New("launch failed") }}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: handlers})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("{name: survey, stages: [{name: a, handler: " + handler + "}]}")
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	return cluster, pipeline
}

func TestConfirmedReadHasAnAcknowledgedUpdate(t *testing.T) {
	cluster, pipeline := startSimulatedPipeline(t, "identity")
	cluster.World.Isolate("n1")
	require.NoError(t, cluster.Execute(cluster.Node("n2"), controlstate.UpdatePipeline{ID: pipeline.ID, Revision: 1, Spec: pipeline.Spec}))
	cluster.World.Heal()

	s := serveSimulatedNode(t, cluster, func(s *server) bool { return len(s.pipelineReads) > 0 })
	response, err := s.GetPipeline(t.Context(), connect.NewRequest(&furrowv1.GetPipelineRequest{Name: "survey", Confirm: true}))
	require.NoError(t, err)
	require.False(t, response.Msg.GetIsUnconfirmed())
	require.EqualValues(t, 2, response.Msg.GetRevision())
}

func TestResumeAndRestartAreOneRequest(t *testing.T) {
	cluster, pipeline := startSimulatedPipeline(t, "broken")
	control := cluster.Node("n1").Control
	require.NoError(t, cluster.Execute(cluster.Node("n1"), controlstate.SetPaused{ID: pipeline.ID, IsPaused: true}))
	resumedRevisions := make(chan uint64, 1)
	control.Watch(func(controlstate.Change) {
		if current, _ := control.State().Pipeline(pipeline.ID); !current.IsPaused && len(resumedRevisions) == 0 {
			resumedRevisions <- current.Revision
		}
	})

	s := serveSimulatedNode(t, cluster, func(*server) bool { return true })
	_, err := s.SetPipelinePaused(t.Context(), connect.NewRequest(&furrowv1.SetPipelinePausedRequest{Name: "survey"}))
	require.NoError(t, err)
	require.EqualValues(t, 2, <-resumedRevisions, "a later refusal would leave the pipeline resumed")
}

func TestRefusedDeletionLeavesTheSourceRunningWithoutAQuorum(t *testing.T) {
	cluster, pipeline := startSimulatedPipeline(t, "identity")
	isFencing := false
	cluster.World.Intercept = func(packet sim.Packet) bool {
		isFencing = isFencing || packet.Service == platform.ServiceQuery
		return !isFencing || packet.Service != platform.ServiceConsensus
	}
	s := serveSimulatedNode(t, cluster, func(*server) bool { return true })
	_, err := s.DeletePipeline(t.Context(), connect.NewRequest(&furrowv1.DeletePipelineRequest{Name: "survey"}))
	require.Equal(t, errcode.NoQuorum, errcode.Of(err))

	isAcknowledged := false
	require.NoError(t, s.loop.Call(t.Context(), func() {
		producer := cluster.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer")
		producer.Publish("key", nil)
		isAcknowledged = cluster.World.RunUntil(time.Minute, func() bool { return producer.PendingCount() == 0 })
	}))
	require.True(t, isAcknowledged)
}
