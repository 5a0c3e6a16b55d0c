package replog

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	testPipeline        = ident.PipelineID(7)
	testRoundTrip       = 40 * time.Millisecond
	testSyncDelay       = 10 * time.Millisecond
	testFollowerTimeout = 450 * time.Millisecond
)

// cluster runs the Service and the real placement on simulated hosts. The test plays the scheduler.
type cluster struct {
	*sim.World
	t         testing.TB
	authority *controltest.Authority
	nodes     map[string]*testNode
	histories []*history
	// damagedRuns holds the runs whose writes may have been lost. damagedHosts holds the hosts that were damaged since
	// all logs were last repaired.
	damagedRuns        map[ident.Member]bool
	damagedHosts       map[string]bool
	runs               []ident.Member
	suspects, verdicts map[string]bool
	// enablesClaims makes later assignments those of protocol version 2.
	enablesClaims bool
}

type testNode struct {
	env     platform.Env
	control *controltest.Service
	policy  *testPolicy
	service *Service
}

// countLogRecords returns the number of records on the node's disk, except disk marks.
func (n *testNode) countLogRecords() (recordCount int) {
	for space := range ^platform.Space(0) {
		if space == platform.SpaceDiskMark {
			continue
		}
		for _, stream := range n.env.Store.ListStreams(space) {
			recordCount += len(n.env.Store.ListIndexes(stream))
		}
	}
	return recordCount
}

// testPolicy is the real placement, unless a test sets witnesses.
type testPolicy struct {
	*placement.Policy
	witnesses []ident.Member
}

func (p *testPolicy) ChooseWitnesses(task ident.TaskID) []ident.Member {
	if p.witnesses != nil {
		return p.witnesses
	}
	return p.Policy.ChooseWitnesses(task)
}

func (p *testPolicy) MustReplaceWitnesses(task ident.TaskID, members []ident.Member) bool {
	return p.witnesses != nil || p.Policy.MustReplaceWitnesses(task, members)
}

// viewDetector reports the nodes of verdicts and those that its view does not show as running as Failed, and those of suspects as Suspected.
type viewDetector struct {
	control            *controltest.Service
	suspects, verdicts map[string]bool
}

func (d viewDetector) Health(name string) detector.Health {
	if node, found := d.control.State().Node(name); found && node.Status != controlstate.NodeDown {
		if d.verdicts[name] {
			return detector.Failed
		} else if d.suspects[name] {
			return detector.Suspected
		}
		return detector.Alive
	}
	return detector.Failed
}

func (d viewDetector) Watch(listener func(string, detector.Health)) {
	d.control.Watch(func(change controlstate.Change) {
		for _, name := range change.Nodes {
			listener(name, d.Health(name))
		}
	})
}

func (d viewDetector) IsVerdictImminent(name string) bool {
	return d.Health(name) == detector.Suspected
}

func (viewDetector) FollowerTimeout() time.Duration { return testFollowerTimeout }

// newCluster starts the nodes n0, n1, ... and creates taskCount unplaced tasks. FURROW_SIM_LOG=1 prints their logs.
func newCluster(t testing.TB, seed uint64, nodeCount, taskCount int) *cluster {
	c := &cluster{
		World:        sim.NewWorld(seed),
		t:            t,
		authority:    controltest.NewAuthority(),
		nodes:        map[string]*testNode{},
		damagedRuns:  map[ident.Member]bool{},
		damagedHosts: map[string]bool{},
		suspects:     map[string]bool{},
		verdicts:     map[string]bool{},

		enablesClaims: *startsWithClaims,
	}
	if os.Getenv("FURROW_SIM_LOG") != "" {
		c.LogTo(os.Stdout)
	}
	for range nodeCount {
		c.addNode()
	}
	stages := []*furrowv1.StageSpec{
		{Name: "stage", Handler: "identity", Parallelism: uint32(taskCount)}, {Name: "reader", Handler: "identity", Inputs: []string{"stage"}},
	}
	c.apply(controlstate.CreatePipeline{ID: testPipeline, Spec: &furrowv1.PipelineSpec{Name: "test", Stages: stages}})
	for partition := range taskCount {
		c.histories = append(c.histories, &history{cluster: c, task: ident.NewTaskID(testPipeline, 0, partition), firstIndex: 1})
	}
	c.RunFor(time.Second)
	return c
}

// startLog returns a cluster whose only log is owned by n0, has n1 as its standby and holds entryCount entries.
func startLog(t testing.TB, nodeCount, entryCount int) (*cluster, *testOwner) {
	c := newCluster(t, 1, nodeCount, 1)
	owner := c.histories[0].openOn("n0", "n1")
	owner.commitEntries(entryCount, 100)
	return c, owner
}

func (c *cluster) addNode() string {
	name, zone := fmt.Sprintf("n%d", len(c.Hosts())), fmt.Sprintf("z%d", len(c.Hosts())%4)
	c.AddHost(name, func(env platform.Env) {
		control := c.authority.Join(env, controlstate.Node{Zone: zone, Handlers: []string{"identity"}})
		health := viewDetector{control, c.suspects, c.verdicts}
		policy := &testPolicy{Policy: placement.New(env, control, health)}
		node := &testNode{env: env, control: control, policy: policy, service: New(env, control, health, policy, diskmark.New(env, control.State()))}
		control.Watch(func(change controlstate.Change) {
			for _, id := range change.Tasks {
				if task, found := control.State().Task(id); found && task.Owner == env.Self && id.StageIndex() == 0 {
					c.histories[id.Partition()].openOnce(node, task)
				}
			}
		})
		node.service.WatchTakeovers(func(expected *controlstate.Task, _ uint64) {
			c.histories[expected.ID.Partition()].openOnce(node, expected)
		})
		c.nodes[name], c.runs = node, append(c.runs, env.Self)
	}).Start()
	return name
}

func (c *cluster) apply(operation controlstate.Operation) {
	c.t.Helper()
	require.NoError(c.t, c.authority.Apply(operation)[0])
}

func (c *cluster) markDown(name string) {
	if node, found := c.authority.State().Node(name); found {
		c.authority.Apply(controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount})
	}
}

func (c *cluster) removeNode(name string) {
	c.markDown(name)
	if node, found := c.authority.State().Node(name); found {
		c.apply(controlstate.Remove{Member: node.Member, JoinCount: node.JoinCount})
	}
}

// rejoinNode admits a running node that was marked down or removed.
func (c *cluster) rejoinNode(name string) {
	if self := c.nodes[name].env.Self; !c.authority.State().IsLive(self) {
		c.apply(controlstate.Join{Node: controlstate.Node{Member: self, Address: name}})
	}
}

// preferWitnesses makes the named owner move its logs to the named witnesses. No names restore the real placement.
func (c *cluster) preferWitnesses(owner string, names ...string) {
	node := c.nodes[owner]
	node.policy.witnesses = nil
	for _, name := range names {
		node.policy.witnesses = append(node.policy.witnesses, c.nodes[name].env.Self)
	}
	node.service.reviewAlarm.FireWithin(0)
}

func (c *cluster) failNodes(names ...string) {
	for _, name := range names {
		c.Host(name).Crash()
		c.markDown(name)
	}
}

func (c *cluster) damageDisk(name string, damage func(*sim.Host)) {
	damage(c.Host(name))
	c.damagedHosts[name] = true
	for _, run := range c.runs {
		c.damagedRuns[run] = c.damagedRuns[run] || run.Name == name
	}
}

func (c *cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, condition) {
		for _, h := range c.histories {
			if owner := h.findOwner(); owner != nil {
				c.t.Logf("task %v, epoch %d: %+v", h.task, owner.log.epoch, owner.log.Status())
			}
		}
		c.t.Fatalf("at %v: timeout of %v before %s", c.Now(), timeout, description)
	}
}

// listOtherNodes returns the nodes that are not in names.
func (c *cluster) listOtherNodes(names ...string) (others []string) {
	for _, host := range c.Hosts() {
		if !slices.Contains(names, host.Name) {
			others = append(others, host.Name)
		}
	}
	return others
}

// countEntries returns the number of entries of all logs that the named node stores.
func (c *cluster) countEntries(name string) (entryCount int) {
	store := c.nodes[name].env.Store
	for _, stream := range store.ListStreams(platform.SpaceEntries) {
		entryCount += len(store.ListIndexes(stream))
	}
	return entryCount
}

// interceptMessages drops each batch with a message for which isDelivered returns false.
func (c *cluster) interceptMessages(isDelivered func(sim.Packet, *replogpb.Message) bool) {
	c.Intercept = func(packet sim.Packet) bool {
		if packet.Service != platform.ServiceLog {
			return true
		}
		var batch replogpb.Batch
		require.NoError(c.t, batch.UnmarshalVT(packet.Payload))
		return !slices.ContainsFunc(batch.Messages, func(message *replogpb.Message) bool { return !isDelivered(packet, message) })
	}
}

// deliverPacket hands an intercepted packet to its receiver.
func (c *cluster) deliverPacket(packet sim.Packet) {
	var batch replogpb.Batch
	if packet.Service == platform.ServiceLog && batch.UnmarshalVT(packet.Payload) == nil && c.Host(packet.To).IsRunning() {
		receiver := c.nodes[packet.To]
		receiver.env.Clock.AfterFunc(0, func() { receiver.service.handleBatch(packet.From, &batch) })
	}
}
