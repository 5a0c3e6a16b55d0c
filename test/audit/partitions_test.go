package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// blockLinks drops the packets of links until whileBlocked returns. Clients still reach every node.
func (i *injector) blockLinks(links []link, whileBlocked func()) {
	start := time.Now()
	i.network.SetBlockedLinks(links)
	whileBlocked()
	dropCount := i.network.SetBlockedLinks(nil)
	i.t.Logf("%d links dropped %d packets in %d ms", len(links), dropCount, time.Since(start).Milliseconds())
	require.Positive(i.t, dropCount, "number of dropped packets")
}

// isolateMinority separates an owner and at most one follower. The majority must take over all of their tasks.
func (i *injector) isolateMinority(nodeCount int, listLinks func(side, others []*node) []link) {
	nodes := i.rankNodes(i.pipeline)
	minority, majority := nodes[:nodeCount], nodes[nodeCount:]
	i.blockLinks(listLinks(minority, majority), func() {
		i.requireNoQuorum(minority[0])
		i.waitForProgress(majority)
		require.NoError(i.t, i.submitCounter(majority[0], i.generateName("accepted")))
		i.waitRandomTime()
	})
}

// isolateHolders separates the three holders of a task from the voter majority, for longer than a loss takes. The task
// must continue, and what it acknowledges meanwhile must survive the failover that the majority attempts.
func (i *injector) isolateHolders(listLinks func(side, others []*node) []link) {
	name, nodes := i.startCounter()
	i.blockLinks(listLinks(nodes[:3], nodes[3:]), func() {
		lossTime := time.Now().Add(lossDuration)
		i.requireNoQuorum(nodes[0])
		i.incrementCounter(nodes[0], name, 2)
		time.Sleep(time.Until(lossTime))
		i.incrementCounter(nodes[0], name, 3)
	})
	i.waitUntilHealthy()
	i.incrementCounter(nodes[3], name, 4)
}

// splitWithoutMajority leaves no side with a quorum. An owner with one follower must acknowledge nothing.
func (i *injector) splitWithoutMajority() {
	name, nodes := i.startCounter()
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	producer, err := nodes[0].direct.NewProducer(ctx, client.ProducerConfig{Pipeline: name})
	require.NoError(i.t, err)
	outcomes := make(chan error, 1)
	i.blockLinks(slices.Concat(listTwoWayLinks(nodes[:2], nodes[2:]), listTwoWayLinks(nodes[2:4], nodes[4:])), func() {
		require.NoError(i.t, producer.Publish(ctx, client.Message{Payload: []byte("tile")}, func(err error) { outcomes <- err }))
		for _, index := range []int{0, 2, 4} {
			i.requireNoQuorum(nodes[index])
		}
		i.waitRandomTime()
		require.Empty(i.t, outcomes, "a publish ended while its owner reached only one node")
	})
	defer time.AfterFunc(waitTimeout, cancel).Stop()
	require.NoError(i.t, producer.Close(ctx))
	i.requireCount(ctx, nodes[4], name, 2)
}

// separateOwnerFromFollowers leaves paths through third nodes, so every task must continue.
func (i *injector) separateOwnerFromFollowers() {
	nodes := i.rankNodes(i.pipeline)
	i.blockLinks(listTwoWayLinks(nodes[:1], nodes[1:3]), func() {
		time.Sleep(maxFaultDuration)
		slices.Reverse(nodes) // Status queries are not relayed, so a third node must answer them.
		i.waitForProgress(nodes)
	})
}

// partitionRepeatedly changes the sides and the direction before earlier failovers end.
func (i *injector) partitionRepeatedly() {
	directions := []func(side, others []*node) []link{listTwoWayLinks, listOutboundLinks, listInboundLinks}
	nodes := slices.Clone(i.Nodes)
	for index := range 6 {
		i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		nodeCount := 1 + i.random.IntN(3)
		i.blockLinks(directions[index%len(directions)](nodes[:nodeCount], nodes[nodeCount:]), func() {
			time.Sleep(gapThreshold)
			i.waitRandomTime()
		})
	}
}

// requireNoQuorum also proves that no packet bypasses the relays. CheckHistory verifies that the refusal had no effect.
func (i *injector) requireNoQuorum(member *node) {
	i.waitForSuccess(func(ctx context.Context) error {
		status, err := member.direct.GetQuorumStatus(ctx)
		if status.GetHasQuorum() {
			return fmt.Errorf("node %s still has a quorum", member.Name)
		}
		return err
	})
	name := i.generateName("refused")
	err := i.submitCounter(member, name)
	require.Equal(i.t, errcode.NoQuorum, errcode.Of(err), "submission to %s: %v", member.Name, err)
	i.refused = append(i.refused, Submission{Name: name, Error: err.Error(), Code: errcode.NoQuorum})
}

// waitForProgress waits until owners[0] reports that every task of the loaded pipeline processes new input on one of owners.
func (i *injector) waitForProgress(owners []*node) {
	firstCounts := map[string]uint64{}
	i.waitForSuccess(func(ctx context.Context) error {
		status, err := owners[0].direct.GetPipelineStatus(ctx, i.pipeline)
		for _, task := range status.GetTasks() {
			isRunning := task.GetState() == "running" && slices.ContainsFunc(owners, func(owner *node) bool { return owner.Name == task.GetNode() })
			if !isRunning || task.GetInputCount() <= storeFirst(firstCounts, task.GetId(), task.GetInputCount()) {
				err = errors.Join(err, fmt.Errorf("task makes no progress: %v", task))
			}
		}
		return err
	})
}

func (i *injector) generateName(prefix string) string {
	return fmt.Sprintf("%s-%08x", prefix, i.random.Uint32())
}

// submitCounter submits a pipeline of one counting task through gateway.
func (i *injector) submitCounter(gateway *node, name string) error {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	spec := &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{{Name: "count", Handler: "count"}}}
	_, err := gateway.direct.SubmitPipeline(ctx, spec, "")
	return err
}

// startCounter returns a new pipeline whose task has counted to 1, and the result of rankNodes for it.
func (i *injector) startCounter() (name string, nodes []*node) {
	name = i.generateName("counter")
	require.NoError(i.t, i.submitCounter(i.Nodes[0], name))
	i.incrementCounter(i.Nodes[0], name, 1)
	i.waitUntilHealthy()
	return name, i.rankNodes(name)
}

func (i *injector) incrementCounter(gateway *node, name string, expectedCount int) {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	producer, err := gateway.direct.NewProducer(ctx, client.ProducerConfig{Pipeline: name})
	require.NoError(i.t, err)
	require.NoError(i.t, producer.Publish(ctx, client.Message{Payload: []byte("tile")}, nil))
	require.NoError(i.t, producer.Close(ctx))
	i.requireCount(ctx, gateway, name, expectedCount)
}

func (i *injector) requireCount(ctx context.Context, gateway *node, name string, expectedCount int) {
	consumer, err := gateway.direct.NewConsumer(ctx, client.ConsumerConfig{Pipeline: name, Name: "test"})
	require.NoError(i.t, err)
	result, err := consumer.Receive(ctx)
	require.NoError(i.t, err)
	require.Equal(i.t, fmt.Sprintf("%d tile", expectedCount), string(result.Payload))
	consumer.Acknowledge(result)
	require.NoError(i.t, consumer.Close(ctx))
}
