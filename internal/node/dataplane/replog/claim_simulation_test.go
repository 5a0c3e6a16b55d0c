package replog

import (
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/platform/sim"
)

// TestRandomFaultsWithClaims adds competing, outdated and unconfirmed claims to the faults of TestRandomFaults.
func TestRandomFaultsWithClaims(t *testing.T) {
	t.Parallel()
	firstSeed := readSetting(t, "FURROW_SIM_FIRST_SEED", 1)
	for offset := range readSetting(t, "FURROW_SIM_SEEDS", 60) {
		seed := firstSeed + offset
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, []func(*sim.Host){damageRecords})
			s.extraFaults = []func(*sim.Host){s.claimLog, s.claimLog, s.claimLog, s.freezeView, s.freezeAllViews}
			if seed > 40 {
				s.extraFaults = append(s.extraFaults, s.decideLocally, s.suspectFollower)
			}
			// In some seeds the cluster is upgraded on the way.
			s.enablesClaims = s.DrawChance(0.8)
			s.After(s.DrawDuration(faultRoundDuration), func() { s.enablesClaims = true })
			s.runRounds()
		})
	}
}

// claimLog plays a voter that suspects an owner. The verdict may follow, and its assignment may commit.
func (s *simulation) claimLog(host *sim.Host) {
	h := drawValue(s, s.histories...)
	if standby := h.getRecord().Standby; standby != "" && s.DrawChance(0.6) {
		host = s.Host(standby)
	}
	if !host.IsRunning() {
		return
	}
	claimant, standby, epoch := host.Name, drawValue(s, s.listOtherNodes(host.Name)...), h.getRecord().Epoch
	h.claimOn(claimant, standby, false)
	if s.DrawChance(0.4) {
		return
	}
	s.After(s.DrawDuration(300*time.Millisecond), func() {
		if !host.IsRunning() {
			return
		}
		h.claimOn(claimant, standby, true)
		s.After(s.DrawDuration(300*time.Millisecond), func() {
			if h.getRecord().Epoch == epoch && s.DrawChance(0.6) {
				h.assign(claimant, standby)
			}
		})
	})
}

// decideLocally lets a node take over on a verdict that no voter shares.
func (s *simulation) decideLocally(host *sim.Host) {
	if host.IsRunning() {
		drawValue(s, s.histories...).reachLocalVerdict(host.Name, drawValue(s, s.listOtherNodes(host.Name)...))
	}
}

// suspectFollower makes a follower the owner of testReader, and then its verdict imminent for a moment.
func (s *simulation) suspectFollower(*sim.Host) {
	owner := drawValue(s, s.histories...).findOwner()
	if owner == nil || len(owner.log.followers) == 0 {
		return
	}
	name := drawValue(s, owner.log.followers...).member.Name
	s.assignReader(name, drawValue(s, s.listOtherNodes(name)...))
	s.setSuspicion(name, true)
	s.After(s.DrawDuration(time.Second), func() { s.setSuspicion(name, false) })
}

// freezeAllViews leaves the takeovers to the replicas.
func (s *simulation) freezeAllViews(*sim.Host) {
	for _, host := range s.Hosts() {
		s.freezeView(host)
	}
}

func (s *simulation) freezeView(host *sim.Host) { s.nodes[host.Name].control.SetConnected(false) }
