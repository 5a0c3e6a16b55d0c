package simulator_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	identitySink = "- {name: sink, inputs: [source], handler: identity}"
	storingSink  = "- {name: sink, inputs: [source], handler: store}"
	valueBytes   = 20_000
)

// storeValue stores as many bytes as a numeric payload says, deletes them on "delete", and fails on "fail".
func storeValue(context task.Context, entries task.Entries, message task.Message) error {
	switch byteCount, err := strconv.Atoi(string(message.Payload)); {
	case err == nil:
		entries.Put("value", make([]byte, byteCount))
	case string(message.Payload) == "delete":
		entries.Delete("value")
	case string(message.Payload) == "fail":
		return errors.New("payload is \"fail\"")
	}
	context.Emit(message.Key, message.Payload)
	return nil
}

// startSharedDisks starts three nodes, so that each disk holds all logs.
func startSharedDisks(t *testing.T, seed uint64) *simulator.Cluster {
	newTask := func(task.Config) (task.Task, error) { return task.KeyedFunc(storeValue), nil }
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 3, Handlers: task.Registry{"store": newTask}})
	require.NoError(t, err)
	(&chain{Cluster: cluster}).setDiskCapacity(admissionDiskBytes)
	return cluster
}

// addPipeline submits a source and laterStages, without a consumer.
func addPipeline(t *testing.T, cluster *simulator.Cluster, name, laterStages string) *chain {
	return submitWithoutConsumer(t, cluster, "name: "+name+"\nstages:\n- {name: source, handler: identity}\n"+laterStages)
}

func submitWithoutConsumer(t *testing.T, cluster *simulator.Cluster, definition string) *chain {
	pipeline, err := cluster.Submit(definition)
	require.NoError(t, err)
	cluster.World.RunFor(3 * time.Second)
	c := &chain{Cluster: cluster, t: t, pipeline: pipeline, source: ident.NewTaskID(pipeline.ID, 0, 0)}
	c.sink, c.producer = ident.NewTaskID(pipeline.ID, len(pipeline.Spec.Stages)-1, 0), c.NewProducer(c.source, "producer")
	return c
}

func (c *chain) startConsumer() {
	c.consumer = c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
}

func (c *chain) publishToKeys(keyCount int, payload string) {
	for index := range keyCount {
		c.published = append(c.published, payload)
		c.producer.Publish(fmt.Sprint("key", index), []byte(payload))
		c.World.RunFor(20 * time.Millisecond)
	}
}

// waitForResults applies the timeout to each result.
func (c *chain) waitForResults(resultCount int) {
	c.t.Helper()
	for count := len(c.consumer.Results); count < resultCount; count = len(c.consumer.Results) {
		c.waitUntil(fmt.Sprint("result ", count+1, " arrives"), func() bool { return len(c.consumer.Results) > count })
	}
	require.NoError(c.t, c.consumer.Violation)
}

func (c *chain) fillWithBacklog() {
	c.publish(120, 50_000)
	c.waitUntil("the producer is refused", func() bool { return errcode.Of(c.producer.LastError) == errcode.Backpressure })
	c.World.RunFor(10 * time.Second)
}

func (c *chain) measureLiveBytes() (liveBytes int64) {
	for _, host := range c.World.Hosts() {
		liveBytes = max(liveBytes, host.Env().Store.Usage().LiveBytes)
	}
	return liveBytes
}

// importValues writes one page for each value, and gives up on a page that is refused for 3 s.
func (c *chain) importValues(valueCount int) (err error) {
	transferID := c.World.Random.Uint64()
	for index, refusalCount := 0, 0; index < valueCount && refusalCount < 3; {
		entry := &furrowv1.StateEntry{Key: fmt.Append(nil, "key", index), Name: []byte("value"), Value: make([]byte, valueBytes)}
		page := &furrowv1.StatePage{Entries: []*furrowv1.StateEntry{entry}, IsLast: index == valueCount-1}
		err = c.Await(func(done func(error)) {
			c.DrawActiveNode().Gateway.WriteState(c.sink, transferID, uint64(index), page, done)
		})
		if err == nil {
			index, refusalCount = index+1, 0
		} else {
			refusalCount++
			c.World.RunFor(time.Second)
		}
	}
	return err
}

func (c *chain) setPipelinePaused(isPaused bool) {
	require.NoError(c.t, c.Execute(c.DrawActiveNode(), controlstate.SetPaused{ID: c.pipeline.ID, IsPaused: isPaused}))
	c.World.RunFor(time.Second)
}

func TestKeyedLogIsCompactedBeforeItFillsTheDisk(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		keyCount   int
		hasBacklog bool
	}{{90, false}, {190, false}, {45, true}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			c := addPipeline(t, startSharedDisks(t, 1), "keyed", storingSink)
			c.startConsumer()
			c.publishToKeys(testCase.keyCount, fmt.Sprint(valueBytes))
			c.requireDelivery()
			if testCase.hasBacklog {
				addPipeline(t, c.Cluster, "unread", "").fillWithBacklog()
			}
			for range 40 {
				c.publish(5, 40_000)
				c.waitForResults(len(c.published))
				require.Less(t, c.measureLiveBytes(), int64(admissionDiskBytes*15/16))
			}
		})
	}
}

func TestIdleKeyedTaskFreesTheSpaceOfDeletedState(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "keyed", storingSink)
	c.setDiskCapacity(1 << 30)
	c.startConsumer()
	c.publishToKeys(100, fmt.Sprint(valueBytes))
	c.publishToKeys(100, "delete")
	c.requireDelivery()
	c.waitUntil("the log is trimmed", func() bool { return c.GetTaskStatus(c.sink).RetainedBytes < 300_000 })
}

func TestAbandonedProducerRequestsDoNotLockOutAConsumer(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "unread", "")
	c.fillWithBacklog()
	for range 1100 {
		cancel := c.DrawActiveNode().Gateway.GetProducerPosition(c.source, "producer", func(gateway.ProducerPosition, error) {})
		c.World.RunFor(50 * time.Millisecond)
		cancel()
	}
	require.NoError(t, c.Await(func(done func(error)) {
		c.DrawActiveNode().Gateway.ReadNextIndex(c.source, func(_ uint64, err error) { done(err) })
	}), "the first request of a deletion")
	c.startConsumer()
	c.waitForResults(len(c.published))
}

func (c *chain) countStoredEntries() (entryCount int) {
	store := c.World.Host(c.getOwner(c.sink)).Env().Store
	for _, stream := range store.ListStreams(platform.SpaceEntries) {
		entryCount += len(store.ListIndexes(stream))
	}
	return entryCount
}

// A failed task takes no checkpoint, so nothing could trim such entries.
func TestPollingConsumerAppendsNoEntries(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "failed", "- {name: sink, inputs: [source], handler: store, max_attempts: 1}")
	c.publishToKeys(1, "fail")
	c.waitUntil("the task has failed", func() bool { return c.GetTaskStatus(c.sink).State == taskstatus.Failed })
	for range 200 {
		var subscription *gateway.Subscription
		require.NoError(t, c.Await(func(done func(error)) {
			subscription = c.DrawActiveNode().Gateway.Consume(c.sink, gateway.OutputResults, "consumer", nil,
				func(_ []gateway.Result, _ uint64, err error) { done(err) })
		}))
		subscription.Close()
	}
	require.Less(t, c.countStoredEntries(), 20)
}

func TestEmptyRecordsAreTrimmed(t *testing.T) {
	t.Parallel()
	for _, sink := range []string{identitySink, storingSink} {
		c := addPipeline(t, startSharedDisks(t, 1), "idle", sink)
		c.startConsumer()
		c.publishToKeys(3, "10")
		c.requireDelivery()
		for range 300 {
			for range 10 {
				c.DrawActiveNode().Gateway.ReadNextIndex(c.sink, func(_ uint64, err error) { require.NoError(t, err) })
			}
			c.World.RunFor(100 * time.Millisecond)
		}
		require.Less(t, c.countStoredEntries(), 1000, sink)
	}
}

func TestBacklogDrainsAfterTheCapacityFellBelowIt(t *testing.T) {
	t.Parallel()
	for name, laterStages := range map[string]string{"source": "", "chain": identitySink, "keyed": storingSink} {
		t.Run(name, func(t *testing.T) {
			c := addPipeline(t, startSharedDisks(t, 1), "unread", laterStages)
			c.publishToKeys(3, "10")
			c.fillWithBacklog()
			c.setDiskCapacity(admissionDiskBytes / 8)
			c.World.RunFor(5 * time.Second)
			c.startConsumer()
			c.waitForResults(len(c.published))
		})
	}
}

func TestFullSpoolIsUploadedToALogOnItsDisk(t *testing.T) {
	t.Parallel()
	for _, messageBytes := range []int{admissionDiskBytes / 64, admissionDiskBytes / 17} {
		c := addPipeline(t, startSharedDisks(t, 1), "survey", identitySink)
		c.startConsumer()
		c.setPipelinePaused(true)
		spooler := c.NewSpoolProducer(c.getOwner(c.source), c.pipeline)
		for _, payloadBytes := range []int{messageBytes, 10_000} {
			for errorCount := len(spooler.Errors); len(spooler.Errors) == errorCount; {
				spooler.Spool("key", make([]byte, payloadBytes))
				c.waitUntil("the spool has answered", spooler.IsIdle)
			}
		}
		require.Greater(t, c.measureLiveBytes(), int64(admissionDiskBytes*3/4))
		c.setPipelinePaused(false)
		c.waitForResults(len(spooler.Spooled))
	}
}

func TestImportThatDoesNotFitLeavesSpaceToOtherPipelines(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "restored", storingSink)
	unrelated := addChain(t, c.Cluster, "unrelated")
	c.setPipelinePaused(true)
	require.Equal(t, errcode.Backpressure, errcode.Of(c.importValues(admissionDiskBytes/valueBytes)))
	require.Less(t, c.measureLiveBytes(), int64(admissionDiskBytes*3/4))
	unrelated.requireThroughput(10_000)
	require.NoError(t, c.importValues(admissionDiskBytes/valueBytes/2), "a smaller import replaces it")
}

func TestArchiveLeavesTheHeadroomOfWorkingSets(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 4, 6)
	require.NoError(t, c.uploadArchive("n1"))
	_, others := c.listCopies()
	c.World.Host(others[0]).DiskCapacity = c.World.Host("n1").Env().Store.Usage().LiveBytes * 103 / 100
	require.Equal(t, errcode.Backpressure, errcode.Of(c.uploadArchive(others[0])))
}

func TestFullSpoolDoesNotBlockTheSourceOfAnotherPipeline(t *testing.T) {
	t.Parallel()
	cluster := startSharedDisks(t, 1)
	unrelated := addChain(t, cluster, "unrelated")
	startSpoolWorkload(t, cluster, "survey")
	unrelated.publish(5, admissionDiskBytes/64)
	unrelated.requireDelivery()
}

func TestKeyedStateThatOutgrowsTheDiskBlocksOnlyItsPipeline(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "keyed", storingSink)
	unrelated := addChain(t, c.Cluster, "unrelated")
	c.startConsumer()
	c.publishToKeys(2*admissionDiskBytes/valueBytes, fmt.Sprint(valueBytes))
	c.World.RunFor(2 * time.Minute)
	require.Equal(t, taskstatus.Blocked, c.GetTaskStatus(c.sink).State)
	require.Less(t, c.measureLiveBytes(), int64(admissionDiskBytes*31/32))
	unrelated.requireDelivery()
	c.setDiskCapacity(1 << 30)
	c.requireDelivery()
}

func TestProducerRunsStopAppendingToAFullLog(t *testing.T) {
	t.Parallel()
	c := addPipeline(t, startSharedDisks(t, 1), "unread", "")
	c.fillWithBacklog()
	c.setDiskCapacity(c.measureLiveBytes())
	for range 300 {
		for range 20 {
			c.DrawActiveNode().Gateway.GetProducerPosition(c.source, "idle", func(gateway.ProducerPosition, error) {})
		}
		c.World.RunFor(100 * time.Millisecond)
	}
	require.Less(t, c.countStoredEntries(), 5000)
	c.startConsumer()
	c.waitForResults(len(c.published))
}

// countLaunchesForOversizedStep returns how often a task is restarted while its step waits for disk space.
func countLaunchesForOversizedStep(t *testing.T, isStateful bool) (launchCount int) {
	expandMessage := task.Func(func(context task.Context, message task.Message) error {
		context.Emit(message.Key, message.Payload)
		for count := 0; count < fanOut && string(message.Payload) == "expand"; count++ {
			context.Emit(message.Key, make([]byte, largeMessageBytes))
		}
		return nil
	})
	newTask := func(task.Config) (task.Task, error) {
		if launchCount++; isStateful {
			return struct{ task.Task }{expandMessage}, nil
		}
		return expandMessage, nil
	}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"expand": newTask}})
	require.NoError(t, err)
	c := addPipeline(t, cluster, "expanded", "- {name: sink, inputs: [source], handler: expand}")
	c.setDiskCapacity(admissionDiskBytes)
	c.startConsumer()
	c.publish(3, 10_000)
	c.requireDelivery()
	launchCount = 0
	c.publishToKeys(1, "expand")
	c.World.RunFor(30 * time.Second)
	require.Less(t, c.GetTaskStatus(c.sink).RetainedBytes, int64(10_000), "a checkpoint has freed the earlier steps")
	c.setDiskCapacity(4 * admissionDiskBytes)
	c.waitForResults(len(c.published) + fanOut)
	return launchCount
}

func TestOversizedStepRestartsNoStatelessTask(t *testing.T) {
	t.Parallel()
	require.Zero(t, countLaunchesForOversizedStep(t, false))
}

func TestOversizedStepRestartsNoStatefulTask(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "OTHER-22", countLaunchesForOversizedStep(t, true) == 0)
}
