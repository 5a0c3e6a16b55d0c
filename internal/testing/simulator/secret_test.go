package simulator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/secret"
	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// secretChain is one stage that emits the last byte of its secret, whose values are "password-1" and so on.
type secretChain struct{ *chain }

func newSecretReader(config task.Config) (task.Task, error) {
	value := config.Secrets.Get("KEY")
	return task.Func(func(ctx task.Context, message task.Message) error {
		if string(message.Payload) == "fail" {
			return fmt.Errorf("login with %q failed", value)
		}
		ctx.Emit("", []byte(value[len(value)-1:]))
		return nil
	}), nil
}

func startSecretCluster(t *testing.T, options simulator.Options) secretChain {
	t.Parallel()
	options.Seed, options.Handlers = 1, task.Registry{"reader": newSecretReader}
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	c := secretChain{&chain{Cluster: cluster, t: t, pipeline: &controlstate.Pipeline{}}}
	c.setVersion(1)
	return c
}

func (c secretChain) setVersion(version int) {
	require.NoError(c.t, c.SetSecret(c.DrawActiveNode(), "db", fmt.Sprint("password-", version)))
}

func (c secretChain) submitStage(keys string) {
	pipeline, err := c.Submit("name: p\nstages:\n- {name: s, handler: reader, secrets: {KEY: db}, " + keys + "}")
	require.NoError(c.t, err)
	c.pipeline, c.source = pipeline, ident.NewTaskID(pipeline.ID, 0, 0)
	c.producer, c.consumer = c.NewProducer(c.source, "producer"), c.NewConsumer(c.source, gateway.OutputResults, "consumer")
	c.World.RunFor(3 * time.Second)
}

func (c secretChain) requireVersion(expected int) {
	c.t.Helper()
	count := len(c.consumer.Results)
	c.producer.Publish("key", nil)
	c.waitUntil("the result arrives", func() bool { return len(c.consumer.Results) > count })
	require.Equal(c.t, fmt.Sprint(expected), c.consumer.ListPayloads()[count])
	require.NoError(c.t, c.CheckDisksLack("password-"))
}

func (c secretChain) listHolders() []string { return c.DrawActiveNode().Secrets.ListHolders("db") }

// listKeyStores names the running nodes whose disks have a key.
func (c secretChain) listKeyStores() []string {
	return slices.DeleteFunc(c.listNodes(), func(name string) bool {
		host := c.World.Host(name)
		return !host.IsRunning() || len(host.SyncedDisk().ListStreams(platform.SpaceSecret)) == 0
	})
}

func (c secretChain) dropSecretMessages() {
	c.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceSecret }
}

func TestSecretsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrialsWithDefault(t, 30, simulator.RunSecretTrial)
	if seedCount >= 30 {
		for _, name := range []string{"task restarts after the rotation of a secret", "hot standby promoted", "fault: lost disk", "fault: stale disk"} {
			require.Positive(t, totals[name], name)
		}
	}
	require.Equal(t, simulator.RunSecretTrial(1), simulator.RunSecretTrial(1))
}

func TestStandbyNeedsNoPeerForItsSecretAfterRotation(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 12})
	c.submitStage("standby: true")
	c.requireVersion(1)
	c.setVersion(2)
	c.World.RunFor(3 * time.Second)
	c.requireVersion(2)
	require.EqualValues(t, 1, c.GetPipeline(c.pipeline.ID).Revision)

	c.dropSecretMessages()
	c.crashNodes(c.getOwner(c.source))
	c.requireVersion(2)
}

func TestSecretSurvivesRestartOfAllNodesWithoutAnyTransfer(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 3})
	c.submitStage("")
	c.crashNodes(c.listNodes()...)
	c.dropSecretMessages()
	c.startNodes(c.listNodes()...)
	c.requireVersion(1)
}

func TestTaskKeepsPreviousValueUntilNewKeyArrives(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 9})
	c.submitStage("")
	owner := c.getOwner(c.source)
	for slices.Contains(c.listHolders(), owner) { // The owner must not be needed for the rotation.
		owner = excludeNames(c.listNodes(), c.listHolders()...)[0]
		require.NoError(t, c.Await(func(done func(error)) { c.Node("n1").Scheduler.Move(c.source, owner, time.Minute, done) }))
	}
	c.requireVersion(1)
	c.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceSecret || packet.To != owner }
	require.NoError(t, c.SetSecret(c.Node(c.listHolders()[0]), "db", "password-2"))
	c.World.RunFor(5 * time.Second)
	c.requireVersion(1)
	c.World.Intercept = nil
	c.World.RunFor(10 * time.Second)
	c.requireVersion(2)
}

func TestKeyOutlivesEveryFirstHolder(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 9})
	holders := c.listHolders()
	require.ElementsMatch(t, holders, c.listKeyStores())
	others := excludeNames(c.listNodes(), holders...)
	for _, name := range others { // The node that has received the value has the key in memory.
		c.crashNodes(name)
		c.startNodes(name)
		require.NoError(t, c.WaitUntilHealthy())
	}
	operator := c.Node(others[0])

	require.NoError(t, c.Execute(operator, controlstate.Drain{Member: c.Node(holders[0]).Env.Self}))
	require.True(t, c.Node(holders[0]).Secrets.HasNeededKey())
	c.World.RunFor(3 * time.Second)
	require.False(t, c.Node(holders[0]).Secrets.HasNeededKey())
	c.crashNodes(holders[0])
	require.NoError(t, c.Execute(operator, controlstate.Revoke{Name: holders[1]}))
	c.crashNodes(holders[1])
	c.World.RunFor(10 * time.Second)
	c.crashNodes(holders[2])
	c.World.RunFor(10 * time.Second)
	require.Subset(t, c.listKeyStores(), c.listHolders())
	c.submitStage("")
	c.requireVersion(1)
}

func TestKeyIsSealedAgainAfterEachNodeGetsNewCredentials(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 3})
	events := c.countEvents()
	for _, name := range c.listNodes() {
		c.crashNodes(name)
		c.ReplaceCredentials(name)
		c.startNodes(name)
		require.NoError(t, c.WaitUntilHealthy())
		c.World.RunFor(time.Second)
	}
	require.Equal(t, 3, events["the key of a secret is damaged, or sealed with other credentials"])
	c.submitStage("")
	c.requireVersion(1)
}

func TestTaskWithoutKeyWaitsAndSaysWhy(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 3})
	c.crashNodes(c.listNodes()...)
	for _, name := range c.listNodes() {
		c.ReplaceCredentials(name)
	}
	c.startNodes(c.listNodes()...)
	require.NoError(t, c.WaitUntilHealthy())
	c.submitStage("")
	require.Contains(t, c.GetTaskStatus(c.source).Reason, `waits for the key of secret "db", which no reachable node has sent`)
	c.setVersion(2)
	c.requireVersion(2)
}

func TestSecretSurvivesForcedRecovery(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 5})
	survivor := c.Node(c.listHolders()[0])
	c.World.RunFor(time.Second)
	c.crashNodes(excludeNames(c.listNodes(), survivor.Env.Self.Name)...)
	c.World.RunFor(secret.RetentionPeriod + 2*time.Minute)
	require.NoError(t, c.Await(func(done func(error)) {
		survivor.Control.ForceRecovery(false, func(_ control.RecoveryReport, err error) { done(err) })
	}))
	c.AddNode()
	c.World.RunFor(10 * time.Second)
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(c.SetSecret(survivor, "db", "password-2")), "two nodes")
	c.AddNode()
	c.World.RunFor(10 * time.Second)
	require.Len(t, c.listKeyStores(), 3)
	c.submitStage("")
	c.requireVersion(1)
}

func TestOnlyHoldersAndMatchingNodesGetTheKey(t *testing.T) {
	labels := slices.Repeat([]map[string]string{{"class": "base"}}, 3)
	c := startSecretCluster(t, simulator.Options{NodeCount: 9, Labels: labels})
	c.submitStage("constraints: {class: base}")
	c.World.RunFor(secret.RetentionPeriod + 2*time.Minute)
	require.Equal(t, []string{"n1", "n2", "n3"}, c.listKeyStores())

	var replies []string
	c.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service == platform.ServiceSecret && packet.To == "n9" {
			var reply secretpb.Envelope
			require.NoError(t, reply.UnmarshalVT(packet.Payload))
			replies = append(replies, reply.GetRefusal())
		}
		return true
	}
	record, _ := c.Node("n9").Control.State().Secret("db")
	request := &secretpb.Envelope{KeyId: record.GetKeyId(), Body: &secretpb.Envelope_Fetch{Fetch: &secretpb.Fetch{}}}
	c.Node("n9").Control.Network().Send("n1", platform.ServiceSecret, platform.ClassUrgent, request)
	c.World.RunFor(time.Second)
	require.Equal(t, []string{"it meets the constraints of no stage that uses the secret"}, replies)

	require.NoError(t, c.Execute(c.Node("n1"), controlstate.DeletePipeline{ID: c.pipeline.ID}))
	require.NoError(t, c.Execute(c.Node("n1"), controlstate.DeleteSecret{Name: "db"}))
	c.World.RunFor(secret.RetentionPeriod + 2*time.Minute)
	require.Empty(t, c.listKeyStores())
}

func TestErrorOfHandlerLacksTheValue(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 3})
	c.submitStage("max_attempts: 1")
	c.producer.Publish("key", []byte("fail"))
	c.waitUntil("the task has failed", func() bool { return strings.Contains(c.GetTaskStatus(c.source).Reason, `login with "[secret]" failed`) })
	c.World.RunFor(time.Second)
	require.NoError(t, c.CheckDisksLack("password-"))
	require.Error(t, c.CheckDisksLack("[secret]"))
}

func TestPerNodeTaskKeepsItsSecretWithoutAnyPeer(t *testing.T) {
	c := startSecretCluster(t, simulator.Options{NodeCount: 9})
	drone := excludeNames(c.listNodes(), c.listHolders()...)[0]
	formatFile := func(secretName string) string {
		return fmt.Sprintf("name: p\nstages:\n- {name: s, handler: reader, placement: per_node, constraints: {name: %s}, secrets: {KEY: %s}}", drone, secretName)
	}
	pipeline, err := c.Submit(formatFile("db"))
	require.NoError(t, err)
	c.pipeline = pipeline
	c.World.RunFor(3 * time.Second)
	producer, consumer := c.NewSpoolProducer(drone, pipeline), c.NewLocalConsumer(drone, pipeline, "s")
	requireVersionAfterReboot := func(expected string) {
		t.Helper()
		c.World.Isolate(drone)
		c.crashNodes(drone)
		c.startNodes(drone)
		c.World.RunFor(time.Second)
		count := len(consumer.Results)
		producer.Spool("key", nil)
		c.waitUntil("the result arrives", func() bool { return len(consumer.Results) > count })
		require.Equal(t, expected, string(consumer.Results[count].Payload))
		c.World.Heal()
		c.World.RunFor(10 * time.Second)
	}
	requireVersionAfterReboot("1")
	c.setVersion(2)
	c.World.RunFor(time.Second)
	requireVersionAfterReboot("2")

	// The drone learns of an update, and of the deletion of its secret, but does not receive the key of the next.
	c.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceSecret || packet.To != drone }
	operator := c.Node(excludeNames(c.listNodes(), drone)[0])
	otherName := "other"
	for slices.Contains(operator.Secrets.ListHolders(otherName), drone) {
		otherName += "x"
	}
	require.NoError(t, c.SetSecret(operator, otherName, "password-3"))
	file, err := spec.Parse([]byte(formatFile(otherName)))
	require.NoError(t, err)
	require.NoError(t, c.Execute(operator, controlstate.UpdatePipeline{ID: pipeline.ID, Revision: 1, Spec: file.Pipeline}))
	require.NoError(t, c.Execute(operator, controlstate.DeleteSecret{Name: "db"}))
	c.World.RunFor(5 * time.Second)
	requireVersionAfterReboot("2")
	c.World.Intercept = nil
	c.World.RunFor(time.Minute)
	requireVersionAfterReboot("3")
	require.NoError(t, c.CheckDisksLack("password-"))
}
