package diskmark

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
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
	minMinorityTimeout = time.Second
	// minQueryRoundCount keeps a lost datagram or a pause of this node from ending a wait for observers.
	minQueryRoundCount = 3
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
	env  platform.Env
	view *controlstate.State
	// audits is indexed by the disk id.
	audits map[uint64]*audit
}

// audit holds the reports about one incarnation's disk. All were written after that incarnation started.
type audit struct {
	id        uint64
	subject   ident.Member
	queryTime time.Duration
	// archivedIncarnations lists those that callers have asked about and that the subject's recent history lacks.
	archivedIncarnations []uint64
	// histories is indexed by the disk id of the reporting node.
	histories map[uint64][]*diskmarkpb.Mark
	// silentObservers holds the nodes that may have marks and have not reported. They have been asked roundCount times
	// since the subject reported, at reportTime.
	silentObservers []ident.Member
	roundCount      int
	reportTime      time.Duration
}

func newVerifier(env platform.Env, view *controlstate.State) *verifier {
	return &verifier{env: env, view: view, audits: map[uint64]*audit{}}
}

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
	switch {
	case running == nil || running.subject != current:
		maps.DeleteFunc(v.audits, func(_ uint64, other *audit) bool { return now-other.queryTime > auditLifetime })
		running = v.startAudit(current, nil)
	case running.needsArchive(earlier.Incarnation):
		running = v.startAudit(current, append(running.archivedIncarnations, earlier.Incarnation))
	case now-running.queryTime >= queryInterval:
		v.sendQueries(running)
	}
	verdict := running.computeVerdict(earlier.Incarnation, isAbsent)
	isAwaited := func(observer ident.Member) bool {
		node, found := v.view.Node(observer.Name)
		return found && node.Status != controlstate.NodeDown && !isAbsent(observer)
	}
	if verdict == Intact && slices.ContainsFunc(running.silentObservers, isAwaited) && !v.hasWaited(running, v.getMinorityTimeout()) {
		return Unknown
	}
	return verdict
}

func (v *verifier) startAudit(subject ident.Member, archivedIncarnations []uint64) *audit {
	started := &audit{id: v.env.Random.Uint64(), subject: subject, archivedIncarnations: archivedIncarnations, histories: map[uint64][]*diskmarkpb.Mark{}}
	v.audits[subject.Disk] = started
	v.sendQueries(started)
	return started
}

// needsArchive reports whether the reports may lack incarnation only because the queries have not named it.
func (a *audit) needsArchive(incarnation uint64) bool {
	own := a.histories[a.subject.Disk]
	return len(own) >= maxHistoryLength && findIncarnation(own, incarnation) < 0 && !slices.Contains(a.archivedIncarnations, incarnation)
}

// IsAuditComplete reports whether VerifyDisk has had the time to hear every observer of current. Only then does Unknown
// mean that no reachable observer knows of a rollback.
func (v *verifier) IsAuditComplete(current ident.Member, isAbsent func(observer ident.Member) bool) bool {
	a := v.audits[current.Disk]
	if a == nil || a.subject != current || a.roundCount == 0 {
		return false
	}
	isAwaited := func(observer ident.Member) bool { return !isAbsent(observer) }
	// A node that counts as absent may just have returned.
	return len(a.silentObservers) == 0 || v.hasWaited(a, v.env.Network.TimeScale().AbsenceTimeout()) ||
		!slices.ContainsFunc(a.silentObservers, isAwaited) && v.hasWaited(a, v.getMinorityTimeout())
}

// getMinorityTimeout returns how long the other live observers are awaited after a majority has confirmed a disk. That majority
// may have missed the later marks.
func (v *verifier) getMinorityTimeout() time.Duration {
	return max(minMinorityTimeout, 2*v.env.Network.TimeScale().FailureTimeout())
}

func (v *verifier) hasWaited(a *audit, timeout time.Duration) bool {
	return a.roundCount >= minQueryRoundCount && v.env.Clock.Now()-a.reportTime >= platform.ComputeTimeout(v.env.Network, "", minQueryRoundCount, timeout)
}

func (v *verifier) sendQueries(a *audit) {
	a.queryTime = v.env.Clock.Now()
	receivers := []ident.Member{a.subject}
	query := &diskmarkpb.Query{Id: a.id, Disk: a.subject.Disk, Incarnations: a.archivedIncarnations}
	if own, hasReported := a.histories[a.subject.Disk]; hasReported {
		receivers, a.roundCount = a.silentObservers, a.roundCount+1
		if len(own) > 0 {
			query.OmittedStartCount = max(own[0].GetStartCount(), 1) - 1
		}
	}
	for _, receiver := range receivers {
		sendEnvelope(v.env, receiver.Name, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_Query{Query: query}})
	}
}

// listObservers returns the observers that own names, and the nodes that subject would choose next. An old copy of its
// disk does not name the observers that it has chosen since.
func (v *verifier) listObservers(subject ident.Member, own []*diskmarkpb.Mark) (observers []ident.Member) {
	for _, node := range v.view.Nodes() {
		if node.Member.Name != subject.Name && node.Status != controlstate.NodeDown {
			observers = append(observers, node.Member)
		}
	}
	key := newObserverKey(subject.Name)
	rendezvous.Sort(key, observers, func(observer ident.Member) string { return observer.Name })
	observers = slices.Clone(observers[:min(len(observers), 2*observerCount)])
	for _, mark := range own {
		observers = append(observers, ident.DecodeMembers(mark.GetObservers())...)
	}
	slices.SortFunc(observers, ident.Member.Compare)
	return slices.CompactFunc(observers, ident.Member.HasSameDisk)
}

func (v *verifier) handleReport(from ident.Member, report *diskmarkpb.Report) {
	a := v.audits[report.GetQuery().GetDisk()]
	if a == nil || a.id != report.GetQuery().GetId() || from.IsRestartOf(a.subject) {
		return
	}
	_, isDuplicate := a.histories[from.Disk]
	a.histories[from.Disk] = report.GetHistory().GetMarks()
	a.silentObservers = slices.DeleteFunc(a.silentObservers, func(observer ident.Member) bool { return observer.Name == from.Name })
	if from == a.subject && !isDuplicate {
		restoreOmittedObservers(a.histories[from.Disk])
		a.silentObservers, a.reportTime = v.listObservers(from, a.histories[from.Disk]), v.env.Clock.Now()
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
		for _, observed := range a.histories {
			if hasLostIncarnation(observed, own, firstIncarnation) {
				return RolledBack
			}
		}
		return Unknown
	}
	for _, observed := range a.histories {
		if a.hasLaterMark(observed, own, start) {
			return RolledBack
		}
	}
	verdict := Intact
	for _, mark := range own[start : len(own)-1] {
		reportCount, absentCount := 0, 0
		for _, observer := range mark.GetObservers() {
			if _, found := a.histories[observer.GetDisk()]; found {
				reportCount++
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

// hasLostIncarnation reports whether observed shows that a rollback has removed incarnation from own. One is also
// missing there if it ended before its first fsync, or if a release without archives has displaced it.
func hasLostIncarnation(observed, own []*diskmarkpb.Mark, incarnation uint64) bool {
	index := findIncarnation(observed, incarnation)
	switch {
	case index < 0:
		return false
	case len(own) < maxHistoryLength, observed[index].GetStartCount() > 0:
		return true
	default:
		return slices.ContainsFunc(observed[:index], func(mark *diskmarkpb.Mark) bool { return findIncarnation(own, mark.GetIncarnation()) >= 0 })
	}
}

// hasLaterMark reports whether observed has a mark that own lacks. It starts at the first mark of an incarnation in
// own[start:], because an earlier rollback has removed nothing that those wrote.
func (a *audit) hasLaterMark(observed, own []*diskmarkpb.Mark, start int) bool {
	indexes := make(map[uint64]int, len(own))
	for index, mark := range own {
		indexes[mark.GetIncarnation()] = index
	}
	var previous *diskmarkpb.Mark
	for _, mark := range observed {
		index, found := indexes[mark.GetIncarnation()]
		if !found {
			index = -1
		}
		hasEnded := index < len(own)-1 // The running incarnation may have written marks since it reported.
		isMissing := index < 0 && previous != nil && !a.hasOutlived(previous, mark)
		if isMissing || index >= start && hasEnded && mark.GetCounter() > own[index].GetCounter() {
			return true
		}
		if index >= start {
			previous = mark
		}
	}
	return false
}

// hasOutlived reports whether some observer has received a mark of original after the last one of duplicate.
func (a *audit) hasOutlived(original, duplicate *diskmarkpb.Mark) bool {
	for _, observed := range a.histories {
		if index := findIncarnation(observed, duplicate.GetIncarnation()); index >= 0 && findIncarnation(observed[index:], original.GetIncarnation()) > 0 {
			return true
		}
	}
	return false
}
