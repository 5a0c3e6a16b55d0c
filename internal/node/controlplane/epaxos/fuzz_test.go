package epaxos

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// discardingApplication accepts anything, because a forged message may commit anything.
type discardingApplication struct{}

func (discardingApplication) Execute(uint64, InstanceID, Command) {}
func (discardingApplication) EncodeSnapshot(func([]byte))         {}
func (discardingApplication) Restore(Config, []byte) error        { return nil }
func (discardingApplication) Abandon(Command)                     {}

// runFuzzScenario runs conflicts, recoveries, a restart and a Reconfigure, and shows each message to observe.
func runFuzzScenario(observe func(world *sim.World, receiver *Group, packet sim.Packet)) {
	world, groups := sim.NewWorld(1), map[string]*Group{}
	config := Config{Epoch: 1}
	for index := range 6 {
		host := world.AddHost(fmt.Sprintf("n%d", index), func(env platform.Env) {
			groups[env.Self.Name] = NewGroup(env, discardingApplication{}, newMarkObserver().startIncarnation(env))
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

// mutateFields calls visit with each field of message, at any depth, cleared and then at its largest value.
func mutateFields(message protoreflect.Message, visit func()) {
	largestValues := map[protoreflect.Kind]protoreflect.Value{
		protoreflect.BoolKind:   protoreflect.ValueOfBool(true),
		protoreflect.EnumKind:   protoreflect.ValueOfEnum(math.MaxInt32),
		protoreflect.Uint32Kind: protoreflect.ValueOfUint32(math.MaxUint32),
		protoreflect.Uint64Kind: protoreflect.ValueOfUint64(math.MaxUint64),
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		original := proto.Clone(message.Interface()).ProtoReflect()
		if original.Has(field) && field.Message() != nil && !field.IsList() {
			mutateFields(message.Mutable(field).Message(), visit)
		}
		if original.Has(field) {
			message.Clear(field)
			visit()
		}
		if largest, found := largestValues[field.Kind()]; found {
			if !field.IsList() {
				message.Set(field, largest)
			}
			for field.IsList() && message.Get(field).List().Len() < original.Get(field).List().Len() {
				message.Mutable(field).List().Append(largest)
			}
			visit()
		}
		message.Clear(field)
		if original.Has(field) {
			message.Set(field, original.Get(field))
		}
	}
}

// FuzzHandleEnvelope delivers a forged message just before a real one, from the same sender, so that it meets the
// state that awaits the real one. No message may cause a panic or an unbounded loop.
func FuzzHandleEnvelope(f *testing.F) {
	messageCount, countByType := uint16(0), map[string]int{}
	runFuzzScenario(func(_ *sim.World, _ *Group, packet sim.Packet) {
		var envelope epaxospb.Envelope
		require.NoError(f, envelope.UnmarshalVT(packet.Payload))
		messageType := fmt.Sprintf("%T %v", envelope.GetBody(), envelope.GetInstance().GetKind())
		if countByType[messageType]++; countByType[messageType] <= 3 {
			mutateFields(envelope.ProtoReflect(), func() { f.Add(messageCount, platform.Encode(&envelope)) })
		}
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

func (discardingApplication) CanResume(uint64) bool { return true }

func (discardingApplication) IsDown(string) bool { return false }

func (discardingApplication) CanAdopt(uint64) bool { return true }
