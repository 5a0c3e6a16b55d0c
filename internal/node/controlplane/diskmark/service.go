// Package diskmark detects that a restarted node runs on an old copy of its disk.
//
// A node cannot tell this from its own disk. While it writes, it therefore raises a counter on that disk once per
// markInterval, and stores the same mark on a few observers. A disk that lacks a mark which an observer has was rolled
// back. Marks follow the writes, so a rollback of less than about markInterval can escape detection: callers use a
// Verdict only where they would otherwise wait for an absent node indefinitely.
package diskmark

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
)

// maxSharedSyncDelay is how long the mark of a node that keeps writing waits for another fsync of its observer.
const maxSharedSyncDelay = markInterval / 20

// Service records this node's marks, stores those of other nodes, and verifies restarted nodes.
type Service struct {
	env platform.Env
	*recorder
	*verifier
}

// New starts the Service. It must precede every other write of this incarnation that marks are to cover.
func New(env platform.Env, state *controlstate.State) *Service {
	s := &Service{env: env, recorder: newRecorder(env, state), verifier: newVerifier(env, state)}
	platform.HandleMessages(env, platform.ServiceDiskMark, s.handleEnvelope)
	return s
}

func (s *Service) handleEnvelope(from ident.Member, envelope *diskmarkpb.Envelope) {
	switch body := envelope.Body.(type) {
	case *diskmarkpb.Envelope_StoreCounter:
		mark := &diskmarkpb.Mark{Incarnation: from.Incarnation, Counter: body.StoreCounter, StartCount: envelope.StartCount}
		storeMark(s.env.Store, from.Disk, mark)
		if envelope.SkipsReply {
			s.env.Store.SyncWithin(maxSharedSyncDelay, func() {})
			return
		}
		s.env.Store.Sync(func() {
			sendEnvelope(s.env, from.Name, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_Stored{Stored: mark}})
		})
	case *diskmarkpb.Envelope_Stored:
		s.handleStored(from, body.Stored)
	case *diskmarkpb.Envelope_Query:
		report := &diskmarkpb.Report{Query: body.Query, History: loadQueriedHistory(s.env, body.Query)}
		envelope := &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_Report{Report: report}}
		s.env.Network.Send(from.Name, platform.ServiceDiskMark, platform.ClassUrgent, envelope)
	case *diskmarkpb.Envelope_Report:
		s.handleReport(from, body.Report)
	}
}

// sendEnvelope sends a single datagram. Its receiver or its sender repeats the exchange after a loss.
func sendEnvelope(env platform.Env, to string, envelope *diskmarkpb.Envelope) {
	env.Network.Send(to, platform.ServiceDiskMark, platform.ClassHeartbeat, envelope)
}
