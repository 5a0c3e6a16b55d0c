// Package transport implements platform.Network on one UDP socket.
//
// A message takes one of two routes to a peer:
//
//   - A lane: a QUIC stream on the peer's connection, one for each priority. Connections are dialed on demand and
//     closed when idle, because each holds goroutines and buffers.
//   - Datagrams, sealed with the keys of a session. Every mutual TLS handshake exports a session, which outlives its
//     connection and holds only keys. Heartbeats and small urgent messages take this route, so that a node reaches
//     hundreds of peers in half a round trip, and never behind a congestion window.
//
// A peer's name comes from its certificate, and its disk and incarnation from the hello that opens each connection.
// An address is only a hint where to dial.
//
// One mutex guards all peers, sessions and connections. Nothing waits for a peer or for the event loop while holding it.
package transport
