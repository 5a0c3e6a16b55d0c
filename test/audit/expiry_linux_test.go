package audit

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// linkRate lets large messages fill the links, so that priorities decide what is sent.
const linkRate = "100mbit"

var defaultExpiryFaults = []fault{
	{"kill two holders", 5, func(i *injector) { i.restartNodes(i.chooseHolders(2), nil) }},
	{"disconnect an owner", 5, func(i *injector) { i.disconnectHost(i.chooseHolders(1)[0].Name) }},
	{"disconnect the clients", 5, func(i *injector) { i.disconnectHost(clientHost) }},
	{"kill the spooling node", 5, func(i *injector) { i.restartNodes([]*node{i.spoolingNode}, nil) }},
}

// TestPromisesHoldWithLargeMessagesPrioritiesAndExpiry loads three pipelines directly and through a spool, and keeps changing
// their priorities. With FURROW_AUDIT_SEEDS it injects all faults, but runs only FURROW_AUDIT_FIRST_SEED.
func TestPromisesHoldWithLargeMessagesPrioritiesAndExpiry(t *testing.T) {
	runInNamespaces(t, func(furrowPath string) {
		(&devCluster{t: t}).runProgram("ip link set dev lo up")
		faults := slices.Clone(defaultExpiryFaults)
		if os.Getenv("FURROW_AUDIT_SEEDS") != "" {
			faults = slices.Concat(faults, furtherFaults[:3],
				slices.DeleteFunc(slices.Clone(defaultFaults), func(f fault) bool { return f.minNodeCount > 5 }))
		}
		i := &injector{devCluster: startDevCluster(t, furrowPath, 5), random: rand.New(rand.NewPCG(uint64(getSetting(t, "FURROW_AUDIT_FIRST_SEED")), 0))}
		i.recreateOnSwitch()
		for _, host := range i.listHosts() {
			i.runProgram("tc -netns %s qdisc add dev eth0 root tbf rate %s burst 32k latency 50ms", host, linkRate)
			i.runProgram("tc -netns %s qdisc add dev %s root tbf rate %s burst 32k latency 50ms", switchHost, host, linkRate)
		}
		i.spoolingNode = i.Nodes[i.random.IntN(len(i.Nodes))]
		recorders := []*expiryRecorder{
			newExpiryRecorder("commands", furrowv1.Priority_PRIORITY_REALTIME, "count", expiryTTL, 400),
			newExpiryRecorder("frames", furrowv1.Priority_PRIORITY_NORMAL, "identity", expiryTTL, 400),
			newExpiryRecorder("images", furrowv1.Priority_PRIORITY_BULK, "count", 0, 150),
		}
		i.recordExpiry(recorders, func() {
			faults = slices.Repeat(faults, getSetting(t, "FURROW_AUDIT_ROUNDS"))
			for _, index := range i.random.Perm(len(faults)) {
				i.pipeline = recorders[i.random.IntN(len(recorders))].spec.GetName()
				t.Logf("%s %s of %s", formatTime(time.Now()), faults[index].name, i.pipeline)
				faults[index].inject(i)
				i.waitUntilHealthy()
			}
		})
		expiredCounts, largeResultCount := map[string]int{}, 0
		for _, recorder := range recorders {
			history := &recorder.history
			t.Logf("%s: published %d, results %d and %d, expired %v", recorder.spec.GetName(), len(slices.Concat(history.publications[:]...)),
				len(history.results[finalStageAll]), len(history.results[finalStageFresh]), history.expiredCounts)
			for promise, descriptions := range history.check() {
				t.Errorf("VIOLATED %s (%d times): %q", promise, len(descriptions), descriptions[:min(len(descriptions), maxPrintedViolations)])
			}
			for task, count := range history.expiredCounts {
				expiredCounts[task.Stage] += count
			}
			for _, result := range history.results[finalStageAll] {
				if history.publications[result.producer][result.index].size > maxPaddingBytes {
					largeResultCount++
				}
			}
			assert.NotEmpty(t, history.results[finalStageFresh])
		}
		t.Logf("%d large messages were delivered", largeResultCount)
		assert.Positive(t, largeResultCount, "number of large results")
		assert.Positive(t, expiredCounts[sourceStage], "number of messages that expired at a source")
		assert.Positive(t, expiredCounts[finalStageFresh], "number of messages that expired downstream")
	})
}

// pausePipelines makes messages expire at each stage with a ttl. A fault may not, because time in the network adds no age.
func (i *injector) pausePipelines(recorders []*expiryRecorder) {
	for _, recorder := range recorders {
		require.NoError(i.t, i.admin.PausePipeline(i.t.Context(), recorder.spec.GetName()))
	}
	time.Sleep(expiryTTL + time.Second)
	for _, recorder := range recorders {
		require.NoError(i.t, i.admin.ResumePipeline(i.t.Context(), recorder.spec.GetName()))
	}
}

// disconnectHost lasts longer than the ttl.
func (i *injector) disconnectHost(host string) {
	i.runIP(switchHost, "link set dev %s nomaster", host)
	time.Sleep(expiryTTL + time.Second)
	i.runIP(switchHost, "link set dev %s master bridge0", host)
}

// recordExpiry loads the pipelines of recorders until whileLoaded returns, and then waits until they have drained.
func (i *injector) recordExpiry(recorders []*expiryRecorder, whileLoaded func()) {
	running, stopRun := context.WithCancel(i.t.Context())
	loading, stopLoad := context.WithCancel(running)
	var writers, readers sync.WaitGroup
	defer func() { stopLoad(); stopRun(); writers.Wait(); readers.Wait() }()
	for _, recorder := range recorders {
		_, err := i.admin.SubmitPipeline(running, recorder.spec, "")
		require.NoError(i.t, err)
	}
	i.waitUntilHealthy()
	for _, recorder := range recorders {
		connection := i.newClient(i.config)
		consumer, err := connection.NewConsumer(running, client.ConsumerConfig{Pipeline: recorder.spec.GetName(), Name: "audit"})
		require.NoError(i.t, err)
		readers.Go(func() { assert.NoError(i.t, recorder.runConsumer(running, consumer)) })
		for index := range producerCount {
			random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
			writers.Go(func() {
				if index == spoolingProducer {
					assert.NoError(i.t, recorder.runSpoolProducer(running, loading, connection, i.spoolingNode.APIAddress, random))
				} else {
					assert.NoError(i.t, recorder.runProducer(running, loading, connection, index, random))
				}
			})
		}
	}
	time.Sleep(time.Second)
	i.pausePipelines(recorders)
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	writers.Go(func() { i.changePriorities(loading, recorders, random) })
	whileLoaded()
	stopLoad()
	defer time.AfterFunc(waitTimeout, stopRun).Stop()
	writers.Wait()
	for _, recorder := range recorders {
		i.waitForSuccess(func(ctx context.Context) error {
			status, err := i.admin.GetPipelineStatus(ctx, recorder.spec.GetName())
			if err != nil {
				return err
			}
			return recorder.recordDrain(status)
		})
	}
	time.Sleep(time.Second) // A duplicate of the last results would arrive now.
}

// changePriorities gives random pipelines random priorities until loading ends.
func (i *injector) changePriorities(loading context.Context, recorders []*expiryRecorder, random *rand.Rand) {
	expectedCodes, updateCount := []errcode.Code{errcode.Conflict, errcode.NoQuorum, errcode.OutcomeUnknown, errcode.Unavailable}, 0
	for sleepUnlessCanceled(loading, time.Duration(random.Int64N(int64(maxFaultDuration)))) {
		spec := recorders[random.IntN(len(recorders))].spec
		ctx, cancel := context.WithTimeout(i.t.Context(), callTimeout)
		_, err := i.admin.UpdatePipeline(ctx, &furrowv1.PipelineSpec{
			Name: spec.GetName(), Stages: spec.GetStages(), Priority: furrowv1.Priority(random.IntN(len(furrowv1.Priority_name))),
		})
		cancel()
		if err == nil {
			updateCount++
		}
		assert.True(i.t, err == nil || slices.Contains(expectedCodes, errcode.Of(err)), "an update failed with an unexpected code: %v", err)
	}
	i.t.Logf("%d updates of a priority", updateCount)
	assert.Positive(i.t, updateCount, "number of updates")
}
