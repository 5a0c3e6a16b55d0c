package diskmark

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// markInterval is the least time between two marks, and the longest that a write waits for one.
	markInterval = time.Second
	// observerCount leaves a majority after two losses.
	observerCount = 5
	// maxAnsweredMarkCount consecutive marks get replies, which saves a short burst of writes the repetition of its last mark.
	maxAnsweredMarkCount = 4
)

// recorder writes this incarnation's marks, and sends them to its observers. An idle node writes and sends none.
type recorder struct {
	env   platform.Env
	state *controlstate.State
	// alarm is pending for markInterval after each mark or retransmission.
	alarm *platform.Alarm

	startCount, counter uint64
	hasUnmarkedWrites   bool
	// consecutiveMarkCount is the number of marks since the last markInterval without a write.
	consecutiveMarkCount int
	observers            []ident.Member
	// unacknowledged holds the observers that have not stored counter.
	unacknowledged []ident.Member
}

func newRecorder(env platform.Env, state *controlstate.State) *recorder {
	r := &recorder{env: env, state: state, startCount: 1}
	r.alarm = platform.NewAlarm(env.Clock, r.advanceMark)
	if marks := loadHistory(env.Store, env.Self.Disk).Marks; len(marks) > 0 {
		last := marks[len(marks)-1]
		r.observers, r.startCount = ident.DecodeMembers(last.Observers), last.StartCount+1
	}
	r.storeOwnMark()
	return r
}

// NoteWrite makes the next mark cover the writes that the store has accepted so far.
func (r *recorder) NoteWrite() {
	r.hasUnmarkedWrites = true
	if !r.alarm.IsPending() {
		r.alarm.Reset(0)
	}
}

func (r *recorder) advanceMark() {
	receivers := slices.DeleteFunc(slices.Clone(r.unacknowledged), r.isUnusable)
	if r.hasUnmarkedWrites {
		// A copy of this disk from before the mark names the previous observers, so they receive the mark too.
		previous := r.observers
		r.hasUnmarkedWrites, r.counter, r.observers = false, r.counter+1, r.chooseObservers()
		r.unacknowledged = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(previous, r.observers)), ident.Member.Compare))
		receivers = slices.Clone(r.unacknowledged)
		r.storeOwnMark()
		r.consecutiveMarkCount++
	} else {
		r.consecutiveMarkCount = 0
	}
	if len(receivers) == 0 {
		return
	}
	r.alarm.Reset(markInterval)
	// An observer must never have a mark that a power loss can remove from this disk.
	envelope := &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_StoreCounter{StoreCounter: r.counter}, StartCount: r.startCount}
	envelope.SkipsReply = r.consecutiveMarkCount > maxAnsweredMarkCount // The next mark will probably replace this one, so a loss needs no repetition.
	r.env.Store.Sync(func() {
		for _, observer := range receivers {
			sendEnvelope(r.env, observer.Name, envelope)
		}
	})
}

func (r *recorder) handleStored(from ident.Member, mark *diskmarkpb.Mark) {
	if mark.GetIncarnation() == r.env.Self.Incarnation && mark.GetCounter() == r.counter {
		r.unacknowledged = slices.DeleteFunc(r.unacknowledged, from.HasSameDisk)
	}
}

func (r *recorder) storeOwnMark() {
	self := r.env.Self
	storeMark(r.env.Store, self.Disk, &diskmarkpb.Mark{
		Incarnation: self.Incarnation, StartCount: r.startCount, Counter: r.counter, Observers: ident.EncodeMembers(r.observers),
	})
}

// chooseObservers replaces the unusable observers. Where there is no replacement, one that is only Down stays: after
// a power loss of the whole cluster, it returns with the marks of earlier incarnations.
//
// A voter prefers learners: its marks are needed exactly when other voters are absent.
func (r *recorder) chooseObservers() []ident.Member {
	chosen := slices.DeleteFunc(slices.Clone(r.observers), func(observer ident.Member) bool {
		return r.isUnusable(observer) || r.areBothVoters(observer)
	})
	if len(chosen) == observerCount {
		return chosen
	}
	key := newObserverKey(r.env.Self.Name)
	nodes := slices.Clone(r.state.Nodes())
	rendezvous.Sort(key, nodes, func(node *controlstate.Node) string { return node.Member.Name })
	byRank := map[int][]*controlstate.Node{}
	for _, node := range nodes {
		rank := 4 * int(node.Status)
		if r.areBothVoters(node.Member) {
			rank += 2
		}
		if !slices.ContainsFunc(r.observers, node.Member.HasSameDisk) {
			rank++
		}
		byRank[rank] = append(byRank[rank], node)
	}
	for _, node := range slices.Concat(platform.ListSortedValues(byRank)...) {
		if len(chosen) < observerCount && node.Member.Name != r.env.Self.Name && !slices.ContainsFunc(chosen, node.Member.HasSameDisk) {
			chosen = append(chosen, node.Member)
		}
	}
	return chosen
}

func newObserverKey(subject string) rendezvous.Key { return rendezvous.NewKey("disk marks", subject) }

func (r *recorder) areBothVoters(observer ident.Member) bool {
	voters := r.state.Voters()
	return slices.ContainsFunc(voters, r.env.Self.HasSameDisk) && slices.ContainsFunc(voters, observer.HasSameDisk)
}

func (r *recorder) isUnusable(observer ident.Member) bool {
	node, found := r.state.Node(observer.Name)
	return !found || !node.Member.HasSameDisk(observer) || node.Status == controlstate.NodeDown
}
