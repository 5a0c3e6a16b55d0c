package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestThrottledBulkLeavesTheDownlinkToDataAndResumes(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		const bulkSenderCount, bulkMessageCount = 10, 2
		source, receiver := cluster.startPair()
		source.deliverMessage(t, receiver, platform.ClassData, 100)
		for index := range bulkSenderCount {
			sender := cluster.startNode(fmt.Sprint("bulk-", index))
			sender.learnAddress(receiver)
			for range bulkMessageCount {
				sender.sendMessage(receiver.self.Name, platform.ClassBulk, 500<<10)
			}
		}
		time.Sleep(time.Second)

		receiver.ThrottleInboundBulk(3 * time.Second)
		time.Sleep(time.Second)
		// The whole link needs 110 ms, and an equal share of it 1.2 s.
		latency := source.deliverMessage(t, receiver, platform.ClassData, 256<<10).latency
		t.Log("latency:", latency)
		require.Less(t, latency, 700*time.Millisecond)

		time.Sleep(15 * time.Second)
		require.Len(t, receiver.listReceipts(), 2+bulkSenderCount*bulkMessageCount)
	})
}

func TestSendersThatAvoidCongestionFillADownlinkWithShortQueues(t *testing.T) {
	for _, senderCount := range []int{1, 20} {
		runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
			const messageBytes, linkBytesPerSecond, durationSeconds = 16 << 10, 2_500_000, 10
			receiver := cluster.startNode("receiver")
			var senders []*testNode
			for index := range senderCount {
				senders = append(senders, cluster.startNode(fmt.Sprint("sender-", index)))
				senders[index].learnAddress(receiver)
				senders[index].deliverMessage(t, receiver, platform.ClassData, 100)
			}
			for range durationSeconds * time.Second / platform.CongestionPollInterval {
				for _, sender := range senders {
					for count := 0; count < 10 && !sender.IsCongested("receiver"); count++ {
						sender.sendMessage("receiver", platform.ClassData, messageBytes)
					}
				}
				time.Sleep(platform.CongestionPollInterval)
			}
			queuedBytes := 0
			for _, sender := range senders {
				queuedBytes += sender.QueuedBytes("receiver")
			}
			t.Log("queued bytes:", queuedBytes, "received bytes:", len(receiver.listReceipts())*messageBytes)
			require.Less(t, queuedBytes, linkBytesPerSecond)
			require.Greater(t, len(receiver.listReceipts())*messageBytes, durationSeconds*linkBytesPerSecond*8/10)
		})
	}
}
