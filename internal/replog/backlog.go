package replog

import "time"

const (
	// A log has a backlog when it has found its window full for minBacklogTime, with no gap longer than maxBacklogGap.
	// The catch-up after one failover is shorter.
	minBacklogTime = 3 * time.Second
	maxBacklogGap  = 2 * time.Second
	// minBacklogWindowBytes is the smallest share of the node's window.
	minBacklogWindowBytes = 4 << 10
)

// backlogDetector records the current period in which a log's send window keeps filling.
type backlogDetector struct {
	firstFullTime, lastFullTime time.Duration
}

func (d *backlogDetector) recordFullWindow(now time.Duration) {
	if now-d.lastFullTime > maxBacklogGap {
		d.firstFullTime = now
	}
	d.lastFullTime = now
}

func (d *backlogDetector) hasBacklog(now time.Duration) bool {
	return now-d.lastFullTime <= maxBacklogGap && d.lastFullTime-d.firstFullTime >= minBacklogTime
}

// backlogShares divides nodeWindowBytes among a node's logs with a backlog, in proportion to their usual rates. Backlogs
// are in that proportion too, so all logs catch up together, and the link stays busy until they have.
type backlogShares struct {
	totalLoad  int64
	expiryTime time.Duration
}

// computeWindow returns the share of a log with the given load, which has a backlog.
func (s *backlogShares) computeWindow(load int64, now time.Duration, listLogs func() []*Log) int64 {
	if now >= s.expiryTime {
		*s = backlogShares{expiryTime: now + windowInterval}
		for _, log := range listLogs() {
			if log.capacity.backlog.hasBacklog(now) {
				s.totalLoad += log.getBacklogWeight()
			}
		}
	}
	return min(max(nodeWindowBytes*load/max(s.totalLoad, load, 1), minBacklogWindowBytes), nodeWindowBytes)
}

// getBacklogWeight is positive also for a log that has been idle.
func (l *Log) getBacklogWeight() int64 { return max(l.getLoad(), loadNoise) }
