package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

// useSlowLinks gives all nodes 500 kbit/s and a round trip of 400 ms. It returns the bytes that each service sends afterwards.
func useSlowLinks(c *simulator.Cluster) (sentBytes map[platform.Service]int) {
	c.World.Link = sim.Link{Delay: 200 * time.Millisecond, Loss: 0.01, BytesPerSecond: 62_500, HasTransport: true}
	c.World.RunFor(90 * time.Second)
	return countSentBytes(c)
}

func countSentBytes(c *simulator.Cluster) (sentBytes map[platform.Service]int) {
	sentBytes = map[platform.Service]int{}
	c.World.Intercept = func(packet sim.Packet) bool {
		if packet.From.Name != packet.To {
			sentBytes[packet.Service] += len(packet.Payload)
		}
		return true
	}
	return sentBytes
}

func TestArtifactCrossesSlowLinksOncePerHolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := startArtifactCluster(t, seed, 6)
		sentBytes, isStored := useSlowLinks(c.Cluster), false
		c.Node("n1").Artifacts.Upload(c.hash, c.content, func(err error) {
			require.NoError(t, err, "seed %d", seed)
			isStored = true
		})
		require.True(t, c.World.RunUntil(5*time.Minute, func() bool { return isStored }), "seed %d", seed)
		require.Less(t, sentBytes[platform.ServiceArtifact], len(c.content)*7/2, "seed %d", seed)
	}
}

func TestArtifactDownloadContinuesAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 1, 6)
	require.NoError(t, c.uploadArchive("n1"))
	_, withoutCopy := c.listCopies()
	sentBytes, name := countSentBytes(c.Cluster), withoutCopy[0]
	c.Node(name).Artifacts.Fetch(c.hash, func(error) {})
	require.True(t, c.World.RunUntil(time.Second, func() bool { return sentBytes[platform.ServiceArtifact] > len(c.content)*3/4 }))
	c.World.Isolate(name)
	require.Equal(t, errcode.DataUnavailable, errcode.Of(c.fetchArchive(name)))
	c.World.Heal()
	require.NoError(t, c.WaitUntilHealthy())
	require.NoError(t, c.fetchArchive(name))
	require.Less(t, sentBytes[platform.ServiceArtifact], len(c.content)*3/2)
}

func TestLargeMessageIsStoredWhenAllLinksAreSlow(t *testing.T) {
	t.Parallel()
	c := startChain(t, 0, 6)
	c.consumer.Close() // The simulated clients have a fixed timeout.
	useSlowLinks(c.Cluster)
	isStored := false
	messages := []gateway.Message{{Payload: make([]byte, 2_000_000)}}
	c.Node(c.getOwner(c.source)).Gateway.Publish(c.source, "large", 1, nil, messages, func(_ gateway.ProducerPosition, err error) {
		require.NoError(t, err)
		isStored = true
	})
	require.True(t, c.World.RunUntil(10*time.Minute, func() bool { return isStored }))
}
