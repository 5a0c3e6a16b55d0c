package spool

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/ident/identpb"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/platform"
)

const (
	minMarkQueryDelay = 250 * time.Millisecond
	maxMarkQueryDelay = time.Minute
	// An idle node in range advances its disk mark at these intervals, with and without a spool.
	spoolMarkInterval = 5 * time.Second
	idleMarkInterval  = time.Minute
)

// checkDisk reports a loss of spooled messages of which no task and no client may know. writers are the earlier runs that
// have written spools to this disk.
func (s *Service) checkDisk(writers []ident.Member) {
	// A copy may precede the first spool.
	switch verified := s.readVerifiedRun(); {
	case !verified.HasSameDisk(s.env.Self):
		s.writeVerifiedRun()
	case !slices.Contains(writers, verified):
		writers = append(writers, verified)
	}
	for _, writer := range writers {
		if writer.HasSameDisk(s.env.Self) {
			s.verifyDiskMarks(writer, 0)
		} else {
			s.markLostOutputs(nil)
			s.reportLoss("disk", nil, "the disk of node %s was corrupt; its intact spooled messages are kept, and others may be lost", s.env.Self.Name)
			s.replaceWriter(writer)
		}
	}
}

func (s *Service) readVerifiedRun() ident.Member {
	return ident.DecodeMember(readRecord[identpb.Member](s.env.Store, nameStream(0, verifiedRunStream), 0))
}

func (s *Service) writeVerifiedRun() {
	s.env.Store.Put(nameStream(0, verifiedRunStream), 0, platform.Encode(s.env.Self.Encode()))
}

// markIdleDisk gives the observers a mark that an earlier copy of the disk lacks, before the node leaves their range.
func (s *Service) markIdleDisk() {
	if s.control.IsConnected() && len(s.control.State().Pipelines()) > 0 {
		s.control.DiskMarks().NoteWrite()
	}
	s.updateDiskRecord()
	s.scheduleMark()
}

func (s *Service) scheduleMark() {
	if s.markAlarm.Reset(idleMarkInterval); len(s.spools) > 0 || s.needsDiskRecord() || s.isDiskRecordOutdated() {
		s.markAlarm.FireWithin(spoolMarkInterval)
	}
}

// replaceWriter keeps the next run from checking the disk since earlier again.
func (s *Service) replaceWriter(earlier ident.Member) {
	if s.readVerifiedRun() == earlier {
		s.writeVerifiedRun()
	}
	for _, written := range platform.ListSortedValues(s.spools) {
		if ident.DecodeMember(written.state.Writer) == earlier {
			written.writeState()
		}
	}
}

// verifyDiskMarks asks the observers of this node's disk whether it was rolled back since earlier, until they answer.
func (s *Service) verifyDiskMarks(earlier ident.Member, delay time.Duration) {
	verdict := diskmark.Unknown
	if s.control.IsMember() {
		verdict, delay = s.control.DiskMarks().VerifyDisk(earlier, s.env.Self), backoff.DoubleDelay(delay, minMarkQueryDelay, maxMarkQueryDelay)
	}
	if verdict == diskmark.Unknown {
		// The marks of earlier may be gone for good, which must not keep later runs from their verdicts.
		if s.control.DiskMarks().IsAuditComplete(s.env.Self, func(ident.Member) bool { return false }) && s.readVerifiedRun() == earlier {
			s.writeVerifiedRun()
		}
		s.env.Clock.AfterFunc(max(delay, minMarkQueryDelay), func() { s.verifyDiskMarks(earlier, delay) })
		return
	}
	if verdict == diskmark.RolledBack {
		s.reportLoss("disk", nil, "the disk of node %s was rolled back; any messages that it had spooled after that copy "+
			"are lost unless they were uploaded before", s.env.Self.Name)
	}
	s.replaceWriter(earlier)
}
