package detector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
	"furrow.example/furrow/internal/platform"
)

// testFleet runs a Detector on every node, and marks a node down on each verdict.
type testFleet struct {
	*fleettest.Fleet
	t         *testing.T
	detectors map[string]*Detector
	// verdicts holds the first verdict on each join.
	verdicts []recordedVerdict
}

type recordedVerdict struct {
	node *controlstate.Node
	time time.Duration
}

func startFleet(t *testing.T, seed uint64, nodeCount, voterCount int, radio fleettest.Radio) *testFleet {
	return startZonedFleet(t, seed, nodeCount, 6, voterCount, radio)
}

func startZonedFleet(t *testing.T, seed uint64, nodeCount, zoneCount, voterCount int, radio fleettest.Radio) *testFleet {
	fleet := &testFleet{t: t, detectors: map[string]*Detector{}}
	fleet.Fleet = fleettest.Start(fleettest.Config{
		Seed: seed, NodeCount: nodeCount, ZoneCount: zoneCount, VoterCount: voterCount, Radio: radio,
		Boot: func(env platform.Env, control *controltest.Service) {
			detector := New(env, control)
			fleet.detectors[env.Self.Name] = detector
			detector.WatchVerdicts(func(verdict Verdict) {
				node := verdict.Node
				if !slices.ContainsFunc(fleet.verdicts, func(v recordedVerdict) bool { return isSameJoin(v.node, node) }) {
					fleet.verdicts = append(fleet.verdicts, recordedVerdict{node: node, time: env.Clock.Now()})
				}
				control.Propose(0, []controlstate.Operation{controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount}}, time.Second, nil)
			})
		},
	})
	return fleet
}

// waitForVerdicts returns the time from now until the verdict on each of the named nodes.
func (f *testFleet) waitForVerdicts(timeout time.Duration, names ...string) []time.Duration {
	f.t.Helper()
	startTime, startIndex := f.Now(), len(f.verdicts)
	var delays []time.Duration
	isComplete := f.RunUntil(timeout, func() bool {
		for ; startIndex < len(f.verdicts); startIndex++ {
			if verdict := f.verdicts[startIndex]; slices.Contains(names, verdict.node.Member.Name) {
				delays = append(delays, verdict.time-startTime)
			}
		}
		return len(delays) == len(names)
	})
	require.True(f.t, isComplete, "%d verdicts on %v after %v", len(delays), names, timeout)
	return delays
}

// measureDetection disconnects one random node after another, and returns the times until their verdicts.
func (f *testFleet) measureDetection(faultCount int) []time.Duration {
	var delays []time.Duration
	for range faultCount {
		names := f.DrawNames(1)
		if !f.Authority.State().IsLive(f.Host(names[0]).Env().Self) || f.hasRecentVerdict(names[0]) {
			continue
		}
		f.Disconnect(names...)
		delays = append(delays, f.waitForVerdicts(10*time.Second, names...)...)
		f.RunFor(2 * time.Second)
		f.Reconnect(names...)
		f.RunFor(time.Second + f.DrawDuration(time.Second))
	}
	return delays
}

// runOutage disconnects the named nodes for duration, and then runs for recoveryTime.
func (f *testFleet) runOutage(duration, recoveryTime time.Duration, names ...string) {
	f.Disconnect(names...)
	f.RunFor(duration)
	f.Reconnect(names...)
	f.RunFor(recoveryTime)
}

// recordSurveys gives the first zoneCount zones a distance to another one.
func (f *testFleet) recordSurveys(zoneCount int) {
	for index := range zoneCount {
		survey := controlstate.Survey{Cell: fmt.Sprintf("z%d", index), Distances: []controlstate.Distance{{Cell: "z9", RoundTrip: 40 * time.Millisecond}}}
		require.NoError(f.t, f.Authority.Apply(controlstate.SetSurvey{Survey: survey})[0])
	}
}

func (f *testFleet) hasRecentVerdict(name string) bool {
	return slices.ContainsFunc(f.verdicts, func(v recordedVerdict) bool {
		return v.node.Member.Name == name && f.Now()-v.time < time.Second
	})
}

func (f *testFleet) listObservers(name string) []string {
	var names []string
	for _, member := range f.detectors[name].sender.observers {
		names = append(names, member.Name)
	}
	return names
}

func (f *testFleet) listFirstVoters(name string) []string {
	return listFirstVoters(f.Authority.State(), name, deciderCount)
}

func (f *testFleet) blockBothWays(first, second string) {
	f.Block(first, second)
	f.Block(second, first)
}

func (f *testFleet) listFailedNames() []string {
	var names []string
	for _, verdict := range f.verdicts {
		names = append(names, verdict.node.Member.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *testFleet) getLongestTimeout() time.Duration {
	var longest time.Duration
	for _, detector := range f.detectors {
		longest = max(longest, detector.timing.getTimeout())
	}
	return longest
}

// listMembers returns the running incarnations of the first count nodes.
func (f *testFleet) listMembers(count int) (members []ident.Member) {
	for _, host := range f.Hosts()[:count] {
		members = append(members, host.Env().Self)
	}
	return members
}
