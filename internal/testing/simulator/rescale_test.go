package simulator_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const (
	tallyPipeline = `
name: tally
stages:
- {name: source, handler: identity, parallelism: 2}
- {name: tally, inputs: [source], handler: tally, parallelism: %d}
- {name: sink, inputs: [tally], handler: identity}
`
	auditStage       = "- {name: audit, inputs: [tally], handler: identity}"
	messagesPerTimer = 5
	messageInterval  = 10 * time.Millisecond
)

// rescaleFixture runs tallyPipeline under a Zipf load, and computes its results independently.
type rescaleFixture struct {
	*simulator.Cluster
	t         *testing.T
	pipeline  *controlstate.Pipeline
	producers []*simulator.Producer
	keys      *rand.Zipf
	// sums holds the state that each key should have, and expected its results without those of timers.
	sums     map[string]uint64
	expected map[string][]string
	// publishTimes is indexed by a message's number.
	publishTimes []time.Duration
	maxLatency   time.Duration
	// attemptIDs holds the message id with which each payload or timer first ran.
	attemptIDs map[string]string
	// poisonNumber, if not 0, is a message that tasks with parallelism 2 fail.
	poisonNumber uint64
}

func startRescaleFixture(t *testing.T, seed uint64) *rescaleFixture {
	f := &rescaleFixture{t: t, sums: map[string]uint64{}, expected: map[string][]string{}, attemptIDs: map[string]string{}}
	f.keys = rand.NewZipf(rand.New(rand.NewPCG(seed, 0)), 1.2, 1, 200)
	var err error
	f.Cluster, err = simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 9, Handlers: task.Registry{"tally": f.newTallyTask}})
	require.NoError(t, err)
	f.pipeline, err = f.Submit(fmt.Sprintf(tallyPipeline, 2))
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	for _, id := range simulator.ListTasks(f.pipeline, 0) {
		f.producers = append(f.producers, f.NewProducer(id, "producer"))
	}
	return f
}

// newTallyTask emits a key's count and a hash of its messages, which depends on their order.
func (f *rescaleFixture) newTallyTask(config task.Config) (task.Task, error) {
	return task.KeyedFunc(func(ctx task.Context, entries task.Entries, message task.Message) error {
		input := message.Key + "/" + message.Timer + string(message.Payload)
		f.attemptIDs[input] = cmp.Or(f.attemptIDs[input], message.ID)
		if message.Timer != "" {
			ctx.Emit(message.Key, []byte("timer "+message.Timer))
			return nil
		}
		require.Equal(f.t, "source", message.Stage)
		require.Equal(f.t, f.attemptIDs[input], message.ID)
		number := binary.BigEndian.Uint64(message.Payload)
		if number == f.poisonNumber && number != 0 && config.Parallelism == 2 {
			return fmt.Errorf("message %d is refused", number)
		}
		f.maxLatency = max(f.maxLatency, f.World.Now()-f.publishTimes[number])
		add := func(name string, factor, term uint64) uint64 {
			stored, _ := entries.Get(name)
			value := binary.BigEndian.Uint64(append(make([]byte, 8-len(stored)), stored...))*factor + term
			entries.Put(name, binary.BigEndian.AppendUint64(nil, value))
			return value
		}
		count := add("count", 1, 1)
		if count%messagesPerTimer == 0 {
			ctx.SetTimer(fmt.Sprint(count), 2*time.Second)
		}
		ctx.Emit(message.Key, fmt.Append(nil, count, add("sum", 31, number)))
		return nil
	}), nil
}

func (f *rescaleFixture) publishFor(duration time.Duration) {
	for range duration / messageInterval {
		f.publishMessage(fmt.Sprint("key", f.keys.Uint64()))
		f.World.RunFor(messageInterval)
	}
}

func (f *rescaleFixture) publishMessage(key string) {
	number := uint64(len(f.publishTimes))
	f.publishTimes, f.sums[key] = append(f.publishTimes, f.World.Now()), f.sums[key]*31+number
	f.expected[key] = append(f.expected[key], fmt.Sprint(len(f.expected[key])+1, f.sums[key]))
	f.producers[task.SelectPartition(key, len(f.producers))].Publish(key, binary.BigEndian.AppendUint64(nil, number))
}

// updatePipeline repeats the update if a fault has hidden its outcome.
func (f *rescaleFixture) updatePipeline(pipelineFile string) {
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(f.t, err)
	update := controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: f.GetPipeline(f.pipeline.ID).Revision, Spec: file.Pipeline}
	for attempt := 0; f.GetPipeline(f.pipeline.ID).Revision == update.Revision; attempt++ {
		require.Zero(f.t, attempt/5)
		f.DrawActiveNode().Control.Submit(0, []controlstate.Operation{update}, time.Second, func([]error, error) {})
		f.publishFor(time.Second)
	}
}

func (f *rescaleFixture) startConsumer(stageName string) *simulator.Consumer {
	pipeline := f.GetPipeline(f.pipeline.ID)
	stageIndex, _ := spec.FindStage(pipeline.Spec, stageName)
	return f.NewConsumer(simulator.ListTasks(pipeline, stageIndex)[0], gateway.OutputResults, "consumer")
}

func splitResults(consumer *simulator.Consumer) (results map[string][]string, timers []string) {
	results = map[string][]string{}
	for _, result := range consumer.Results {
		if payload := string(result.Payload); strings.HasPrefix(payload, "timer") {
			timers = append(timers, result.Key+" "+payload)
		} else {
			results[result.Key] = append(results[result.Key], payload)
		}
	}
	return results, timers
}

// requireResults reads the final state of each key with one more message, and requires the deletion of the old tasks.
func (f *rescaleFixture) requireResults(sink *simulator.Consumer, taskCount int) {
	var expectedTimers []string
	for _, key := range slices.Sorted(maps.Keys(f.expected)) {
		f.publishMessage(key)
		for count := messagesPerTimer; count <= len(f.expected[key]); count += messagesPerTimer {
			expectedTimers = append(expectedTimers, fmt.Sprint(key, " timer ", count))
		}
	}
	require.NoError(f.t, f.WaitUntil(func() error {
		tasks := f.DrawActiveNode().Control.State().TasksOfPipeline(f.pipeline.ID)
		if len(sink.Results) < len(f.publishTimes)+len(expectedTimers) || len(tasks) != taskCount {
			return fmt.Errorf("%d results, %d tasks%s", len(sink.Results), len(tasks), f.DescribeTasks(f.pipeline))
		}
		return nil
	}))
	f.World.RunFor(3 * time.Second)
	results, timers := splitResults(sink)
	require.NoError(f.t, sink.Violation)
	require.Equal(f.t, f.expected, results)
	require.Equal(f.t, slices.Sorted(slices.Values(expectedTimers)), slices.Sorted(slices.Values(timers)))
}

func (f *rescaleFixture) rescaleTwiceAndAddReader(beforeUpdate func()) {
	sink := f.startConsumer("sink")
	for _, pipelineFile := range []string{fmt.Sprintf(tallyPipeline, 8), fmt.Sprintf(tallyPipeline, 3) + auditStage} {
		f.publishFor(2500 * time.Millisecond)
		beforeUpdate()
		f.updatePipeline(pipelineFile)
	}
	audit := f.startConsumer("audit")
	f.publishFor(2 * time.Second)
	f.requireResults(sink, 2+3+1+1)
	audited, _ := splitResults(audit)
	for key, expected := range f.expected {
		require.NotEmpty(f.t, audited[key], key)
		require.Equal(f.t, expected[len(expected)-len(audited[key]):], audited[key], key)
	}
}

func TestRescaleDelaysNoMessageByTwoSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := startRescaleFixture(t, seed)
		f.rescaleTwiceAndAddReader(func() {})
		t.Logf("longest time from publish to step: %v", f.maxLatency)
		require.Less(t, f.maxLatency, 2*time.Second)

		f.World.RunFor(10 * time.Second)
		state := f.DrawActiveNode().Control.State()
		for _, active := range f.ListActiveNodes() {
			for _, id := range simulator.ListTasks(f.pipeline, 1) {
				_, commitIndex := active.Logs.LocalCommitted(id)
				require.True(t, state.IsTaskDeleted(id))
				require.Zero(t, commitIndex, "node %v keeps the log of task %v", active.Env.Self, id)
			}
		}
	}
}

func TestRescaleSurvivesACrashAtEachStep(t *testing.T) {
	t.Parallel()
	for index, event := range simulator.ChangeEvents {
		// The crash precedes the commit of the step's record, or follows it.
		for _, delay := range []time.Duration{0, 70 * time.Millisecond} {
			t.Run(fmt.Sprint(event, " ", delay), func(t *testing.T) {
				t.Parallel()
				f, remainingCount, crashCount := startRescaleFixture(t, uint64(index)), 0, 0
				f.OnEvent(func(name, message string) {
					if message == event && remainingCount > 0 {
						remainingCount--
						crashCount++
						f.World.After(delay, f.World.Host(name).Crash)
						f.World.After(2*time.Second, func() {
							if host := f.World.Host(name); !host.IsRunning() {
								host.Start()
							}
						})
					}
				})
				f.rescaleTwiceAndAddReader(func() { remainingCount = 2 })
				require.GreaterOrEqual(t, crashCount, 2)
			})
		}
	}
}

func TestRescaleMovesTheBacklogOfAFailedTask(t *testing.T) {
	t.Parallel()
	f := startRescaleFixture(t, 1)
	f.poisonNumber = 100
	sink := f.startConsumer("sink")
	f.publishFor(3 * time.Second)
	require.NoError(t, f.WaitUntil(func() error {
		for _, id := range simulator.ListTasks(f.pipeline, 1) {
			if status := f.GetTaskStatus(id); status.State == taskstatus.Failed && status.BacklogCount > 0 {
				return nil
			}
		}
		return fmt.Errorf("no task has failed%s", f.DescribeTasks(f.pipeline))
	}))
	f.updatePipeline(fmt.Sprintf(tallyPipeline, 4))
	f.requireResults(sink, 2+4+1)
}

// dropMessagesFor keeps the named node from receiving the messages of services, relayed or not.
func (f *rescaleFixture) dropMessagesFor(duration time.Duration, name string, services ...platform.Service) {
	endTime := f.World.Now() + duration
	f.World.Intercept = func(packet sim.Packet) bool {
		return f.World.Now() >= endTime || packet.To != name || packet.Service != platform.ServiceRelay && !slices.Contains(services, packet.Service)
	}
}

func TestTaskThatLearnsOfItsRescaleAfterItsInputsHaveEndedSendsItsState(t *testing.T) {
	t.Parallel()
	f := startRescaleFixture(t, 1)
	sink, name := f.startConsumer("sink"), f.GetTask(simulator.ListTasks(f.pipeline, 1)[0]).Owner.Name
	f.publishFor(2 * time.Second)
	endedCount := 0
	f.OnEvent(func(host, message string) {
		if pipeline, _ := f.Node(name).Control.State().Pipeline(f.pipeline.ID); host == name && message == "input ended" && pipeline.Revision == 1 {
			endedCount++
		}
	})
	f.dropMessagesFor(3*time.Second, name, platform.ServiceConsensus, platform.ServiceControl)
	f.updatePipeline(fmt.Sprintf(tallyPipeline, 3))
	f.publishFor(3 * time.Second)
	require.GreaterOrEqual(t, endedCount, 2)
	f.requireResults(sink, 2+3+1)
}

func TestEndedTaskIsKeptForAReaderThatLags(t *testing.T) {
	t.Parallel()
	f := startRescaleFixture(t, 1)
	sink, name := f.startConsumer("sink"), f.GetTask(simulator.ListTasks(f.pipeline, 2)[0]).Owner.Name
	f.dropMessagesFor(7*time.Second, name, platform.ServiceDelivery)
	f.publishFor(time.Second)
	f.updatePipeline(fmt.Sprintf(tallyPipeline, 3))
	f.publishFor(4 * time.Second)
	require.False(t, f.GetPipeline(f.pipeline.ID).IsStageDeleted(1), "the old tasks were deleted with unread outputs")
	f.requireResults(sink, 2+3+1)
}
