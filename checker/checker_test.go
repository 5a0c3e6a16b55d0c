package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorrectHistoriesHaveNoViolation(t *testing.T) {
	for name, write := range map[string]func(h *testHistory){
		"sampled message on three nodes at its acknowledgement": func(h *testHistory) {
			published := h.publishUnacknowledged(true)
			output := h.source.process(published)
			for _, node := range []string{"a", "b", "c"} {
				h.record(node, &Synced{Digest: published.Digest})
			}
			h.record("", &Acknowledged{Message: published})
			h.deliver(h.sink.process(output))
		},
		"source loses two snapshots with their steps": func(h *testHistory) {
			h.allowFinalSnapshots()
			h.forward(h.publish())
			committed, first, second := h.source.takeSnapshot(), h.publishUnacknowledged(false), h.publishUnacknowledged(false)
			for _, published := range []Message{first, second} {
				h.source.process(published)
				h.source.takeSnapshot()
			}
			h.source = h.startInstance(sourceTask, "c", 2).restore(committed)
			for _, published := range []Message{first, second} {
				h.record("", &Acknowledged{Message: h.forward(published)})
			}
		},
		"replacement replays, and delivers an old log entry": func(h *testHistory) {
			h.forward(h.publish())
			snapshot, published := h.source.takeSnapshot(), h.publish()
			logged := h.source.process(published)
			h.source = h.startInstance(sourceTask, "c", 2).restore(snapshot)
			h.source.replay(published)
			h.deliver(h.sink.process(logged))
			h.forward(h.publish())
		},
		"replacement recomputes an uncommitted step": func(h *testHistory) {
			published := h.publish()
			h.source.process(published)
			h.source = h.startInstance(sourceTask, "c", 2)
			h.forward(published)
		},
		"fenced instance keeps running": func(h *testHistory) {
			fenced := h.source
			h.source = h.startInstance(sourceTask, "c", 2)
			first, second := h.forward(h.publish()), h.publish()
			fenced.process(second)
			fenced.process(first)
			h.forward(second)
		},
		"last snapshot had not committed": func(h *testHistory) {
			h.forward(h.publish())
			committed, published := h.source.takeSnapshot(), h.forward(h.publish())
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "c", 2).restore(committed)
			h.source.replay(published)
			h.forward(h.publish())
		},
		"replays repeat the snapshot of an incomplete checkpoint": func(h *testHistory) {
			first := h.forward(h.publish())
			h.source.takeSnapshot()
			second := h.forward(h.publish())
			for epoch := uint64(2); epoch <= 3; epoch++ {
				h.source = h.startInstance(sourceTask, "c", epoch)
				h.source.replay(first)
				h.source.takeSnapshot()
				h.source.replay(second)
				h.source.takeSnapshot() // The first is a checkpoint that does not complete either.
			}
			h.forward(h.publish())
		},
		"replay ends with the snapshot of an incomplete checkpoint": func(h *testHistory) {
			first := h.forward(h.publish())
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "c", 2)
			h.source.replay(first)
			h.source.takeSnapshot()
			second := h.forward(h.publish())
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "d", 3)
			h.source.replay(first)
			h.source.replay(second)
			h.forward(h.publish())
		},
		"standby replays without becoming active": func(h *testHistory) {
			h.startInstance(sourceTask, "c", 1).replay(h.forward(h.publish()))
			h.forward(h.publish())
		},
		"last step has no output": func(h *testHistory) { h.sink.discard(h.source.process(h.publish())) },
		"explicit errors without a quorum": func(h *testHistory) {
			h.record("", &Unaffected{Pipelines: []int{0}})
			h.now += 2 * testMaxStall
			h.forward(h.publish())
			h.record("a", &Submitted{Pipeline: "refused", Outcome: OutcomeRefused, LackedQuorum: true})
			h.record("a", &Submitted{Pipeline: "unknown", Outcome: OutcomeUnknown, LackedQuorum: true})
			h.record("", &Listed{Pipelines: []string{"unknown"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			write(h)
			h.record("", &ProducerStopped{Producer: producerID})
			require.True(t, h.IsComplete())
			require.Empty(t, h.Finish())
		})
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for _, test := range []struct {
		name    string
		promise Promise
		detail  string
		write   func(h *testHistory)
	}{
		{"acknowledgement on two nodes", Durability, "only nodes [a b]", func(h *testHistory) {
			published := h.publishUnacknowledged(true)
			for _, node := range []string{"a", "b", "b"} {
				h.record(node, &Synced{Digest: published.Digest})
			}
			h.record("", &Acknowledged{Message: published})
			h.record("c", &Synced{Digest: published.Digest})
			h.forward(published)
		}},
		{"output is durable before the snapshot that replaces a message", Durability, "message 1 of test/source/producer", func(h *testHistory) {
			h.allowFinalSnapshots()
			h.source.hasSampledOutputs = true
			published := h.publishUnacknowledged(true)
			output := h.source.process(published)
			h.source.takeSnapshot()
			for _, node := range []string{"a", "b", "c"} {
				h.record(node, &Synced{Digest: output.Digest})
			}
			h.record("", &Acknowledged{Message: published})
			h.deliver(h.sink.process(output))
		}},
		{"acknowledged message is lost", Durability, "never reached test/source/0", func(h *testHistory) { h.publish() }},
		{"output is lost", Durability, "never reached test/sink/0", func(h *testHistory) { h.source.process(h.publish()) }},
		{"result is lost", Durability, "never reached the consumer", func(h *testHistory) {
			h.sink.process(h.source.process(h.publish()))
		}},
		{"accepted steps are lost", Durability, "ran step 1 anew", func(h *testHistory) {
			h.startInstance(sourceTask, "c", 2).process(h.forward(h.publish()))
		}},
		{"damaged snapshot", Durability, "did not write", func(h *testHistory) {
			h.record("c", &Restored{Task: sinkTask, Instance: h.drawUnique(), IsDamaged: true})
		}},
		{"gap", Delivery, "expected message 1", func(h *testHistory) {
			h.publish()
			h.forward(h.publish())
		}},
		{"reordering", Delivery, "expected message 1", func(h *testHistory) {
			first, second := h.source.process(h.publish()), h.source.process(h.publish())
			h.deliver(h.sink.process(second))
			h.deliver(h.sink.process(first))
		}},
		{"duplicate publish", Delivery, "duplicate", func(h *testHistory) { h.forward(h.forward(h.publish())) }},
		{"duplicate without an output", Delivery, "duplicate", func(h *testHistory) { h.source.discard(h.forward(h.publish())) }},
		{"duplicate result", Delivery, "duplicate", func(h *testHistory) {
			result := h.sink.process(h.source.process(h.publish()))
			h.deliver(result)
			h.deliver(result)
		}},
		{"wrong partition", Delivery, "another reader", func(h *testHistory) {
			h.sink = h.startInstance(otherSinkTask, "c", 1)
			h.forward(h.publish())
		}},
		{"changed payload", Delivery, "changed key or payload", func(h *testHistory) { h.deliver(Message{IsDamaged: true}) }},
		{"running instance is restored", LocalRecovery, "was restored", func(h *testHistory) {
			h.forward(h.publish())
			h.source.restore(h.source.takeSnapshot())
		}},
		{"running instance replays", LocalRecovery, "replayed step", func(h *testHistory) { h.source.replay(h.forward(h.publish())) }},
		{"upstream task is restarted", LocalRecovery, "was restarted", func(h *testHistory) {
			published := h.forward(h.publish())
			h.record("b", &Faulted{})
			h.source = h.startInstance(sourceTask, "a", 1)
			h.source.replay(published)
			h.forward(h.publish())
		}},
		{"recovery from before an accepted final snapshot", LocalRecovery, "recovered from step 0", func(h *testHistory) {
			h.allowFinalSnapshots()
			first := h.forward(h.publish())
			h.source.takeSnapshot()
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "c", 2)
			h.source.replay(first)
			h.forward(h.publish())
		}},
		{"replay from before the checkpoint", LocalRecovery, "recovered from step 0", func(h *testHistory) {
			first := h.forward(h.publish())
			h.source.takeSnapshot()
			second := h.forward(h.publish())
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "c", 2)
			h.source.replay(first)
			h.source.replay(second)
			h.forward(h.publish())
		}},
		{"replay from before a checkpoint that preceded the first new step", LocalRecovery, "recovered from step 0", func(h *testHistory) {
			first := h.forward(h.publish())
			h.source = h.startInstance(sourceTask, "c", 2)
			h.source.replay(first)
			h.source.takeSnapshot()
			second := h.forward(h.publish())
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "d", 3)
			h.source.replay(first)
			h.source.replay(second)
			h.forward(h.publish())
		}},
		{"replay from before a checkpoint that a standby has repeated", LocalRecovery, "recovered from step 0", func(h *testHistory) {
			first, standby := h.forward(h.publish()), h.startInstance(sourceTask, "c", 1)
			h.source.takeSnapshot()
			standby.replay(first)
			standby.takeSnapshot()
			second := h.forward(h.publish())
			standby.replay(second)
			h.source.takeSnapshot()
			h.source = h.startInstance(sourceTask, "d", 2)
			h.source.replay(first)
			h.source.replay(second)
			h.forward(h.publish())
		}},
		{"output of an earlier instance", Fencing, "after a later one", func(h *testHistory) {
			fenced, published := h.source, h.publish()
			fenced.process(published)
			h.source = h.startInstance(sourceTask, "c", 2)
			h.forward(published)
			h.deliver(h.sink.process(fenced.process(h.publish())))
		}},
		{"readers see two versions", Fencing, "two versions", func(h *testHistory) {
			published := h.publish()
			first, second := h.source.process(published), h.startInstance(sourceTask, "c", 2).process(published)
			h.sink.process(first)
			h.startInstance(sinkTask, "d", 2).process(second)
		}},
		{"output of a discarded branch", Fencing, "not in that sender's accepted history", func(h *testHistory) {
			first, second := h.publish(), h.publish()
			discarded := h.source.process(second)
			h.sink.process(h.startInstance(sourceTask, "c", 2).process(first))
			h.sink.process(discarded)
		}},
		{"wrong state after recovery", Fencing, "hash chain", func(h *testHistory) {
			h.forward(h.publish())
			snapshot := h.source.takeSnapshot()
			snapshot.position.Chain++
			h.source = h.startInstance(sourceTask, "c", 2).restore(snapshot)
			h.forward(h.publish())
		}},
		{"acceptance without a quorum", QuorumLoss, "accepted submission", func(h *testHistory) {
			h.record("a", &Submitted{Outcome: OutcomeAccepted, LackedQuorum: true})
		}},
		{"timeout without a quorum", QuorumLoss, "no explicit error", func(h *testHistory) {
			h.record("a", &Submitted{Outcome: OutcomeNoAnswer, LackedQuorum: true})
		}},
		{"refused pipeline appears", QuorumLoss, "was refused", func(h *testHistory) {
			h.record("a", &Submitted{Pipeline: "probe", Outcome: OutcomeRefused})
			h.record("", &Listed{Pipelines: []string{"probe"}})
		}},
		{"unaffected pipeline stalls", QuorumLoss, "delivered nothing", func(h *testHistory) {
			h.record("", &Unaffected{Pipelines: []int{0}})
			published := h.publish()
			h.now += testMaxStall
			h.record("", &Unaffected{})
			h.forward(published)
		}},
		{"duplicate after a stale disk", StaleDisk, "1 violations followed", func(h *testHistory) {
			published := h.forward(h.publish())
			h.record("a", &Faulted{IsDiskAltered: true})
			h.forward(published)
		}},
		{"no acknowledgement", Liveness, "1 scheduled messages", func(h *testHistory) { h.forward(h.publishUnacknowledged(false)) }},
		{"blocked producer", Liveness, "7 scheduled messages", func(h *testHistory) {
			h.record("", &ProducerStopped{Producer: producerID, UnpublishedCount: 7})
		}},
		{"failed client", Liveness, "failed", func(h *testHistory) { h.record("", &ClientFailed{}) }},
		{"stopped task", Liveness, "not running", func(h *testHistory) { h.record("", &TaskStopped{}) }},
		{"stalled control plane", Liveness, "stalled", func(h *testHistory) { h.record("", &ControlStalled{Detail: "stalled"}) }},
		{"disk limit", Bounds, "disk_limit is 10", func(h *testHistory) { h.record("a", &DiskUsed{Bytes: 11, LimitBytes: 10}) }},
		{"crash", Bounds, "exited", func(h *testHistory) { h.record("a", &Exited{}) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newTestHistory()
			test.write(h)
			h.record("", &ProducerStopped{Producer: producerID})
			details := map[Promise]string{}
			for _, violation := range h.Finish() {
				details[violation.Promise] += violation.Detail + "\n"
			}
			require.Contains(t, details[test.promise], test.detail, "all violations: %v", details)
		})
	}
}

func TestIsCompleteOnlyAfterTheLastResult(t *testing.T) {
	h := newTestHistory()
	message := h.publish()
	h.record("", &ProducerStopped{Producer: producerID})
	for _, next := range []*testInstance{h.source, h.sink} {
		require.False(t, h.IsComplete())
		message = next.process(message)
	}
	require.False(t, h.IsComplete())
	h.deliver(message)
	require.True(t, h.IsComplete())
	require.Equal(t, Coverage{EdgeMessages: 3, EdgeBytes: 300}, h.Coverage())
}

func TestDeliveredMessagesAreForgotten(t *testing.T) {
	h := newTestHistory()
	for range 1000 {
		h.forward(h.publish())
	}
	require.Empty(t, h.flow.emissions)
	for _, state := range h.flow.senders {
		require.Empty(t, state.slots)
		require.Empty(t, state.history.tentative)
	}
}

func TestMemoryIsBoundedForATaskWithoutOutputs(t *testing.T) {
	h := newTestHistory()
	for range 3 * maxTentativeSteps {
		h.source.discard(h.publish())
	}
	require.LessOrEqual(t, len(h.flow.emissions), maxTentativeSteps)
	require.Empty(t, h.Violations())
}
