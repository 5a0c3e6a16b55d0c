package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const moverCount = 3

// TestFailoverNeedsNoDrainedNode drains the nodes that have neither a vote nor a replica, and kills them with the owner.
// With 21 nodes they are a majority of the task's witnesses. There is no load, whose replicas would prolong the drains.
func TestFailoverNeedsNoDrainedNode(t *testing.T) {
	t.Parallel()
	i := &injector{devCluster: startDevCluster(t, buildFurrow(t), 21), random: rand.New(rand.NewPCG(0, 0))}
	name, nodes := i.startCounter()
	status, err := nodes[1].direct.GetQuorumStatus(t.Context())
	require.NoError(t, err)
	drained := slices.DeleteFunc(slices.Clone(nodes[3:]), func(member *node) bool { return slices.Contains(status.GetVoters(), member.Name) })
	i.drainNodes(nodes[1], drained)
	i.killNodes(append(drained, nodes[0]))
	t.Logf("killed the owner and %d drained nodes", len(drained))
	i.waitForSuccess(func(context.Context) error {
		if task := i.listTasks(nodes[1], name)[0]; task.GetState() != "running" {
			return fmt.Errorf("task is not running: %v", task)
		}
		return nil
	})
	i.incrementCounter(nodes[1], name, 2)
}

func (i *injector) listTasks(gateway *node, pipeline string) []*furrowv1.TaskStatus {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	status, err := gateway.direct.GetPipelineStatus(ctx, pipeline)
	require.NoError(i.t, err)
	return status.GetTasks()
}

func (i *injector) moveTask(gateway *node, task *furrowv1.TaskStatus, target *node) error {
	ctx, cancel := context.WithTimeout(i.t.Context(), callTimeout)
	defer cancel()
	return gateway.direct.MoveTask(ctx, task.GetPipeline(), task.GetStage(), task.GetPartition(), target.Name)
}

// moveTaskAfterProbation repeats a move while target is degraded, as it can be after an earlier fault or a stall of the machine.
func (i *injector) moveTaskAfterProbation(gateway *node, task *furrowv1.TaskStatus, target *node) (err error) {
	i.waitForSuccess(func(context.Context) error {
		err = i.moveTask(gateway, task, target)
		if errcode.Of(err) == errcode.InvalidArgument && strings.HasSuffix(err.Error(), fmt.Sprintf("node %q is degraded", target.Name)) {
			return err
		}
		return nil
	})
	return err
}

// moveEveryTask alternates between targets with and without a replica. The rebalancer may end a move with CONFLICT.
func (i *injector) moveEveryTask() {
	gateway, movedCount := i.Nodes[i.random.IntN(len(i.Nodes))], 0
	for index := range countTasks() {
		before := i.listTasks(gateway, i.pipeline)[index]
		targets := slices.DeleteFunc(slices.Clone(i.Nodes), func(member *node) bool { return member.Name == before.GetNode() })
		i.random.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
		isPreferred := func(member *node) bool { return slices.Contains(before.GetReplicas(), member.Name) == (index%2 == 0) }
		target := targets[max(0, slices.IndexFunc(targets, isPreferred))]
		if err := i.moveTaskAfterProbation(gateway, before, target); errcode.Of(err) != errcode.Conflict {
			require.NoError(i.t, err)
			after := i.listTasks(gateway, i.pipeline)[index]
			require.Equal(i.t, target.Name, after.GetNode(), "owner after the move of %v", before)
			require.Greater(i.t, after.GetEpoch(), before.GetEpoch())
			movedCount++
		}
	}
	i.t.Logf("moved %d tasks", movedCount)
	require.Greater(i.t, movedCount, countTasks()/2, "number of moved tasks")
	i.waitForProgress(i.Nodes)
}

// moveTasksDuring requests concurrent moves of random tasks, without a pause, until inject returns.
func (i *injector) moveTasksDuring(inject func()) {
	tasks, outcomeCounts := i.listTasks(i.Nodes[0], i.pipeline), map[errcode.Code]int{}
	// A target that is Down gives INVALID_ARGUMENT.
	expectedCodes := []errcode.Code{errcode.Conflict, errcode.InvalidArgument, errcode.NoQuorum, errcode.OutcomeUnknown, errcode.Unavailable}
	moving, stopMoves := context.WithCancel(i.t.Context())
	var movers sync.WaitGroup
	var mutex sync.Mutex
	for range moverCount {
		random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
		movers.Go(func() {
			for moving.Err() == nil {
				err := i.moveTask(i.Nodes[random.IntN(len(i.Nodes))], tasks[random.IntN(len(tasks))], i.Nodes[random.IntN(len(i.Nodes))])
				assert.True(i.t, err == nil || slices.Contains(expectedCodes, errcode.Of(err)), "a move failed with an unexpected code: %v", err)
				mutex.Lock()
				outcomeCounts[cmp.Or(errcode.Of(err), "accepted")]++
				mutex.Unlock()
			}
		})
	}
	defer func() {
		stopMoves()
		movers.Wait()
		i.t.Logf("moves: %v", outcomeCounts)
		assert.Greater(i.t, outcomeCounts["accepted"], moverCount, "number of accepted moves")
	}()
	time.Sleep(maxFaultDuration)
	inject()
}

// drainNodes runs `furrow node drain` for all nodes concurrently.
func (i *injector) drainNodes(gateway *node, nodes []*node) {
	outcomes := make(chan error, len(nodes))
	for _, member := range nodes {
		go func() { outcomes <- i.runCommand("node", "drain", member.Name, "--address", gateway.APIAddress) }()
	}
	for range nodes {
		require.NoError(i.t, <-outcomes)
	}
}

// drainAndWipe drains an owner and further nodes, and destroys their disks as soon as the commands return.
// Drained nodes "can be switched off", so lossCount further nodes lose their disks at the same moment.
func (i *injector) drainAndWipe(drainCount, lossCount int) {
	nodes := i.rankNodes(i.pipeline)
	drained, gateway := nodes[:drainCount], nodes[len(nodes)-1]
	i.drainNodes(gateway, drained)
	status, err := gateway.direct.GetQuorumStatus(i.t.Context())
	require.NoError(i.t, err)
	tasks := i.listTasks(gateway, i.pipeline)
	for _, member := range drained {
		assert.Contains(i.t, status.GetDrainingNodes(), member.Name)
		assert.NotContains(i.t, status.GetVoters(), member.Name)
		for _, task := range tasks {
			assert.NotContains(i.t, append(task.GetReplicas(), task.GetNode()), member.Name, "holders after the drain: %v", task)
		}
	}
	err = i.moveTask(gateway, tasks[0], drained[0])
	assert.Equal(i.t, errcode.InvalidArgument, errcode.Of(err), "move to a drained node: %v", err)

	wiped := nodes[:drainCount+lossCount]
	i.killNodes(wiped)
	i.t.Logf("%s killed %d nodes", formatTime(time.Now()), len(wiped))
	i.waitForProgress(nodes[len(wiped):])
	for _, member := range wiped {
		require.NoError(i.t, os.RemoveAll(member.DataDirectory))
	}
	i.startNodes(wiped)
}

// killDuringDrain kills an owner as soon as its drain has committed. The restart ends the drain.
func (i *injector) killDuringDrain() {
	owners := i.chooseHolders(1)
	require.NoError(i.t, owners[0].direct.DrainNode(i.t.Context(), owners[0].Name))
	i.waitForNodeStatus(owners[0], "draining")
	i.restartNodes(owners, nil)
	i.waitForNodeStatus(owners[0], "up")
}

func (i *injector) waitForNodeStatus(member *node, expectedStatus string) {
	i.waitForSuccess(func(ctx context.Context) error {
		records, err := member.direct.ListMembers(ctx)
		isExpected := func(record *furrowv1.Node) bool {
			return record.GetName() == member.Name && record.GetStatus() == expectedStatus
		}
		if err == nil && !slices.ContainsFunc(records, isExpected) {
			return fmt.Errorf("node %s is not %s: %v", member.Name, expectedStatus, records)
		}
		return err
	})
}
