// Package relay carries messages through a third node when two live nodes cannot reach each other.
//
// A peer that has acknowledged nothing for two failure timeouts is pinged through a few other nodes, if the node's budget
// admits that. If only a relayed ping returns, messages take that path, and the peer answers along it. The check repeats
// while the path is in use, and ends it when the direct link works again. Delay alone never starts a check.
package relay

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/messaging/relay/relaypb"
	"furrow.example/furrow/internal/platform"
)

// Network is a platform.Network that relays where necessary. It embeds the direct one.
type Network struct {
	platform.Network
	env   platform.Env
	state *controlstate.State

	handlers           map[platform.Service]func(ident.Member, []byte)
	reconnectListeners []func(string)
	routes             map[string]*route
	// watchedRoutes may have unacknowledged messages. One timer runs while there are any.
	watchedRoutes []*route
	// dialedRelays is the result of listDialedRelays until nextDialTime.
	dialedRelays []string
	nextDialTime time.Duration
}

// NewNetwork wraps env.Network. Only the services that are handled through the result are relayed.
func NewNetwork(env platform.Env, state *controlstate.State) *Network {
	n := &Network{
		Network:  env.Network,
		env:      env,
		state:    state,
		handlers: map[platform.Service]func(ident.Member, []byte){},
		routes:   map[string]*route{},
	}
	platform.HandleMessages(env, platform.ServiceRelay, n.handleEnvelope)
	return n
}

// Send sends message along the current route to the named node.
func (n *Network) Send(to string, service platform.Service, class platform.Class, message platform.Message) {
	n.SendOnFlow(to, service, class, ident.Flow{}, message)
}

// SendOnFlow is Send with a flow, which applies to both hops.
func (n *Network) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	path := n.getRoute(to)
	path.noteSent(class)
	if path.relay == "" {
		n.Network.SendOnFlow(to, service, class, flow, message)
		return
	}
	relayed := &relaypb.Message{Service: uint32(service), Payload: platform.Encode(message), FlowTask: uint64(flow.Task), FlowPriority: uint32(flow.Priority)}
	n.sendEnvelope(to, path.relay, class, &relaypb.Envelope{Body: &relaypb.Envelope_Message{Message: relayed}})
}

// Handle registers the handler for the direct and the relayed messages of service.
func (n *Network) Handle(service platform.Service, handler func(from ident.Member, payload []byte)) {
	n.handlers[service] = handler
	n.Network.Handle(service, func(from ident.Member, payload []byte) {
		n.getRoute(from.Name).unansweredCount = 0
		handler(from, payload)
	})
}

// OnReconnect adds a listener that also runs when the route to a peer has changed.
func (n *Network) OnReconnect(listener func(name string)) {
	n.reconnectListeners = append(n.reconnectListeners, listener)
	n.Network.OnReconnect(listener)
}

// RoundTripTime includes the second hop of a relayed route.
func (n *Network) RoundTripTime(name string) time.Duration {
	if firstHop := n.findFirstHop(name); firstHop != name {
		return n.Network.RoundTripTime(firstHop) + n.Network.RoundTripTime("")
	}
	return n.Network.RoundTripTime(name)
}

// QueuedBytes returns the size of the queue of the route's first hop.
func (n *Network) QueuedBytes(name string) int { return n.Network.QueuedBytes(n.findFirstHop(name)) }

// MeasureProgress reports on the hop between this node and the relay.
func (n *Network) MeasureProgress(name string, class platform.Class) platform.Progress {
	return n.Network.MeasureProgress(n.findFirstHop(name), class)
}

// MeasureDelivery reports on the hop between this node and the relay.
func (n *Network) MeasureDelivery(name string) platform.Delivery {
	return n.Network.MeasureDelivery(n.findFirstHop(name))
}

// IsCongested reports on the route's first hop.
func (n *Network) IsCongested(name string, flow ident.Flow) bool {
	return n.Network.IsCongested(n.findFirstHop(name), flow)
}

func (n *Network) findFirstHop(name string) string {
	if path := n.routes[name]; path != nil && path.relay != "" {
		return path.relay
	}
	return name
}

func (n *Network) getRoute(name string) *route {
	path := n.routes[name]
	if path == nil {
		path = &route{network: n, peer: name}
		n.routes[name] = path
	}
	return path
}

func (n *Network) watchRoute(path *route) {
	if path.isWatched {
		return
	}
	if path.isWatched, n.watchedRoutes = true, append(n.watchedRoutes, path); len(n.watchedRoutes) == 1 {
		n.env.Clock.AfterFunc(n.TimeScale().FailureTimeout(), n.checkWatchedRoutes)
	}
}

func (n *Network) checkWatchedRoutes() {
	watched := n.watchedRoutes
	n.watchedRoutes = nil
	for _, path := range watched {
		if path.isWatched = false; path.checkSilence() {
			n.watchRoute(path)
		}
	}
}

// sendEnvelope sends directly if relay is empty.
func (n *Network) sendEnvelope(to, relay string, class platform.Class, envelope *relaypb.Envelope) {
	if relay != "" {
		envelope.Destination, envelope.Class, to = to, uint32(class), relay
	}
	if envelope.SizeVT() > platform.MaxHeartbeatBytes {
		class = max(class, platform.ClassUrgent)
	}
	relayed := envelope.GetMessage()
	flow := ident.Flow{Task: ident.TaskID(relayed.GetFlowTask()), Priority: ident.DecodePriority(relayed.GetFlowPriority())}
	n.Network.SendOnFlow(to, platform.ServiceRelay, class, flow, envelope)
}

func (n *Network) handleEnvelope(from ident.Member, envelope *relaypb.Envelope) {
	if destination := envelope.Destination; destination != "" {
		if _, found := n.state.Node(destination); found {
			class := platform.Class(min(envelope.Class, uint32(platform.ClassBulk)))
			n.sendEnvelope(destination, "", class, &relaypb.Envelope{Origin: from.Encode(), Body: envelope.Body})
		}
		return
	}
	origin, relay := from, ""
	if envelope.Origin != nil {
		origin, relay = ident.DecodeMember(envelope.Origin), from.Name
	}
	if n.state.IsRevoked(origin.Name) || origin.Name == n.env.Self.Name {
		return
	}
	switch body := envelope.Body.(type) {
	case *relaypb.Envelope_Ping:
		n.sendEnvelope(origin.Name, relay, platform.ClassUrgent, &relaypb.Envelope{Body: &relaypb.Envelope_Pong{Pong: body.Ping}})
	case *relaypb.Envelope_Pong:
		n.getRoute(origin.Name).handlePong(body.Pong, relay)
	case *relaypb.Envelope_Message:
		if handler := n.handlers[platform.Service(body.Message.GetService())]; handler != nil {
			n.getRoute(origin.Name).noteRelayed(relay)
			handler(origin, body.Message.GetPayload())
		}
	}
}
