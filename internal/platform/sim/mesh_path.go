package sim

import (
	"time"

	"furrow.example/furrow/internal/platform/sim/mesh"
)

// EnableMesh sends the packets of Link.HasTransport through cells and backhaul links. Host.Cell locates each host.
// The route then counts as a third end of each path.
func (w *World) EnableMesh(config mesh.Config) {
	w.Mesh = mesh.New(config)
	w.router = w.Mesh.NewRouter()
}

// SetDownLinks replaces the set of backhaul links that lose every packet. Routes follow after the convergence time.
func (w *World) SetDownLinks(links ...mesh.Link) {
	w.Mesh.SetDownLinks(links)
	w.After(w.Mesh.ConvergenceTime, func() { w.Mesh.SetAvoidedLinks(links) })
}

var flatRoute mesh.Route

// findRoute returns a route without hops in a flat network.
func (p path) findRoute() *mesh.Route {
	if router := p.from.world.router; router != nil {
		return router.FindRoute(p.from.Cell, p.to.Cell, p.to.nameHash)
	}
	return &flatRoute
}

func (p path) hasOpenRoute() bool { return p.from.world.Mesh == nil || p.findRoute().IsOpen() }

// transmitOverMesh charges the airtime of a packet, unless its sender is silent. The packets that a host sends to one
// peer in the same instant share a channel access.
func (p path) transmitOverMesh(size int) (queueDelay time.Duration, hasArrived bool) {
	world, sender := p.from.world, &p.from.radio
	if world.Mesh == nil || world.now < sender.fadeEndTime || world.isolated[p.from.Name] {
		return 0, true
	}
	needsAccess := sender.accessTime != world.now || sender.accessReceiver != p.to
	sender.accessTime, sender.accessReceiver = world.now, p.to
	return p.findRoute().TransmitPacket(world.now, size, needsAccess)
}
