package replog

import (
	"fmt"
	"os"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	faultRoundCount    = 3
	faultRoundDuration = 8 * time.Second
	// maxDamagedHostCount is the number of disks that may be lost within one repair time.
	maxDamagedHostCount = 2
)

// TestRandomFaults checks the invariants under random faults, and liveness after each round of them.
// FURROW_SIM_SEEDS and FURROW_SIM_FIRST_SEED select the seeds.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	firstSeed := readSetting(t, "FURROW_SIM_FIRST_SEED", 1)
	for offset := range readSetting(t, "FURROW_SIM_SEEDS", 40) {
		t.Run(fmt.Sprintf("seed=%d", firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			simulateSeed(t, firstSeed+offset)
			simulateSeed(t, firstSeed+offset, damageRecords, damageRecords, damageRecords)
		})
	}
}

func damageRecords(host *sim.Host) { host.DamageRandomRecords(2 * time.Second) }

// In these seeds, a new follower's first reply and its second write are both lost.
func TestLostFirstReplyCostsOneTimeout(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{910255, 910618, 910818} {
		simulateSeed(t, seed)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		require.Equal(t, simulateSeed(t, seed), simulateSeed(t, seed))
	}
}

func readSetting(t *testing.T, name string, defaultValue uint64) uint64 {
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err, name)
	return value
}

type simulation struct {
	*cluster
	images map[string][]sim.DiskImage
	// releaseTimes says until when messages are withheld.
	releaseTimes    map[messageSource]time.Duration
	extraDiskFaults []func(*sim.Host)
	// extraFaults are enabled in every round.
	extraFaults []func(*sim.Host)
}

type messageSource struct {
	sender   string
	bodyType reflect.Type
}

func simulateSeed(t *testing.T, seed uint64, extraDiskFaults ...func(*sim.Host)) sim.Traffic {
	return newSimulation(t, seed, extraDiskFaults).runRounds()
}

func newSimulation(t *testing.T, seed uint64, extraDiskFaults []func(*sim.Host)) *simulation {
	nodeCounts := []int{3, 4, 5, 5, 6, 8, 15}
	return &simulation{
		cluster:      newCluster(t, seed, nodeCounts[seed%uint64(len(nodeCounts))], 2),
		images:       map[string][]sim.DiskImage{},
		releaseTimes: map[messageSource]time.Duration{},

		extraDiskFaults: extraDiskFaults,
	}
}

func (s *simulation) runRounds() sim.Traffic {
	for _, h := range s.histories {
		h.assign("n0", "n1")
	}
	for range faultRoundCount {
		s.runFaults()
		s.endFaults()
		s.requireRecovery()
	}
	s.requireNoGarbage()
	return s.Traffic()
}

func drawValue[T any](s *simulation, values ...T) T { return values[s.Random.IntN(len(values))] }

// runFaults enables a random subset of the faults, which reaches states that the full mix rarely does.
func (s *simulation) runFaults() {
	s.Link = sim.Link{
		Delay:         drawValue(s, time.Millisecond, 20*time.Millisecond),
		Jitter:        drawValue(s, 0, 10*time.Millisecond),
		Loss:          drawValue(s, 0, 0.02, 0.2),
		Duplication:   drawValue(s, 0, 0.1),
		Reordering:    drawValue(s, 0, 0.05, 0.3),
		RetransmitFor: drawValue(s, 0, 3*time.Second),
	}
	s.authority.CommitDelay = drawValue(s, 5*time.Millisecond, 60*time.Millisecond, 700*time.Millisecond)
	// Without rejections a replaced owner keeps trying, so that only the fences stop it. It replaces a fenced follower
	// only if that answers no probe either.
	deliversRejections, hasRejected := s.DrawChance(0.3), map[[2]string]bool{}
	s.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		link := [2]string{packet.From.Name, packet.To}
		hasRejected[link] = hasRejected[link] || message.GetRejection() != nil
		delay := s.releaseTimes[messageSource{packet.From.Name, reflect.TypeOf(message.Body)}] - s.Now()
		if delay > 0 {
			s.After(delay+s.DrawDuration(time.Second), func() { s.deliverPacket(packet) })
		}
		return delay <= 0 && (deliversRejections || message.GetRejection() == nil && (message.GetProbeReply() == nil || !hasRejected[link]))
	})
	faults := append([]func(*sim.Host){s.restoreHost, s.restoreHost, s.restoreHost, s.reassignTask}, s.extraFaults...)
	for _, fault := range s.listFaults() {
		if s.DrawChance(0.5) {
			faults = append(faults, fault)
		}
	}
	faultChance := drawValue(s, 0.03, 0.1, 0.3)
	for end := s.Now() + faultRoundDuration; s.Now() < end; s.RunFor(s.DrawDuration(40 * time.Millisecond)) {
		if s.DrawChance(faultChance) {
			host := drawValue(s, s.Hosts()...)
			drawValue(s, faults...)(host)
			if s.DrawChance(0.7) {
				s.After(min(s.DrawDuration(1500*time.Millisecond), end-s.Now()), func() { s.restoreHost(host) })
			}
		}
		for _, h := range s.histories {
			s.useLog(h)
			h.checkDisks()
		}
	}
}

func (s *simulation) listFaults() []func(*sim.Host) {
	return []func(*sim.Host){
		(*sim.Host).Crash,
		(*sim.Host).Pause,
		s.reassignTask,
		s.damageHost,
		s.changeStandby,
		s.changeStandby,
		s.withholdMessages,
		s.withholdMessages,
		func(*sim.Host) { s.changeWitnesses() },
		func(*sim.Host) { s.changeWitnesses() },
		func(host *sim.Host) { s.failNodes(host.Name) },
		func(host *sim.Host) { s.markDown(host.Name) },
		func(host *sim.Host) { s.Isolate(host.Name) },
		func(host *sim.Host) { s.Block(host.Name, drawValue(s, s.Hosts()...).Name) },
		func(host *sim.Host) { host.SyncDelay = drawValue(s, time.Millisecond, 200*time.Millisecond) },
		func(*sim.Host) { s.authority.HasQuorum = !s.authority.HasQuorum },
		func(*sim.Host) { s.partitionHosts() },
		func(*sim.Host) { s.cutFleetPower() },
	}
}

// useLog lets every owner act that has not learned of its replacement.
func (s *simulation) useLog(h *history) {
	for _, owner := range h.owners {
		if !owner.isUsable() {
			continue
		}
		if s.DrawChance(0.3) && owner.log.HasCapacity() {
			owner.appendEntries(1+s.Random.IntN(3), drawValue(s, 10, 10, 10, 500, 30<<10))
		}
		if s.DrawChance(0.02) {
			owner.trim(1 + owner.commitIndex - s.Random.Uint64N(min(owner.commitIndex, 20)+1))
		}
		if s.DrawChance(0.05) {
			owner.startRead(1+s.Random.Uint64N(owner.log.LastIndex()+1), s.Random.IntN(2000), func(uint64) {})
		}
	}
	if host := drawValue(s, s.Hosts()...); host.IsRunning() {
		service := s.nodes[host.Name].service
		for index, last := service.LocalCommitted(h.task); index <= last; index++ {
			entry, found := service.ReadLocalCommitted(h.task, index)
			isDamaged := service.replicas.GetOrCreate(h.task).Damaged().Contains(entry.Epoch, index)
			if found == isDamaged || entry.Epoch != h.epochs[index-1] {
				s.t.Fatalf("node %s serves epoch %d at index %d of task %v, expected %d", host.Name, entry.Epoch, index, h.task, h.epochs[index-1])
			}
		}
		if s.DrawChance(0.02) {
			s.images[host.Name] = append(s.images[host.Name], host.CopyDisk())
		}
	}
}

// reassignTask replaces an owner, which often keeps running with a frozen view.
func (s *simulation) reassignTask(host *sim.Host) {
	h := drawValue(s, s.histories...)
	if previous := h.getRecord().Owner.Name; previous != host.Name && s.DrawChance(0.6) {
		s.nodes[previous].control.SetConnected(false)
	}
	h.assign(host.Name, drawValue(s, s.listOtherNodes(host.Name)...))
	s.nodes[host.Name].control.SetConnected(true)
}

func (s *simulation) changeStandby(host *sim.Host) {
	record := drawValue(s, s.histories...).getRecord()
	s.authority.Apply(controlstate.SetStandby{Task: record.ID, Epoch: record.Epoch, Standby: host.Name})
}

func (s *simulation) changeWitnesses() {
	names := s.listOtherNodes()
	s.Random.Shuffle(len(names), reflect.Swapper(names))
	s.preferWitnesses(drawValue(s, s.histories...).getRecord().Owner.Name, names[:min(len(names), drawValue(s, 3, 3, 5))]...)
}

// withholdMessages delays one step of the protocol on one node, while the other steps go on.
func (s *simulation) withholdMessages(host *sim.Host) {
	owner := drawValue(s, s.histories...).getRecord().Owner.Name
	source := drawValue(s,
		messageSource{owner, reflect.TypeFor[*replogpb.Message_StoreManifest]()},
		messageSource{owner, reflect.TypeFor[*replogpb.Message_Write]()},
		messageSource{owner, reflect.TypeFor[*replogpb.Message_Release]()},
		messageSource{host.Name, reflect.TypeFor[*replogpb.Message_StoreManifestReply]()},
		messageSource{host.Name, reflect.TypeFor[*replogpb.Message_WriteReply]()},
		messageSource{host.Name, reflect.TypeFor[*replogpb.Message_FenceReplicaReply]()},
	)
	s.releaseTimes[source] = s.Now() + s.DrawDuration(3*time.Second)
}

func (s *simulation) damageHost(host *sim.Host) {
	if len(s.damagedHosts) >= maxDamagedHostCount && !s.damagedHosts[host.Name] {
		return
	}
	rollBack := func(*sim.Host) { host.RestoreDisk(drawValue(s, append(s.images[host.Name], host.CopyDisk())...)) }
	remove := func(*sim.Host) { s.removeNode(host.Name) }
	kinds := []func(*sim.Host){(*sim.Host).WipeDisk, (*sim.Host).CorruptDisk, rollBack, rollBack, remove}
	s.damageDisk(host.Name, drawValue(s, append(kinds, s.extraDiskFaults...)...))
}

func (s *simulation) partitionHosts() {
	sides := map[string]bool{}
	for _, host := range s.Hosts() {
		sides[host.Name] = s.DrawChance(0.5)
	}
	for _, from := range s.Hosts() {
		for _, to := range s.Hosts() {
			if sides[from.Name] != sides[to.Name] {
				s.Block(from.Name, to.Name)
			}
		}
	}
}

func (s *simulation) cutFleetPower() {
	if s.DrawChance(0.3) {
		for _, host := range s.Hosts() {
			host.Crash()
			host.Start()
		}
	}
}

func (s *simulation) restoreHost(host *sim.Host) {
	host.Start()
	host.Resume()
	s.Rejoin(host.Name)
	for _, other := range s.Hosts() {
		s.Unblock(host.Name, other.Name)
		s.Unblock(other.Name, host.Name)
	}
	s.nodes[host.Name].control.SetConnected(true)
	s.rejoinNode(host.Name)
	for _, h := range s.histories {
		if !s.authority.State().IsLive(h.getRecord().Owner) {
			h.assign(host.Name, drawValue(s, s.listOtherNodes(host.Name)...))
		}
	}
}

func (s *simulation) endFaults() {
	s.Link, s.Intercept = sim.Link{Delay: testRoundTrip / 2}, nil
	s.authority.HasQuorum, s.authority.CommitDelay = true, 60*time.Millisecond
	for _, host := range s.Hosts() {
		host.SyncDelay = testSyncDelay
		s.restoreHost(host)
		s.preferWitnesses(host.Name)
	}
}

func (s *simulation) requireRecovery() {
	if s.enablesClaims {
		s.waitUntil(10*time.Second, "every log has an owner that accepts entries", func() bool {
			for _, h := range s.histories {
				if owner := h.findOwner(); owner == nil || owner.log.phase != phaseOpen {
					return false
				}
			}
			return true
		})
		s.RunFor(3 * renewalDelay) // A claimant that has stopped the owner requests its own assignment.
	}
	for _, h := range s.histories {
		s.waitUntil(10*time.Second, "the log is open", func() bool { return h.findOwner() != nil && h.findOwner().isOpen })
		owner := h.findOwner()
		owner.commitEntries(1, 10)
		owner.requireComplete()
	}
	s.RunFor(2 * time.Second)
	for _, h := range s.histories {
		owner := h.findOwner()
		s.waitUntil(10*time.Second, "the log has the preferred witnesses", func() bool {
			return haveSameMembers(h.getRecord().Witnesses.Members, owner.log.service.placement.ChooseWitnesses(owner.log.task))
		})
		s.waitUntil(10*time.Second, "the log is repaired and restored", func() bool { return !owner.log.isUnderReplicated() && !owner.log.hasDamagedReplica() })
		require.Empty(s.t, owner.log.Status().Code)
		for _, other := range h.owners {
			require.True(s.t, other == owner || other.token < owner.log.Ballot(), "token: %d exceeds the owner's %d", other.token, owner.log.Ballot())
		}
	}
	clear(s.damagedHosts)
	for _, h := range s.histories {
		h.checkDisks()
	}
}

// requireNoGarbage checks that only the current replicas keep entries.
func (s *simulation) requireNoGarbage() {
	s.RunFor(fullSweepInterval + 2*sweepInterval)
	for _, h := range s.histories {
		for _, name := range s.listOtherNodes(h.findOwner().listReplicas()...) {
			require.NotContains(s.t, s.nodes[name].service.replicas.ListTasksWithEntries(), h.task, "node %s", name)
		}
		h.checkDisks()
	}
}
