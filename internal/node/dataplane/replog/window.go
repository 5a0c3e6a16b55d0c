package replog

import "furrow.example/furrow/internal/node/dataplane/flowcontrol"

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
