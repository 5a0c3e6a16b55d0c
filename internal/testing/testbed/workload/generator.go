package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/task"
)

// Generator draws the messages of one producer. The same Plan gives the same intervals, keys and sizes, whatever
// probes are added. It is not safe for concurrent use.
type Generator struct {
	plan     *Plan
	id       checker.EndpointID
	endpoint checker.Endpoint
	pipeline *Pipeline
	rate     float64
	random   *rand.Rand
	sequence uint64
}

// Publication is a message and the record of its publish.
type Publication struct {
	Key     string
	Payload []byte
	Record  checker.Published
}

// NewGenerator returns the generator of a producer. The producers of a pipeline have equal shares of its rate.
func (p *Plan) NewGenerator(producer checker.EndpointID) *Generator {
	endpoint := p.Topology.Endpoints[producer]
	producerCount := 0
	for _, stage := range p.Topology.Pipelines[endpoint.Pipeline].Stages {
		producerCount += cmp.Or(stage.SpoolingProducerCount, stage.ProducerCount)
	}
	pipeline := &p.Pipelines[endpoint.Pipeline]
	rate := pipeline.Rate / float64(producerCount)
	if pipeline.Template.ProducerClass != "" && !endpoint.IsSpooling {
		rate = 0
	}
	return &Generator{
		plan: p, id: producer, endpoint: endpoint, pipeline: pipeline, rate: rate,
		random: rand.New(rand.NewPCG(p.seed, mixHashes(p.seed, uint64(producer)))),
	}
}

// DrawInterval returns the time, in seconds at the normal rate, between two messages of a Poisson process.
func (g *Generator) DrawInterval() float64 {
	if g.rate == 0 {
		return math.Inf(1)
	}
	return g.random.ExpFloat64() / g.rate
}

// DrawMessage returns the producer's next message.
func (g *Generator) DrawMessage(scheduledAt time.Duration) Publication {
	key := formatKey(g.pipeline.keys.drawRank(g.random))
	return g.buildPublication(key, header{lineage: g.random.Uint64(), scheduledAt: scheduledAt})
}

// DrawProbe returns, as the producer's next message, one that reaches target and yields one output at each stage.
// Its key and size are those of ordinary load. The producer must be Plan.FindProbeProducer(target).
func (g *Generator) DrawProbe(target checker.EndpointID, scheduledAt time.Duration) Publication {
	// Outputs keep the key of their input, so the key selects the partition at every stage.
	rank, parallelism := 0, g.plan.GetStage(target).Parallelism
	for task.SelectPartition(formatKey(rank), parallelism) != g.plan.Topology.Endpoints[target].Index {
		rank++
	}
	return g.buildPublication(formatKey(rank), header{lineage: g.deriveLineage(), scheduledAt: scheduledAt, kind: kindProbe})
}

// DrawFill returns, as the producer's next message, the one for an element of Plan.ListFillKeys.
func (g *Generator) DrawFill(key string, scheduledAt time.Duration) Publication {
	return g.buildPublication(key, header{lineage: g.deriveLineage(), scheduledAt: scheduledAt, kind: kindFill})
}

// deriveLineage leaves the random numbers of the load unchanged.
func (g *Generator) deriveLineage() uint64 {
	return mixHashes(mixHashes(g.plan.seed, uint64(g.id)), g.sequence)
}

// ListFillKeys returns the keys of the messages with which producer fills the keyed state of its pipeline.
func (p *Plan) ListFillKeys(producer checker.EndpointID) (keys []string) {
	for _, behavior := range p.Pipelines[p.Topology.Endpoints[producer].Pipeline].behaviors {
		if p.FindProbeProducer(behavior.FirstTask) == producer {
			keys = append(keys, behavior.Keyed.ListFillKeys()...)
		}
	}
	return keys
}

// FindProbeProducer returns a producer whose messages reach the stage of target.
func (p *Plan) FindProbeProducer(target checker.EndpointID) checker.EndpointID {
	endpoint := p.Topology.Endpoints[target]
	for _, stage := range p.Topology.ListAncestors(endpoint.Pipeline, endpoint.Stage) {
		if producers := p.Topology.ListProducers(endpoint.Pipeline, stage); len(producers) > 0 {
			return producers[0]
		}
	}
	panic("workload: a stage of an acyclic pipeline has no source")
}

const keyPrefix = "key-"

func formatKey(rank int) string { return keyPrefix + strconv.Itoa(rank) }

func (g *Generator) buildPublication(key string, h header) Publication {
	g.sequence++
	h.sender, h.sequence = g.id, g.sequence
	payload := make([]byte, drawPayloadSize(g.pipeline.Template.MessageSize, h))
	message := encodePayload(payload, key, h, h.lineage)
	return Publication{key, payload, checker.Published{Message: message, YieldsResult: g.yieldsResult(g.endpoint.Stage, h)}}
}

// yieldsResult reports whether any result derives from an input of stage.
func (g *Generator) yieldsResult(stage int, input header) bool {
	behavior, readers := &g.pipeline.behaviors[stage], g.plan.Topology.ListReaders(g.endpoint.Pipeline, stage)
	for index := range behavior.countOutputs(input) {
		if len(readers) == 0 {
			return true
		}
		for _, reader := range readers {
			if g.yieldsResult(reader, behavior.deriveHeader(input, index)) {
				return true
			}
		}
	}
	return false
}
