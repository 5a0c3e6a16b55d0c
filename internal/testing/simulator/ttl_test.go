package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
)

// commandStages has a ttl on its last stage, which numbers the messages that it gets, and is replayed after a failover.
const commandStages = `- {name: source, handler: identity}
- {name: plan, inputs: [source], handler: identity}
- {name: actuate, inputs: [plan], handler: count, ttl: 8s}
`

func (s *survey) getTaskID(stageIndex int) ident.TaskID {
	return ident.NewTaskID(s.pipeline.ID, stageIndex, 0)
}

func (s *survey) setPaused(isPaused bool) {
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: isPaused})
}

func (s *survey) requirePayloads(expected ...string) {
	s.t.Helper()
	s.waitUntil("the results arrive", func() bool { return len(s.consumer.Results) >= len(expected) })
	require.Equal(s.t, expected, s.consumer.ListPayloads())
}

func (s *survey) restartOwner(stageIndex int) {
	s.t.Helper()
	owner := s.World.Host(s.getOwner(s.getTaskID(stageIndex)))
	owner.Crash()
	s.World.RunFor(2 * time.Second)
	owner.Start()
}

func TestTTLSkipsWhatHasWaitedInAnUpstreamLog(t *testing.T) {
	t.Parallel()
	unplaced := "- {name: source, handler: identity}\n- {name: plan, inputs: [source], handler: identity, constraints: {name: none}}\n" +
		"- {name: actuate, inputs: [plan], handler: count, ttl: 8s}\n"
	s := startSurvey(t, commandStages, 0)
	producer := s.NewProducer(s.getTaskID(0), "pilot")
	producer.Publish("key", []byte("first"))
	s.requirePayloads("1 first")

	s.updateStages(unplaced)
	producer.Publish("key", []byte("stale"))
	s.World.RunFor(7 * time.Second)
	s.restartOwner(0) // The successor continues the age, although the log has had no step since.
	s.World.RunFor(3 * time.Second)
	producer.Publish("key", []byte("fresh"))
	s.updateStages(commandStages)
	s.requirePayloads("1 first", "2 fresh")

	s.restartOwner(2) // The replay reads no clock, so it keeps both decisions.
	s.World.RunFor(10 * time.Second)
	producer.Publish("key", []byte("last"))
	s.requirePayloads("1 first", "2 fresh", "3 last")
	status := s.GetTaskStatus(s.getTaskID(2))
	require.Equal(t, []uint64{4, 1}, []uint64{status.InputCount, status.ExpiredCount})
}

func TestTTLCountsTheClientAndTheQueueOfASource(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, "- {name: actuate, handler: count, ttl: 8s}\n", 0)
	producer := s.NewProducer(s.getTaskID(0), "pilot")
	producer.PublishMessage(gateway.Message{Payload: []byte("held by its client"), AgeMilliseconds: 8100})
	producer.PublishMessage(gateway.Message{Payload: []byte("fresh"), AgeMilliseconds: 7000})
	s.requirePayloads("1 fresh")
	s.setPaused(true)
	producer.Publish("", []byte("stale"))
	s.World.RunFor(9 * time.Second)
	producer.Publish("", []byte("next"))
	s.setPaused(false)
	s.requirePayloads("1 fresh", "2 next")
}

func TestTTLIgnoresCalendarClocks(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, commandStages, 0)
	producer, expected := s.NewProducer(s.getTaskID(0), "pilot"), []string(nil)
	for index := range 60 {
		for _, host := range s.World.Hosts() {
			host.WallTimeOffset = s.World.DrawDuration(1000*time.Hour) - 500*time.Hour
		}
		producer.Publish("key", fmt.Append(nil, index))
		if expected = append(expected, fmt.Sprint(index+1, " ", index)); index%20 == 10 {
			s.restartOwner(index / 20)
		}
		s.World.RunFor(time.Second)
	}
	s.requirePayloads(expected...)
}

func TestTTLCountsTheTimeInASpool(t *testing.T) {
	t.Parallel()
	for name, stages := range map[string]string{
		"replicated": commandStages,
		"outputs":    framesStage + "- {name: actuate, inputs: [frames], handler: count, ttl: 8s}\n",
		"collector":  "- {name: frames, " + onDrone + ", handler: identity, ttl: 1s}\n- {name: actuate, inputs: [frames], handler: count, ttl: 8s}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSurvey(t, stages, 0)
			s.World.Isolate("n9")
			s.spooler.Spool("key", []byte("stale"))
			s.World.RunFor(7 * time.Second)
			s.drone.Crash()
			s.World.RunFor(time.Minute) // The time without power does not count.
			s.drone.Start()
			s.World.RunFor(3 * time.Second)
			s.spooler.Spool("key", []byte("fresh"))
			s.World.RunFor(1500 * time.Millisecond)
			s.World.Rejoin("n9")
			s.requirePayloads("1 fresh")
		})
	}
}

func TestTTLOfAPerNodeStageCountsItsBacklog(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage+"- {name: actuate, inputs: [frames], "+onDrone+", handler: count, ttl: 8s}\n", 0)
	s.setPaused(true)
	s.spooler.Spool("key", []byte("stale"))
	s.World.RunFor(9 * time.Second)
	s.spooler.Spool("key", []byte("fresh"))
	s.setPaused(false)
	s.requirePayloads("1 fresh")
	require.EqualValues(t, 1, s.getStatus("actuate").ExpiredCount)
	s.waitUntil("the skipped message is acknowledged too", func() bool { return s.spooler.Position.AcknowledgedCount == 2 })
}

func TestTTLNeverSkipsATimer(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, "- {name: delay, handler: delay, ttl: 1s}\n- {name: actuate, inputs: [delay], handler: count, ttl: 1s}\n", 0)
	s.spooler.Spool("key", []byte("alarm"))
	s.World.RunFor(time.Second)
	s.setPaused(true)
	s.World.RunFor(20 * time.Second)
	s.setPaused(false)
	s.requirePayloads("1 alarm")
}

func TestMetadataPassesSpoolsStagesAndRescales(t *testing.T) {
	t.Parallel()
	formatStages := func(parallelism int) string {
		return framesStage + fmt.Sprintf("- {name: plan, inputs: [frames], handler: identity, parallelism: %d}\n", parallelism) +
			"- {name: actuate, inputs: [plan], handler: count, ttl: 1h}\n"
	}
	s := startSurvey(t, formatStages(1), 0)
	s.spooler.StagesPayloads = true
	s.setPaused(true)
	var expected [][]byte
	for index, payloadBytes := range []int{0, 200, 400_000, 3 << 20} {
		expected = append(expected, metadata.Encode(time.Unix(int64(index), 0), map[string]string{"size": fmt.Sprint(payloadBytes)}))
		s.spooler.SpoolMessage(gateway.Message{Key: "key", Payload: make([]byte, payloadBytes), Metadata: expected[index]})
	}
	s.setPaused(false)
	s.updateStages(formatStages(3))
	s.waitUntil("the results arrive", func() bool { return len(s.consumer.Results) == len(expected) })
	for index, result := range s.consumer.Results {
		require.Equal(t, expected[index], result.Metadata)
	}
}
