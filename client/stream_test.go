package client_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/task"
)

const keyCount = 8

func newMessage(index int) client.Message {
	return client.Message{Key: strconv.Itoa(index % keyCount), Payload: []byte(strconv.Itoa(index))}
}

func newMessages(count int) []client.Message {
	messages := make([]client.Message, count)
	for index := range messages {
		messages[index] = newMessage(index)
	}
	return messages
}

// publishAll runs one producer, and checks that each accepted message completes exactly once.
func (c *fakeCluster) publishAll(name string, messages []client.Message) (acknowledgedCount int, err error) {
	producer, err := c.newClient().NewProducer(c.ctx, client.ProducerConfig{Name: name})
	require.NoError(c.t, err)
	var acceptedCount, completedCount, successCount atomic.Int32
	for _, message := range messages {
		if producer.Publish(c.ctx, message, func(err error) {
			if completedCount.Add(1); err == nil {
				successCount.Add(1)
			}
		}) == nil {
			acceptedCount.Add(1)
		}
	}
	err = producer.Close(c.ctx)
	require.Equal(c.t, acceptedCount.Load(), completedCount.Load())
	return int(successCount.Load()), err
}

func (c *fakeCluster) countResults() (count int) {
	c.runLocked(func() { count = len(c.results[0]) + len(c.results[1]) })
	return count
}

// measureLongestPause streams 400 messages through the cluster in 4 s, and injects fault after 1 s. It checks that
// each arrives once and in order, and returns the longest time between two results after the fault.
func measureLongestPause(t *testing.T, cluster *fakeCluster, fault func()) (longestPause time.Duration) {
	const messageCount = 400
	producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
	require.NoError(t, err)
	consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error {
		for index := range messageCount {
			if time.Sleep(10 * time.Millisecond); index == 100 {
				fault()
			}
			if err := producer.Publish(cluster.ctx, newMessage(index), nil); err != nil {
				return err
			}
		}
		return producer.Flush(cluster.ctx)
	})

	receivedCounts, lastTime := map[string]int{}, time.Now()
	for count := range messageCount {
		result, err := consumer.Receive(cluster.ctx)
		require.NoError(t, err)
		index, err := strconv.Atoi(string(result.Payload))
		require.NoError(t, err)
		require.Equal(t, receivedCounts[result.Key], index/keyCount)
		require.Equal(t, task.SelectPartition(result.Key, partitionCount), result.Partition)
		receivedCounts[result.Key]++
		if count > 50 {
			longestPause = max(longestPause, time.Since(lastTime))
		}
		lastTime = time.Now()
	}
	require.NoError(t, group.Wait())
	require.Equal(t, messageCount, cluster.countResults())
	t.Log("longest pause:", longestPause)
	return longestPause
}

func TestStreamsLeaveSilentNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		pause := measureLongestPause(t, cluster, func() { cluster.nodes[0].radio.SetConnected(false) })
		require.Less(t, pause, 900*time.Millisecond)
	})
}

func TestStreamsLeaveTwoSilentNodesForTheSpare(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLocked(func() { cluster.spareAddress = cluster.nodes[1].address })
		pause := measureLongestPause(t, cluster, func() {
			cluster.nodes[0].radio.SetConnected(false)
			cluster.nodes[2].radio.SetConnected(false)
		})
		require.Less(t, pause, 700*time.Millisecond)
	})
}

func TestProducerReachesTheSpareBeforeAFailoverEnds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLocked(func() { cluster.spareAddress = cluster.nodes[1].address })
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		for range 2 {
			time.Sleep(time.Second)
			require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
			require.NoError(t, producer.Flush(cluster.ctx))
		}
		cluster.runLocked(func() { require.Zero(t, cluster.nodes[1].streamCount) })
		cluster.nodes[0].radio.SetConnected(false)
		cluster.nodes[2].radio.SetConnected(false)
		startTime := time.Now()
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		require.NoError(t, producer.Flush(cluster.ctx))
		require.Less(t, time.Since(startTime), 480*time.Millisecond)
	})
}

func TestConsumerStaysOnANodeWhoseFadeEndsBeforeTheSpareAnswers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLocked(func() { cluster.spareAddress = cluster.nodes[1].address })
		cluster.nodes[1].radio.SetConditions(radio.Conditions{RoundTripTime: 400 * time.Millisecond})
		var spareStreamCounts []int
		measureLongestPause(t, cluster, func() {
			cluster.nodes[0].radio.SetConnected(false)
			time.AfterFunc(450*time.Millisecond, func() { cluster.nodes[0].radio.SetConnected(true) })
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 50 * time.Millisecond {
				time.AfterFunc(delay, func() {
					cluster.runLocked(func() { spareStreamCounts = append(spareStreamCounts, cluster.nodes[1].streamCount) })
				})
			}
		})
		cluster.runLocked(func() { require.Equal(t, []int{0, partitionCount, 0}, slices.Compact(spareStreamCounts)) })
	})
}

func TestStreamsFollowRouteWithoutPause(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		pause := measureLongestPause(t, cluster, func() { cluster.runLocked(func() { cluster.preferredNode = 1 }) })
		require.Less(t, pause, roundTripTime)
		cluster.runLocked(func() {
			require.Equal(t, []int{0, 2 * partitionCount}, []int{cluster.nodes[0].streamCount, cluster.nodes[1].streamCount})
		})
	})
}

func TestConsumerReadsPreviousStreamUntilNextNodeHasSubscribed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		pause := measureLongestPause(t, cluster, func() {
			cluster.runLocked(func() { cluster.preferredNode, cluster.subscribeDelay = 1, 400*time.Millisecond })
		})
		require.Less(t, pause, roundTripTime)
	})
}

func TestReplacedStreamSendsNoAcknowledgement(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("", newMessages(1))
		require.NoError(t, err)
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", AcknowledgeInterval: time.Millisecond})
		require.NoError(t, err)
		result, err := consumer.Receive(cluster.ctx)
		require.NoError(t, err)

		cluster.runLocked(func() { cluster.preferredNode = 1 })
		time.Sleep(500 * time.Millisecond)
		consumer.Acknowledge(result)
		time.Sleep(roundTripTime)
		cluster.runLocked(func() {
			require.Equal(t, partitionCount, cluster.nodes[0].streamCount, "replaced streams that are still open")
			require.Equal(t, []int{0, 1}, []int{cluster.nodes[0].acknowledgementCount, cluster.nodes[1].acknowledgementCount})
		})
	})
}

func TestBackupStreamKeepsNoBatchAfterARefutedSuspicion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		// setSuspicion returns the number of messages that the change makes the producer send.
		setSuspicion := func(isOwnerSuspected bool) (receivedCount int) {
			cluster.runLocked(func() { cluster.nodes[2].prefersItself, cluster.receivedCount = isOwnerSuspected, 0 })
			time.Sleep(time.Second)
			cluster.runLocked(func() { receivedCount = cluster.receivedCount })
			return receivedCount
		}
		for range 2 {
			require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
			time.Sleep(time.Second)
			require.Zero(t, setSuspicion(true))
			require.Zero(t, setSuspicion(false))
		}
	})
}

func TestProducerSendsToFallbackNodeThatPrefersItself(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		time.Sleep(time.Second)
		cluster.nodes[0].radio.SetConnected(false)
		cluster.runLocked(func() { cluster.preferredNode = 2 })

		startTime := time.Now()
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		require.NoError(t, producer.Flush(cluster.ctx))
		require.Less(t, time.Since(startTime), 300*time.Millisecond, "the producer waited for the silence timeout")

		time.Sleep(2 * time.Second)
		require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
		require.NoError(t, producer.Flush(cluster.ctx))
		cluster.runLocked(func() { require.Equal(t, []int{3, 1}, []int{cluster.receivedCount, cluster.nodes[2].streamCount}) })
	})
}

func TestStreamsLeaveMinorityPartition(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		measureLongestPause(t, cluster, func() {
			cluster.nodes[0].isDetached.Store(true)
			cluster.nodes[2].isDetached.Store(true)
		})
		cluster.runLocked(func() { require.Equal(t, 2*partitionCount, cluster.nodes[1].streamCount) })
	})
}

func TestStreamsOutlastFade(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		measureLongestPause(t, cluster, func() {
			cluster.nodes[0].radio.SetConnected(false)
			time.AfterFunc(300*time.Millisecond, func() { cluster.nodes[0].radio.SetConnected(true) })
		})
		storedCount := cluster.countResults()
		cluster.runLocked(func() { require.Equal(t, storedCount, cluster.receivedCount, "a message was sent twice") })
	})
}

func TestLargestMessageIsNotMistakenForSilence(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		payload := bytes.Repeat([]byte{7}, task.MaxInlineBytes)
		_, err := cluster.publishAll("", []client.Message{{Payload: payload}})
		require.NoError(t, err)
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
		require.NoError(t, err)
		result, err := consumer.Receive(cluster.ctx)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, result.Payload))
		cluster.runLocked(func() { require.Equal(t, []int{1, 1}, []int{cluster.receivedCount, cluster.sentCount}) })
	})
}

func TestRepeatedProducer(t *testing.T) {
	changed := newMessages(40)
	changed[3].Payload = []byte("changed")
	for name, test := range map[string]struct {
		messages     []client.Message
		expectedCode errcode.Code
	}{
		"same input":    {messages: newMessages(40)},
		"longer input":  {messages: newMessages(70)},
		"changed input": {messages: changed, expectedCode: errcode.ProducerMismatch},
		"shorter input": {messages: newMessages(20), expectedCode: errcode.ProducerMismatch},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				_, err := cluster.publishAll("camera", newMessages(40))
				require.NoError(t, err)

				acknowledgedCount, err := cluster.publishAll("camera", test.messages)
				require.Equal(t, test.expectedCode, errcode.Of(err), "%v", err)
				require.Equal(t, err == nil, acknowledgedCount == len(test.messages))
				require.Equal(t, max(40, len(test.messages)), cluster.countResults())
			})
		})
	}
}

func TestProducerDetectsLateCommitOfEarlierRun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{Name: "camera"})
		require.NoError(t, err)
		_, err = cluster.publishAll("camera", newMessages(40))
		require.NoError(t, err)

		require.NoError(t, producer.Publish(cluster.ctx, client.Message{Payload: []byte("other")}, nil))
		require.Equal(t, errcode.ProducerMismatch, errcode.Of(producer.Close(cluster.ctx)))
	})
}

func TestProducerRetriesAfterBackpressure(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.publishError = errcode.New(errcode.Backpressure, "disk is full")
		producer, err := cluster.newClient().NewProducer(cluster.ctx, client.ProducerConfig{WindowBytes: 64 << 10})
		require.NoError(t, err)
		blockedCtx, cancel := context.WithTimeout(cluster.ctx, 20*time.Second)
		defer cancel()
		acceptedCount := -1
		for ; err == nil; acceptedCount++ {
			err = producer.Publish(blockedCtx, client.Message{Payload: make([]byte, 1<<10)}, nil)
		}
		require.Equal(t, errcode.Backpressure, errcode.Of(err), "%v", err)
		require.InDelta(t, 60, acceptedCount, 4)

		cluster.runLocked(func() {
			require.Less(t, cluster.receivedCount, acceptedCount+cluster.batchCount, "a retry sent more than one message")
			require.Less(t, cluster.batchCount, 80, "retries in 20 s at the shortest interval of the backoff")
			cluster.publishError = nil
		})
		require.NoError(t, producer.Close(cluster.ctx))
		require.Equal(t, acceptedCount, cluster.countResults())
	})
}

func TestConsumerResumesAfterAcknowledgedResults(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("", newMessages(50))
		require.NoError(t, err)
		seen := map[string]bool{}
		for _, count := range []int{20, 30, 0} {
			consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", StopAtEnd: true})
			require.NoError(t, err)
			for range count {
				result, err := consumer.Receive(cluster.ctx)
				require.NoError(t, err)
				seen[string(result.Payload)] = true
				consumer.Acknowledge(result)
			}
			if _, err := consumer.Receive(cluster.ctx); len(seen) == 50 {
				require.ErrorIs(t, err, io.EOF)
			}
			require.NoError(t, consumer.Close(cluster.ctx))
		}
		require.Len(t, seen, 50)
	})
}

func TestLaggingConsumerServesItsPartitionsEqually(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("", newMessages(100*partitionCount))
		require.NoError(t, err)
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		resultCounts := make([]int, partitionCount)
		for range 10 * partitionCount {
			result, err := consumer.Receive(cluster.ctx)
			require.NoError(t, err)
			resultCounts[result.Partition]++
		}
		require.Equal(t, slices.Repeat([]int{10}, partitionCount), resultCounts)
	})
}

func TestStalledConsumerHoldsOnlyItsWindow(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.publishAll("", slices.Repeat([]client.Message{{Payload: make([]byte, 1<<10)}}, 500))
		require.NoError(t, err)
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader", WindowBytes: 64 << 10})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.InDelta(t, 64/partitionCount, consumer.BufferedCount(), 1)

		for range 500 {
			_, err := consumer.Receive(cluster.ctx)
			require.NoError(t, err)
		}
		cluster.runLocked(func() { require.Equal(t, 500, cluster.sentCount) })
	})
}

func TestConsumerSurvivesTheTrimOfResultsThatItsPreviousStreamDelivered(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		producer, err := cluster.newClient(func(config *client.Config) { config.DisableDiscovery = true }).NewProducer(cluster.ctx, client.ProducerConfig{})
		require.NoError(t, err)
		consumer, err := cluster.newClient().NewConsumer(cluster.ctx, client.ConsumerConfig{Name: "reader"})
		require.NoError(t, err)
		cluster.nodes[1].radio.SetConditions(radio.Conditions{RoundTripTime: 250 * time.Millisecond})
		for index := range 20 {
			if index == 5 {
				cluster.runLocked(func() { cluster.preferredNode = 1 })
			}
			require.NoError(t, producer.Publish(cluster.ctx, newMessage(0), nil))
			result, err := consumer.Receive(cluster.ctx)
			require.NoError(t, err)
			require.EqualValues(t, index+1, result.Sequence)
			consumer.Acknowledge(result)
			require.NoError(t, consumer.Commit(cluster.ctx))
		}
		cluster.runLocked(func() { require.Positive(t, cluster.trimmedCount) })
	})
}
