package steplog

import "furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"

// A divergence is logged as a Failure without attempts, under an id that no message has. Every release keeps and ignores it.
const divergenceID = "furrow.divergence"

// NewDivergenceRecord returns the record that a diverged replay was reported while the pipeline had revision.
func NewDivergenceRecord(revision uint64) *steplogpb.Record {
	return &steplogpb.Record{Failure: &steplogpb.Failure{MessageId: divergenceID, Revision: revision}}
}

// GetDivergedRevision returns the revision of the last NewDivergenceRecord, or 0 once a message has failed in another one.
func (s *State) GetDivergedRevision() uint64 { return s.failures[divergenceID].GetRevision() }
