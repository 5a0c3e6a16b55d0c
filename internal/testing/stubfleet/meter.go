package stubfleet

import (
	"time"

	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/report"
)

const (
	packetHeaderBytes = 60
	// On a slowed node, a message takes messageTime times the factor, and an event from minPausingDuration pauses the node.
	messageTime        = 50 * time.Microsecond
	minPausingDuration = 500 * time.Microsecond
)

// NodeCost holds the rates of one whole node, or the mean of the voters. LongestEvent is then their maximum.
type NodeCost struct {
	CPUShare, MessagesPerSecond, SentBitsPerSecond, ReceivedBitsPerSecond float64
	LongestEvent                                                          time.Duration
}

// Result holds the figures of one period.
type Result struct {
	Voter, Learner NodeCost
	// Assignment is the time from the loss of an owner until the agent's view shows a present one.
	Assignment report.Distribution
	// OverdueTaskCount counts the tasks that have waited for that for over 5 s at the end.
	OverdueTaskCount, FalseVerdictCount        int
	CommandsPerSecond, WitnessChangesPerSecond float64
}

type hostMeter struct {
	cpuTime, longestEvent                  time.Duration
	messageCount, sentBytes, receivedBytes int
}

type meter struct {
	hosts    map[string]*hostMeter
	slowdown int
	// lossTimes holds the tasks without a present owner.
	lossTimes                             map[ident.TaskID]time.Duration
	assignments                           measure.Histogram
	falseVerdictCount, witnessChangeCount int
}

// SlowDown models CPUs that are factor times slower than this machine's, on the measured nodes. Results then vary between runs.
func (f *Fleet) SlowDown(factor int) {
	f.meter.slowdown = factor
	for _, host := range f.World.Hosts() {
		if host.Name != f.agent.Env.Self.Name {
			host.MessageTime = time.Duration(factor) * messageTime
		}
	}
}

// Measure runs the fleet for duration.
func (f *Fleet) Measure(duration time.Duration) Result {
	m := &f.meter
	for _, host := range m.hosts {
		*host = hostMeter{}
	}
	m.assignments, m.falseVerdictCount, m.witnessChangeCount = measure.Histogram{}, 0, 0
	commandCount := f.countCommands()
	f.World.RunFor(duration)

	result := Result{
		Assignment: m.assignments.Summarize(), FalseVerdictCount: m.falseVerdictCount,
		CommandsPerSecond: float64(f.countCommands()-commandCount) / duration.Seconds(), WitnessChangesPerSecond: float64(m.witnessChangeCount) / duration.Seconds(),
	}
	for _, voter := range f.voters {
		result.Voter.addHost(m.hosts[voter.Env.Self.Name], voterCount*duration.Seconds())
	}
	result.Learner.addHost(m.hosts[f.Learner.Env.Self.Name], duration.Seconds())
	for _, lossTime := range m.lossTimes {
		if f.World.Now()-lossTime > 5*time.Second {
			result.OverdueTaskCount++
		}
	}
	return result
}

func (c *NodeCost) addHost(host *hostMeter, totalSeconds float64) {
	c.CPUShare += host.cpuTime.Seconds() / totalSeconds
	c.MessagesPerSecond += float64(host.messageCount) / totalSeconds
	c.SentBitsPerSecond += 8 * float64(host.sentBytes) / totalSeconds
	c.ReceivedBitsPerSecond += 8 * float64(host.receivedBytes) / totalSeconds
	c.LongestEvent = max(c.LongestEvent, host.longestEvent)
}

func (f *Fleet) countCommands() (count uint64) {
	for _, voter := range f.voters {
		count += voter.Control.ConsensusCounters().Proposals
	}
	return count
}

func (m *meter) countPacket(packet sim.Packet) (isDelivered bool) {
	if sender := m.hosts[packet.From.Name]; sender != nil {
		sender.messageCount, sender.sentBytes = sender.messageCount+1, sender.sentBytes+len(packet.Payload)+packetHeaderBytes
	}
	if receiver := m.hosts[packet.To]; receiver != nil {
		receiver.messageCount, receiver.receivedBytes = receiver.messageCount+1, receiver.receivedBytes+len(packet.Payload)+packetHeaderBytes
	}
	return true
}

func (m *meter) recordLoss(tasks []*controlstate.Task, now time.Duration) {
	for _, task := range tasks {
		m.lossTimes[task.ID] = now
	}
}

// recordReturn forgets the tasks that continue on their owner.
func (m *meter) recordReturn(tasks []*controlstate.Task) {
	for _, task := range tasks {
		delete(m.lossTimes, task.ID)
	}
}

func (m *meter) recordOwner(id ident.TaskID, now time.Duration) {
	if lossTime, found := m.lossTimes[id]; found {
		m.assignments.Add(now - lossTime)
		delete(m.lossTimes, id)
	}
}

func readThreadTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}

// wrapEnv returns an environment that measures each event of host.
func (m *meter) wrapEnv(world *sim.World, env platform.Env) platform.Env {
	host, measured := world.Host(env.Self.Name), &hostMeter{}
	m.hosts[host.Name] = measured
	runEvent := func(event func()) {
		startTime := readThreadTime()
		event()
		duration := readThreadTime() - startTime
		measured.cpuTime, measured.longestEvent = measured.cpuTime+duration, max(measured.longestEvent, duration)
		if host.MessageTime > 0 && duration >= minPausingDuration {
			host.Pause()
			world.After(duration*time.Duration(m.slowdown), host.Resume)
		}
	}
	env.Clock, env.Network, env.Store = meteredClock{env.Clock, runEvent}, meteredNetwork{env.Network, runEvent}, meteredStore{env.Store, runEvent}
	return env
}

type meteredClock struct {
	platform.Clock
	runEvent func(func())
}

func (c meteredClock) AfterFunc(delay time.Duration, callback func()) platform.Timer {
	return c.Clock.AfterFunc(delay, func() { c.runEvent(callback) })
}

type meteredNetwork struct {
	platform.Network
	runEvent func(func())
}

func (n meteredNetwork) Handle(service platform.Service, handler func(ident.Member, []byte)) {
	n.Network.Handle(service, func(from ident.Member, payload []byte) { n.runEvent(func() { handler(from, payload) }) })
}

type meteredStore struct {
	platform.Store
	runEvent func(func())
}

func (s meteredStore) Sync(done func()) { s.Store.Sync(func() { s.runEvent(done) }) }
