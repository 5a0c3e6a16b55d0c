package experiment

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	clientClass = "client"
	// wirePurpose is the sum of all purposes, headers, acknowledgements and retransmissions.
	wirePurpose = "wire"
)

// Census attributes the bytes of an Experiment to purposes and nodes, from the end of warmup to that of the load.
type Census struct {
	experiment *Experiment
	// sent and received map a purpose and a host's name to bytes.
	sent, received map[string]map[string]int64
	resultCount    int
}

// StartCensus must be called at the end of warmup.
func (e *Experiment) StartCensus() *Census {
	c := &Census{experiment: e, sent: map[string]map[string]int64{}, received: map[string]map[string]int64{}}
	addCounters := func(sign int) {
		c.resultCount += sign * e.meter.resultCount
		for _, host := range e.World.Hosts() {
			addBytes(c.sent, wirePurpose, host.Name, int64(sign)*host.UplinkBytes)
			addBytes(c.received, wirePurpose, host.Name, int64(sign)*host.DownlinkBytes)
		}
	}
	addCounters(-1)
	e.World.Intercept = c.recordPacket
	e.World.After(e.scenario.Duration, func() {
		addCounters(1)
		e.World.Intercept = nil
	})
	return c
}

func addBytes(table map[string]map[string]int64, purpose, host string, byteCount int64) {
	if table[purpose] == nil {
		table[purpose] = map[string]int64{}
	}
	table[purpose][host] += byteCount
}

func (c *Census) recordPacket(packet sim.Packet) (isDelivered bool) {
	if packet.From.Name == packet.To {
		return true
	}
	remainingBytes := len(packet.Payload)
	record := func(purpose string, byteCount int) {
		remainingBytes -= byteCount
		addBytes(c.sent, purpose, packet.From.Name, int64(byteCount))
		addBytes(c.received, purpose, packet.To, int64(byteCount))
	}
	var batch replogpb.Batch
	var envelope proxypb.Envelope
	switch {
	case packet.Service == clientService:
		record("clients", remainingBytes)
	case packet.Service == platform.ServiceLog && batch.UnmarshalVT(packet.Payload) == nil:
		for _, message := range batch.Messages {
			c.recordLogMessage(message, record)
		}
		record("log: headers and replies", remainingBytes)
	case packet.Service == platform.ServiceGateway:
		record("gateways", remainingBytes)
	case packet.Service == platform.ServiceDelivery && envelope.UnmarshalVT(packet.Payload) == nil && envelope.GetDelivery() != nil:
		record(c.describeDelivery(ident.TaskID(envelope.Task), packet.To), remainingBytes)
	default:
		record("other", remainingBytes)
	}
	return true
}

func (c *Census) recordLogMessage(message *replogpb.Message, record func(purpose string, byteCount int)) {
	write, stage := message.GetWrite(), fmt.Sprint("stage ", ident.TaskID(message.Task).StageIndex())
	for _, data := range slices.Concat(write.GetEntries().GetData(), message.GetReadReply().GetEntries().GetData()) {
		var entry steplogpb.Entry
		switch {
		case write == nil || platform.Class(write.Class) == platform.ClassBulk:
			record("log: repairs and reads", len(data))
		case entry.UnmarshalVT(data) == nil && entry.GetRecord().GetStep() == nil &&
			(entry.GetRecord().GetCheckpoint() != nil || entry.GetRecord().GetSnapshotChunk() != nil):
			record(stage+": checkpoints", len(data))
		case write.Owner != "":
			record(stage+": forwarded steps", len(data))
		default:
			record(stage+": steps", len(data))
		}
	}
}

// describeDelivery distinguishes the owners of the readers of task from their standbys.
func (c *Census) describeDelivery(task ident.TaskID, receiver string) string {
	state, role := c.experiment.Node(receiver).Control.State(), "standbys"
	for _, id := range state.DownstreamTasks(task) {
		if reader, found := state.Task(id); found && reader.Owner.Name == receiver {
			role = "owners"
		}
	}
	return fmt.Sprintf("stage %d: deliveries to %s", task.StageIndex(), role)
}

// Format returns two tables: what each class of nodes sends and receives for one result, and the rates of each node.
func (c *Census) Format() string {
	e, classNames := c.experiment, []string{}
	for _, class := range e.scenario.Nodes {
		classNames = append(classNames, class.Class)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Bytes for each of %d results; sent / received\t%s\t%s\n", c.resultCount, strings.Join(classNames, "\t"), clientClass)
	for _, purpose := range slices.Sorted(maps.Keys(c.sent)) {
		fmt.Fprint(table, purpose)
		for _, name := range append(classNames, clientClass) {
			fmt.Fprintf(table, "\t%d / %d", c.computeClassBytes(c.sent[purpose], name), c.computeClassBytes(c.received[purpose], name))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "\nMbit/s of each node; sent / received")
	for _, name := range classNames {
		fmt.Fprint(table, name)
		for _, host := range e.World.Hosts() {
			if scale := 8e-6 / e.scenario.Duration.Seconds(); e.classes[host.Name].Class == name {
				fmt.Fprintf(table, "  %.1f/%.1f", scale*float64(c.sent[wirePurpose][host.Name]), scale*float64(c.received[wirePurpose][host.Name]))
			}
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	return text.String()
}

// computeClassBytes returns the bytes of the hosts of the named class for one result.
func (c *Census) computeClassBytes(bytesByHost map[string]int64, className string) int64 {
	var total int64
	for host, byteCount := range bytesByHost {
		if class, isNode := c.experiment.classes[host]; isNode && class.Class == className || !isNode && className == clientClass {
			total += byteCount
		}
	}
	return total / int64(max(1, c.resultCount))
}
