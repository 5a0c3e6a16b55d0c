package epaxos

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform/sim"
)

// faultInjector runs a random workload and random faults. Each run enables a random subset of the faults, so that
// frequent severe faults do not hide the interleavings of the milder ones.
type faultInjector struct {
	*cluster
	size      simulationSize
	isStopped bool
	// unreliableHosts are the only hosts that lose fsynced state, and diskImages the old copies of their disks.
	unreliableHosts []int
	diskImages      map[int][]sim.DiskImage
	// absentHosts exchange messages only with each other.
	absentHosts []int
	// lossByKind adds to the link's loss.
	lossByKind map[epaxospb.Kind]float64
}

func startFaults(c *cluster, size simulationSize) *faultInjector {
	world := c.world
	f := &faultInjector{
		cluster: c, size: size, unreliableHosts: world.Random.Perm(size.voterCount)[:size.unreliableDiskCount],
		diskImages: map[int][]sim.DiskImage{}, lossByKind: map[epaxospb.Kind]float64{},
	}
	world.Link.Jitter = drawElement(world, []time.Duration{0, 5 * time.Millisecond, 30 * time.Millisecond})
	c.filterMessages(func(from, to int, envelope *epaxospb.Envelope) bool {
		return slices.Contains(f.absentHosts, from) == slices.Contains(f.absentHosts, to) &&
			!world.DrawChance(f.lossByKind[envelope.GetInstance().GetKind()])
	})
	f.copyDisks()
	c.observer.isReachable = true

	// These two faults need a healthy configuration, which the others soon destroy.
	for range 4 {
		f.splitVotes()
		world.RunFor(4 * time.Second)
	}
	if world.DrawChance(0.5) {
		f.crashAfterCommit()
		world.RunFor(2 * time.Second)
	}

	world.Link.Loss = drawElement(world, []float64{0, 0.01, 0.05, 0.2})
	world.Link.Duplication = drawElement(world, []float64{0, 0.1})
	world.Link.Reordering = drawElement(world, []float64{0, 0.02, 0.2})
	c.snapshotPaddingBytes = drawElement(world, []int{0, 0, 0, 2 * chunkBytes})
	for _, host := range c.hosts {
		host.SyncDelay = world.DrawDuration(3 * syncDelay)
	}
	f.repeatAction(time.Second, f.copyDisks)
	f.repeatAction(drawElement(world, []time.Duration{30, 150, 1000})*time.Millisecond, f.proposeOperation)
	faults := []func(){
		f.reconfigureVoters, f.learnState, f.crashHost, f.cutAllPower, f.pauseHost, f.partitionNetwork,
		f.dropMessageKind, f.rollBackDisk, f.wipeDisk, f.interruptProposals, f.splitVotes, f.crashAfterCommit,
	}
	faultChance := drawElement(world, []float64{0.15, 0.5})
	for _, fault := range faults {
		if world.DrawChance(faultChance) {
			f.repeatAction(drawElement(world, []time.Duration{1, 2, 5})*time.Second, fault)
		}
	}
	return f
}

func (f *faultInjector) stopFaults() {
	f.isStopped = true
	f.healNetwork()
	f.world.Link = sim.Link{Delay: roundTripTime / 2}
	for _, host := range f.hosts {
		host.Resume()
		host.Start()
	}
}

func drawElement[T any](world *sim.World, elements []T) T {
	return elements[world.Random.IntN(len(elements))]
}

func (f *faultInjector) scheduleAction(maxDelay time.Duration, action func()) {
	f.world.After(f.world.DrawDuration(maxDelay), func() {
		if !f.isStopped {
			action()
		}
	})
}

func (f *faultInjector) repeatAction(meanInterval time.Duration, action func()) {
	f.scheduleAction(2*meanInterval, func() {
		action()
		f.repeatAction(meanInterval, action)
	})
}

// drawProposers returns up to count running nodes that consider themselves voters.
func (f *faultInjector) drawProposers(count int) []int {
	proposers := slices.DeleteFunc(f.world.Random.Perm(len(f.hosts)), func(index int) bool {
		return !f.hosts[index].IsRunning() || f.hosts[index].IsPaused() || !f.nodes[index].group.IsVoter()
	})
	return proposers[:min(count, len(proposers))]
}

func (f *faultInjector) proposeOperation() {
	drawMask := func() uint8 { return uint8(f.world.Random.IntN(1<<keyCount) & f.world.Random.IntN(1<<keyCount)) }
	for _, index := range f.drawProposers(1) {
		if _, err := f.tryPropose(index, drawMask(), drawMask()); err != nil {
			f.t.Fatal(err)
		}
	}
}

// reconfigureVoters proposes up to two competing configurations, which may include crashed incarnations.
func (f *faultInjector) reconfigureVoters() {
	for _, index := range f.drawProposers(1 + f.world.Random.IntN(2)) {
		f.proposeRandomVoters(index)
	}
}

func (f *faultInjector) proposeRandomVoters(index int) {
	voterCount := drawElement(f.world, listRange(f.size.minVoterCount, f.size.maxVoterCount+1))
	f.proposeReconfigure(index, f.world.Random.Perm(len(f.hosts))[:voterCount]...)
}

func (f *faultInjector) learnState() {
	for index, host := range f.hosts {
		if host.IsRunning() && !host.IsPaused() && f.world.DrawChance(0.3) {
			f.nodes[index].learnFrom(drawElement(f.world, f.nodes))
		}
	}
}

func (f *faultInjector) crashHost() {
	host := drawElement(f.world, f.hosts)
	host.Crash()
	f.scheduleAction(2*time.Second, host.Start)
}

func (f *faultInjector) cutAllPower() {
	if f.world.DrawChance(0.3) {
		f.crashHosts(1)
	}
}

// shutDownFleet cuts the power of all hosts. A random minority of them stays unreachable for longer than the others
// wait for it. The other faults continue.
func (f *faultInjector) shutDownFleet() {
	f.crashHosts(drawElement(f.world, []float64{0.8, 1, 1}))
	f.absentHosts = f.world.Random.Perm(len(f.hosts))[:len(f.hosts)*2/5]
	f.world.RunFor(3 * absenceProbeCount * absenceProbeTimeout)
	f.absentHosts = nil
	f.world.RunFor(2 * time.Second)
}

func (f *faultInjector) crashHosts(probability float64) {
	for _, host := range f.hosts {
		if f.world.DrawChance(probability) {
			host.Crash()
			f.scheduleAction(500*time.Millisecond, host.Start)
		}
	}
}

func (f *faultInjector) pauseHost() {
	host := drawElement(f.world, f.hosts)
	host.Pause()
	f.scheduleAction(2*time.Second, host.Resume)
}

// partitionNetwork blocks the links from one side to the other, and in half of the cases the reverse links too.
func (f *faultInjector) partitionNetwork() {
	order, isSymmetric := f.world.Random.Perm(len(f.hosts)), f.world.DrawChance(0.5)
	split := 1 + f.world.Random.IntN(len(order)-1)
	f.blockLinks(order[:split], order[split:])
	if isSymmetric {
		f.blockLinks(order[split:], order[:split])
	}
	f.scheduleAction(2*time.Second, f.world.Heal)
}

// dropMessageKind stalls one step of the protocol, so that recoveries overlap it.
func (f *faultInjector) dropMessageKind() {
	for range 3 {
		kind := epaxospb.Kind(f.world.Random.IntN(len(epaxospb.Kind_name)))
		f.lossByKind[kind] = drawElement(f.world, []float64{0.5, 0.8, 1})
		f.scheduleAction(3*time.Second, func() { delete(f.lossByKind, kind) })
	}
}

func (f *faultInjector) copyDisks() {
	for _, index := range f.unreliableHosts {
		f.diskImages[index] = append(f.diskImages[index], f.hosts[index].CopyDisk())
	}
}

func (f *faultInjector) rollBackDisk() {
	for _, index := range f.unreliableHosts {
		if f.world.DrawChance(0.7) {
			f.hosts[index].RestoreDisk(drawElement(f.world, f.diskImages[index]))
			f.scheduleAction(500*time.Millisecond, f.hosts[index].Start)
		}
	}
}

func (f *faultInjector) wipeDisk() {
	for _, index := range f.unreliableHosts {
		if f.world.DrawChance(0.05) {
			f.hosts[index].WipeDisk()
			f.scheduleAction(500*time.Millisecond, f.hosts[index].Start)
		}
	}
}

// interruptProposals has several voters propose conflicting commands that reach only some of the others, and then
// isolates them at a random step.
func (f *faultInjector) interruptProposals() {
	for _, index := range f.drawProposers(1 + f.world.Random.IntN(3)) {
		name, blockChance := f.hosts[index].Name, drawElement(f.world, []float64{0, 0.2, 0.8})
		for _, peer := range f.hosts {
			if f.world.DrawChance(blockChance) {
				f.world.Block(name, peer.Name)
			}
		}
		f.proposeWrite(index, 0)
		f.scheduleAction(3*roundTripTime, func() { f.world.Isolate(name) })
	}
	f.scheduleAction(2*time.Second, f.world.Heal)
}

// splitVotes sends one command to a majority and a conflicting one to the other voters. It then gives both
// sides, or only the minority, a bare quorum, so that recovery cannot rule out a fast commit by counting votes.
func (f *faultInjector) splitVotes() {
	voters := f.drawProposers(MaxVoters)
	if len(voters) < 5 {
		return
	}
	majority, minority := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	f.blockLinks(majority, minority)
	f.blockLinks(minority, majority)
	f.proposeWrite(majority[0], 0)
	f.proposeWrite(minority[0], 0)
	if f.world.DrawChance(0.4) {
		f.scheduleAction(roundTripTime, func() {
			f.world.Heal()
			f.world.Isolate(f.hosts[majority[0]].Name)
			f.world.Isolate(f.hosts[minority[0]].Name)
			f.blockLinks(majority[3:], minority[2:])
			f.blockLinks(minority[2:], majority[3:])
			f.scheduleAction(3*time.Second, f.world.Heal)
		})
		return
	}
	f.scheduleAction(4*roundTripTime, func() {
		f.world.Heal()
		for _, index := range slices.Concat(minority[:1], majority[:len(minority)-1]) {
			f.world.Isolate(f.hosts[index].Name)
		}
		f.scheduleAction(3*time.Second, f.world.Heal)
	})
}

// crashAfterCommit lets a voter commit without telling the others, and then destroys as much evidence as the fault
// model allows.
func (f *faultInjector) crashAfterCommit() {
	voters := f.drawProposers(MaxVoters)
	if len(voters) == 0 {
		return
	}
	f.blockLinks(voters[:1], voters[1:][:f.world.Random.IntN(len(voters)/4+1)])
	if f.world.DrawChance(0.3) {
		f.proposeRandomVoters(voters[0])
	} else {
		f.proposeWrite(voters[0], 0)
	}
	f.lossByKind[epaxospb.Kind_KIND_COMMIT] = 1
	f.scheduleAction(4*roundTripTime, func() {
		delete(f.lossByKind, epaxospb.Kind_KIND_COMMIT)
		f.world.Heal()
		f.rollBackDisk()
		f.crashHosts(drawElement(f.world, []float64{0.3, 1}))
	})
}
