package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	twoStageFormat = "{name: survey, stages: [{name: a, handler: identity}, {name: b, inputs: [a], handler: identity, parallelism: %d}]}"
	// simulationStep is what serveSimulatedNode advances the cluster by in each millisecond.
	simulationStep = 10 * time.Millisecond
)

func startTwoStagePipeline(t *testing.T, parallelism int) (*simulator.Cluster, *controlstate.Pipeline) {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Link: sim.Link{Delay: 20 * time.Millisecond}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit(fmt.Sprintf(twoStageFormat, parallelism))
	require.NoError(t, err)
	cluster.World.RunFor(5 * time.Second)
	return cluster, pipeline
}

// serveInVirtualTime is serveSimulatedNode for a test in which cluster advances at the rate of the handlers' clock.
func serveInVirtualTime(t *testing.T, cluster *simulator.Cluster) (context.Context, *server) {
	offset, startTime := cluster.World.Now(), time.Now()
	s := serveSimulatedNode(t, cluster, func(*server) bool { return cluster.World.Now()+simulationStep <= offset+time.Since(startTime) })
	return context.WithValue(t.Context(), claimsKey{}, pki.Claims{Role: pki.RoleAdmin}), s
}

func TestEndOfADeletedTaskComesWithTheLayoutThatReplacesIt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, 1)
		cluster.World.Isolate("n1")
		file, err := spec.Parse(fmt.Appendf(nil, twoStageFormat, 2))
		require.NoError(t, err)
		require.NoError(t, cluster.Execute(cluster.Node("n2"), controlstate.UpdatePipeline{ID: pipeline.ID, Revision: 1, Spec: file.Pipeline}))
		require.True(t, cluster.World.RunUntil(time.Minute, func() bool {
			return cluster.Node("n2").Control.State().IsTaskDeleted(ident.NewTaskID(pipeline.ID, 1, 0))
		}))

		ctx, s := serveInVirtualTime(t, cluster)
		session, err := s.openConsumeSession(ctx, &furrowv1.ConsumeStreamRequest{
			Consumer: "reader", Task: &furrowv1.TaskReference{PipelineId: uint64(pipeline.ID), Stage: "b", GroupIndex: new(uint32(1))},
		})
		require.NoError(t, err)
		response, _ := session.takeResponse(session.routes.takeChange())
		require.Nil(t, response.GetLayout())

		s.loop.Post(cluster.World.Heal)
		<-session.changed // The first route.
		<-session.changed
		response, _ = session.takeResponse(nil)
		require.True(t, response.GetIsRegistered() && response.GetHasEnded())
		require.Len(t, response.GetLayout().GetGroups(), 3, "a client that stops at the end ignores the groups of a later response")
	})
}

// publishToEachPartition returns when each partition of the last stage has a result.
func publishToEachPartition(t *testing.T, cluster *simulator.Cluster, pipeline *controlstate.Pipeline, parallelism int) {
	producer := cluster.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer")
	for index, partitions := 0, map[int]bool{}; len(partitions) < parallelism; index++ {
		partitions[task.SelectPartition(fmt.Sprint(index), parallelism)] = true
		producer.Publish(fmt.Sprint(index), nil)
	}
	cluster.World.RunFor(5 * time.Second)
	require.Zero(t, producer.PendingCount())
	producer.Close()
}

// decodeEnvelope returns nil for a packet of another service.
func decodeEnvelope(packet sim.Packet, service platform.Service) *proxypb.Envelope {
	envelope := &proxypb.Envelope{}
	if packet.Service != service || envelope.UnmarshalVT(packet.Payload) != nil {
		return nil
	}
	return envelope
}

func TestFetchOfOneResultStartsFewTransfers(t *testing.T) {
	const parallelism = 32
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, parallelism)
		publishToEachPartition(t, cluster, pipeline, parallelism)
		senders := map[uint64]bool{}
		cluster.World.Intercept = func(packet sim.Packet) bool {
			if envelope := decodeEnvelope(packet, platform.ServiceDelivery); envelope.GetSubscribe() != nil && steplog.Edge(envelope.GetSubscribe().GetEdge()).IsClientEdge() {
				senders[envelope.GetTask()] = true
			}
			return true
		}
		ctx, s := serveInVirtualTime(t, cluster)
		response, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader", MaxCount: 1}))
		require.NoError(t, err)
		require.Len(t, response.Msg.GetResults(), 1)
		var senderCount int
		require.NoError(t, s.loop.Call(ctx, func() {
			cluster.World.RunFor(time.Second)
			senderCount = len(senders)
		}))
		require.Equal(t, minSenderCount, senderCount)
	})
}

func TestFirstFetchWithAResultWaitsForTheCursorsOfDistantPartitions(t *testing.T) {
	const parallelism = 8
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, parallelism)
		publishToEachPartition(t, cluster, pipeline, parallelism)
		replyTime := cluster.World.Now() + partitionTimeout + time.Second
		cluster.World.Intercept = func(packet sim.Packet) bool {
			envelope := decodeEnvelope(packet, platform.ServiceGateway)
			return envelope.GetReply() == nil || ident.TaskID(envelope.GetTask()).Partition() != 0 || cluster.World.Now() >= replyTime
		}
		ctx, s := serveInVirtualTime(t, cluster)
		response, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader"}))
		require.NoError(t, err)
		require.NotEmpty(t, response.Msg.GetResults())
		require.Len(t, response.Msg.GetCursorIndexes(), parallelism)
		for idPrefix, cursorIndex := range response.Msg.GetCursorIndexes() {
			require.NotZero(t, cursorIndex, idPrefix)
		}
	})
}

func TestFetchTransfersOnlyTheResultsThatItReturns(t *testing.T) {
	const fetchCount = 3
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, 1)
		id := ident.NewTaskID(pipeline.ID, 1, 0)
		producer := cluster.NewProducer(ident.NewTaskID(pipeline.ID, 0, 0), "producer")
		for range 2000 {
			producer.Publish("", []byte("reading"))
		}
		cluster.World.RunFor(10 * time.Second)
		require.Zero(t, producer.PendingCount())
		partCount := 0
		cluster.World.Intercept = func(packet sim.Packet) bool {
			if envelope := decodeEnvelope(packet, platform.ServiceGateway); envelope.GetTask() == uint64(id) {
				partCount += len(envelope.GetDelivery().GetParts())
			}
			return true
		}
		ctx, s := serveInVirtualTime(t, cluster)
		for index := range fetchCount {
			response, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader"}))
			require.NoError(t, err)
			require.Len(t, response.Msg.GetResults(), defaultFetchCount)
			require.EqualValues(t, index*defaultFetchCount+1, response.Msg.GetResults()[0].GetSequence())
			_, err = s.Acknowledge(ctx, connect.NewRequest(&furrowv1.AcknowledgeRequest{Pipeline: "survey", Consumer: "reader", Cursors: response.Msg.GetCursors()}))
			require.NoError(t, err)
		}
		var sentCount int
		require.NoError(t, s.loop.Call(ctx, func() { sentCount = partCount }))
		require.Equal(t, fetchCount*defaultFetchCount, sentCount)
	})
}
