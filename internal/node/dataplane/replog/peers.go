package replog

import (
	"math"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// never precedes every time of a clock by more than any interval.
const never = time.Duration(math.MinInt64 / 2)

const (
	// probePaddingBytes fills several packets.
	probePaddingBytes = 16 << 10
	// requiredPaddedProbeCount padded probes in a row must be answered in time, because a bad link passes one now and then.
	requiredPaddedProbeCount = 3
	// maxConsecutiveRunCount bounds peer.consecutiveRuns.
	maxConsecutiveRunCount = 16
	// These bound peer.exclusionDuration.
	minExclusionDuration, maxExclusionDuration = 10 * time.Second, 80 * time.Second
)

// peer is what this node has observed of another. It guides choices and never affects safety.
type peer struct {
	// member is the node's latest known run: from its last message or the last change of its record. Without a quorum
	// the record cannot follow a restart.
	member ident.Member
	// recorded is the run in the node's record.
	recorded ident.Member
	// consecutiveRuns lists the latest senders of batches, each of which followed the one before within minAbsenceTimeout.
	consecutiveRuns []ident.Member

	usage     flowcontrol.Disk
	usageTime time.Duration
	// uncommittedBytes is the sum over the logs that the node owns. It grows when the node's uplink is full.
	uncommittedBytes int64
	// followedBacklogWeight is the total weight of the backlogs on the node's downlink.
	followedBacklogWeight int64
	// saturationTime is when uncommittedBytes, without those of bulk pipelines, last filled the window of the node.
	saturationTime time.Duration
	// These are the node's last report of its platform.LinkLoad.
	isDownlinkSaturated, isUplinkFull bool
	// lag is the node's last report of platform.MeasureLag.
	lag time.Duration
	// answerTime is when the node last showed that both directions of its link and its disk work.
	answerTime time.Duration
	// timeoutTime is when the node last timed out as a follower. No planned change takes it back for exclusionDuration.
	timeoutTime, exclusionDuration time.Duration
	probeTime                      time.Duration
	// needsPaddedProbe is set from when the node has timed out although it answered probes, until it answers padded ones.
	needsPaddedProbe bool
	// paddedProbeCount numbers the padded probes, of which the last was sent at paddedProbeTime. Those from
	// firstPassedProbe to lastPassedProbe were answered in time.
	paddedProbeCount, firstPassedProbe, lastPassedProbe uint64
	paddedProbeTime                                     time.Duration
}

// peerTable holds the peers with which this node has exchanged messages.
type peerTable struct {
	env     platform.Env
	control Control
	outbox  *outbox
	peers   map[string]*peer
	// downTimes holds, for each node that is Down in the view, when this node learned that.
	downTimes map[string]time.Duration
}

// unknownPeer stands for a node that has sent nothing. Its disk counts as empty.
var unknownPeer = peer{
	usage:           flowcontrol.Disk{CapacityBytes: flowcontrol.MaxDiskBytes},
	usageTime:       never,
	saturationTime:  never,
	answerTime:      never,
	timeoutTime:     never,
	probeTime:       never,
	paddedProbeTime: never,
}

func newPeerTable(env platform.Env, control Control, outbox *outbox) *peerTable {
	return &peerTable{env: env, control: control, outbox: outbox, peers: map[string]*peer{}, downTimes: map[string]time.Duration{}}
}

// get returns the named peer for reading.
func (t *peerTable) get(name string) *peer {
	if known, found := t.peers[name]; found {
		return known
	}
	return &unknownPeer
}

func (t *peerTable) getOrCreate(name string) *peer {
	known, found := t.peers[name]
	if !found {
		known = new(unknownPeer)
		t.peers[name] = known
		if node, hasRecord := t.control.State().Node(name); hasRecord {
			known.member, known.recorded = node.Member, node.Member
		}
	}
	return known
}

// observeBatch records the sender of a batch and its load. It reports whether logs that got no message must react:
// because the sender has restarted, or the level of its filling disk has changed.
func (t *peerTable) observeBatch(from ident.Member, batch *replogpb.Batch, linkBytesPerSecond int64) (hasChanged bool) {
	usage := flowcontrol.Disk{
		LogCount:      int64(batch.LogCount),
		UsedBytes:     min(max(batch.LiveBytes, 0), flowcontrol.MaxDiskBytes),
		CapacityBytes: min(max(batch.CapacityBytes, 0), flowcontrol.MaxDiskBytes),
		ReserveBytes:  min(max(batch.ReserveBytes, 0), flowcontrol.MaxDiskBytes),
	}
	sender := t.getOrCreate(from.Name)
	sender.recordRun(from, t.env.Clock.Now())
	hasChanged = sender.member != from || computeFillLevel(sender.usage) != computeFillLevel(usage)
	sender.member, sender.usage, sender.usageTime = from, usage, t.env.Clock.Now()
	sender.uncommittedBytes, sender.followedBacklogWeight = max(batch.UncommittedBytes, 0), batch.FollowedBacklogWeight
	if sender.uncommittedBytes-batch.UncommittedBulkBytes >= flowcontrol.ScaleToLink[int64](flowcontrol.NodeWindowBytes, linkBytesPerSecond) {
		sender.saturationTime = sender.usageTime
	}
	sender.isDownlinkSaturated, sender.isUplinkFull = batch.IsDownlinkSaturated, batch.IsUplinkFull
	sender.lag = time.Duration(batch.LagMilliseconds) * time.Millisecond
	return hasChanged
}

func (p *peer) recordRun(sender ident.Member, now time.Duration) {
	if slices.Contains(p.consecutiveRuns, sender) {
		return
	}
	if now-p.usageTime >= minAbsenceTimeout || len(p.consecutiveRuns) == maxConsecutiveRunCount {
		p.consecutiveRuns = nil
	}
	p.consecutiveRuns = append(p.consecutiveRuns, sender)
}

// hasRestartedPromptly reports whether each restart since earlier has silenced its node for less than minAbsenceTimeout.
func (t *peerTable) hasRestartedPromptly(earlier ident.Member) bool {
	return slices.Contains(t.get(earlier.Name).consecutiveRuns, earlier)
}

// applyRecord follows a change of the named node's record.
func (t *peerTable) applyRecord(name string) {
	node, hasRecord := t.control.State().Node(name)
	if !hasRecord || node.Status != controlstate.NodeDown {
		delete(t.downTimes, name)
	} else if !t.isDownFor(name, 0) {
		t.downTimes[name] = t.env.Clock.Now()
	}
	switch known, found := t.peers[name]; {
	case !hasRecord:
		delete(t.peers, name)
	case found && known.recorded != node.Member:
		known.member, known.recorded = node.Member, node.Member
	}
}

// findLatestRun returns the latest known run of the node of member.
func (t *peerTable) findLatestRun(member ident.Member) ident.Member {
	if latest := t.get(member.Name).member; !latest.IsZero() {
		return latest
	}
	if node, found := t.control.State().Node(member.Name); found {
		return node.Member
	}
	return member
}

// isLost reports whether the disk of member is gone: its node has another disk, or was removed from the cluster.
func (t *peerTable) isLost(member ident.Member) bool {
	_, hasRecord := t.control.State().Node(member.Name)
	return !t.findLatestRun(member).HasSameDisk(member) || !hasRecord && t.control.IsMember()
}

// isAdmitted reports whether member is the incarnation in its node's record.
func (t *peerTable) isAdmitted(member ident.Member) bool {
	node, hasRecord := t.control.State().Node(member.Name)
	return hasRecord && node.Member == member
}

// hasRestarted reports whether another incarnation on the same disk has replaced member, which was admitted earlier.
func (t *peerTable) hasRestarted(member ident.Member) bool {
	node, hasRecord := t.control.State().Node(member.Name)
	return hasRecord && node.Member.IsRestartOf(member)
}

func (t *peerTable) isDownFor(name string, duration time.Duration) bool {
	downTime, isDown := t.downTimes[name]
	return isDown && t.env.Clock.Now()-downTime >= duration
}

// isKnownDown reports whether a current view shows the named node as Down, and no batch has contradicted that.
func (t *peerTable) isKnownDown(name string) bool {
	downTime, isDown := t.downTimes[name]
	return isDown && t.get(name).usageTime < downTime && t.control.IsConnected()
}

// hearsMajority reports whether most of members have answered within the last period.
func (t *peerTable) hearsMajority(members []ident.Member, period time.Duration) bool {
	answerCount := 0
	for _, member := range members {
		if member.Name == t.env.Self.Name || t.env.Clock.Now()-t.get(member.Name).answerTime < period {
			answerCount++
		}
	}
	return 2*answerCount > len(members)
}

func (t *peerTable) noteAnswer(name string) { t.getOrCreate(name).answerTime = t.env.Clock.Now() }

// noteTimeout doubles the exclusion of a node that times out again soon after its last one has ended.
func (t *peerTable) noteTimeout(name string) {
	known, now := t.getOrCreate(name), t.env.Clock.Now()
	switch elapsed := now - known.timeoutTime; {
	case elapsed >= maxExclusionDuration+known.exclusionDuration:
		known.exclusionDuration = minExclusionDuration
	case elapsed >= known.exclusionDuration:
		known.exclusionDuration = min(2*known.exclusionDuration, maxExclusionDuration)
	}
	known.timeoutTime = now
}

// sendProbe asks the named node for an answer and its disk usage. All logs share one unanswered probe.
func (t *peerTable) sendProbe(name string) {
	now, known := t.env.Clock.Now(), t.get(name)
	isDue := now-known.probeTime >= computeReplyTimeout(t.env, name)
	if known.answerTime < known.probeTime {
		isDue = now-known.probeTime >= getFailureTimeout(t.env) && !platform.IsRepetitionRedundant(t.env.Network, name, now-known.probeTime)
	}
	if isDue && name != t.env.Self.Name {
		t.getOrCreate(name).probeTime = now
		t.outbox.queueMessage(name, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_Probe{Probe: &replogpb.Probe{}}})
	}
}

// sendPaddedProbe checks whether large messages reach the named node again, if they have failed to. The probe names no
// task, and has its number in place of an epoch, which the reply repeats.
func (t *peerTable) sendPaddedProbe(name string) {
	now := t.env.Clock.Now()
	if known := t.get(name); known.needsPaddedProbe && now-known.paddedProbeTime >= reviewRetryDelay {
		known.paddedProbeTime, known.paddedProbeCount = now, known.paddedProbeCount+1
		probe := &replogpb.Message_Probe{Probe: &replogpb.Probe{Padding: make([]byte, probePaddingBytes)}}
		t.outbox.queueMessage(name, platform.ClassData, &replogpb.Message{Epoch: known.paddedProbeCount, Body: probe})
	}
}

func (t *peerTable) handlePaddedProbeReply(from string, number uint64, timeout time.Duration) {
	sender := t.getOrCreate(from)
	if number != sender.paddedProbeCount || t.env.Clock.Now()-sender.paddedProbeTime > timeout {
		return
	}
	if sender.firstPassedProbe == 0 || number > sender.lastPassedProbe+1 {
		sender.firstPassedProbe = number
	}
	if sender.lastPassedProbe = number; number+1-sender.firstPassedProbe >= requiredPaddedProbeCount {
		sender.needsPaddedProbe, sender.firstPassedProbe = false, 0
	}
}

// computeFillLevel returns the used percentage of a filling disk, and 0 for any other.
func computeFillLevel(disk flowcontrol.Disk) int64 {
	if !disk.IsFilling() {
		return 0
	}
	return 100 * (disk.UsedBytes + 1) / (disk.CapacityBytes + 1)
}
