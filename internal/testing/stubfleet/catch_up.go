package stubfleet

import (
	"time"

	"furrow.example/furrow/internal/node"
)

// CatchUp is what a whole node needs until it is a member.
type CatchUp struct {
	Duration, LongestEvent time.Duration
	ReceivedBytes          int
}

// JoinLearner starts a whole node with an empty disk.
func (f *Fleet) JoinLearner(name string) (*node.Node, CatchUp, error) {
	joining := f.startWholeNode(name, 0, nil)
	result, err := f.measureCatchUp(joining, 0)
	return joining, result, err
}

// DisconnectLearner isolates a whole node for duration, which must suffice for its verdict.
func (f *Fleet) DisconnectLearner(learner *node.Node, duration time.Duration) (CatchUp, error) {
	record, _ := f.state.Node(learner.Env.Self.Name)
	f.World.Isolate(record.Member.Name)
	f.World.RunFor(duration)
	f.World.Rejoin(record.Member.Name)
	return f.measureCatchUp(learner, record.JoinCount)
}

func (f *Fleet) measureCatchUp(learner *node.Node, previousJoinCount uint64) (CatchUp, error) {
	name, startTime := learner.Env.Self.Name, f.World.Now()
	measured := f.meter.hosts[name]
	*measured = hostMeter{}
	err := f.waitUntil(name+" has joined", func() bool {
		record, found := learner.Control.State().Node(name)
		return found && record.JoinCount > previousJoinCount
	})
	return CatchUp{Duration: f.World.Now() - startTime, LongestEvent: measured.longestEvent, ReceivedBytes: measured.receivedBytes}, err
}
