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

// ComputeBacklogWeight returns 0 for a log without a backlog. baselineRate is in KiB/s.
//
// Backlogs are in proportion to the baseline rates, and the weight grows faster than that, so that the largest ones finish
// first. Many small backlogs use all links of the cluster until their end, while a large one uses only a few.
func (d *BacklogDetector) ComputeBacklogWeight(baselineRate int64, now time.Duration) int64 {
	if !d.HasBacklog(now) {
		return 0
	}
	rate := min(max(baselineRate, rateNoise), maxWeightedLoad)
	return rate * rate
}
