package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector"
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
		LinkBytesPerSecond: l.service.measureLinkRate(),
		BaselineRate:       l.getLoad(),
		OtherLogsBytes:     l.countCompetingBytes() - l.uncommittedBytes,
		BacklogWeight:      l.getBacklogWeight(),
		TotalBacklogWeight: l.service.ownedBacklogs.GetTotalWeight(l.env.Clock.Now()),
		IsDiskPressured:    l.IsDiskPressured(),
	}
	for _, f := range l.followers {
		usage.RoundTripTime = max(usage.RoundTripTime, l.env.Network.RoundTripTime(f.member.Name))
		usage.TotalBacklogWeight = max(usage.TotalBacklogWeight, l.peers.get(f.member.Name).followedBacklogWeight)
	}
	return usage
}

// getBacklogWeight counts the inputs in upstream logs or, if that is more, what the log has lost against its usual rate.
func (l *Log) getBacklogWeight() int64 {
	deficitBytes := int64(l.load.GetDeficit()*loadInterval.Seconds()) << 10
	return flowcontrol.ScaleWeight(l.window.ComputeBacklogWeight(l.getLoad(), max(l.load.inputBacklogBytes, deficitBytes), l.env.Clock.Now()), l.priority)
}

// measureLink describes this node's link. Each step asks, so it is measured once per round trip or so.
func (s *Service) measureLink() platform.Uplink {
	if now := s.env.Clock.Now(); s.link.MaxBytesPerSecond == 0 || now-s.linkTime >= replyMargin {
		s.link, s.linkTime = s.env.Network.MeasureUplink(), now
	}
	return s.link
}

// measureLinkRate returns the rate of the uplink in bytes per second.
func (s *Service) measureLinkRate() int64 { return s.measureLink().MaxBytesPerSecond }

// HasSaturatedLink reports whether this node's uplink or the downlink of a follower has had no headroom for seconds.
func (l *Log) HasSaturatedLink() bool {
	return l.isAmongBulkBacklogs() || l.service.measureLink().Outbound.IsSaturated ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return l.peers.get(f.member.Name).isDownlinkSaturated })
}

// IsLagging reports whether this node or a follower is short of CPU time. Each write then costs time that others wait for.
func (l *Log) IsLagging() bool {
	return platform.MeasureLag(l.env.Network) > 0 ||
		slices.ContainsFunc(l.followers, func(f *follower) bool { return l.peers.get(f.member.Name).lag > 0 })
}

// ExpectsTakeover reports whether this node should spend traffic on a failover of task, whose owner has health. A suspicion
// justifies that only while neither node is overloaded: it is otherwise the likely result of lost heartbeats, and the
// prefetched inputs and repeated publishes would cause more of them.
func (s *Service) ExpectsTakeover(task ident.TaskID, health detector.Health) bool {
	return health == detector.Failed || health == detector.Suspected && !s.env.Budget.IsBehind() && !s.IsOverloaded(task)
}

// IsOverloaded reports whether the send window limits a log that this node follows, or has recently limited all logs of its owner.
func (s *Service) IsOverloaded(task ident.TaskID) bool {
	record, found := s.control.State().Task(task)
	return found && s.hasSaturatedOwner(record) || s.server.followedBacklogs.HasBacklog(task, s.env.Clock.Now())
}
