package stubfleet

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	heartbeatInterval = 25 * time.Millisecond
	observerCount     = 4
	pollInterval      = 500 * time.Millisecond
)

// nodeClass is a class of scenarios/two_thousand_nodes.yaml. Of each 25 nodes, share belong to it.
type nodeClass struct {
	name       string
	share      int
	meanUptime time.Duration
}

var nodeClasses = []nodeClass{{"drone", 6, 7 * time.Minute}, {"tractor", 14, 10 * time.Minute}, {"mast", 5, 20 * time.Minute}}

// stub stands in for a member.
type stub struct {
	fleet *Fleet
	index int
	class nodeClass
	host  *sim.Host
	env   platform.Env

	// isBusy is set from the heartbeats that precede a fault until those that follow it have ended.
	isBusy, isSendingHeartbeats bool
	// lossTime is when the stub left, or 0 while it is present.
	lossTime time.Duration
	// isJoining and isReviewing are set while a join, or a review of witnesses, is in progress.
	isJoining, isReviewing bool
}

func (f *Fleet) startStub(index int) *stub {
	s := &stub{fleet: f, index: index}
	for position, classIndex := (index+index/zoneCount)%25, 0; position >= 0; classIndex++ {
		s.class, position = nodeClasses[classIndex], position-nodeClasses[classIndex].share
	}
	s.host = f.World.AddClientHost(fmt.Sprintf("%s-%d", s.class.name, index), s.boot)
	s.host.Start()
	return s
}

func (s *stub) boot(env platform.Env) {
	env.Network = control.FilterPeers(env, s.fleet.state)
	s.env, s.isSendingHeartbeats = env, false
	if s.index < observerStubCount {
		detector.New(env, s.fleet.agent.Control)
	} else {
		platform.HandleMessages(env, platform.ServiceDetector, s.answerProbe)
	}
	platform.HandleMessages(env, platform.ServiceControl, func(from ident.Member, envelope *controlpb.Envelope) {
		if push := envelope.GetPush(); push != nil {
			s.sendControl(from.Name, platform.ClassUrgent, &controlpb.Envelope{Body: &controlpb.Envelope_PushReply{PushReply: &controlpb.PushReply{Id: push.GetId()}}})
		}
	})
	platform.HandleMessages(env, platform.ServiceQuery, s.answerQuery)
}

func (s *stub) newJoin() controlstate.Join {
	return controlstate.Join{Node: controlstate.Node{
		Member: s.env.Self, Address: s.host.Name, APIAddress: fmt.Sprintf("192.0.2.%d:%d", s.index%250, s.index), Zone: fmt.Sprint("z", s.index%zoneCount),
		Labels: map[string]string{"class": s.class.name}, Handlers: []string{"count", "filter", "identity", "idle", "workload"}, DiskLimit: 2 << 30,
	}}
}

func (s *stub) answerProbe(from ident.Member, envelope *detectorpb.Envelope) {
	if probe := envelope.GetProbe(); probe != nil {
		reply := &detectorpb.ProbeReply{Incarnation: probe.GetIncarnation(), Requester: probe.GetRequester()}
		s.env.Network.Send(from.Name, platform.ServiceDetector, platform.ClassHeartbeat, &detectorpb.Envelope{Message: &detectorpb.Envelope_ProbeReply{ProbeReply: reply}})
	}
}

// answerQuery reports all tasks as healthy, and the stub as ready for any move.
func (s *stub) answerQuery(from ident.Member, envelope *querypb.Envelope) {
	report := &querypb.Report{IsStandbyReady: true}
	for _, task := range s.fleet.state.TasksOwnedBy(s.host.Name) {
		report.HealthyTasks = append(report.HealthyTasks, uint64(task.ID))
	}
	s.env.Network.Send(from.Name, platform.ServiceQuery, platform.ClassUrgent,
		&querypb.Envelope{RequestId: envelope.GetRequestId(), Body: &querypb.Envelope_Report{Report: report}})
}

func (s *stub) sendControl(to string, class platform.Class, envelope *controlpb.Envelope) {
	envelope.ClusterId, envelope.ProtocolVersion = s.fleet.state.ClusterID(), controlstate.CurrentProtocolVersion
	s.env.Network.Send(to, platform.ServiceControl, class, envelope)
}

// pollParent keeps a subscription to the entries of parent.
func (s *stub) pollParent(parent string) {
	s.fleet.World.After(pollInterval, func() { s.pollParent(parent) })
	if s.host.IsRunning() {
		s.sendControl(parent, platform.ClassHeartbeat, &controlpb.Envelope{Body: &controlpb.Envelope_Poll{Poll: &controlpb.Poll{IsChild: true, Address: s.host.Name}}})
	}
}

// startHeartbeats sends heartbeats to the observers in turn until isSendingHeartbeats is cleared, and then releases them.
func (s *stub) startHeartbeats() {
	s.isSendingHeartbeats = true
	var sendNext func(turn int)
	sendNext = func(turn int) {
		if s.isSendingHeartbeats {
			s.sendHeartbeat(turn, observerCount)
			s.env.Clock.AfterFunc(heartbeatInterval, func() { sendNext(turn + 1) })
			return
		}
		for turn := range 3 * observerCount { // Heartbeats may be lost.
			s.sendHeartbeat(turn, 0)
		}
	}
	sendNext(0)
}

func (s *stub) sendHeartbeat(turn int, announcedObserverCount uint32) {
	observer := s.fleet.stubs[(s.index+1+turn%observerCount)%observerStubCount]
	heartbeat := &detectorpb.Heartbeat{ObserverCount: announcedObserverCount}
	s.env.Network.Send(observer.host.Name, platform.ServiceDetector, platform.ClassHeartbeat, &detectorpb.Envelope{Message: &detectorpb.Envelope_Heartbeat{Heartbeat: heartbeat}})
}
