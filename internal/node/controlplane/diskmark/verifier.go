package diskmark

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// queryInterval is the least time between two rounds of queries about one node.
	queryInterval = 100 * time.Millisecond
	// auditLifetime is how long the reports about a node are kept after their last use.
	auditLifetime = time.Minute
	// toleratedLossCount is the number of simultaneous losses that the promises cover.
	toleratedLossCount = 2
)

// Verdict says whether a disk holds what earlier incarnations wrote to it.
type Verdict uint8

const (
	// Unknown means that too few nodes have answered so far.
	Unknown Verdict = iota
	// Intact means that the disk has every mark that a majority of its observers has; but see VerifyDiskWithout.
	Intact
	// RolledBack means that the disk lacks a mark that it once had.
	RolledBack
)

// verifier compares the history that a disk holds of itself with those that its observers hold.
type verifier struct {
	env platform.Env
	// audits is indexed by the disk id.
	audits map[uint64]*audit
}

// audit holds the reports about one incarnation's disk. All were written after that incarnation started.
type audit struct {
	id        uint64
	subject   ident.Member
	queryTime time.Duration
	// histories is indexed by the disk id of the reporting node.
	histories map[uint64][]*diskmarkpb.Mark
}

func newVerifier(env platform.Env) *verifier { return &verifier{env: env, audits: map[uint64]*audit{}} }

// VerifyDisk returns whether the disk of current holds what earlier, an incarnation on the same disk, and all
// incarnations since have written. It asks the nodes that have not answered, so callers repeat it while it is Unknown.
func (v *verifier) VerifyDisk(earlier, current ident.Member) Verdict {
	return v.VerifyDiskWithout(earlier, current, func(ident.Member) bool { return false })
}

// VerifyDiskWithout is VerifyDisk for a caller that counts absent nodes as losses. If toleratedLossCount observers are
// absent, a rollback would exceed the promises, and the reports of all others suffice, provided that there is one.
func (v *verifier) VerifyDiskWithout(earlier, current ident.Member, isAbsent func(observer ident.Member) bool) Verdict {
	now := v.env.Clock.Now()
	running := v.audits[current.Disk]
	if running == nil || running.subject != current {
		maps.DeleteFunc(v.audits, func(_ uint64, other *audit) bool { return now-other.queryTime > auditLifetime })
		running = &audit{id: v.env.Random.Uint64(), subject: current, histories: map[uint64][]*diskmarkpb.Mark{}}
		v.audits[current.Disk] = running
		v.sendQueries(running)
	} else if now-running.queryTime >= queryInterval {
		v.sendQueries(running)
	}
	return running.computeVerdict(earlier.Incarnation, isAbsent)
}

func (v *verifier) sendQueries(a *audit) {
	a.queryTime = v.env.Clock.Now()
	receivers := []ident.Member{a.subject}
	for _, mark := range a.histories[a.subject.Disk] {
		receivers = append(receivers, ident.DecodeMembers(mark.GetObservers())...)
	}
	slices.SortFunc(receivers, ident.Member.Compare)
	query := &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_Query{Query: &diskmarkpb.Query{Id: a.id, Disk: a.subject.Disk}}}
	for _, receiver := range slices.CompactFunc(receivers, ident.Member.HasSameDisk) {
		if _, hasReported := a.histories[receiver.Disk]; !hasReported {
			sendEnvelope(v.env, receiver.Name, query)
		}
	}
}

func (v *verifier) handleReport(from ident.Member, report *diskmarkpb.Report) {
	a := v.audits[report.GetQuery().GetDisk()]
	if a == nil || a.id != report.GetQuery().GetId() || from.IsRestartOf(a.subject) {
		return
	}
	_, isDuplicate := a.histories[from.Disk]
	a.histories[from.Disk] = report.GetHistory().GetMarks()
	if from == a.subject && !isDuplicate {
		v.sendQueries(a)
	}
}

func (a *audit) computeVerdict(firstIncarnation uint64, isAbsent func(ident.Member) bool) Verdict {
	own, hasReported := a.histories[a.subject.Disk]
	if !hasReported {
		return Unknown
	}
	start := findIncarnation(own, firstIncarnation)
	if start < 0 {
		// An incarnation is also missing if it ended before its first fsync, or if later ones have displaced it.
		for _, observed := range a.histories {
			if findIncarnation(observed, firstIncarnation) >= 0 && len(own) < maxHistoryLength {
				return RolledBack
			}
		}
		return Unknown
	}
	verdict := Intact
	for _, mark := range own[start : len(own)-1] {
		reportCount, absentCount := 0, 0
		for _, observer := range mark.GetObservers() {
			if observed, found := a.histories[observer.GetDisk()]; found {
				reportCount++
				if hasLaterMark(observed, own, start) {
					return RolledBack
				}
			} else if isAbsent(ident.DecodeMember(observer)) {
				absentCount++
			}
		}
		areOthersAbsent := reportCount > 0 && absentCount >= toleratedLossCount && reportCount+absentCount == len(mark.GetObservers())
		if reportCount <= len(mark.GetObservers())/2 && !areOthersAbsent {
			verdict = Unknown
		}
	}
	return verdict
}

// hasLaterMark reports whether observed has a mark that own lacks. It starts at the first mark of an incarnation in
// own[start:], because an earlier rollback has removed nothing that those wrote.
func hasLaterMark(observed, own []*diskmarkpb.Mark, start int) bool {
	hasStarted := false
	for _, mark := range observed {
		index := findIncarnation(own, mark.GetIncarnation())
		hasEnded := index < len(own)-1 // The running incarnation may have written marks since it reported.
		if index < 0 && hasStarted || index >= start && hasEnded && mark.GetCounter() > own[index].GetCounter() {
			return true
		}
		hasStarted = hasStarted || index >= start
	}
	return false
}
