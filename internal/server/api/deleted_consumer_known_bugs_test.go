package api

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestConsumerDeletionWithoutAQuorumOutlastsItsNode(t *testing.T) {
	var err error
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, 1)
		otherNode := cluster.Node("n2")
		ctx, s := serveInVirtualTime(t, cluster)
		request := &furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader"}
		response, firstErr := s.Fetch(ctx, connect.NewRequest(request))
		require.NoError(t, firstErr)
		request.CursorIndexes = response.Msg.GetCursorIndexes()

		require.NoError(t, s.loop.Call(ctx, func() {
			cluster.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceConsensus }
		}))
		deleteReader(ctx, t, s)
		require.NoError(t, s.loop.Call(ctx, func() {
			host := cluster.World.Host(s.node.Env.Self.Name)
			host.WipeDisk()
			cluster.World.Intercept, s.node = nil, otherNode
			host.Start()
		}))
		time.Sleep(20 * time.Second)
		updatePipeline(ctx, t, s, pipeline.ID, fmt.Sprintf(twoStageFormat, 2))
		time.Sleep(10 * time.Second)
		if _, err = s.Fetch(ctx, connect.NewRequest(request)); !isCursorRefusal(err) {
			require.NoError(t, err)
		}
	})
	knownbug.ExpectFailure(t, "OTHER-36", isCursorRefusal(err))
}
