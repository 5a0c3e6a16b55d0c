package controlstate

// BallotRange is the distance between the epochs and witness generations of a task with HasClaims. Each is a multiple of
// it, and the numbers up to the next multiple are the ballots that nodes claim at the task's witnesses, without consensus.
// Every Assign and SetWitnesses opens a new range, so all claims in one range go to the same witnesses.
//
// The 32 bits of a cluster generation last 80 years at one new range a minute. The value is part of the disk format.
const BallotRange = 100

// ComputeNextRange returns the first multiple of BallotRange above ballot.
func ComputeNextRange(ballot uint64) uint64 { return (ballot/BallotRange + 1) * BallotRange }

// GetBaseBallot returns the start of the current range. It belongs to the owner.
func (t *Task) GetBaseBallot() uint64 {
	if !t.HasClaims {
		return t.Epoch
	}
	return max(t.Epoch, t.Witnesses.Generation)
}

// GetPreviousBaseBallot returns a lower bound of the ballots of the owner before the task's last Assign that no earlier
// owner has reached.
func (t *Task) GetPreviousBaseBallot() uint64 {
	if t.HasClaims {
		return t.Epoch - BallotRange
	}
	return t.Epoch - 1
}

// PredictAssignment returns the record that assign makes of task.
func (s *State) PredictAssignment(task *Task, assign Assign) *Task {
	next := *task
	next.Owner, next.Standby, next.SecondStandby, next.MoveID = assign.Owner, assign.Standby, assign.SecondStandby, 0
	next.HasClaims, next.IsLogOnly = task.HasClaims || assign.EnablesClaims, assign.IsLogOnly
	if !assign.IsLogOnly {
		next.FormerOwner = ""
	} else if !task.IsLogOnly {
		next.FormerOwner = task.Owner.Name
	}
	floor := max(next.GetBaseBallot(), s.taskEpochFloor, TruncateToGeneration(s.configEpoch))
	if next.Epoch = floor + 1; next.HasClaims {
		next.Epoch = ComputeNextRange(floor)
	}
	return &next
}
