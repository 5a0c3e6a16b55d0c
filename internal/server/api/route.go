package api

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// nodeSelector returns the names of the nodes that a stream to task should use. It runs on the event loop.
type nodeSelector func(task ident.TaskID) (preferred, fallback string)

// routeTracker tells a stream's client about changes of the task's route.
type routeTracker struct {
	session     *session
	selectNodes nodeSelector
	// latest is written by the event loop. The other fields belong to the sender.
	latest   atomic.Pointer[furrowv1.Route]
	sent     *furrowv1.Route
	pollTime time.Time
}

// takeChange returns the route if the client does not have it yet. It asks the event loop once per keepalive interval,
// so a node whose loop hangs also stops its keepalives.
func (t *routeTracker) takeChange() *furrowv1.Route {
	if time.Since(t.pollTime) >= wire.KeepaliveInterval {
		t.pollTime = time.Now()
		if t.session.loop.Call(t.session.ctx, t.updateRoute) != nil {
			return nil
		}
	}
	route := t.latest.Load()
	if route == t.sent {
		return nil
	}
	t.sent = route
	return route
}

// updateRoute runs on the event loop.
func (t *routeTracker) updateRoute() {
	node := t.session.node
	getAddress := func(name string) string {
		if record, found := node.Control.State().Node(name); found && node.Detector.Health(name) != detector.Failed {
			return record.APIAddress
		}
		return ""
	}
	preferred, fallback := t.selectNodes(t.session.task)
	route := &furrowv1.Route{PreferredAddress: getAddress(preferred), FallbackAddress: getAddress(fallback), IsDetached: !node.Control.IsConnected()}
	if !proto.Equal(route, t.latest.Load()) {
		t.latest.Store(route)
		t.session.changed.notify()
	}
}

// routePusher updates routes as soon as they change, for the streams whose routes are on the failover path. It belongs
// to the event loop.
type routePusher map[ident.TaskID]map[*routeTracker]struct{}

func (p routePusher) addTracker(tracker *routeTracker) {
	task := tracker.session.task
	if p[task] == nil {
		p[task] = map[*routeTracker]struct{}{}
	}
	p[task][tracker] = struct{}{}
}

func (p routePusher) removeTracker(tracker *routeTracker) {
	task := tracker.session.task
	if delete(p[task], tracker); len(p[task]) == 0 {
		delete(p, task)
	}
}

func (p routePusher) handleControlChange(change controlstate.Change) {
	for _, task := range change.Tasks {
		p.updateRoutes(task)
	}
}

func (p routePusher) handleHealthChange(string, detector.Health) {
	for task := range p {
		p.updateRoutes(task)
	}
}

func (p routePusher) updateRoutes(task ident.TaskID) {
	for tracker := range p[task] {
		tracker.updateRoute()
	}
}
