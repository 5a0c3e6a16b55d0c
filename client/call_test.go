package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestCallMovesToLearnedNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		connection := cluster.newClient()
		_, err := connection.GetPipeline(cluster.ctx, "p")
		require.NoError(t, err)

		cluster.nodes[0].radio.SetConnected(false)
		startTime := time.Now()
		_, err = connection.GetPipeline(cluster.ctx, "p")
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 400*time.Millisecond)
	})
}

func TestDisableDiscoveryKeepsClientOnItsNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		connection := cluster.newClient(func(config *client.Config) { config.DisableDiscovery = true })
		_, err := connection.GetPipeline(cluster.ctx, "p")
		require.NoError(t, err)

		cluster.nodes[0].radio.SetConnected(false)
		_, err = connection.SubmitPipeline(cluster.ctx, nil, "")
		require.Equal(t, errcode.Unavailable, errcode.Of(err), "a request that was never sent has a known outcome: %v", err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestSubmissionOutcome(t *testing.T) {
	noQuorum := errcode.New(errcode.NoQuorum, "no quorum")
	for name, test := range map[string]struct {
		isFirstNodeLost bool
		reportsQuorum   bool
		answer          error
		expectedCode    errcode.Code
		expectedCount   int
	}{
		"slow refusal is definite":               {answer: noQuorum, expectedCode: errcode.NoQuorum, expectedCount: 1},
		"refusal after a lost attempt is not":    {isFirstNodeLost: true, answer: noQuorum, expectedCode: errcode.OutcomeUnknown, expectedCount: 2},
		"retry resolves the lost attempt result": {isFirstNodeLost: true, expectedCount: 2},
		"refusal by nodes that report a quorum is repeated once": {
			reportsQuorum: true, answer: noQuorum, expectedCode: errcode.NoQuorum, expectedCount: 2,
		},
		"repeated refusal after a lost attempt is not definite": {
			isFirstNodeLost: true, reportsQuorum: true, answer: noQuorum, expectedCode: errcode.OutcomeUnknown, expectedCount: 3,
		},
		"too few replicas after a lost attempt": {
			isFirstNodeLost: true, answer: errcode.New(errcode.InsufficientReplicas, "two nodes"), expectedCode: errcode.OutcomeUnknown, expectedCount: 2,
		},
		"failed check after a lost attempt": {
			isFirstNodeLost: true, answer: errcode.New(errcode.InvalidSpec, "the code cannot start"), expectedCode: errcode.OutcomeUnknown, expectedCount: 2,
		},
		"recorded result after a lost attempt": {
			isFirstNodeLost: true, answer: errcode.New(errcode.AlreadyExists, "name in use"), expectedCode: errcode.AlreadyExists, expectedCount: 2,
		},
		"full queue after a lost attempt": {
			isFirstNodeLost: true, answer: errcode.New(errcode.Backpressure, "queue is full"), expectedCode: errcode.OutcomeUnknown, expectedCount: 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				var requestIDs []string
				for index, node := range cluster.nodes {
					node.onSubmit = func(request *furrowv1.SubmitPipelineRequest) error {
						cluster.runLocked(func() { requestIDs = append(requestIDs, request.GetRequestId()) })
						node.radio.SetConnected(index > 0 || !test.isFirstNodeLost)
						time.Sleep(3 * time.Second)
						for _, other := range cluster.nodes {
							other.isDetached.Store(errcode.Of(test.answer) == errcode.NoQuorum && !test.reportsQuorum)
						}
						return test.answer
					}
				}
				_, err := cluster.newClient().SubmitPipeline(cluster.ctx, nil, "")
				require.Equal(t, test.expectedCode, errcode.Of(err), "%v", err)
				require.Len(t, requestIDs, test.expectedCount)
				require.NotEmpty(t, requestIDs[0])
				require.Equal(t, requestIDs[0], requestIDs[len(requestIDs)-1])
			})
		})
	}
}

func TestSubmissionToANewMinorityMovesToTheMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var requestIDs []string
		for index, node := range cluster.nodes {
			node.onSubmit = func(request *furrowv1.SubmitPipelineRequest) error {
				cluster.runLocked(func() { requestIDs = append(requestIDs, request.GetRequestId()) })
				if index > 0 {
					return nil
				}
				time.Sleep(2 * time.Second)
				node.isDetached.Store(true)
				return errcode.New(errcode.NoQuorum, "no quorum")
			}
		}
		_, err := cluster.newClient().SubmitPipeline(cluster.ctx, nil, "")
		require.NoError(t, err)
		require.Equal(t, []string{requestIDs[0], requestIDs[0]}, requestIDs)
	})
}

func TestCallPrefersNodeWithQuorum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].isDetached.Store(true)
		address, err := cluster.newClient().FindLiveNode(cluster.ctx)
		require.NoError(t, err)
		require.NotEqual(t, cluster.nodes[0].address, address)

		cluster.nodes[1].radio.SetConnected(false)
		cluster.nodes[2].radio.SetConnected(false)
		address, err = cluster.newClient().FindLiveNode(cluster.ctx)
		require.NoError(t, err)
		require.Equal(t, cluster.nodes[0].address, address)
	})
}

func TestNodeOfOtherClusterIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		other, err := pki.GenerateAuthority()
		require.NoError(t, err)
		connection := cluster.newClient(func(config *client.Config) { config.Authority = string(other.Trust().Encode()) })
		_, err = connection.GetPipeline(cluster.ctx, "p")
		require.Equal(t, errcode.Unauthenticated, errcode.Of(err), "%v", err)
	})
}
