package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestOnlyConcurrentMutationsShareAProbe(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		connection, first := cluster.newClient(), cluster.nodes[0]
		submit := func(requestID string) error {
			_, err := connection.SubmitPipeline(cluster.ctx, nil, requestID)
			return err
		}
		countProbes := func() int32 {
			before := first.probeCount.Load()
			require.NoError(t, submit("fast"))
			return first.probeCount.Load() - before
		}
		hasArrived, mayFinish := make(chan struct{}), make(chan struct{})
		first.onSubmit = func(request *furrowv1.SubmitPipelineRequest) error {
			if request.GetRequestId() == "slow" {
				close(hasArrived)
				<-mayFinish
			}
			return nil
		}
		require.NoError(t, submit("first"))
		require.EqualValues(t, 1, countProbes())

		result := make(chan error)
		go func() { result <- submit("slow") }()
		<-hasArrived
		require.Zero(t, countProbes())
		time.Sleep(time.Second)
		require.EqualValues(t, 1, countProbes())
		close(mayFinish)
		require.NoError(t, <-result)
	})
}
