package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestLagOfANewBacklogIsItsDrainTime(t *testing.T) {
	t.Parallel()
	for _, earlierCount := range []int{0, 200} { // A light load before the burst must not set the rate.
		f := startFixture(t, 3, "handler: identity, config: {step_time: 25ms}")
		f.startConsumer("report")
		f.publish(earlierCount, 0, 100*time.Millisecond)
		f.publish(2000, 0, 0)
		for range 3 {
			detail := f.getOverview(3 * time.Second).GetDetail()
			backlogCount := detail.GetStages()[1].GetActivity().GetBacklogCount()
			require.Greater(t, backlogCount, uint64(1500))
			require.InEpsilon(t, 25*backlogCount, detail.GetHealth().GetLagMs(), 0.1)
			require.Equal(t, "late", detail.GetHealth().GetState())
		}
	}
}

func TestShortBurstAfterALightLoadIsNeverLate(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, "handler: identity, config: {step_time: 1ms}")
	f.startConsumer("report")
	f.publish(400, 0, 100*time.Millisecond)
	f.publish(5000, 0, 0)
	for range 40 {
		f.World.RunFor(200 * time.Millisecond)
		for _, status := range f.Node(f.GetTask(f.detect).Owner.Name).Health.ListStatuses() {
			require.Less(t, status.Health.GetLagMs(), uint64(10_000), status.Health.GetCause())
		}
	}
}

func TestLatencyOfASlowStageIsInItsQueueAndHandler(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5, "handler: identity, config: {step_time: 30ms}")
	f.startConsumer("report")
	f.publish(200, 0, 100*time.Millisecond)
	light := f.getOverview(0).GetDetail().GetStages()[1].GetLatency()
	require.InDelta(t, 10, light.GetStepRate(), 0.5)
	require.InDelta(t, 0.3, light.GetBusyFraction(), 0.02)
	require.InDelta(t, 35, light.GetHandler().GetP50Ms(), 1, "the middle of the bucket from 20 to 50 ms")
	require.Less(t, light.GetQueue().GetP50Ms(), float32(1))
	require.Greater(t, light.GetCommit().GetP50Ms(), float32(30), "a round trip takes 40 ms")

	f.publish(2000, 0, 0)
	stages := f.getOverview(40 * time.Second).GetDetail().GetStages()
	require.InDelta(t, 1, stages[1].GetLatency().GetBusyFraction(), 0.02)
	require.InDelta(t, 35_000, stages[1].GetLatency().GetQueue().GetP50Ms(), 1000)
	require.Nil(t, stages[0].GetLatency().GetQueue(), "the first stage has been idle since the burst")
}

func TestSpoolsAndPerNodeBacklogsCountInLagAndGraph(t *testing.T) {
	t.Parallel()
	for placement, remedy := range map[string]string{"": "^wait for the upload", "placement: per_node, constraints: {name: n6},": "^publish less on that node"} {
		f := startFixture(t, 5, "handler: identity")
		f.startConsumer("report")
		stepTime := map[bool]string{true: "0s", false: "100ms"}[placement == ""]
		pipeline, err := f.Submit("{name: frames, stages: [{name: camera, handler: identity, " + placement + " config: {step_time: " + stepTime + "}}]}")
		require.NoError(t, err)
		f.World.RunFor(3 * time.Second)
		id := ident.NewTaskID(pipeline.ID, 0, 0)
		f.NewConsumer(id, gateway.OutputResults, "report")
		drone := f.AddNode().Name
		f.World.RunFor(3 * time.Second)
		const messageCount, messageBytes = 1200, 10_000
		f.World.Host(drone).Link.BytesPerSecond = 12 * messageBytes
		producer := f.NewSpoolProducer(drone, pipeline)
		for range messageCount {
			producer.Spool("key", make([]byte, messageBytes))
		}

		overview := f.getOverview(20 * time.Second)
		detail := overview.GetDetail()
		require.Equal(t, []string{"frames", "late"}, []string{detail.GetName(), detail.GetHealth().GetState()})
		require.Regexp(t, `^camera on node `+drone+`: \d+ messages wait in its spool, which takes \d+ (s|min) at the present rate$`, detail.GetHealth().GetCause())
		require.Regexp(t, remedy, detail.GetHealth().GetRemedy())
		stage := detail.GetStages()[0]
		require.Greater(t, stage.GetActivity().GetSpooledCount(), uint64(900))
		require.GreaterOrEqual(t, overview.GetActivity().GetBacklogCount(), stage.GetActivity().GetSpooledCount())
		require.Equal(t, []any{"late", uint32(1)}, []any{stage.GetHealth().GetState(), stage.GetLatency().GetSpoolNodeCount()})

		startTime := f.World.Now()
		for len(f.Node(drone).Spool.ListBacklogs()) > 0 {
			f.World.RunFor(time.Second)
		}
		require.InEpsilon(t, (f.World.Now() - startTime).Milliseconds(), detail.GetHealth().GetLagMs(), 0.25, placement)
		require.Equal(t, map[string]uint32{"healthy": 2}, f.getOverview(2*time.Second).GetHealthCounts())
	}
}

func TestMissingQuorumIsNamedInTheRemedy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, "handler: identity")
	f.World.Host("n2").Crash()
	f.World.Host("n3").Crash()
	overview := f.getOverview(20 * time.Second)
	for _, health := range []*furrowv1.Health{overview.GetDetail().GetHealth(), overview.GetPipelines()[0].GetHealth()} {
		require.Regexp(t, "^the quorum is missing.*`furrow cluster status`", health.GetRemedy())
	}
}
