package layout

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// FindDeadlock returns a retired stage whose backlog could fill the logs before a reader that waits for the end of that stage.
func (g Graph) FindDeadlock() (stageIndex int, found bool) {
	// progress stands for the reading of a connection or, if isEnd, for the consumption of its end markers.
	type progress struct {
		connection *controlstatepb.Connection
		isEnd      bool
	}
	connections := slices.DeleteFunc(slices.Clone(g.Connections), func(connection *controlstatepb.Connection) bool {
		return g.Stages[connection.SenderIndex].IsDeleted || g.Stages[connection.ReceiverIndex].IsDeleted
	})
	closesAfterBacklog := func(connection *controlstatepb.Connection) bool {
		return connection.CloseVersion != 0 && connection.CloseVersion == g.Stages[connection.SenderIndex].EndVersion
	}
	listRequired := func(current progress) (required []progress) {
		sender, receiver := current.connection.SenderIndex, current.connection.ReceiverIndex
		drainsSender := current.isEnd && closesAfterBacklog(current.connection)
		for _, other := range connections {
			if other.ReceiverIndex == receiver && g.mustFollow(current.connection, other) || drainsSender && other.ReceiverIndex == sender {
				required = append(required, progress{other, true})
			}
			isWritten := other.CloseVersion == 0 || closesAfterBacklog(other)
			if isWritten && (other.SenderIndex == receiver || drainsSender && other.SenderIndex == sender) {
				required = append(required, progress{other, false})
			}
		}
		return required
	}
	for _, connection := range connections {
		if !closesAfterBacklog(connection) {
			continue
		}
		end, isVisited := progress{connection, true}, map[progress]bool{}
		for queue := listRequired(end); len(queue) > 0; queue = queue[1:] {
			if queue[0] == end {
				return int(connection.SenderIndex), true
			}
			if !isVisited[queue[0]] {
				isVisited[queue[0]] = true
				queue = append(queue, listRequired(queue[0])...)
			}
		}
	}
	return 0, false
}
