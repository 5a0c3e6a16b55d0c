package sim

import "time"

// Link describes the path of a message in one direction.
type Link struct {
	// Delay is the least one-way time.
	Delay time.Duration
	// Jitter is the largest random addition to Delay. It does not reorder messages.
	Jitter time.Duration
	// Loss is the probability that a transmission is lost.
	Loss float64
	// Duplication is the probability that a message arrives a second time, late.
	Duplication float64
	// Reordering is the probability that a message arrives late, so that others pass it.
	Reordering float64
	// RetransmitFor is how long messages other than heartbeats are retransmitted, once per round trip, as the real
	// transport does. With zero, every lost transmission is a lost message.
	RetransmitFor time.Duration
	// BytesPerSecond, if not zero, limits what each host sends as ClassData and ClassBulk. ClassData goes first.
	BytesPerSecond int64
	// HasTransport replaces the ideal link, on which a protocol's timing is exact and which suits thousands of hosts, with the
	// node's own package transport on a radio. Use it to judge flow control. BytesPerSecond then limits all traffic on each
	// host's uplink and downlink, Loss applies to each packet, and RetransmitFor is ignored.
	HasTransport bool
}

type route struct{ from, to string }

// Block drops all messages from one host to another, in that direction only.
func (w *World) Block(from, to string) { w.blocked[route{from, to}] = true }

// Unblock ends a Block.
func (w *World) Unblock(from, to string) { delete(w.blocked, route{from, to}) }

// Isolate drops all messages between the named host and the others.
func (w *World) Isolate(name string) { w.isolated[name] = true }

// Rejoin ends an Isolate.
func (w *World) Rejoin(name string) { delete(w.isolated, name) }

// Heal ends every Block and Isolate.
func (w *World) Heal() {
	clear(w.blocked)
	clear(w.isolated)
}

// CanReach reports whether no Block or Isolate stops messages from one host to another.
func (w *World) CanReach(from, to string) bool {
	return from == to || !w.isolated[from] && !w.isolated[to] && !w.blocked[route{from, to}]
}
