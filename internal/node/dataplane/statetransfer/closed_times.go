package statetransfer

import (
	"furrow.example/furrow/internal/model/statefile"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// exportClosedTimes returns the entries that keep the importer of a window or a join from reopening what state has closed.
func (s *Service) exportClosedTimes(state *steplog.State) (entries []*furrowv1.StateEntry) {
	closer := watermark.NewCloser(int(s.Env.GetStage().Parallelism), s.Env.ID.Partition(), state.GetWatermarks().GetClosedTimes(), 0)
	for _, closed := range closer.ListClosedTimes() {
		entries = append(entries, statefile.ClosedTime{Parallelism: closed.Parallelism, Partition: closed.Partition, UnixNanoseconds: closed.UnixNanoseconds}.Encode())
	}
	return entries
}

// importEntries adds the closed times among entries to step, and returns the writes of the others.
func (s *Service) importEntries(step *steplogpb.Step, entries []*furrowv1.StateEntry) (writes []*steplogpb.KeyedWrite) {
	var closedTimes []*steplogpb.ClosedTime
	for _, entry := range entries {
		if closed, found := statefile.DecodeClosedTime(entry); found && s.Env.GetStage().EventTime != nil {
			closedTimes = append(closedTimes, &steplogpb.ClosedTime{
				Parallelism: closed.Parallelism, Partition: closed.Partition, UnixNanoseconds: closed.UnixNanoseconds, IsImported: true,
			})
		} else {
			writes = append(writes, &steplogpb.KeyedWrite{Key: entry.Key, Name: entry.Name, Value: entry.Value})
		}
	}
	if len(closedTimes) > 0 {
		step.Watermarks = &steplogpb.Watermarks{ClosedTimes: closedTimes}
	}
	return writes
}
