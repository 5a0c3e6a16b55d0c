package runner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestStoppedReaderOfManyPartitionsBuffersFewLargeMessages(t *testing.T) {
	t.Parallel()
	const partitionCount, payloadBytes = 32, 1 << 20
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: task.Registry{
		"failing": func(task.Config) (task.Task, error) {
			return task.Func(func(task.Context, task.Message) error { return errors.New("connection refused") }), nil
		},
	}})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.pipeline, err = f.Submit(fmt.Sprintf("name: images\nstages:\n- {name: source, handler: identity, parallelism: %d}\n"+
		"- {name: reader, inputs: [source], handler: failing, max_attempts: 1}", partitionCount))
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	owner := f.GetTask(ident.NewTaskID(f.pipeline.ID, 1, 0)).Owner.Name
	deliveredSenders := map[uint64]bool{}
	f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
		for _, part := range envelope.GetDelivery().GetParts() {
			if packet.To == owner && !part.IsContinued {
				deliveredSenders[envelope.Task] = true
			}
		}
		return true
	})
	for _, id := range simulator.ListTasks(f.pipeline, 0) {
		producer := f.NewProducer(id, "producer")
		producer.Publish("", make([]byte, payloadBytes))
		f.waitUntil("the message is stored", func() bool { return producer.PendingCount() == 0 })
	}
	f.World.RunFor(10 * time.Second)
	require.NotEmpty(t, deliveredSenders)
	t.Log("delivered messages:", len(deliveredSenders))
	require.LessOrEqual(t, len(deliveredSenders)*payloadBytes, proxy.InboxBytes+16<<20)
}
