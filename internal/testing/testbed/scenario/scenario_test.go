package scenario

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimalScenario = `
name: test
duration: 1m
nodes: [{class: drone, count: 3, disk_limit: 1GiB}]
`

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		_, err = Parse(source)
		require.NoError(t, err, path)
	}
}

func TestParseUnitsAndDefaults(t *testing.T) {
	parsed, err := Parse([]byte(minimalScenario + `
network: {rtt: 40ms, node_bandwidth: 1.5Mbit}
pipelines:
  - name: p
    message_size: {distribution: lognormal, median: 4KiB, sigma: 1}
    stages: [{name: a, outputs_per_input: 0, output_size: 100}, {name: b, inputs: [a]}]
faults: [{at: 0, action: degrade, select: {random: 1}, network: {jitter: 0, loss: 0}}]`))
	require.NoError(t, err)
	require.Equal(t, Network{RTT: new(40 * time.Millisecond), NodeBandwidth: new(Bandwidth(1_500_000))}, parsed.Network)
	require.Equal(t, Network{Jitter: new(time.Duration(0)), Loss: new(0.0)}, parsed.Faults[0].Network)
	require.Equal(t, RandomSize{Kind: Lognormal, Median: 4096, Sigma: 1}, parsed.Pipelines[0].MessageSize)
	require.Equal(t, []Stage{
		{Name: "a", Parallelism: 1, OutputsPerInput: new(0.0), OutputSize: RandomSize{Constant: 100}},
		{Name: "b", Parallelism: 1, OutputsPerInput: new(1.0), Inputs: []string{"a"}},
	}, parsed.Pipelines[0].Stages)
	require.Equal(t, 10*time.Second, parsed.Downtime.Constant)
	require.Equal(t, IntactDisk, parsed.Faults[0].Return)
}

func TestParseNamesTheMistake(t *testing.T) {
	for addition, expected := range map[string]string{
		"zone: 3":                       "line 5: field zone not found",
		"warmup: 5":                     "line 5",
		"network: {node_bandwidth: 20}": `bandwidth "20" is invalid`,
		"network: {loss: 2}":            "network.loss 2",
		"leave_mix: {kill: 1}":          `leave_mix has unknown key "kill"`,
		"join_mix: {new_node: 0.5}":     "join_mix sums to 0.5",

		"downtime: {distribution: exponential, average: 1s}":              `unknown key "average"`,
		"downtime: {distribution: uniform, mean: 1s}":                     "distribution is invalid",
		"pipelines: [{name: p, stages: [{name: a, inputs: [a]}]}]":        "cycle",
		"pipelines: [{name: p, stages: [{name: a, class: mast}]}]":        `class "mast" has no nodes`,
		"faults: [{action: explode, select: {all: true}}]":                `action "explode" is unknown`,
		"faults: [{action: kill}]":                                        "select is missing",
		"faults: [{action: kill, select: {zones: 1, random: 1}}]":         "combines several selectors",
		"faults: [{action: kill, at: 2m, select: {all: true}}]":           "outside the duration",
		"faults: [{action: limit_cpu, select: {all: true}}]":              "factor must be set",
		"faults: [{action: slow_disk, select: {all: true}}]":              "fsync_delay must be set",
		"faults: [{action: kill, select: {all: true}, return: new_node}]": `return "new_node" is invalid`,
	} {
		_, err := Parse([]byte(minimalScenario + addition))
		require.ErrorContains(t, err, expected, addition)
	}
}

func TestDistributionsHaveTheirMedian(t *testing.T) {
	for distribution, expected := range map[RandomSize]float64{
		{Constant: 7}:                               7,
		{Kind: Exponential, Mean: 1000}:             693,
		{Kind: Uniform, Min: 1000, Max: 3000}:       2000,
		{Kind: Lognormal, Median: 1000, Sigma: 1.2}: 1000,
	} {
		random, samples := rand.New(rand.NewPCG(1, 1)), make([]float64, 20_000)
		for index := range samples {
			samples[index] = float64(distribution.Draw(random))
		}
		slices.Sort(samples)
		require.InEpsilon(t, expected, samples[len(samples)/2], 0.05, distribution.Kind)
	}
}

func TestMixDrawsInProportion(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 1)), map[Action]int{}
	for range 10_000 {
		counts[Mix[Action]{Disconnect: 0.7, Drain: 0, Pause: 0.3}.Draw(random)]++
	}
	require.Len(t, counts, 2)
	require.InEpsilon(t, 3000, counts[Pause], 0.05)
}
