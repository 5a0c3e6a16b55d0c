package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

func (l *Log) isWithinWindow() bool {
	if !l.isAdopted() {
		return false
	}
	isFull := l.CountFreeWindowBytes() <= 0
	if isFull {
		l.window.RecordFullWindow(l.env.Clock.Now())
	}
	return !isFull
}

// measureLinkUsage covers this node's uplink, and the downlinks of the followers.
func (l *Log) measureLinkUsage() flowcontrol.LinkUsage {
	usage := flowcontrol.LinkUsage{
		BaselineRate:       l.getLoad(),
		OtherLogsBytes:     l.service.uncommittedBytes - l.uncommittedBytes,
		BacklogWeight:      l.getBacklogWeight(),
		TotalBacklogWeight: l.service.ownedBacklogs.GetTotalWeight(l.env.Clock.Now()),
		IsDiskPressured:    l.IsDiskPressured(),
	}
	for _, f := range l.followers {
		usage.TotalBacklogWeight = max(usage.TotalBacklogWeight, l.peers.get(f.member.Name).followedBacklogWeight)
	}
	return usage
}

func (l *Log) getBacklogWeight() int64 {
	return l.window.ComputeBacklogWeight(l.getLoad(), l.env.Clock.Now())
}

// IsLagging reports whether this node or a follower is short of CPU time. Each write then costs time that others wait for.
func (l *Log) IsLagging() bool {
	return platform.MeasureLag(l.env.Network) > 0 ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return l.peers.get(f.member.Name).lag > 0 })
}

// IsOverloaded reports whether the send window limits a log that this node follows, or has recently limited all logs of its owner.
func (s *Service) IsOverloaded(task ident.TaskID) bool {
	record, found := s.control.State().Task(task)
	now := s.env.Clock.Now()
	return found && now-s.peers.get(record.Owner.Name).saturationTime < reviewRetryDelay || s.server.followedBacklogs.HasBacklog(task, now)
}
