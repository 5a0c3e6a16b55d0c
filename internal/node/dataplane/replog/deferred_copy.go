package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// maxCopyDeferral exceeds the checkpoint interval of a log whose copy is large enough to matter.
const maxCopyDeferral = 30 * time.Second

// mayAwaitTrim reports whether the closed segments should stay where they are, because their copy would only delay the
// steps on a saturated link, and the next checkpoint probably replaces them. They must have three replicas that can keep them,
// and no successor may need the copy.
func (l *Log) mayAwaitTrim() bool {
	if !l.HasSaturatedLink() || !l.isMove() || l.env.Clock.Now() >= l.repairStartTime+maxCopyDeferral {
		return false
	}
	state := l.service.control.State()
	record, found := state.Task(l.task)
	lacksLog := func(name string) bool { return name != "" && !l.HasReplica(name, l.firstIndex) }
	if !found || slices.ContainsFunc([]string{l.env.Self.Name, record.Standby, record.SecondStandby}, lacksLog) {
		return false
	}
	for _, segment := range l.layout.Segments {
		for _, member := range segment.Replicas {
			if node, found := state.Node(member.Name); !found || node.Status != controlstate.NodeUp || l.peers.get(member.Name).usage.IsFilling() {
				return false
			}
		}
	}
	return true
}
