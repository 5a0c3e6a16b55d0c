package controlstate

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// skippedTaskEpochCount is part of the disk format.
const skippedTaskEpochCount = 100

// raiseTaskEpochFloor skips task epochs when a Reconfigure replaces two of at most three voters, in a cluster whose
// configuration epochs started below ident.FoundingConfigEpoch. Consensus does not need this. But the stored commands of
// such a cluster were executed with it, and their replay must give each task the epoch at which its replicas are fenced.
func (s *State) raiseTaskEpochFloor(nextVoters []ident.Member) {
	replaced := slices.DeleteFunc(slices.Clone(s.voters), func(voter ident.Member) bool { return slices.Contains(nextVoters, voter) })
	if uint32(s.configEpoch) >= ident.FoundingConfigEpoch || len(s.voters) > 3 || len(replaced) < 2 {
		return
	}
	for _, task := range s.listReplicatedTasks() {
		s.taskEpochFloor = max(s.taskEpochFloor, task.Epoch)
	}
	s.taskEpochFloor += skippedTaskEpochCount
}
