package epaxos

import (
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/sim"
)

// discardingApplication accepts anything, because a forged message may commit anything.
type discardingApplication struct{}

func (discardingApplication) Execute(uint64, InstanceID, Command) {}
func (discardingApplication) Snapshot() []byte                    { return []byte("snapshot") }
func (discardingApplication) Restore(Config, []byte) error        { return nil }
func (discardingApplication) Abandon(Command)                     {}

// runFuzzScenario runs conflicts, recoveries, a restart and a Reconfigure, and shows each message to observe.
func runFuzzScenario(observe func(world *sim.World, receiver *Group, packet sim.Packet)) {
	world, groups := sim.NewWorld(1), map[string]*Group{}
	config := Config{Epoch: 1}
	for index := range 6 {
		host := world.AddHost(fmt.Sprintf("n%d", index), func(env platform.Env) {
			groups[env.Self.Name] = NewGroup(env, discardingApplication{})
			groups[env.Self.Name].Start()
		})
		host.Start()
		config.Voters = append(config.Voters, host.Env().Self)
	}
	reconfigure := Command{Voters: config.Voters[2:]}
	config.Voters = config.Voters[:5]
	for _, member := range config.Voters {
		groups[member.Name].Adopt(config)
	}
	world.Intercept = func(packet sim.Packet) bool {
		observe(world, groups[packet.To], packet)
		return true
	}
	// A forged message may have removed a proposer from the voters, so errors are expected.
	write := Command{Payload: []byte("payload"), Writes: []uint64{1}}
	_ = groups["n0"].Propose(write)
	world.Host("n0").Crash()
	world.Isolate("n4")
	_ = groups["n4"].Propose(write)
	_ = groups["n1"].Propose(write)
	world.RunFor(3 * round)
	world.Heal()
	world.RunFor(time.Second)
	world.Host("n0").Start()
	_ = groups["n1"].Propose(reconfigure)
	world.RunFor(2 * time.Second)
}

// FuzzHandleEnvelope delivers a forged message just before a real one, from the same sender, so that it meets the
// state that awaits the real one. No message may cause a panic or an unbounded loop.
func FuzzHandleEnvelope(f *testing.F) {
	messageCount := uint16(0)
	runFuzzScenario(func(_ *sim.World, _ *Group, packet sim.Packet) {
		f.Add(messageCount, packet.Payload)
		messageCount++
	})
	f.Fuzz(func(_ *testing.T, messageIndex uint16, payload []byte) {
		var forged epaxospb.Envelope
		if forged.UnmarshalVT(payload) != nil {
			return
		}
		remaining := int(messageIndex % messageCount)
		runFuzzScenario(func(world *sim.World, receiver *Group, packet sim.Packet) {
			if remaining == 0 {
				receiver.env.Clock.AfterFunc(world.Link.Delay-1, func() { receiver.handleEnvelope(packet.From, &forged) })
			}
			remaining--
		})
	})
}
