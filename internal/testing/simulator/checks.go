package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// checkThreeCopies looks for a message that was just acknowledged, or for an output that replaces it, in synced data.
// It skips messages that may have been trimmed, and those that were published before the latest loss or rollback
// of a disk. A damaged entry may have held the message, so it counts as a copy.
func (t *trial) checkThreeCopies(message gateway.Message) {
	published := t.findStep(message.Payload)
	if t.faults.diskLossCount > published.diskLossCount || t.accepted[published.task][published] != nil ||
		len(spec.ListReaders(t.pipeline.Spec, published.task.StageIndex())) == 0 {
		return
	}
	var markers [][]byte
	for _, candidate := range t.steps[published.index:] {
		if candidate == published || candidate.input == published {
			markers = append(markers, candidate.encodePayload(0))
		}
	}
	copyCount := 0
	for _, host := range t.cluster.World.Hosts() {
		if containsAnyMarker(host.SyncedDisk(), markers) || hasDamagedEntry(host.SyncedDisk()) {
			copyCount++
		}
	}
	if t.counts["checked acknowledgement"]++; copyCount < 3 {
		t.reportViolation("P1: message %v was acknowledged with %d synced copies", published, copyCount)
	}
}

func hasDamagedEntry(disk *sim.DiskImage) bool {
	for range disk.ListDamagedRecords(platform.SpaceEntries) {
		return true
	}
	return false
}

// containsAnyMarker also finds one that spans two fragments of a record.
func containsAnyMarker(disk *sim.DiskImage, markers [][]byte) bool {
	const maxMarkerBytes = 64
	for _, stream := range disk.ListStreams(platform.SpaceEntries) {
		var nextFragmentStart []byte
		for _, index := range slices.Backward(disk.ListIndexes(stream)) {
			value, _ := disk.Get(stream, index)
			if entry := new(steplogpb.Entry); len(value) > 0 && entry.UnmarshalVT(value) == nil && entry.GetFragment() != nil {
				data := entry.GetFragment().Data
				value, nextFragmentStart = slices.Concat(data, nextFragmentStart), data[:min(len(data), maxMarkerBytes)]
			}
			if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(value, marker) }) {
				return true
			}
		}
	}
	return false
}

// checkDelivered returns an error until every message is acknowledged and has produced all its results.
func (t *trial) checkDelivered() error {
	expectedCount, actualCount := 0, 0
	for id, messages := range t.published {
		if producer := t.producers[id]; producer.PendingCount() > 0 {
			return errors.Join(fmt.Errorf("%d messages to %v are unacknowledged", producer.PendingCount(), id), producer.LastError)
		}
		expectedCount += len(messages) * t.countPaths(id.StageIndex())
	}
	var lastErrors []error
	for _, consumer := range t.consumers {
		actualCount += len(consumer.Results)
		lastErrors = append(lastErrors, consumer.LastError)
	}
	if actualCount < expectedCount {
		return errors.Join(fmt.Errorf("%d of %d results have arrived", actualCount, expectedCount), errors.Join(lastErrors...))
	}
	return nil
}

// countPaths returns the number of results that one input of the stage yields.
func (t *trial) countPaths(stageIndex int) (count int) {
	for _, reader := range spec.ListReaders(t.pipeline.Spec, stageIndex) {
		count += t.countPaths(reader)
	}
	return max(1, count)
}

func (t *trial) checkResults() {
	for _, consumer := range t.consumers {
		if consumer.Violation != nil {
			t.reportViolation("%w", consumer.Violation)
		}
		var received []*step
		for _, result := range consumer.Results {
			received = append(received, t.acceptOutput(result.Payload))
		}
		if expected := t.listAccepted(consumer.task); !slices.Equal(expected, received) {
			t.reportViolation("P2: results of task %v\nexpected %v\nreceived %v", consumer.task, expected, received)
		}
	}
}

// hasExplicitError reports whether the cluster tells its operator why it does not deliver.
func (t *trial) hasExplicitError() bool {
	if !slices.ContainsFunc(t.cluster.ListActiveNodes(), func(active *node.Node) bool { return active.Control.IsConnected() }) {
		t.counts["explicit error: no quorum"]++
		return true
	}
	for _, active := range t.cluster.ListActiveNodes() {
		for _, status := range active.Runner.ListStatuses() {
			if status.Task.Pipeline() == t.pipeline.ID && (status.State == taskstatus.DataUnavailable || status.State == taskstatus.Blocked) {
				t.counts["explicit error: "+string(status.State)]++
				return true
			}
		}
	}
	return false
}
