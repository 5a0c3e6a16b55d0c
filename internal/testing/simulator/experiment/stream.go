package experiment

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
)

// This file and clients.go stand in for the packages client and api, which need goroutines. They have the same routing,
// timeouts and windows.
const (
	clientService     platform.Service = transport.ServiceCount - 1
	smallMessageBytes                  = 40
	maxBatchBytes                      = 128 << 10
	keepaliveInterval                  = 250 * time.Millisecond
	minSilenceTimeout                  = 600 * time.Millisecond
	maxSilenceTimeout                  = 3 * time.Second
	minExclusion                       = time.Second
	maxExclusion                       = 30 * time.Second
	routePollInterval                  = 25 * time.Millisecond
)

// callTable lets clients and nodes call each other across their simulated links. A message carries the id of a callback.
type callTable struct {
	lastID    uint64
	callbacks map[uint64]func()
}

type callMessage struct {
	id   uint64
	size int
}

func (m callMessage) SizeVT() int { return m.size }

func (m callMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.BigEndian.PutUint64(buffer, m.id)
	return m.size, nil
}

func (t *callTable) sendCall(from, to platform.Env, flow ident.Flow, payloadBytes int, callback func()) {
	t.lastID++
	t.callbacks[t.lastID] = callback
	from.Network.SendOnFlow(to.Self.Name, clientService, platform.ClassData, flow, callMessage{t.lastID, smallMessageBytes + payloadBytes})
}

func (t *callTable) handleCall(_ ident.Member, payload []byte) {
	id := binary.BigEndian.Uint64(payload)
	if callback, found := t.callbacks[id]; found { // The transport may deliver a message twice.
		delete(t.callbacks, id)
		callback()
	}
}

// stream is a client's access to one task. It follows the routes of its active connection.
type stream struct {
	experiment *Experiment
	env        platform.Env
	task       ident.TaskID
	// flow stands for the connection, which has the priority of the pipeline.
	flow        ident.Flow
	selectNodes func(*gateway.Gateway, ident.TaskID) (preferred, fallback string)
	// onActivate repeats the client's requests on a new active connection.
	onActivate func()
	// hasBackup keeps a second connection, to the fallback node.
	hasBackup bool
	// cell is "" until locateClient has found it. A running search lasts until nextLocationTime, and location delays a repeated one.
	cell             string
	nextLocationTime time.Duration
	location         exclusion
	exclusions       map[string]exclusion
	// search delays the next candidate while the active node is detached.
	search      exclusion
	searched    string
	connections []*connection
	active      *connection
	// spare is the connection that has been opened because the others are silent. The next one may follow at nextSpareTime.
	spare         *connection
	nextSpareTime time.Duration
	silenceTimes  map[*node.Node]time.Duration
	// generation counts the changes of active. cancels ends the requests of the present one.
	generation int
	cancels    map[uint64]func()
}

type connection struct {
	node *node.Node
	// route is nil until the node has answered.
	route     *route
	heardTime time.Duration
	isClosed  bool
}

func (c *connection) getName() string { return c.node.Env.Self.Name }

type route struct {
	preferred, fallback, spare string
	isDetached, hasCells       bool
	timeScale                  timescale.Scale
}

// exclusion is a period that doubles with each consecutive failure.
type exclusion struct{ duration, endTime time.Duration }

func (e exclusion) extend(now time.Duration) exclusion {
	if now < e.endTime {
		return e
	}
	duration := backoff.DoubleDelay(e.duration, minExclusion, maxExclusion)
	return exclusion{duration: duration, endTime: now + duration}
}

func (s *stream) excludeNode(name string) {
	s.exclusions[name] = s.exclusions[name].extend(s.env.Clock.Now())
}

func (s *stream) isUsable(name string) bool {
	return name != "" && s.env.Clock.Now() >= s.exclusions[name].endTime
}

func (s *stream) start(hostName string, cell int) {
	host := s.experiment.World.AddClientHost(hostName, func(env platform.Env) { s.env = env })
	host.Cell, s.flow = cell, s.experiment.ListActiveNodes()[0].Control.State().GetFlow(s.task)
	host.Start()
	s.env.Network.Handle(clientService, s.experiment.calls.handleCall)
	s.silenceTimes, s.exclusions = map[*node.Node]time.Duration{}, map[string]exclusion{}
	s.superviseConnections()
}

// sendRequest runs callback on the active node, unless another has become active by then.
func (s *stream) sendRequest(payloadBytes int, callback func(*node.Node)) {
	target := s.active.node
	s.sendInGeneration(s.env, target.Env, payloadBytes, func() { callback(target) })
}

// sendResponse is the reverse of sendRequest.
func (s *stream) sendResponse(payloadBytes int, err error, callback func()) {
	if err != nil {
		callback = func() { s.active.isClosed = true }
	}
	s.sendInGeneration(s.active.node.Env, s.env, payloadBytes, callback)
}

func (s *stream) sendInGeneration(from, to platform.Env, payloadBytes int, callback func()) {
	generation := s.generation
	s.experiment.calls.sendCall(from, to, s.flow, payloadBytes, func() {
		if generation != s.generation {
			return
		}
		if to.Self == s.env.Self {
			s.active.heardTime = s.env.Clock.Now()
		}
		callback()
	})
}

// superviseConnections closes silent connections, and replaces a closed active one.
func (s *stream) superviseConnections() {
	s.env.Clock.AfterFunc(keepaliveInterval/2, s.superviseConnections)
	s.connections = slices.DeleteFunc(s.connections, func(c *connection) bool {
		if !c.isClosed && s.hasTimedOut(c) {
			c.isClosed = true
			s.excludeNode(c.getName())
		}
		return c.isClosed
	})
	if len(s.connections) == 0 {
		if name := s.chooseNode(); name != "" {
			s.connect(name)
		}
	}
	if len(s.connections) > 0 && !slices.Contains(s.connections, s.active) {
		s.activate(s.connections[0])
	}
	if delay := s.computeSpareDelay(); delay < keepaliveInterval/2 {
		s.env.Clock.AfterFunc(delay, s.connectSpare)
	}
}

// chooseNode returns the node for a stream without any connection, or "" if none is running.
func (s *stream) chooseNode() string {
	if s.active != nil && s.active.route != nil {
		for _, name := range []string{s.active.route.preferred, s.active.route.fallback} {
			if s.isUsable(name) {
				return name
			}
		}
	}
	return s.drawNode()
}

func (s *stream) drawNode() string {
	if drawn := s.experiment.DrawActiveNode(); drawn != nil {
		return drawn.Env.Self.Name
	}
	return ""
}

// hasTimedOut gives a node maxSilenceTimeout if it has recently missed the silence timeout, and responded afterwards.
func (s *stream) hasTimedOut(c *connection) bool {
	now, scale := s.env.Clock.Now(), s.env.Network.TimeScale()
	extension := scale.FailureTimeout() - timescale.BaseTimeout + scale.KeepaliveInterval() - keepaliveInterval
	if now-c.heardTime <= minSilenceTimeout+extension+2*s.env.Network.RoundTripTime(c.getName()) {
		return false
	}
	silenceTime, wasSilent := s.silenceTimes[c.node]
	s.silenceTimes[c.node] = now
	isSlow := wasSilent && now-silenceTime < maxExclusion && c.route != nil
	return !isSlow || now-c.heardTime > maxSilenceTimeout+extension
}

func (s *stream) activate(next *connection) {
	s.generation++
	for _, id := range slices.Sorted(maps.Keys(s.cancels)) {
		s.cancels[id]()
	}
	s.active, s.cancels = next, map[uint64]func(){}
	s.onActivate()
}

// connect returns the connection to the named node. The node sends its route at each change, and as a keepalive.
func (s *stream) connect(name string) *connection {
	target := s.experiment.Node(name)
	if index := slices.IndexFunc(s.connections, func(c *connection) bool { return c.node == target && !c.isClosed }); index >= 0 {
		return s.connections[index]
	}
	opened := &connection{node: target, heardTime: s.env.Clock.Now()}
	s.connections = append(s.connections, opened)
	target.Env.Network.Handle(clientService, s.experiment.calls.handleCall)

	var sent route
	var keepaliveTime time.Duration
	var pollRoute func()
	pollRoute = func() {
		if opened.isClosed {
			return
		}
		target.Env.Clock.AfterFunc(routePollInterval, pollRoute)
		current := route{isDetached: target.IsDetached(), hasCells: target.Control.State().HasGeography(), timeScale: sent.timeScale}
		current.spare = target.Gateway.SelectSpareNode(s.task)
		if current.preferred, current.fallback = s.selectNodes(target.Gateway, s.task); current != sent || target.Env.Clock.Now() >= keepaliveTime {
			current.timeScale = target.Env.Network.TimeScale() // Its change alone waits for the next keepalive.
			sent, keepaliveTime = current, target.Env.Clock.Now()+current.timeScale.KeepaliveInterval()
			s.experiment.calls.sendCall(target.Env, s.env, s.flow, 0, func() { s.handleRoute(opened, current) })
		}
	}
	s.experiment.calls.sendCall(s.env, target.Env, s.flow, 0, pollRoute)
	return opened
}

// handleRoute moves the stream to a backup that has begun to prefer itself, or to a candidate that has answered.
func (s *stream) handleRoute(from *connection, received route) {
	if from.isClosed {
		return
	}
	if !received.isDetached { // A detached node may have learned nothing yet.
		s.env.Network.SetTimeScale(received.timeScale)
	}
	previous := from.route
	if from == s.spare {
		s.handleSpareAnswer()
	}
	from.route, from.heardTime = &received, s.env.Clock.Now()
	if s.hasBackup && from != s.active && previous != nil && previous.preferred != received.preferred &&
		received.preferred == from.getName() && !received.isDetached {
		s.activate(from)
	}
	if s.active.route != nil && !s.active.isClosed {
		s.followRoute(*s.active.route)
		s.locateClient()
	}
}

func (s *stream) followRoute(current route) {
	active, candidate, backup := s.active.getName(), current.preferred, ""
	if !current.isDetached {
		s.search, s.searched = exclusion{}, ""
	} else if candidate = s.searched; s.env.Clock.Now() >= s.search.endTime {
		s.search, s.searched = s.search.extend(s.env.Clock.Now()), s.drawNode()
		candidate = s.searched
	}
	if s.hasBackup && current.preferred == active && s.isUsable(current.fallback) {
		backup = s.connect(current.fallback).getName()
	}
	for _, other := range s.connections {
		other.isClosed = other.isClosed || other != s.spare && !slices.Contains([]string{active, candidate, backup}, other.getName())
	}
	if candidate == active || !s.isUsable(candidate) {
		return
	}
	switch next := s.connect(candidate); {
	case next.route == nil:
	case next.route.isDetached:
		next.isClosed = true
		s.excludeNode(candidate)
	default:
		if next.route.preferred == active { // The two nodes refer to each other until the view of one catches up.
			s.excludeNode(active)
		}
		delete(s.exclusions, candidate)
		s.activate(next)
	}
}
