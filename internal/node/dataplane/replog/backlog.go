package replog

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

// backlogShares holds the weights of the logs with a backlog on one direction of this node's link.
type backlogShares struct {
	claims      map[ident.TaskID]backlogClaim
	totalWeight int64
	// nextExpiryTime is when the claims are next checked for their age.
	nextExpiryTime time.Duration
}

type backlogClaim struct {
	weight     int64
	updateTime time.Duration
}

// setWeight records the weight of a log until it is set again, or until maxBacklogGap has passed.
func (s *backlogShares) setWeight(task ident.TaskID, weight int64, now time.Duration) {
	s.totalWeight += weight - s.claims[task].weight
	if weight == 0 {
		delete(s.claims, task)
	} else {
		s.claims[task] = backlogClaim{weight: weight, updateTime: now}
	}
}

func (s *backlogShares) getTotalWeight(now time.Duration) int64 {
	if now >= s.nextExpiryTime {
		s.nextExpiryTime = now + windowInterval
		for task, claim := range s.claims {
			if now-claim.updateTime > maxBacklogGap {
				s.setWeight(task, 0, now)
			}
		}
	}
	return s.totalWeight
}

func newBacklogShares() backlogShares { return backlogShares{claims: map[ident.TaskID]backlogClaim{}} }

// getBacklogWeight returns 0 for a log without a backlog.
//
// Backlogs are in proportion to the usual rates, and the weight grows faster than that, so that the largest ones finish
// first. Many small backlogs use all links of the cluster until their end, while a large one uses only a few.
func (l *Log) getBacklogWeight() int64 {
	if !l.capacity.backlog.hasBacklog(l.env.Clock.Now()) {
		return 0
	}
	load := min(max(l.getLoad(), loadNoise), maxWeightedLoad)
	return load * load
}

// computeBacklogWindow returns the share of nodeWindowBytes that weight has on the most contended of the log's links:
// this node's uplink, and the downlinks of the followers.
func (l *Log) computeBacklogWindow(weight int64) int64 {
	totalWeight := max(weight, l.service.ownedBacklogs.getTotalWeight(l.env.Clock.Now()))
	for _, f := range l.followers {
		totalWeight = max(totalWeight, l.peers.get(f.member.Name).followedBacklogWeight)
	}
	return max(nodeWindowBytes*weight/totalWeight, l.computeWeightedWindow()/3)
}
