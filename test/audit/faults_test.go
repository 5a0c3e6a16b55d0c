package audit

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxFaultDuration = 1500 * time.Millisecond

// injector applies faults to the nodes that hold the tasks of pipeline. Each fault ends with all nodes running.
type injector struct {
	*devCluster
	random   *rand.Rand
	pipeline string
	// refused holds the submissions that were sent while there was no quorum.
	refused []Submission
	// spoolingNode, if not nil, keeps its disk, which has the only copy of its spool.
	spoolingNode *node
}

type fault struct {
	name string
	// minNodeCount is the smallest cluster that must survive the fault unattended.
	minNodeCount int
	inject       func(*injector)
}

// scenario is a cluster, its load and its faults.
type scenario struct {
	nodeCount, largeMessagePeriod int
	faults                        []fault
	// recreateCluster, if not nil, moves the cluster to the network that the faults need.
	recreateCluster func(*devCluster)
}

var defaultFaults = []fault{
	{"kill an owner", 3, func(i *injector) { i.restartNodes(i.chooseHolders(1), nil) }},
	{"kill two holders", 3, func(i *injector) { i.restartNodes(i.chooseHolders(2), nil) }},
	{"kill all nodes", 3, func(i *injector) { i.restartNodes(i.Nodes, nil) }},
	{"kill all nodes and wipe two holders", 5, (*injector).wipeDuringPowerLoss},
	{"pause an owner", 3, func(i *injector) { i.pauseNodes(i.chooseHolders(1), i.waitRandomTime) }},
	{"pause two holders", 3, func(i *injector) { i.pauseNodes(i.chooseHolders(2), i.waitRandomTime) }},
	{"wipe two holders", 5, func(i *injector) { i.restartNodes(i.chooseHolders(2), os.RemoveAll) }},
	{"flip bits on two holders", 5, func(i *injector) { i.restartNodes(i.chooseHolders(2), i.flipBits) }},
	{"roll back two holders while the third is paused", 3, (*injector).rollBackHolders},
	{"restart nodes before earlier failovers end", 3, (*injector).restartRepeatedly},
	{"kill the voter majority", 7, (*injector).killVoterMajority},
}

// TestPromisesHoldUnderFaults injects every fault once per round, in seeded order. FURROW_AUDIT_SEEDS,
// FURROW_AUDIT_FIRST_SEED and FURROW_AUDIT_ROUNDS select longer runs, and -artifacts keeps the logs and disks.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, buildFurrow(t), scenario{nodeCount: 7, faults: defaultFaults})
}

func runSeeds(t *testing.T, furrowPath string, selected scenario) {
	firstSeed := getSetting(t, "FURROW_AUDIT_FIRST_SEED")
	for offset := range getSetting(t, "FURROW_AUDIT_SEEDS") {
		t.Run(strconv.Itoa(firstSeed+offset), func(t *testing.T) { runTrial(t, furrowPath, selected, uint64(firstSeed+offset)) })
	}
}

func getSetting(t *testing.T, variable string) int {
	if os.Getenv(variable) == "" {
		return 1
	}
	value, err := strconv.Atoi(os.Getenv(variable))
	require.NoError(t, err, variable)
	return value
}

func runTrial(t *testing.T, furrowPath string, selected scenario, seed uint64) {
	faults := slices.DeleteFunc(slices.Clone(selected.faults), func(f fault) bool { return f.minNodeCount > selected.nodeCount })
	i := &injector{devCluster: startDevCluster(t, furrowPath, selected.nodeCount), random: rand.New(rand.NewPCG(seed, 0))}
	if selected.recreateCluster != nil {
		selected.recreateCluster(i.devCluster)
	}
	options := Options{
		Config: i.config, MessageRate: 200, LargeMessagePeriod: selected.largeMessagePeriod,
		SubmissionInterval: time.Second, DrainTimeout: waitTimeout, Seed: seed,
	}
	history, err := Record(t.Context(), options, func(pipeline string) {
		i.pipeline = pipeline
		i.waitUntilHealthy()
		for range getSetting(t, "FURROW_AUDIT_ROUNDS") {
			for _, index := range i.random.Perm(len(faults)) {
				t.Logf("%s %s", formatTime(time.Now()), faults[index].name)
				faults[index].inject(i)
				i.waitUntilHealthy()
			}
		}
	})
	require.NoError(t, err)
	history.Submissions = append(history.Submissions, i.refused...)
	violations := CheckHistory(history)
	WriteReport(t.Output(), history, violations)
	require.Zero(t, len(violations), "number of violated promises")
	require.True(t, slices.ContainsFunc(history.Samples, func(sample TaskSample) bool { return sample.Epoch > 1 }), "no task failed over")
	require.NotEmpty(t, history.Deliveries[0])
}

// rankNodes returns all nodes: the owner of a random task of pipeline, its followers, and then the others.
func (i *injector) rankNodes(pipeline string) []*node {
	status, err := i.admin.GetPipelineStatus(i.t.Context(), pipeline)
	require.NoError(i.t, err)
	task := status.GetTasks()[i.random.IntN(len(status.GetTasks()))]
	ranks := map[string]int{}
	for _, name := range append(task.GetReplicas(), task.GetNode()) {
		ranks[name]--
	}
	nodes := slices.Clone(i.Nodes)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	slices.SortStableFunc(nodes, func(a, b *node) int { return ranks[a.Name] - ranks[b.Name] })
	i.t.Logf("holders of %s/%d: %s, %s, %s", task.GetStage(), task.GetPartition(), nodes[0].Name, nodes[1].Name, nodes[2].Name)
	return nodes
}

func (i *injector) chooseHolders(count int) []*node { return i.rankNodes(i.pipeline)[:count] }

// waitRandomTime makes faults both shorter and longer than the failure timeout.
func (i *injector) waitRandomTime() {
	time.Sleep(time.Duration(i.random.Int64N(int64(maxFaultDuration))))
}

func (i *injector) restartNodes(nodes []*node, damageDirectory func(string) error) {
	i.killNodes(nodes)
	i.waitRandomTime()
	for _, member := range nodes {
		if damageDirectory != nil && member != i.spoolingNode {
			require.NoError(i.t, damageDirectory(member.DataDirectory))
		}
	}
	i.startNodes(nodes)
}

func (i *injector) pauseNodes(nodes []*node, whilePaused func()) {
	i.signalNodes(syscall.SIGSTOP, nodes)
	defer i.signalNodes(syscall.SIGCONT, nodes)
	whilePaused()
}

func (i *injector) wipeDuringPowerLoss() {
	nodes := i.rankNodes(i.pipeline)
	i.killNodes(nodes[2:])
	i.restartNodes(nodes[:2], os.RemoveAll)
	i.startNodes(nodes[2:])
}

func (i *injector) restartRepeatedly() {
	candidates := i.chooseHolders(min(5, len(i.Nodes)))
	for range 8 {
		i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		i.pauseNodes(candidates[1:2], func() {
			i.killNodes(candidates[:1])
			time.Sleep(time.Duration(i.random.Int64N(int64(maxFaultDuration / 2))))
			i.startNodes(candidates[:1])
		})
	}
}

// flipBits inverts one bit of every file.
func (i *injector) flipBits(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if len(content) == 0 {
			return err
		}
		content[i.random.IntN(len(content))] ^= 1 << i.random.IntN(8)
		return os.WriteFile(path, content, 0o600)
	})
}

// copyDirectories saves the data directories that restoreDirectory returns to.
func (i *injector) copyDirectories(nodes []*node) {
	for _, member := range nodes {
		if member == i.spoolingNode {
			continue
		}
		i.pauseNodes([]*node{member}, func() {
			require.NoError(i.t, os.CopyFS(member.DataDirectory+".stale", os.DirFS(member.DataDirectory)))
		})
	}
}

func restoreDirectory(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Rename(directory+".stale", directory)
}

// rollBackHolders lets two stale replicas answer before the only one that has the acknowledged entries.
func (i *injector) rollBackHolders() {
	holders := i.chooseHolders(3)
	i.copyDirectories(holders[:2])
	i.waitRandomTime()
	i.pauseNodes(holders[2:], func() {
		i.restartNodes(holders[:2], restoreDirectory)
		time.Sleep(maxFaultDuration)
	})
}

// killVoterMajority spares the three holders of one task, which must continue while submissions are refused.
func (i *injector) killVoterMajority() {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	name := "spared-" + strconv.Itoa(len(i.refused))
	submitPipeline := func(name string) error {
		_, err := i.newClient(i.config).SubmitPipeline(ctx,
			&furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{{Name: "count", Handler: "count"}}}, "")
		return err
	}
	require.NoError(i.t, submitPipeline(name))
	i.waitUntilHealthy()
	majority := i.rankNodes(name)[3:]
	i.killNodes(majority)
	defer i.startNodes(majority)

	err := submitPipeline(name + "-refused")
	require.Equal(i.t, errcode.NoQuorum, errcode.Of(err), "%v", err)
	i.refused = append(i.refused, Submission{Name: name + "-refused", Error: err.Error(), Code: errcode.NoQuorum})

	require.Equal(i.t, "1 tile", i.deliverPayload(ctx, i.newClient(i.config), name, "tile"))
}

// deliverPayload publishes payload to the named pipeline, and returns the payload of its first result.
func (i *injector) deliverPayload(ctx context.Context, connection *client.Client, name, payload string) string {
	producer, err := connection.NewProducer(ctx, client.ProducerConfig{Pipeline: name})
	require.NoError(i.t, err)
	require.NoError(i.t, producer.Publish(ctx, client.Message{Payload: []byte(payload)}, nil))
	require.NoError(i.t, producer.Close(ctx))
	consumer, err := connection.NewConsumer(ctx, client.ConsumerConfig{Pipeline: name, Name: "test"})
	require.NoError(i.t, err)
	result, err := consumer.Receive(ctx)
	require.NoError(i.t, err)
	require.NoError(i.t, consumer.Close(ctx))
	return string(result.Payload)
}
