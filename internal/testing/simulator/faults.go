package simulator

import (
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const maxFaultDuration = 3 * time.Second

// targetEvents are the protocol steps at which a round may concentrate faults.
var targetEvents = []string{
	"voters changed", "recovering instance", "task acquired", "log fenced", "replicas changed", "witness change started",
	"checkpoint started", "log trimmed",
}

// faultBudget bounds the faults of one round, so that the promises and liveness must hold afterwards.
type faultBudget struct {
	// lostDiskCount is how many disks may be wiped, corrupted or gone for good.
	lostDiskCount int
	// staleDiskCount is how many disks may be rolled back.
	staleDiskCount int
	// canRestart allows any number of restarts on intact disks.
	canRestart bool
}

// excessiveBudget exceeds the promises. It has no stale disks: the rollback of every copy within one disk mark
// interval is undetectable.
var excessiveBudget = faultBudget{lostDiskCount: 6, canRestart: true}

// drawFaultBudget allows two lost or stale disks in all. A quorum with restarted voters needs two more members, so
// fewer than nine voters cannot always combine restarts with lost disks.
func drawFaultBudget(world *sim.World, voterCount int) faultBudget {
	spareVoterCount := (voterCount - 1) / 2
	lostDiskCount := world.Random.IntN(min(2, spareVoterCount) + 1)
	if lostDiskCount > max(0, spareVoterCount-2) {
		return faultBudget{lostDiskCount: lostDiskCount}
	}
	return faultBudget{lostDiskCount: lostDiskCount, staleDiskCount: 2 - lostDiskCount, canRestart: true}
}

// faultInjector applies random faults in rounds.
type faultInjector struct {
	cluster *Cluster
	world   *sim.World
	budget  faultBudget
	kinds   []faultKind
	// link is the network without a fault.
	link sim.Link
	// isActive is true during a round.
	isActive bool
	// stepFaultChance is the probability that a protocol event or message triggers a fault on its node.
	stepFaultChance float64
	// The next targetCount occurrences of targetEvent, roughly, each trigger a fault.
	targetEvent string
	// eventChoices holds the events from which each round draws targetEvent.
	eventChoices []string
	targetCount  int
	oldDisks     map[string]sim.DiskImage
	isRetired    map[string]bool
	counts       map[string]int
	// finishRollback ends the latest rollBackQuorum, which must not outlast its round. It may be nil.
	finishRollback func()
	// diskLossCount counts the losses and rollbacks of disks that have taken effect.
	diskLossCount int
}

func newFaultInjector(cluster *Cluster, counts map[string]int) *faultInjector {
	f := &faultInjector{eventChoices: targetEvents, kinds: faultKinds, link: cluster.World.Link,
		cluster: cluster, world: cluster.World, oldDisks: map[string]sim.DiskImage{}, isRetired: map[string]bool{}, counts: counts,
	}
	cluster.OnEvent(func(host, message string) {
		f.injectAtStep(host, f.stepFaultChance)
		if f.isActive && message == f.targetEvent && f.targetCount > 0 && f.world.DrawChance(0.5) {
			f.targetCount--
			f.counts["fault at: "+message]++
			f.injectAtStep(host, 1)
		}
	})
	f.world.Intercept = func(packet sim.Packet) bool {
		if f.isActive && packet.Class != platform.ClassHeartbeat {
			f.injectAtStep(packet.From.Name, f.stepFaultChance/50)
		}
		return true
	}
	return f
}

func (f *faultInjector) injectAtStep(name string, chance float64) {
	if f.isActive && f.world.DrawChance(chance) {
		f.world.After(f.world.DrawDuration(f.world.Link.Delay), func() { f.injectFault(f.world.Host(name)) })
	}
}

// runRound injects faults within budget for duration, and then ends them all.
func (f *faultInjector) runRound(duration time.Duration, budget faultBudget) {
	random := f.world.Random
	f.budget = budget
	f.targetEvent, f.targetCount = drawElement(random, f.eventChoices...), random.IntN(6)
	f.isActive, f.stepFaultChance = true, drawElement(random, 0, 0.01, 0.05)
	f.world.CongestionChance = drawElement(random, 0, 0, 0.3, 0.3, 1)
	f.world.ReportsSaturation = f.world.CongestionChance > 0
	meanInterval := drawElement(random, 300*time.Millisecond, time.Second, 2*time.Second)
	for end := f.world.Now() + duration; f.world.Now() < end; f.world.RunFor(f.world.DrawDuration(2 * meanInterval)) {
		for range 2 {
			copied := f.drawHost()
			f.oldDisks[copied.Name] = copied.CopyDisk()
		}
		f.injectFault(f.drawHost())
		if budget == excessiveBudget {
			f.startFault(lostDisk, f.drawHost())
			f.startFault(lostDisk, f.drawHost())
		}
	}

	f.isActive = false
	if f.finishRollback != nil {
		f.finishRollback()
	}
	f.cluster.events.logger.Info("FAULTS END")
	f.world.Heal()
	f.world.Link, f.world.CongestionChance, f.world.ReportsSaturation = f.link, 0, false
	for _, host := range f.world.Hosts() {
		host.SyncDelay, host.MessageTime = 10*time.Millisecond, 0
		host.Resume()
		f.startHost(host)
	}
}

func (f *faultInjector) repeatDuringRounds(meanInterval time.Duration, action func()) {
	if f.isActive {
		action()
	}
	f.world.After(f.world.DrawDuration(2*meanInterval), func() { f.repeatDuringRounds(meanInterval, action) })
}

func (f *faultInjector) drawHost() *sim.Host { return drawElement(f.world.Random, f.world.Hosts()...) }

func (f *faultInjector) startHost(host *sim.Host) {
	if !f.isRetired[host.Name] {
		host.Start()
	}
}

// faultKind starts a fault and returns the function that ends it, or nil if the budget does not allow the fault.
type faultKind struct {
	name  string
	start func(f *faultInjector, host *sim.Host) (end func())
}

var lostDisk = faultKind{"lost disk", (*faultInjector).loseDisk}

var faultKinds = []faultKind{
	{"disconnect", (*faultInjector).disconnectHost},
	{"disconnect", (*faultInjector).disconnectHost},
	{"pause", (*faultInjector).pauseHost},
	{"partition", (*faultInjector).splitNetwork},
	{"cut links", (*faultInjector).cutLinks},
	{"degrade", (*faultInjector).degradeNetwork},
	{"slow disk", (*faultInjector).slowDisk},
	{"slow processors", (*faultInjector).slowProcessors},
	{"clock skew", (*faultInjector).skewClock},
	{"power loss", (*faultInjector).cutPower},
	{"power loss", (*faultInjector).cutPower},
	{"fleet power loss", (*faultInjector).cutAllPower},
	{"stale disk", (*faultInjector).rollBackDisk},
	{"stale quorum", (*faultInjector).rollBackQuorum},
	{"damaged records", (*faultInjector).damageRecords},
	lostDisk,
}

func (f *faultInjector) injectFault(host *sim.Host) {
	f.startFault(drawElement(f.world.Random, f.kinds...), host)
}

func (f *faultInjector) startFault(kind faultKind, host *sim.Host) {
	if !f.isActive || f.isRetired[host.Name] {
		return
	}
	runsKeyedTask := f.cluster.runsKeyedTask(host.Name)
	if end := kind.start(f, host); end != nil {
		if runsKeyedTask {
			f.counts["fault on keyed state: "+kind.name]++
		}
		duration := f.world.DrawDuration(f.world.DrawDuration(2 * maxFaultDuration))
		f.counts["fault: "+kind.name]++
		f.cluster.events.logger.Info("FAULT", "kind", kind.name, "host", host.Name, "for", duration)
		f.world.After(duration, end)
	}
}

func (f *faultInjector) disconnectHost(host *sim.Host) func() {
	f.world.Isolate(host.Name)
	return func() { f.world.Rejoin(host.Name) }
}

func (*faultInjector) pauseHost(host *sim.Host) func() {
	host.Pause()
	return host.Resume
}

// splitNetwork separates two random sides, in one direction or in both.
func (f *faultInjector) splitNetwork(*sim.Host) func() {
	isOnFirstSide, isOneWay := map[*sim.Host]bool{}, f.world.DrawChance(0.4)
	for _, host := range f.world.Hosts() {
		isOnFirstSide[host] = f.world.DrawChance(0.4)
	}
	return f.blockLinks(func(from, to *sim.Host) bool {
		return isOnFirstSide[from] != isOnFirstSide[to] && (isOnFirstSide[from] || !isOneWay)
	})
}

// cutLinks blocks random links of one host, so that reachability is not transitive.
func (f *faultInjector) cutLinks(host *sim.Host) func() {
	return f.blockLinks(func(from, to *sim.Host) bool { return (from == host || to == host) && f.world.DrawChance(0.3) })
}

func (f *faultInjector) blockLinks(isBlocked func(from, to *sim.Host) bool) func() {
	var links [][2]string
	for _, from := range f.world.Hosts() {
		for _, to := range f.world.Hosts() {
			if isBlocked(from, to) {
				f.world.Block(from.Name, to.Name)
				links = append(links, [2]string{from.Name, to.Name})
			}
		}
	}
	return func() {
		for _, link := range links {
			f.world.Unblock(link[0], link[1])
		}
	}
}

func (f *faultInjector) degradeNetwork(*sim.Host) func() {
	random := f.world.Random
	f.world.Link = sim.Link{
		Delay:       drawElement(random, time.Millisecond, 20*time.Millisecond, 75*time.Millisecond),
		Jitter:      f.world.DrawDuration(30 * time.Millisecond),
		Loss:        0.2 * random.Float64(),
		Duplication: 0.1 * random.Float64(),
		Reordering:  0.1 * random.Float64(),

		BytesPerSecond: f.link.BytesPerSecond,
		HasTransport:   f.link.HasTransport,
	}
	return func() { f.world.Link = f.link }
}

func (f *faultInjector) slowDisk(host *sim.Host) func() {
	host.SyncDelay = f.world.DrawDuration(time.Second)
	return func() { host.SyncDelay = 10 * time.Millisecond }
}

// slowProcessors overloads host, or all hosts.
func (f *faultInjector) slowProcessors(host *sim.Host) func() {
	hosts := drawElement(f.world.Random, []*sim.Host{host}, f.world.Hosts())
	setMessageTime := func(messageTime time.Duration) {
		for _, slow := range hosts {
			slow.MessageTime = messageTime
		}
	}
	setMessageTime(f.world.DrawDuration(10 * time.Millisecond))
	return func() { setMessageTime(0) }
}

func (f *faultInjector) skewClock(host *sim.Host) func() {
	const year = 365 * 24 * time.Hour
	host.WallTimeOffset = f.world.DrawDuration(2*year) - year
	host.ClockRate = 0.95 + 0.1*f.world.Random.Float64()
	return func() { host.WallTimeOffset = 0 }
}

func (f *faultInjector) cutPower(host *sim.Host) func() {
	if !f.budget.canRestart {
		return nil
	}
	host.Crash()
	return func() { f.startHost(host) }
}

func (f *faultInjector) cutAllPower(*sim.Host) func() {
	if !f.budget.canRestart || f.world.DrawChance(0.7) {
		return nil
	}
	for _, host := range f.world.Hosts() {
		f.world.After(f.world.DrawDuration(maxFaultDuration), f.cutPower(host))
	}
	return func() {}
}

func (f *faultInjector) rollBackDisk(host *sim.Host) func() {
	image, found := f.oldDisks[host.Name]
	if !found || f.budget.staleDiskCount == 0 {
		return nil
	}
	f.budget.staleDiskCount--
	f.diskLossCount++
	host.RestoreDisk(image)
	return func() { f.startHost(host) }
}

// rollBackQuorum isolates host, and then rolls two other hosts back to the start of the isolation. In a small cluster,
// the fewest possible disks keep what was decided meanwhile.
func (f *faultInjector) rollBackQuorum(host *sim.Host) func() {
	if f.budget.staleDiskCount < 2 {
		return nil
	}
	f.budget.staleDiskCount = 0
	others := slices.DeleteFunc(slices.Clone(f.world.Hosts()), func(other *sim.Host) bool { return other == host || f.isRetired[other.Name] })
	indexes := f.world.Random.Perm(len(others))[:2]
	images := []sim.DiskImage{others[indexes[0]].CopyDisk(), others[indexes[1]].CopyDisk()}
	reconnect := f.disconnectHost(host)
	f.finishRollback = sync.OnceFunc(func() {
		for position, index := range indexes {
			f.diskLossCount++
			others[index].RestoreDisk(images[position])
			f.startHost(others[index])
		}
		reconnect()
	})
	return f.finishRollback
}

func (f *faultInjector) loseDisk(host *sim.Host) func() {
	if f.budget.lostDiskCount == 0 {
		return nil
	}
	f.budget.lostDiskCount--
	f.diskLossCount++
	delete(f.oldDisks, host.Name)
	drawElement(f.world.Random, host.WipeDisk, host.CorruptDisk, func() {
		host.WipeDisk()
		f.isRetired[host.Name] = true
		f.cluster.AddNode()
	})()
	return func() { f.startHost(host) }
}
