package simulator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// checkAcknowledged looks for the output of the last frame that a producer counts as acknowledged, in synced replicas.
func (t *perNodeTrial) checkAcknowledged(camera *drone) {
	producer := camera.producer
	count := producer.Position.AcknowledgedCount
	if count == camera.checkedCount || count == 0 || camera.host.HasDiskFault {
		return
	}
	camera.checkedCount = count
	last, _ := decodeFrame(producer.Spooled[producer.runStartIndex+int(count)-1].Payload)
	if t.counts["checked acknowledgement"]++; t.merged[last.frameID] || last.isFailing() || t.faults.diskLossCount > t.diskLossCounts[last.Index] {
		return
	}
	copyCount := 0
	for _, host := range t.cluster.World.Hosts() {
		if containsAnyMarker(host.SyncedDisk(), [][]byte{fmt.Appendf(nil, `{"Index":%d,"IsTimer":false`, last.Index)}) || hasDamagedEntry(host.SyncedDisk()) {
			copyCount++
		}
	}
	if copyCount < 3 {
		t.reportViolation("P1: frame %d was acknowledged with %d synced copies of its output", last.Index, copyCount)
	}
}

// checkDronesIdle returns an error until each drone runs the last revision, and has processed and uploaded all that is not held.
func (t *perNodeTrial) checkDronesIdle() error {
	for _, checked := range t.listActiveDrones() {
		current := t.cluster.Node(checked.host.Name)
		for _, status := range current.Spool.ListStatuses() {
			if !spool.NeedsOperator(status) && status.MessageCount > 0 && !t.isBlockedByHeldOutputs(checked) {
				return fmt.Errorf("spool %+v is not empty; its node has the tasks %v", status, current.NodeTasks.ListStatuses(0))
			}
		}
		statuses := current.NodeTasks.ListStatuses(t.pipeline.ID)
		for _, status := range statuses {
			isIdle := status.State == string(taskstatus.Running) && status.TimerCount == 0 && status.Revision == t.cluster.GetPipeline(t.pipeline.ID).Revision
			if !isIdle && !t.isBlockedByHeldOutputs(checked) {
				return fmt.Errorf("task %v is not idle", status)
			}
		}
		if len(statuses) != len(t.localStages) || !checked.producer.IsIdle() {
			return fmt.Errorf("node %s has the tasks %v, or its producer has no answer", checked.host.Name, statuses)
		}
	}
	return nil
}

// isBlockedByHeldOutputs reports whether a task of the drone waits for the space that only an operator can free.
func (t *perNodeTrial) isBlockedByHeldOutputs(checked *drone) (isBlocked bool) {
	current := t.cluster.Node(checked.host.Name)
	for _, status := range current.NodeTasks.ListStatuses(t.pipeline.ID) {
		isBlocked = isBlocked || status.State == string(taskstatus.Blocked)
	}
	return isBlocked && t.hasHeldOutputs(checked)
}

func (t *perNodeTrial) hasHeldOutputs(checked *drone) (isHeld bool) {
	for _, status := range t.cluster.Node(checked.host.Name).Spool.ListStatuses() {
		isHeld = isHeld || status.State == spool.StateHeld
	}
	return isHeld
}

// listResults returns the results of each key, in the order in which the last stage has processed them.
func (t *perNodeTrial) listResults() (map[string][]frame, error) {
	results := map[string][]frame{}
	for _, consumer := range t.consumers {
		if consumer.Violation != nil {
			return nil, consumer.Violation
		}
		for _, result := range consumer.Results {
			decoded, _ := decodeFrame(result.Payload)
			results[result.Key] = append(results[result.Key], decoded)
		}
	}
	last := len(t.localStages)
	for _, frames := range results {
		slices.SortFunc(frames, func(a, b frame) int { return a.Counts[last] - b.Counts[last] })
	}
	return results, nil
}

func (t *perNodeTrial) checkFrames() error {
	results, err := t.listResults()
	if err != nil {
		return err
	}
	delivered := map[frameID]frame{}
	for _, result := range t.deadLetters.Results {
		decoded, _ := decodeFrame(result.Payload)
		if _, isRepeated := delivered[decoded.frameID]; isRepeated || !decoded.isFailing() {
			return fmt.Errorf("P2: dead letter %+v is repeated or has not failed", decoded)
		}
		delivered[decoded.frameID] = decoded
	}
	for _, key := range slices.Sorted(maps.Keys(results)) {
		name, _, _ := strings.Cut(key, "/")
		if err := t.checkKey(results[key], delivered, !t.cluster.World.Host(name).HasDiskFault); err != nil {
			return fmt.Errorf("P2: key %s: %w", key, err)
		}
	}
	for _, checked := range t.listActiveDrones() {
		if err := t.checkDrone(checked, delivered); err != nil {
			return fmt.Errorf("node %s: %w", checked.host.Name, err)
		}
	}
	t.counts["results"], t.counts["dead letters"] = len(delivered), len(t.deadLetters.Results)
	return nil
}

// checkKey adds frames to delivered. Unless isIntact, the per-node stages may have lost state.
func (t *perNodeTrial) checkKey(frames []frame, delivered map[frameID]frame, isIntact bool) error {
	lastIndex := -1
	for position, next := range frames {
		if _, isRepeated := delivered[next.frameID]; isRepeated || !next.IsTimer && next.Index < lastIndex {
			return fmt.Errorf("%+v is repeated, or follows frame %d", next, lastIndex)
		} else if delivered[next.frameID] = next; !next.IsTimer {
			lastIndex = next.Index
		}
		for stageIndex, count := range next.Counts {
			if count != 0 && count != position+1 && (isIntact || stageIndex == len(t.localStages)) {
				return fmt.Errorf("result %d is %+v, so stage %d has lost or repeated a step", position+1, next, stageIndex)
			}
		}
	}
	return nil
}

func (t *perNodeTrial) checkDrone(checked *drone, delivered map[frameID]frame) error {
	var missing []frameID
	outputCount := 0
	for _, message := range checked.producer.Spooled {
		spooled, _ := decodeFrame(message.Payload)
		expected := []frameID{spooled.frameID}
		if !spooled.isFailing() && spooled.Index%timerDivisor == 0 {
			expected = append(expected, frameID{Index: spooled.Index, IsTimer: true})
		}
		// The producer's error suffices only if the disk was then lost, which can precede the report to the operator.
		reporter, isReported := checked.lossReporters[spooled.Index]
		for _, id := range expected {
			if _, found := delivered[id]; !found && (!isReported || reporter.HasSameDisk(t.cluster.Node(checked.host.Name).Env.Self)) {
				missing = append(missing, id)
			}
		}
		if !spooled.isFailing() {
			outputCount += len(expected)
		}
	}
	failures := slices.DeleteFunc(slices.Clone(checked.producer.Errors), func(err error) bool { return errcode.Of(err) == errcode.SpoolFull })
	t.counts["refused by a full spool"] += len(checked.producer.Errors) - len(failures)
	switch position := checked.producer.Position; {
	case len(missing) > 0 && (!checked.host.HasDiskFault || !checked.hasReport):
		return fmt.Errorf("P1: %d outputs, from %+v, are missing without a report", len(missing), missing[0])
	case checked.host.HasDiskFault:
		t.countFaults(checked)
		return checkLocalIDs(checked.consumer)
	case checked.hasReport || len(failures)+len(checked.consumer.Errors) > 0:
		return fmt.Errorf("an intact disk has reported %+v: %w", t.cluster.Node(checked.host.Name).Spool.ListStatuses(), errors.Join(append(failures, checked.consumer.Errors...)...))
	case position.AcknowledgedCount != position.SpooledCount:
		return fmt.Errorf("the producer's position is %+v after the upload", position)
	}
	return t.checkLocalResults(checked.consumer, delivered, outputCount)
}

func (t *perNodeTrial) countFaults(checked *drone) {
	if checked.hasReport {
		t.counts["drones with a report"]++
	}
	if t.hasHeldOutputs(checked) {
		t.counts["drones with held outputs"]++
	}
}

func checkLocalIDs(consumer *LocalConsumer) error {
	payloads := map[string]string{}
	for _, result := range consumer.Results {
		if other, found := payloads[result.ID]; found && other != string(result.Payload) {
			return fmt.Errorf("P2: two local results have the id %s", result.ID)
		}
		payloads[result.ID] = string(result.Payload)
	}
	return nil
}

// checkLocalResults requires that the consumer of an intact disk has read each output once, as the last stage has received it.
func (t *perNodeTrial) checkLocalResults(consumer *LocalConsumer, delivered map[frameID]frame, outputCount int) error {
	isRead := map[frameID]bool{}
	for _, result := range consumer.Results {
		local, _ := decodeFrame(result.Payload)
		if final, found := delivered[local.frameID]; !found || isRead[local.frameID] || !slices.Equal(local.Counts, final.Counts[:len(t.localStages)]) {
			return fmt.Errorf("P2: the local result %+v is repeated, or differs from %+v", local, final)
		}
		isRead[local.frameID] = true
	}
	if len(isRead) != outputCount {
		return fmt.Errorf("P2: the local consumer has %d of %d results", len(isRead), outputCount)
	}
	t.counts["local results"] += outputCount
	return nil
}
