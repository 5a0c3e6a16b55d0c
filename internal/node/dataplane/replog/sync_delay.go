package replog

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// Each fsync costs CPU time and wears the flash by up to a page more than its data. So the fsyncs of ordinary entries wait for
// each other, for a part of the round trip that their commit needs anyway. See journal/decisions/flash-writes.md.
const (
	// A follower waits for 1/followerDelayDivisor of the round trip to the owner, which delays the commit.
	followerDelayDivisor = 4
	maxFollowerSyncDelay = 10 * time.Millisecond
	// An owner's fsync delays nothing if it starts before those of its followers have been answered.
	maxOwnerSyncDelay = 40 * time.Millisecond
	// minSharedSyncPercent is how many other writes must be expected within a delay, in percent.
	minSharedSyncPercent = 50
	// A shorter delay belongs to a wired network, whose round trip is mostly the time in the queues of busy nodes.
	minSyncDelay = 2 * time.Millisecond
	// A node that stores more than a radio can carry has large commits already, and a delay would limit its throughput.
	maxPacedBytesPerSecond = 4 << 20
)

// syncPacer chooses the delays of a node's fsyncs.
type syncPacer struct {
	env platform.Env
	// recentPercent counts each recent write as 100.
	recentPercent decay.Sum
	recentBytes   decay.Sum
}

func (p *syncPacer) recordBytes(byteCount int64) { p.recentBytes.Add(byteCount, p.env.Clock.Now()) }

// chooseFollowerDelay returns the delay for a write that owner has sent. Repairs, recoveries and realtime logs have none.
func (p *syncPacer) chooseFollowerDelay(owner string, priority ident.Priority, write *replogpb.Write) time.Duration {
	if platform.Class(write.Class) != platform.ClassData || write.IsPreparation || write.Manifest != nil || priority == ident.PriorityRealtime {
		return 0
	}
	return p.admitDelay(min(p.env.Network.RoundTripTime(owner)/followerDelayDivisor, maxFollowerSyncDelay))
}

// chooseSyncDelay returns the delay for the local replica. A recovery and a realtime log have none.
func (l *Log) chooseSyncDelay() time.Duration {
	if l.phase != phaseOpen || l.priority == ident.PriorityRealtime {
		return 0
	}
	delay := maxOwnerSyncDelay
	for _, f := range l.listRequiredFollowers() {
		if f.urgentBytes > 0 {
			return 0
		}
		delay = min(delay, l.env.Network.RoundTripTime(f.member.Name)*3/4)
	}
	return l.service.server.pacer.admitDelay(delay)
}

// admitDelay counts a write, and returns 0 if delay would save little.
func (p *syncPacer) admitDelay(delay time.Duration) time.Duration {
	const percent = 100
	p.recentPercent.Add(percent, p.env.Clock.Now())
	if delay < minSyncDelay || p.recentBytes.Value() > maxPacedBytesPerSecond ||
		time.Duration(p.recentPercent.Value()-percent)*delay < minSharedSyncPercent*decay.TimeConstant {
		return 0
	}
	return delay
}
