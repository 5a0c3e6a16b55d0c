// Package diskmark detects that a restarted node runs on an old copy of its disk.
//
// A node cannot tell this from its own disk. While it writes, it therefore raises a counter on that disk once per
// markInterval, and stores the same mark on a few observers. A disk that lacks a mark which an observer has was rolled
// back. Marks follow the writes, so a rollback of less than about markInterval can escape detection: callers use a
// Verdict only where they would otherwise wait for an absent node indefinitely.
package diskmark

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
)

// maxHistoryLength bounds the incarnations of one history.
const maxHistoryLength = 16

// historyStream holds one History per disk, this node's own included, indexed by the disk id.
var historyStream = platform.Stream{Space: platform.SpaceDiskMark}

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
		s.env.Store.Sync(func() {
			sendEnvelope(s.env, from.Name, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_Stored{Stored: mark}})
		})
	case *diskmarkpb.Envelope_Stored:
		s.handleStored(from, body.Stored)
	case *diskmarkpb.Envelope_Query:
		report := &diskmarkpb.Report{Query: body.Query, History: loadHistory(s.env.Store, body.Query.GetDisk())}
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

func loadHistory(store platform.Store, disk uint64) *diskmarkpb.History {
	encoded, _ := store.Get(historyStream, disk)
	history := &diskmarkpb.History{}
	if err := history.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode the marks of disk %x: %w", disk, err))
	}
	return history
}

// storeMark adds mark to the history of disk, unless that holds a higher counter of the same incarnation. A new
// counter moves its incarnation to the end, and thus behind a duplicate agent that it has outlived.
func storeMark(store platform.Store, disk uint64, mark *diskmarkpb.Mark) {
	marks := loadHistory(store, disk).Marks
	switch index := findIncarnation(marks, mark.Incarnation); {
	case index < 0:
		marks = append(marks[max(0, len(marks)+1-maxHistoryLength):], mark)
	case marks[index].Counter < mark.Counter:
		marks = append(slices.Delete(marks, index, index+1), mark)
	}
	store.Put(historyStream, disk, platform.Encode(&diskmarkpb.History{Marks: marks}))
}

func findIncarnation(marks []*diskmarkpb.Mark, incarnation uint64) int {
	return slices.IndexFunc(marks, func(mark *diskmarkpb.Mark) bool { return mark.GetIncarnation() == incarnation })
}
