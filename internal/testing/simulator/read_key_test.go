package simulator_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// keyReader reads the key "plot", each of whose steps writes its payload to two entries.
type keyReader struct {
	*simulator.Cluster
	t        *testing.T
	id       ident.TaskID
	producer *simulator.Producer
}

func startKeyReader(t *testing.T, seed uint64) *keyReader {
	store := task.KeyedEntries(func(_ task.Context, entries task.Entries, message task.Message) error {
		entries.Put("first", message.Payload)
		entries.Put("second", message.Payload)
		_, err := strconv.Atoi(string(message.Payload))
		return err
	})
	cluster, err := simulator.StartCluster(simulator.Options{Seed: seed, NodeCount: 7, Handlers: task.Registry{"store": store}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("{name: survey, stages: [{name: store, handler: store, max_attempts: 1}]}")
	require.NoError(t, err)
	r := &keyReader{Cluster: cluster, t: t, id: ident.NewTaskID(pipeline.ID, 0, 0)}
	r.World.RunFor(3 * time.Second)
	r.producer = r.NewProducer(r.id, "camera")
	return r
}

// startRead calls done with the number in the entries, unless the read fails.
func (r *keyReader) startRead(node string, done func(number int)) {
	r.Node(node).Gateway.ReadKey(r.id, &furrowv1.KeyRange{Key: []byte("plot")}, func(page *furrowv1.StatePage, err error) {
		if err == nil {
			require.Len(r.t, page.Entries, 2)
			require.Equal(r.t, page.Entries[0].Value, page.Entries[1].Value, "both entries are from one step")
			number, err := strconv.Atoi(string(page.Entries[0].Value))
			require.NoError(r.t, err)
			done(number)
		}
	})
}

func (r *keyReader) commitNumber(number int) {
	r.producer.Publish("plot", fmt.Append(nil, number))
	require.True(r.t, r.World.RunUntil(time.Minute, func() bool { return r.producer.PendingCount() == 0 }))
}

func TestReadOfAKeyWaitsForTheCommitOfItsLastStep(t *testing.T) {
	t.Parallel()
	r := startKeyReader(t, 1)
	r.commitNumber(1)
	replicas := r.GetTaskStatus(r.id).Replicas
	r.World.Host(replicas[1]).SyncDelay = 800 * time.Millisecond
	r.producer.Publish("plot", []byte("2"))
	require.True(t, r.World.RunUntil(time.Minute, func() bool { return r.GetTaskStatus(r.id).InputCount == 2 }))
	startTime, number := r.World.Now(), 0
	r.startRead(replicas[0], func(read int) { number = read })
	require.True(t, r.World.RunUntil(time.Minute, func() bool { return number != 0 }))
	require.Equal(t, 2, number)
	require.GreaterOrEqual(t, r.World.Now()-startTime, 800*time.Millisecond)
}

func TestReplacedOwnerDoesNotAnswerWithItsStaleKey(t *testing.T) {
	t.Parallel()
	r := startKeyReader(t, 1)
	r.commitNumber(1)
	r.World.RunFor(time.Second)
	owner := r.GetTask(r.id).Owner.Name
	r.World.Isolate(owner)
	r.commitNumber(2)
	number := 0
	r.startRead(owner, func(read int) { number = read })
	r.World.RunFor(2 * time.Second)
	require.Zero(t, number)
	r.startRead(r.GetTask(r.id).Owner.Name, func(read int) { number = read })
	r.World.RunFor(2 * time.Second)
	require.Equal(t, 2, number)
}

func TestReadsOfAKeyNeverGoBackAcrossFailovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := startKeyReader(t, seed+1)
		r.commitNumber(1)
		highestNumber, readCount := 1, 0
		for number := 2; number < 600; number++ {
			r.producer.Publish("plot", fmt.Append(nil, number))
			minNumber := max(highestNumber, number-r.producer.PendingCount())
			r.startRead(r.DrawActiveNode().Env.Self.Name, func(read int) {
				require.GreaterOrEqual(t, read, minNumber)
				highestNumber, readCount = max(highestNumber, read), readCount+1
			})
			if number%200 == 100 {
				r.World.Host(r.GetTask(r.id).Owner.Name).Crash()
			}
			r.World.RunFor(30 * time.Millisecond)
		}
		require.Greater(t, readCount, 500)
	}
}

func TestKeyOfAFailedTaskIsReadableWithoutAQuorum(t *testing.T) {
	t.Parallel()
	r := startKeyReader(t, 1)
	r.commitNumber(1)
	r.producer.Publish("plot", []byte("no number"))
	r.World.RunFor(3 * time.Second)
	status := r.GetTaskStatus(r.id)
	require.Equal(t, taskstatus.Failed, status.State)
	for _, host := range r.World.Hosts() {
		if !slices.Contains(status.Replicas, host.Name) {
			host.Crash()
		}
	}
	r.World.RunFor(10 * time.Second)
	require.False(t, r.Node(status.Replicas[1]).Control.IsConnected())
	number := 0
	r.startRead(status.Replicas[1], func(read int) { number = read })
	r.World.RunFor(2 * time.Second)
	require.Equal(t, 1, number)
}

func TestReadsOfAKeyNeverGoBackAcrossPartitions(t *testing.T) {
	t.Parallel()
	for minorityCount := 1; minorityCount <= 3; minorityCount++ {
		r := startKeyReader(t, uint64(minorityCount))
		r.commitNumber(1)
		highestNumber, readCount := 1, 0
		for number := 2; number < 600; number++ {
			r.producer.Publish("plot", fmt.Append(nil, number))
			minNumber := max(highestNumber, number-r.producer.PendingCount())
			r.startRead(r.DrawActiveNode().Env.Self.Name, func(read int) {
				require.GreaterOrEqual(t, read, minNumber)
				highestNumber, readCount = max(highestNumber, read), readCount+1
			})
			switch number % 300 {
			case 50:
				r.separateNodes(r.GetTaskStatus(r.id).Replicas[:minorityCount])
			case 180:
				r.World.Heal()
			}
			r.World.RunFor(30 * time.Millisecond)
		}
		require.Greater(t, readCount, 300)
	}
}

// separateNodes drops the messages between the named nodes and the others.
func (r *keyReader) separateNodes(names []string) {
	for _, host := range r.World.Hosts() {
		for _, name := range names {
			if !slices.Contains(names, host.Name) {
				r.World.Block(name, host.Name)
				r.World.Block(host.Name, name)
			}
		}
	}
}
