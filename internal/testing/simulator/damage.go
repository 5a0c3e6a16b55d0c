package simulator

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// maxScrubDelay lets damage stay undetected throughout other faults.
const maxScrubDelay = 15 * time.Second

// damageRecords counts as a lost or stale disk, although the node keeps its disk id.
func (f *faultInjector) damageRecords(host *sim.Host) func() {
	remainingCount := &f.budget.staleDiskCount
	if *remainingCount == 0 {
		remainingCount = &f.budget.lostDiskCount
	}
	if *remainingCount == 0 || host.DamageRandomRecords(maxScrubDelay) == 0 {
		return nil
	}
	*remainingCount--
	return func() {}
}

// checkDamageRepaired requires that no replica of a task lacks an entry that another of its replicas can read.
func (c *Cluster) checkDamageRepaired(task ident.TaskID, replicas []string) error {
	for _, name := range replicas {
		for stream, index := range c.World.Host(name).SyncedDisk().ListDamagedRecords(platform.SpaceEntries) {
			isIntactOn := func(other string) bool {
				_, found := c.World.Host(other).SyncedDisk().Get(stream, index)
				return found
			}
			if storedTask, epoch := replica.DecodeEntryStream(stream); storedTask == task && slices.ContainsFunc(replicas, isIntactOn) {
				return fmt.Errorf("P1: entry %d of epoch %d of task %v stays damaged on %s", index, epoch, task, name)
			}
		}
	}
	return nil
}
