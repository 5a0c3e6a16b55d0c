package watermark

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

const (
	// maxProducers bounds the table. Further producers that are no spools share the entry sharedName.
	maxProducers = 10_000
	sharedName   = ""
	// nameSeparator is in no name of a stage or a node.
	nameSeparator = ": "
)

// Producers holds the event time that each producer of a source has reached. A silent producer is forgotten after the idle
// timeout. A spool is silent also while it is out of range, so it must report that it is empty, and is otherwise awaited for the longest absence.
//
// The log needs only the arrival of a producer at once. All else may be stale there, which just delays the watermark.
type Producers struct {
	Limits
	inputs map[string]*producer
	// last is the summary of the last Combine.
	last summary
}

type producer struct {
	input
	// node is the name of the node if the producer is its open spool, and otherwise "".
	node string
	// silence is the time since its last message or report, and idleTime that since its last event time.
	silence, idleTime time.Duration
	// lag is for how long it has been more than MaxAbsence behind another producer, as with a clock that was never set.
	lag time.Duration
	// isPermitBehind means that its last permit was more than MaxAbsence behind the fleet's clock. That counts as lag too.
	isPermitBehind bool
}

// NewProducers continues from the logged inputs of a source. Each holds the watermark until it is heard, or times out.
func NewProducers(logged []*steplogpb.WatermarkInput) *Producers {
	p := &Producers{inputs: map[string]*producer{}}
	for _, stored := range logged {
		in := p.addProducer(stored.Name)
		in.time, in.lag = stored.Watermark.GetUnixNanoseconds(), time.Duration(stored.LagMs)*time.Millisecond
		if in.state = active; stored.Watermark.GetIsPermit() {
			in.state = following
		}
		if in.node != "" {
			in.silence = time.Duration(stored.SilenceMs) * time.Millisecond
		}
	}
	return p
}

func findSpoolNode(producer string) string {
	if node, found := strings.CutPrefix(producer, ident.SpoolProducerPrefix); found && !strings.Contains(node, ident.SpoolIDSeparator) {
		return node
	}
	return ""
}

func (p *Producers) addProducer(name string) *producer {
	p.inputs[name] = &producer{input: input{state: following, time: None}, node: findSpoolNode(name)}
	return p.inputs[name]
}

func (in *producer) encode(name string) *steplogpb.WatermarkInput {
	return &steplogpb.WatermarkInput{
		Name: name, Watermark: Watermark{Time: in.time, IsPermit: in.state != active}.Encode(),
		SilenceMs: uint64(in.silence.Milliseconds()), LagMs: uint64(in.lag.Milliseconds()),
	}
}

// ObserveMessage follows a message whose eventTime is plausible, or None. It returns what its step must log, if anything.
func (p *Producers) ObserveMessage(name string, eventTime int64) (arrival *steplogpb.WatermarkInput) {
	in := p.inputs[name]
	if in == nil && len(p.inputs) >= maxProducers && findSpoolNode(name) == "" {
		name, in = sharedName, p.inputs[sharedName]
	}
	isNew := in == nil
	if isNew && eventTime == None && findSpoolNode(name) == "" {
		return nil
	} else if isNew {
		in = p.addProducer(name)
	}
	switch {
	case eventTime != None && in.state == active:
		in.time, in.idleTime = max(in.time, eventTime), 0
	case eventTime != None:
		in.state, in.time, in.idleTime, in.lag, isNew = active, eventTime, 0, 0, true
	case in.node == "":
		return nil
	}
	if in.silence = 0; isNew {
		return in.encode(name)
	}
	return nil
}

// AwaitProducer adds a producer before its first message, such as a spool that asks for the fleet's time. It returns what the task must log, if anything.
func (p *Producers) AwaitProducer(name string) (arrival *steplogpb.WatermarkInput) {
	if p.inputs[name] != nil {
		return nil
	}
	return p.addProducer(name).encode(name)
}

// ObserveEmptySpool follows AwaitProducer, if that spool has just been empty after the fleet's clock had shown since. If heldTime
// is not nil, the spool has only been empty of messages before that event time.
func (p *Producers) ObserveEmptySpool(name string, since int64, heldTime *int64) {
	in := p.inputs[name]
	if in.silence = 0; in.state != active || in.idleTime >= p.IdleTimeout {
		permit := min(since, *cmp.Or(heldTime, &since))
		if in.isPermitBehind = permit+int64(p.MaxAbsence) < since; !in.isPermitBehind {
			in.lag = 0
		}
		in.applyPermit(permit, p.last)
	}
}

// Elapse adds time in which the task has accepted messages. A producer for which hasPendingMessage holds is not silent. The
// spool of a node for which isRevoked holds is not awaited.
func (p *Producers) Elapse(elapsed time.Duration, hasPendingMessage, isRevoked func(name string) bool) {
	latestTime := int64(None)
	for _, in := range p.inputs {
		latestTime = max(latestTime, in.time)
	}
	for name, in := range p.inputs { // Their order has no effect.
		if in.lag += elapsed; in.state != active && !in.isPermitBehind || in.state == active && in.time+int64(p.MaxAbsence) >= latestTime {
			in.lag = 0
		}
		in.silence, in.idleTime = in.silence+elapsed, in.idleTime+elapsed
		hasTimedOut := in.node == "" && in.silence >= p.IdleTimeout || in.silence >= p.MaxAbsence
		if hasTimedOut && !hasPendingMessage(name) || in.node != "" && isRevoked(in.node) {
			delete(p.inputs, name)
		}
	}
}

// Combine returns the watermark of a source of the named stage. kind names a producer that is no spool, as "a topic" does.
func (p *Producers) Combine(fleetTime int64, stage, kind string) Watermark {
	p.last = summarize(func(yield func(string, *input) bool) {
		for name, in := range p.inputs {
			if in.lag < p.MaxAbsence && !yield(name, &in.input) {
				return
			}
		}
	})
	switch {
	case p.last.isHeld:
		return Watermark{Time: p.last.heldTime, Holder: p.describeProducer(p.last.holder, stage, kind)}
	case p.last.permitHolder != "":
		return Watermark{Time: p.last.permit, IsPermit: true, Holder: p.describeProducer(p.last.permitHolder, stage, kind)}
	}
	return Watermark{Time: fleetTime, IsPermit: true, Holder: "the idle stage " + stage}
}

func (p *Producers) describeProducer(name, stage, kind string) string {
	switch in := p.inputs[name]; {
	case in.node != "" && in.silence >= max(p.IdleTimeout, 3*p.GetPermitInterval()):
		return fmt.Sprintf("the silent node %s (stage %s)", in.node, stage)
	case in.node != "":
		return fmt.Sprintf("node %s (stage %s)", in.node, stage)
	case name == sharedName:
		return "stage " + stage
	}
	return fmt.Sprintf("%s of stage %s%s%.100q", kind, stage, nameSeparator, name)
}

// RedactHolder removes the name of a producer or a topic from the Holder of a Watermark.
func RedactHolder(holder string) string {
	redacted, _, _ := strings.Cut(holder, nameSeparator)
	return redacted
}

// EncodeAll returns a replacement of the logged inputs.
func (p *Producers) EncodeAll() *steplogpb.Watermarks {
	encoded := &steplogpb.Watermarks{ReplacesInputs: true}
	for _, name := range slices.Sorted(maps.Keys(p.inputs)) {
		encoded.Inputs = append(encoded.Inputs, p.inputs[name].encode(name))
	}
	return encoded
}
