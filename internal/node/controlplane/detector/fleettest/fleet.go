// Package fleettest simulates a fleet of radio-linked nodes on an in-memory control plane, for the tests of the
// failure detector and of the scheduler.
package fleettest

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// Radio describes the links of a fleet, and the fades during which a node loses all packets.
type Radio struct {
	Link             sim.Link
	MeanFadeInterval time.Duration
	MinFade, MaxFade time.Duration
}

var (
	// FieldRadio has a least round-trip time of 40 ms.
	FieldRadio = Radio{
		Link:             sim.Link{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01},
		MeanFadeInterval: time.Minute, MinFade: 100 * time.Millisecond, MaxFade: 300 * time.Millisecond,
	}
	// DegradedRadio has a least round-trip time of 150 ms.
	DegradedRadio = Radio{
		Link:             sim.Link{Delay: 75 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.05},
		MeanFadeInterval: 30 * time.Second, MinFade: 100 * time.Millisecond, MaxFade: 600 * time.Millisecond,
	}
	// NarrowbandRadio has a least round-trip time of 100 ms, and fades that last for seconds.
	NarrowbandRadio = Radio{
		Link:             sim.Link{Delay: 50 * time.Millisecond, Jitter: 30 * time.Millisecond, Loss: 0.02},
		MeanFadeInterval: 50 * time.Second, MinFade: 400 * time.Millisecond, MaxFade: 2 * time.Second,
	}
)

// Config describes a fleet. The first VoterCount nodes are its voters.
type Config struct {
	Seed                             uint64
	NodeCount, ZoneCount, VoterCount int
	Radio                            Radio
	// DescribeNode, if set, completes the record of the node with the given index.
	DescribeNode func(index int, node *controlstate.Node)
	// Boot builds a node's components at each start.
	Boot func(env platform.Env, control *controltest.Service)
}

// Fleet is a running simulated fleet. A node that finds itself Down or removed joins again.
type Fleet struct {
	*sim.World
	Authority *controltest.Authority
	// FadeCount is the number of fades that have begun.
	FadeCount int

	config Config
	views  map[string]*controltest.Service
	// outageCounts holds the number of overlapping fades and disconnections of each node.
	outageCounts map[string]int
}

// Start starts all nodes, and runs until their observers know them.
func Start(config Config) *Fleet {
	fleet := &Fleet{
		World: sim.NewWorld(config.Seed), Authority: controltest.NewAuthority(),
		config: config, views: map[string]*controltest.Service{}, outageCounts: map[string]int{},
	}
	fleet.Link = config.Radio.Link
	var members []ident.Member
	for range config.NodeCount {
		members = append(members, fleet.AddNode().Env().Self)
	}
	fleet.Authority.SetVoters(members[:config.VoterCount])
	fleet.RunFor(2 * time.Second)
	return fleet
}

// FormatName returns the name of the node with the given index.
func FormatName(index int) string { return fmt.Sprintf("n%03d", index) }

// AddNode starts the node with the next index.
func (f *Fleet) AddNode() *sim.Host {
	index := len(f.Hosts())
	record := controlstate.Node{Zone: fmt.Sprintf("z%d", index%f.config.ZoneCount)}
	if f.config.DescribeNode != nil {
		f.config.DescribeNode(index, &record)
	}
	host := f.AddHost(FormatName(index), func(env platform.Env) {
		view := f.Authority.Join(env, record)
		f.views[env.Self.Name] = view
		view.Watch(func(change controlstate.Change) {
			if slices.Contains(change.Nodes, env.Self.Name) && !view.IsMember() {
				record.Member = env.Self
				view.Propose(0, []controlstate.Operation{controlstate.Join{Node: record}}, time.Hour, nil)
			}
		})
		f.config.Boot(env, view)
	})
	host.Start()
	return host
}

// Disconnect cuts the named nodes off from the network and from the control plane.
func (f *Fleet) Disconnect(names ...string) {
	for _, name := range names {
		f.outageCounts[name]++
		f.views[name].SetConnected(false)
		f.Isolate(name)
	}
}

// Reconnect ends a Disconnect.
func (f *Fleet) Reconnect(names ...string) {
	for _, name := range names {
		if f.outageCounts[name]--; f.outageCounts[name] == 0 {
			f.views[name].SetConnected(true)
			f.Rejoin(name)
		}
	}
}

// StartFades makes every node fade at exponentially distributed intervals. Fades of one node may overlap.
func (f *Fleet) StartFades() {
	for _, host := range f.Hosts() {
		f.scheduleFade(host.Name)
	}
}

// SetFadeRange changes the duration of later fades. With a maxFade of 0, the fades end.
func (f *Fleet) SetFadeRange(minFade, maxFade time.Duration) {
	f.config.Radio.MinFade, f.config.Radio.MaxFade = minFade, maxFade
}

func (f *Fleet) scheduleFade(name string) {
	radio := &f.config.Radio
	f.After(time.Duration(f.Random.ExpFloat64()*float64(radio.MeanFadeInterval)), func() {
		if radio.MaxFade == 0 {
			return
		}
		f.FadeCount++
		f.Disconnect(name)
		f.After(radio.MinFade+f.DrawDuration(radio.MaxFade-radio.MinFade), func() { f.Reconnect(name) })
		f.scheduleFade(name)
	})
}

// DrawNames returns the names of count random nodes.
func (f *Fleet) DrawNames(count int) []string {
	var names []string
	for _, index := range f.Random.Perm(len(f.Hosts()))[:count] {
		names = append(names, FormatName(index))
	}
	return names
}

// ComputePercentile returns a percentile of samples, which must not be empty.
func ComputePercentile(samples []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)*percent/100].Round(time.Millisecond)
}

// Partition blocks all traffic between the named hosts and the others, until world.Heal.
func Partition(world *sim.World, names []string) {
	for _, host := range world.Hosts() {
		if slices.Contains(names, host.Name) {
			continue
		}
		for _, name := range names {
			world.Block(host.Name, name)
			world.Block(name, host.Name)
		}
	}
}
