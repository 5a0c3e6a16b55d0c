// Package degradation finds the nodes that still send heartbeats but delay their work much more than others would: those
// with a hung or full disk, a weak link or a starved event loop.
//
// Each node measures its own lag, and compares it with that of a few peers. If it is much worse, it asks a voter to
// record the status NodeDegraded, which needs no write to its disk. Its roles then move as those of a draining node do.
// Nodes that are slow together stay Up, and are left to backpressure.
//
// No safety property depends on a node's judgement being right.
package degradation

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

const (
	sampleInterval = 100 * time.Millisecond
	// samplesPerRound separates two echoes of a node without lag, and two requests to voters.
	samplesPerRound = 3
	proposalTimeout = 3 * time.Second

	// At most one in nodesPerDegradedNode is degraded, because the others take its load.
	nodesPerDegradedNode = 3
	// minUpCount is the number of replicas of a log. With fewer other nodes, a move relieves nothing.
	minUpCount = 3
	// minProtocolVersion introduced this service and controlstate.SetDegraded.
	minProtocolVersion = 2
)

// Control is the part of control.Service that a Monitor uses.
type Control interface {
	State() *controlstate.State
	IsConnected() bool
	Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
}

// Monitor keeps the status of this node in line with its lag. On a voter it also proposes the requests of other nodes.
type Monitor struct {
	env     platform.Env
	control Control
	state   *controlstate.State
	disk    *TimedStore
	peers   peerSample
	judge   judge
	alarm   *platform.Alarm

	sampleCount int
	// mismatchCount is the number of consecutive samples at which the recorded status was not the expected one.
	mismatchCount int
	isStopping    bool
	// isProposing holds the nodes for which this voter has a proposal in flight.
	isProposing map[string]bool
}

// New starts the monitor. All other state machines of the node must write through disk.
func New(env platform.Env, control Control, disk *TimedStore) *Monitor {
	m := &Monitor{env: env, control: control, state: control.State(), disk: disk, isProposing: map[string]bool{}}
	m.peers = peerSample{env: env, state: m.state}
	m.judge.catchUpEndTime = env.Clock.Now()
	m.alarm = platform.NewAlarm(env.Clock, m.takeSample)
	m.alarm.Reset(sampleInterval)
	platform.HandleMessages(env, platform.ServiceDegradation, m.handleMessage)
	return m
}

// findOwnRecord finds nothing while this node is no member, or the cluster has members of an older release.
func (m *Monitor) findOwnRecord() (*controlstate.Node, bool) {
	own, _ := m.state.Node(m.env.Self.Name)
	return own, m.state.IsLive(m.env.Self) && m.state.ProtocolVersion() >= minProtocolVersion
}

func (m *Monitor) takeSample() {
	m.alarm.Reset(sampleInterval)
	own, found := m.findOwnRecord()
	if !found {
		m.peers.peers, m.judge.excessLag = nil, 0 // Pending echoes would measure the outage.
		return
	}
	diskLag := m.disk.measureLag()
	echoLag, peerLag, isKnown := m.peers.computeMedians()
	m.judge.updatePeerLag(peerLag)
	m.judge.updateTaskCount(m.env.Clock.Now(), m.countMovedTasks())
	if isKnown || diskLag <= toleratedLag {
		m.judge.addSample(m.env.Clock.Now(), diskLag, echoLag)
	}
	if m.sampleCount++; m.sampleCount%samplesPerRound == 0 {
		m.peers.choosePeers()
		m.peers.probeOnePeer(m.sampleCount / samplesPerRound)
	}
	if diskLag > 0 {
		m.disk.probeIfIdle()
	}
	// In an overloaded fleet no lag exceeds the allowance, so the probes stop adding to the load.
	if allowance := m.judge.computeAllowance(); allowance < maxLag &&
		(diskLag+toleratedLag > allowance || m.judge.excessLag > 0 || m.peers.hasEchoLagAbove(allowance)) {
		m.peers.probeAllPeers(diskLag > 0)
	}

	isDegraded := m.judge.isDegraded || m.isStopping
	if isDegraded == (own.Status == controlstate.NodeDegraded) || own.Status == controlstate.NodeDraining {
		m.mismatchCount = 0
		return
	}
	if m.mismatchCount == 0 && m.judge.isDegraded {
		m.env.Logger.Warn("node degraded", "disk_lag", diskLag, "message_lag", echoLag, "peer_lag", peerLag)
	}
	m.requestStatus(own, isDegraded)
}

// countMovedTasks counts the tasks that this node has taken over. A task in its first epoch brings no backlog.
func (m *Monitor) countMovedTasks() (count int) {
	for _, task := range m.state.TasksOwnedBy(m.env.Self.Name) {
		if task.Epoch > 1 {
			count++
		}
	}
	return count
}

// requestStatus asks the voters in turn, because some may be degraded too.
func (m *Monitor) requestStatus(own *controlstate.Node, isDegraded bool) {
	if voters := detector.RankVoters(m.state, m.env.Self.Name); m.mismatchCount%samplesPerRound == 0 && len(voters) > 0 {
		request := &degradationpb.StatusRequest{Version: own.Version, IsDegraded: isDegraded}
		m.env.Network.Send(voters[m.mismatchCount/samplesPerRound%len(voters)], platform.ServiceDegradation, platform.ClassUrgent,
			&degradationpb.Envelope{Message: &degradationpb.Envelope_StatusRequest{StatusRequest: request}})
	}
	m.mismatchCount++
}

func (m *Monitor) handleMessage(from ident.Member, envelope *degradationpb.Envelope) {
	switch message := envelope.GetMessage().(type) {
	case *degradationpb.Envelope_Echo:
		m.env.Network.Send(from.Name, platform.ServiceDegradation, platform.ClassData,
			&degradationpb.Envelope{Message: &degradationpb.Envelope_EchoReply{EchoReply: message.Echo}})
	case *degradationpb.Envelope_EchoReply:
		m.peers.handleEchoReply(from.Name, message.EchoReply)
	case *degradationpb.Envelope_LagQuery:
		m.handleLagQuery(from.Name, message.LagQuery)
	case *degradationpb.Envelope_LagReply:
		m.peers.handleLagReply(from.Name, message.LagReply)
	case *degradationpb.Envelope_StatusRequest:
		m.handleStatusRequest(from, message.StatusRequest)
	}
}

func (m *Monitor) handleLagQuery(from string, query *degradationpb.LagQuery) {
	if query.GetProbesDisk() {
		m.disk.probeIfIdle()
	}
	echoLag := m.peers.computeReportedLag()
	reply := &degradationpb.LagReply{LagMs: uint32(min(m.disk.measureLag()+echoLag, maxLag).Milliseconds())}
	m.env.Network.Send(from, platform.ServiceDegradation, platform.ClassHeartbeat,
		&degradationpb.Envelope{Message: &degradationpb.Envelope_LagReply{LagReply: reply}})
}

func (m *Monitor) handleStatusRequest(from ident.Member, request *degradationpb.StatusRequest) {
	node, found := m.state.Node(from.Name)
	if !found || node.Version != request.GetVersion() || m.isProposing[from.Name] || !m.control.IsConnected() ||
		request.GetIsDegraded() && !canSpareNode(m.state) {
		return
	}
	m.isProposing[from.Name] = true
	change := controlstate.SetDegraded{Member: from, Version: node.Version, IsDegraded: request.GetIsDegraded()}
	m.control.Propose(0, []controlstate.Operation{change}, proposalTimeout, func([]error, error) { delete(m.isProposing, from.Name) })
}

// canSpareNode reports whether one more node may be degraded. Concurrent proposals can exceed the limits.
func canSpareNode(state *controlstate.State) bool {
	counts := map[controlstate.NodeStatus]int{}
	for _, node := range state.Nodes() {
		counts[node.Status]++
	}
	upCount, degradedCount := counts[controlstate.NodeUp], counts[controlstate.NodeDegraded]
	return upCount > minUpCount && (degradedCount+1)*nodesPerDegradedNode <= upCount+degradedCount
}
