package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// maxEarlyBytes bounds the messages that are held for a configuration whose replica has not started yet.
const maxEarlyBytes = 512 << 10

// Group is one node's part in the sequence of configurations. Every node has one. On a node that has never been a
// voter it stores nothing and sends nothing unasked.
type Group struct {
	env         platform.Env
	application Application
	marks       DiskMarks
	listeners   []func()
	counters    Counters
	proposals   proposalQueue
	probes      map[uint64]*probe

	// config is the newest known configuration. The stored one may be older.
	config  Config
	storage *configStore
	// snapshotEpoch is the epoch of the stored snapshot, or 0 if there is no usable one. syncedEpoch follows it after
	// an fsync.
	snapshotEpoch, syncedEpoch uint64

	// replica runs the stored configuration, if this node is one of its voters.
	replica *replica
	// absence belongs to replica.
	absence *absenceCheck
	// restart is not nil if replica is that of a restarted voter.
	restart *restart
	// previous is the last closed replica, for a limited time.
	previous *replica
	// Each of these is nil unless it is in progress for config.
	download *download
	handover *handover
	offer    *offer

	// early holds messages that arrived before the replica of their epoch started, which saves a retransmission
	// timeout after each Reconfigure.
	early      []receivedEnvelope
	earlyBytes int
}

type receivedEnvelope struct {
	from     ident.Member
	envelope *epaxospb.Envelope
}

// NewGroup registers the handler of platform.ServiceConsensus. It does not call application. The caller must call
// Start before it returns to the event loop.
func NewGroup(env platform.Env, application Application, marks DiskMarks) *Group {
	g := &Group{env: env, application: application, marks: marks, probes: map[uint64]*probe{}, storage: openConfigStore(env.Store)}
	g.config = g.storage.getConfig()
	g.proposals = proposalQueue{inFlight: map[uint64]proposal{}, counters: &g.counters}
	platform.HandleMessages(env, platform.ServiceConsensus, g.handleEnvelope)
	env.Network.OnReconnect(func(name string) {
		if g.replica != nil {
			g.replica.handleReconnect(name)
		}
	})
	return g
}

// Config returns the newest known configuration, which may be ahead of the application.
func (g *Group) Config() Config { return g.config }

// IsVoter reports whether this incarnation is a voter of Config, and so may propose. A restarted voter is not.
func (g *Group) IsVoter() bool { return slices.Contains(g.config.Voters, g.env.Self) }

// Watch adds a listener that runs after Config has changed.
func (g *Group) Watch(listener func()) { g.listeners = append(g.listeners, listener) }

// InstanceCount returns the number of instances that this voter holds. A Reconfigure resets it.
func (g *Group) InstanceCount() int {
	if g.replica == nil {
		return 0
	}
	return len(g.replica.log.instances)
}

// LogBytes returns the size of the commands that this voter holds. A Reconfigure resets it.
func (g *Group) LogBytes() int64 {
	if g.replica == nil {
		return 0
	}
	return g.replica.log.commandBytes
}

// Counters returns the counts since the start of this incarnation.
func (g *Group) Counters() Counters { return g.counters }

func (g *Group) hasCurrentReplica() bool {
	return g.replica != nil && g.replica.config.Epoch == g.config.Epoch
}

// handleEnvelope routes a message by its epoch. A deleted epoch is answered with a redirect, never with a vote.
func (g *Group) handleEnvelope(from ident.Member, envelope *epaxospb.Envelope) {
	epoch := envelope.GetEpoch()
	if g.replica != nil {
		g.replica.monitor.noteSender(from)
	}
	if announcement := envelope.GetAnnouncement(); announcement != nil {
		g.handleAnnouncement(from, epoch, announcement)
		return
	}
	if epoch != g.config.Epoch {
		g.sendAnnouncement(from.Name, epoch > g.config.Epoch)
	}
	if envelope.GetProbe() != nil {
		g.reportWipedDisk(from, epoch)
	}
	if g.replica != nil && epoch == g.replica.config.Epoch {
		g.updateQuorums(from, envelope.GetProbeReply())
	}

	switch body := envelope.GetBody().(type) {
	case *epaxospb.Envelope_ProbeReply:
		g.handleProbeReply(from, epoch, body.ProbeReply)
	case *epaxospb.Envelope_ChunkRequest:
		g.serveChunk(from.Name, epoch, body.ChunkRequest.GetIndex())
	case *epaxospb.Envelope_Chunk:
		if g.download != nil && epoch == g.config.Epoch {
			g.download.handleChunk(from.Name, body.Chunk)
		}
	default:
		g.routeToReplica(from, envelope)
	}
}

// updateQuorums runs for each message of the replica's epoch. reply is nil unless the message is one.
func (g *Group) updateQuorums(sender ident.Member, reply *epaxospb.ProbeReply) {
	if reply != nil && len(reply.GetKnown()) == 0 {
		g.replica.recordWipedVoter(sender.Name)
	} else if from, isVoter := g.replica.config.findVoter(sender); isVoter {
		g.absence.noteMessage(sender, from.isRestarted, reply != nil)
		if reply != nil { // A wiped voter may return with its state.
			g.replica.quorums.wiped &^= voterSet(0).with(from.index)
		}
	}
}

func (g *Group) handleStall() { g.absence.start() }

func (g *Group) noteVote() { g.marks.NoteWrite() }

func (g *Group) routeToReplica(from ident.Member, envelope *epaxospb.Envelope) {
	switch epoch := envelope.GetEpoch(); {
	case g.replica != nil && epoch == g.replica.config.Epoch && envelope.GetProbe() != nil:
		g.answerProbe(from.Name, envelope.GetProbe())
	case g.replica != nil && epoch == g.replica.config.Epoch:
		g.replica.handleEnvelope(from, envelope)
	case g.previous != nil && epoch == g.previous.config.Epoch:
		g.previous.handleEnvelope(from, envelope)
	case epoch > g.config.Epoch || (epoch == g.config.Epoch && g.download != nil):
		if size := envelope.SizeVT() + entryOverheadBytes; g.earlyBytes+size <= maxEarlyBytes {
			g.early = append(g.early, receivedEnvelope{from, envelope})
			g.earlyBytes += size
		}
	}
}

func (g *Group) replayEarlyMessages() {
	early := g.early
	g.early, g.earlyBytes = nil, 0
	for _, received := range early {
		g.routeToReplica(received.from, received.envelope)
	}
}

func (g *Group) sendMessage(to string, class platform.Class, envelope *epaxospb.Envelope) {
	g.env.Network.Send(to, platform.ServiceConsensus, class, envelope)
}
