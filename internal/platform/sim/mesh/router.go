package mesh

import (
	"slices"
	"time"
)

// routeVariantCount bounds the number of equally short routes between two cells that are in use.
const routeVariantCount = 8

// Router caches the routes of a Mesh. It is not safe for concurrent use.
type Router struct {
	mesh    *Mesh
	version int64
	routes  map[routeKey]*Route
}

type routeKey struct{ from, to, variant int32 }

// Route is the hops from one cell to another.
type Route struct {
	// Delay, Jitter and Loss are those of all hops together, without their queues. The caller applies them.
	Delay, Jitter time.Duration
	Loss          float64

	hops []routeHop
	// isComplete is false if no path leads to the receiver's cell. The route then ends in the sender's.
	isComplete bool
}

type routeHop struct {
	state       *sharedHop
	description *Hop
}

// NewRouter returns a Router without cached routes.
func (m *Mesh) NewRouter() *Router { return &Router{mesh: m, routes: map[routeKey]*Route{}} }

// FindRoute returns the present route between two cells. receiverHash selects one of several equally short ones.
func (r *Router) FindRoute(from, to int, receiverHash uint64) *Route {
	if version := r.mesh.header.routeVersion.Load(); version != r.version {
		r.version = version
		clear(r.routes)
	}
	key := routeKey{int32(from), int32(to), int32(receiverHash % routeVariantCount)}
	route := r.routes[key]
	if route == nil {
		route = r.mesh.buildRoute(from, to, uint64(key.variant))
		r.routes[key] = route
	}
	return route
}

func (m *Mesh) buildRoute(from, to int, variant uint64) *Route {
	isUsable := func(hop *sharedHop) bool { return !hop.isAvoided.Load() }
	distances, route := m.measureDistances(to, isUsable), &Route{}
	route.addHop(&m.hops[from], &m.Cell)
	for cell := from; cell != to; {
		candidates := slices.DeleteFunc(slices.Clone(m.linksByCell[cell]), func(link directedLink) bool {
			return distances[link.to] >= distances[cell] || !isUsable(&m.hops[link.hopIndex])
		})
		if len(candidates) == 0 {
			return route
		}
		const fibonacciMultiplier = 0x9e3779b97f4a7c15
		hash := (uint64(cell*m.CellCount+to)*routeVariantCount + variant + 1) * fibonacciMultiplier >> 40
		next := candidates[hash%uint64(len(candidates))]
		route.addHop(&m.hops[next.hopIndex], &m.Backhaul)
		cell = next.to
	}
	if route.isComplete = true; from != to {
		route.addHop(&m.hops[to], &m.Cell)
	}
	return route
}

func (r *Route) addHop(state *sharedHop, description *Hop) {
	r.hops = append(r.hops, routeHop{state, description})
	r.Delay, r.Jitter, r.Loss = r.Delay+description.Delay, r.Jitter+description.Jitter, 1-(1-r.Loss)*(1-description.Loss)
}

// IsOpen reports whether the route reaches the receiver's cell over links that are up.
func (r *Route) IsOpen() bool {
	for _, hop := range r.hops {
		if hop.state.isDown.Load() {
			return false
		}
	}
	return r.isComplete
}

// TransmitPacket enters the queue of each hop, and returns the sum of their delays. size includes the IP header.
// A packet that does not arrive has still used the airtime of the hops before the one that dropped it.
func (r *Route) TransmitPacket(now time.Duration, size int, needsAccess bool) (queueDelay time.Duration, hasArrived bool) {
	for _, hop := range r.hops {
		if hop.state.isDown.Load() {
			return queueDelay, false
		}
		delay, ok := hop.state.enqueue(hop.description, now, size, needsAccess)
		if queueDelay += delay; !ok {
			return queueDelay, false
		}
	}
	return queueDelay, r.isComplete
}

// PredictQueueDelay returns what a packet would wait in the queues of the route, and whether all have room for it.
func (r *Route) PredictQueueDelay(now time.Duration) (queueDelay time.Duration, hasRoom bool) {
	hasRoom = true
	for _, hop := range r.hops {
		delay := hop.state.readBacklog(now)
		queueDelay, hasRoom = queueDelay+delay, hasRoom && delay <= MaxQueueDelay
	}
	return queueDelay, hasRoom
}
