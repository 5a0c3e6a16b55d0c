package experiment

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
)

// This file and clients.go stand in for the packages client and api, which need goroutines. They have the same routing,
// timeouts and windows.
const (
	clientService     platform.Service = 255
	smallMessageBytes                  = 40
	maxBatchBytes                      = 128 << 10
	keepaliveInterval                  = 250 * time.Millisecond
	minSilenceTimeout                  = 600 * time.Millisecond
	maxSilenceTimeout                  = 3 * time.Second
	slowNodeLifetime                   = 30 * time.Second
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

func (t *callTable) sendCall(from, to platform.Env, payloadBytes int, callback func()) {
	t.lastID++
	t.callbacks[t.lastID] = callback
	from.Network.Send(to.Self.Name, clientService, platform.ClassData, callMessage{t.lastID, smallMessageBytes + payloadBytes})
}

func (t *callTable) handleCall(_ ident.Member, payload []byte) {
	id := binary.BigEndian.Uint64(payload)
	t.callbacks[id]()
	delete(t.callbacks, id)
}

// stream is a client's access to one task. It has a connection to the preferred node and one to the fallback.
type stream struct {
	experiment  *Experiment
	env         platform.Env
	task        ident.TaskID
	selectNodes func(*gateway.Gateway, ident.TaskID) (preferred, fallback string)
	// onActivate repeats the client's requests on a new active connection.
	onActivate   func()
	connections  []*connection
	active       *connection
	silenceTimes map[*node.Node]time.Duration
	// generation counts the changes of active. cancels ends the requests of the present one.
	generation int
	cancels    map[uint64]func()
}

type connection struct {
	node      *node.Node
	preferred string
	heardTime time.Duration
	isClosed  bool
}

func (s *stream) start(hostName string) {
	s.experiment.World.AddClientHost(hostName, func(env platform.Env) { s.env = env }).Start()
	s.env.Network.Handle(clientService, s.experiment.calls.handleCall)
	s.silenceTimes = map[*node.Node]time.Duration{}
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
	s.experiment.calls.sendCall(from, to, payloadBytes, func() {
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
		c.isClosed = c.isClosed || s.hasTimedOut(c)
		return c.isClosed
	})
	if len(s.connections) == 0 {
		if drawn := s.experiment.DrawActiveNode(); drawn != nil {
			s.connect(drawn.Env.Self.Name)
		}
	}
	if len(s.connections) > 0 && !slices.Contains(s.connections, s.active) {
		s.activate(s.connections[0])
	}
}

// hasTimedOut gives a node maxSilenceTimeout if it has recently missed the silence timeout, and responded afterwards.
func (s *stream) hasTimedOut(c *connection) bool {
	now := s.env.Clock.Now()
	if now-c.heardTime <= minSilenceTimeout+2*s.env.Network.RoundTripTime(c.node.Env.Self.Name) {
		return false
	}
	silenceTime, wasSilent := s.silenceTimes[c.node]
	s.silenceTimes[c.node] = now
	isSlow := wasSilent && now-silenceTime < slowNodeLifetime && c.preferred != ""
	return !isSlow || now-c.heardTime > maxSilenceTimeout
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

	var sentPreferred string
	var keepaliveTime time.Duration
	var pollRoute func()
	pollRoute = func() {
		if opened.isClosed {
			return
		}
		target.Env.Clock.AfterFunc(routePollInterval, pollRoute)
		if preferred, fallback := s.selectNodes(target.Gateway, s.task); preferred != sentPreferred || target.Env.Clock.Now() >= keepaliveTime {
			sentPreferred, keepaliveTime = preferred, target.Env.Clock.Now()+keepaliveInterval
			s.experiment.calls.sendCall(target.Env, s.env, 0, func() { s.handleRoute(opened, preferred, fallback) })
		}
	}
	s.experiment.calls.sendCall(s.env, target.Env, 0, pollRoute)
	return opened
}

// handleRoute moves the stream to a node that has begun to prefer itself, or that both it and the active node prefer.
func (s *stream) handleRoute(from *connection, preferred, fallback string) {
	if from.isClosed {
		return
	}
	hasChanged := from.preferred != preferred
	from.preferred, from.heardTime = preferred, s.env.Clock.Now()
	if from != s.active && hasChanged && preferred == from.node.Env.Self.Name {
		s.activate(from)
	}
	if from != s.active || preferred == "" {
		return
	}
	for _, other := range s.connections {
		name := other.node.Env.Self.Name
		other.isClosed = other.isClosed || other != from && name != preferred && name != fallback
	}
	if fallback != "" {
		s.connect(fallback)
	}
	if next := s.connect(preferred); next != from && next.preferred == preferred {
		s.activate(next)
	}
}
