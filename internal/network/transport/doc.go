// Package transport implements platform.Network on one UDP socket.
//
// It is a state machine without goroutines or locks, which the event loop of a node process or the simulator drives.
//
// Two nodes obtain the keys of a session from a handshake (package handshake), which also tells them each other's name, disk
// and incarnation. An address is only a hint where to dial. A session has no timer or keepalive, so a node keeps one with
// every peer that it has ever used, and reaches it in half a round trip.
//
// All messages travel in packets that are sealed with those keys (wire.go, session.go):
//
//   - Send puts a message in one of the peer's lanes, by class and flow (lane_table.go, admission.go, lane.go).
//   - One scheduler cuts the lanes of all peers into packets, as windows and measured rates allow (scheduler.go, transmit.go).
//   - It serves them by priority, and then in turn. Each priority keeps a least share (turns.go).
//   - While a shared cell has a queue, the messages to one peer wait briefly for each other (channel.go).
//   - The receiver reassembles the messages (receive.go, reassembly.go) and passes them to their handlers (package inbox).
//   - It acknowledges ranges of packet numbers, in a packet that it sends anyway if there is one (ack.go, ack_delay.go).
//   - A small reply gets no packet for its ack, because the probe of its request recovers it (deferral.go).
//   - The sender repeats the fragments of lost packets, but waits for those that are only late (recovery.go, reordering.go).
//   - It probes a silent peer. Probes and redundant copies come from one budget per node (probe.go).
//   - Packets fit an MTU of 1,280 until a padded probe proves that the path carries more (package pathmtu).
//   - When a silence ends, it spreads the messages that waited over a third of that time (backlog.go).
//
// Packet and message numbers belong to a pair of processes, not to a session. So a further handshake, whether for new
// keys or from a simultaneous dial, loses and reorders nothing.
package transport
