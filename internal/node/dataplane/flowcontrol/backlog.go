package flowcontrol

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
)

const (
	// A log has a backlog when it has found its window full for minBacklogTime, with no gap longer than maxBacklogGap.
	// The catch-up after one failover is shorter.
	minBacklogTime = 3 * time.Second
	maxBacklogGap  = 2 * time.Second
	// maxWeightedLoad, in KiB/s, gives equal shares to logs that could each fill a link. Otherwise a larger share would
	// become a higher usual rate, and that a still larger share.
	maxWeightedLoad = 256
	// A backlog counts as at least minBacklogSeconds of the log's baseline rate and minBacklogKiB, because a source does not know
	// how much its producers hold. maxBacklogKiB keeps the sum of all weights from overflowing.
	minBacklogSeconds            = 2
	minBacklogKiB, maxBacklogKiB = 64, 1 << 24
)

// BacklogDetector records the current period in which a log's send window keeps filling.
type BacklogDetector struct {
	firstFullTime, lastFullTime time.Duration
}

// RecordFullWindow records that the log had to wait for its window.
func (d *BacklogDetector) RecordFullWindow(now time.Duration) {
	if now-d.lastFullTime > maxBacklogGap {
		d.firstFullTime = now
	}
	d.lastFullTime = now
}

// HasBacklog reports whether the window, and not the input, sets the rate of the log.
func (d *BacklogDetector) HasBacklog(now time.Duration) bool {
	return now-d.lastFullTime <= maxBacklogGap && d.lastFullTime-d.firstFullTime >= minBacklogTime
}

// BacklogShares holds the weights of the logs with a backlog on one direction of this node's link.
type BacklogShares struct {
	claims      map[ident.TaskID]backlogClaim
	totalWeight int64
	// nextExpiryTime is when the claims are next checked for their age.
	nextExpiryTime time.Duration
}

type backlogClaim struct {
	weight     int64
	updateTime time.Duration
}

// SetWeight records the weight of a log until it is set again, or until maxBacklogGap has passed.
func (s *BacklogShares) SetWeight(task ident.TaskID, weight int64, now time.Duration) {
	s.totalWeight += weight - s.claims[task].weight
	if weight == 0 {
		delete(s.claims, task)
	} else {
		s.claims[task] = backlogClaim{weight: weight, updateTime: now}
	}
}

// HasBacklog reports whether task has a weight that has not expired.
func (s *BacklogShares) HasBacklog(task ident.TaskID, now time.Duration) bool {
	claim, found := s.claims[task]
	return found && now-claim.updateTime <= maxBacklogGap
}

// GetTotalWeight returns the sum of the weights that have not expired.
func (s *BacklogShares) GetTotalWeight(now time.Duration) int64 {
	if now >= s.nextExpiryTime {
		s.nextExpiryTime = now + windowInterval
		for task, claim := range s.claims {
			if now-claim.updateTime > maxBacklogGap {
				s.SetWeight(task, 0, now)
			}
		}
	}
	return s.totalWeight
}

// NewBacklogShares returns the shares of a link without backlogs.
func NewBacklogShares() BacklogShares { return BacklogShares{claims: map[ident.TaskID]backlogClaim{}} }

// ComputeBacklogWeight returns 0 for a log whose window does not limit it, and otherwise its backlog in KiB. baselineRate is in KiB/s.
//
// With shares in proportion to the backlogs, all inputs wait equally long, and all backlogs end together. A log whose share
// is too small for its inputs gets a larger one.
func (d *BacklogDetector) ComputeBacklogWeight(baselineRate, backlogBytes int64, now time.Duration) int64 {
	if !d.HasBacklog(now) {
		return 0
	}
	return min(max(backlogBytes>>10, minBacklogSeconds*min(baselineRate, maxWeightedLoad), minBacklogKiB), maxBacklogKiB)
}
