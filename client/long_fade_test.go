package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/base/timescale"
)

const longFailureTimeout = 3200 * time.Millisecond

func (c *fakeCluster) announceLongFades() {
	c.runLocked(func() { c.timeScale, c.spareAddress = timescale.New(longFailureTimeout), c.nodes[1].address })
}

func TestLongFadeCausesNoHandshakeAndNoRepetition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.announceLongFades()
		const fade = 3 * time.Second
		pause := measureLongestPause(t, cluster, func() {
			cluster.nodes[0].radio.SetConnected(false)
			time.AfterFunc(fade, func() { cluster.nodes[0].radio.SetConnected(true) })
		})
		require.Less(t, pause, fade+700*time.Millisecond)
		require.Zero(t, cluster.nodes[1].radio.Stats().ReceivedPackets)
		cluster.runLocked(func() { require.Equal(t, len(cluster.results[0])+len(cluster.results[1]), cluster.receivedCount) })
	})
}

func TestStreamsLeaveSilentNodeAfterTheAnnouncedTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.announceLongFades()
		pause := measureLongestPause(t, cluster, func() { cluster.nodes[0].radio.SetConnected(false) })
		require.Less(t, pause, longFailureTimeout*3/2)
	})
}

func TestClientWithoutRadioOffersBoundedTraffic(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.announceLongFades()
		device, socket := cluster.openSocket()
		connection := cluster.newClient(func(config *client.Config) { config.PacketConn = socket })
		producer, err := connection.NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		require.NoError(t, producer.Flush(cluster.ctx))

		setConnected := func(isConnected bool) {
			for _, node := range cluster.nodes {
				node.radio.SetConnected(isConnected)
			}
		}
		const outage = 30 * time.Second
		setConnected(false)
		startBytes := device.Stats().SentBytes
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		time.Sleep(outage)
		bitsPerSecond := 8 * float64(device.Stats().SentBytes-startBytes) / outage.Seconds()
		t.Log(bitsPerSecond)
		require.Less(t, bitsPerSecond, 100e3)

		setConnected(true)
		startTime := time.Now()
		require.NoError(t, producer.Flush(cluster.ctx))
		t.Log(time.Since(startTime))
		require.Less(t, time.Since(startTime), 2*longFailureTimeout)
	})
}
