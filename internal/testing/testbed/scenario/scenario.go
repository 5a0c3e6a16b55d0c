// Package scenario parses and validates the testbed's scenario files. docs/testbed.md describes the format.
package scenario

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/internal/base/yamlfile"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Scenario is a fleet, its load and its faults.
type Scenario struct {
	Name      string          `yaml:"name"`
	Seed      uint64          `yaml:"seed"`
	Warmup    time.Duration   `yaml:"warmup"`
	Duration  time.Duration   `yaml:"duration"`
	Zones     int             `yaml:"zones"`
	Nodes     []NodeClass     `yaml:"nodes"`
	LeaveMix  Mix[Action]     `yaml:"leave_mix"`
	JoinMix   Mix[Return]     `yaml:"join_mix"`
	Downtime  *RandomDuration `yaml:"downtime"`
	Network   Network         `yaml:"network"`
	Pipelines []Pipeline      `yaml:"pipelines"`
	Faults    []Fault         `yaml:"faults"`
}

// NodeClass is a group of identical nodes. Without Uptime they take no part in churn.
type NodeClass struct {
	Class      string          `yaml:"class"`
	Count      int             `yaml:"count"`
	DiskLimit  Size            `yaml:"disk_limit"`
	FsyncDelay time.Duration   `yaml:"fsync_delay"`
	Uptime     *RandomDuration `yaml:"uptime"`
}

// CountNodes returns the number of nodes at the start.
func (s *Scenario) CountNodes() (count int) {
	for _, class := range s.Nodes {
		count += class.Count
	}
	return count
}

// ScaleLoad multiplies the input rate of each pipeline by factor.
func (s *Scenario) ScaleLoad(factor float64) {
	for index := range s.Pipelines {
		s.Pipelines[index].InputRate *= factor
	}
}

var invalidNameCharacters = regexp.MustCompile(`[^a-z0-9]+`)

// FormatNamePrefix returns Class in a form that is valid at the start of a node name.
func (c *NodeClass) FormatNamePrefix() string {
	return invalidNameCharacters.ReplaceAllString(strings.ToLower(c.Class), "-")
}

// Network is the emulated link. A nil field is a perfect link in a Scenario, and unchanged in a Fault.
type Network struct {
	RTT           *time.Duration `yaml:"rtt"`
	Jitter        *time.Duration `yaml:"jitter"`
	Loss          *float64       `yaml:"loss"`
	NodeBandwidth *Bandwidth     `yaml:"node_bandwidth"`
	Fades         *Fades         `yaml:"fades"`
	// Mesh replaces RTT, Jitter and Loss in a Scenario.
	Mesh *Mesh `yaml:"mesh"`
}

// Fades are intervals in which one node loses all packets.
type Fades struct {
	MeanInterval time.Duration `yaml:"mean_interval"`
	Min          time.Duration `yaml:"min"`
	Max          time.Duration `yaml:"max"`
}

// Pipeline is Count copies of one graph of stages, and their load.
type Pipeline struct {
	Name      string  `yaml:"name"`
	Count     int     `yaml:"count"`
	InputRate float64 `yaml:"input_rate"`
	RateSkew  float64 `yaml:"rate_skew"`
	Producers int     `yaml:"producers"`
	// Priority is that of a pipeline file, or empty.
	Priority string `yaml:"priority"`
	// ProducerClass, unless empty, is the class of the nodes through whose spools the producers publish.
	ProducerClass string `yaml:"producer_class"`
	// ConsumerZones holds the cells in which the consumers of the copies are, in turns.
	ConsumerZones []int      `yaml:"consumer_zones"`
	Keys          Keys       `yaml:"keys"`
	MessageSize   RandomSize `yaml:"message_size"`
	Stages        []Stage    `yaml:"stages"`
}

// GetPriority returns the priority of a validated pipeline.
func (p *Pipeline) GetPriority() furrowv1.Priority {
	priority, _ := spec.ParsePriority(p.Priority)
	return priority
}

// HasPerNodeStage reports whether a stage has PerNode.
func (p *Pipeline) HasPerNodeStage() bool {
	return slices.ContainsFunc(p.Stages, func(stage Stage) bool { return stage.PerNode })
}

// Keys is a Zipf distribution over Count message keys.
type Keys struct {
	Count int     `yaml:"count"`
	Skew  float64 `yaml:"skew"`
}

// Stage describes the cost and the fan-out of a stage. An OutputSize of zero means the size of the input.
// With a StateEntrySize, the stage has keyed state. With PerNode, it runs on each node of the pipeline's ProducerClass.
type Stage struct {
	Name             string        `yaml:"name"`
	Inputs           []string      `yaml:"inputs"`
	Class            string        `yaml:"class"`
	Parallelism      int           `yaml:"parallelism"`
	PerNode          bool          `yaml:"per_node"`
	StateSize        Size          `yaml:"state_size"`
	StateEntrySize   Size          `yaml:"state_entry_size"`
	CPUTime          time.Duration `yaml:"cpu_time"`
	StartupTime      time.Duration `yaml:"startup_time"`
	Standby          bool          `yaml:"standby"`
	OutputsPerInput  *float64      `yaml:"outputs_per_input"`
	OutputSize       RandomSize    `yaml:"output_size"`
	Nondeterministic bool          `yaml:"nondeterministic"`
}

// MinStateEntrySize is the size of the version that starts an entry of keyed state.
const MinStateEntrySize = 8

const (
	defaultDowntime    = 10 * time.Second
	defaultKeyCount    = 1000
	defaultMessageSize = 1 << 10
)

// Parse decodes a scenario, fills in its defaults and validates it. Unknown keys are errors.
func Parse(source []byte) (*Scenario, error) {
	var parsed Scenario
	if err := ignoreZeroDurations(yamlfile.Decode(source, &parsed)); err != nil {
		return nil, err
	}
	parsed.setDefaults()
	if err := parsed.validate(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

// ignoreZeroDurations removes the errors for a duration that is written as 0 without a unit. The field is then zero.
func ignoreZeroDurations(err error) error {
	if typeErr, ok := errors.AsType[*yaml.TypeError](err); ok {
		typeErr.Errors = slices.DeleteFunc(typeErr.Errors, func(text string) bool {
			return strings.HasSuffix(text, "`0` into time.Duration")
		})
		if len(typeErr.Errors) == 0 {
			return nil
		}
	}
	return err
}

func (s *Scenario) setDefaults() {
	setDefault(&s.Zones, 1)
	setDefault(&s.Downtime, &RandomDuration{Constant: defaultDowntime})
	if s.LeaveMix == nil {
		s.LeaveMix = Mix[Action]{Disconnect: 1}
	}
	if s.JoinMix == nil {
		s.JoinMix = Mix[Return]{IntactDisk: 1}
	}
	for index := range s.Pipelines {
		pipeline := &s.Pipelines[index]
		setDefault(&pipeline.Count, 1)
		setDefault(&pipeline.Producers, 1)
		setDefault(&pipeline.Keys.Count, defaultKeyCount)
		setDefault(&pipeline.MessageSize, RandomSize{Constant: defaultMessageSize})
		for stageIndex := range pipeline.Stages {
			setDefault(&pipeline.Stages[stageIndex].Parallelism, 1)
			setDefault(&pipeline.Stages[stageIndex].OutputsPerInput, new(1.0))
		}
	}
	for index := range s.Faults {
		setDefault(&s.Faults[index].Return, IntactDisk)
		if s.Faults[index].Action.TargetsPipelines() {
			setDefault(&s.Faults[index].Select, Selector{All: true})
		}
	}
}

func setDefault[T comparable](field *T, value T) {
	if *field == *new(T) {
		*field = value
	}
}
