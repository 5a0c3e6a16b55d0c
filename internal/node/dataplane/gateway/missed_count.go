package gateway

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
)

// missedCountInterval separates the requests of a subscription whose task cannot tell its missed count yet, as without a quorum.
const missedCountInterval = 5 * time.Second

// MissedCount returns how many results were released before the consumer first subscribed, or 0 if it has acknowledged
// one since it could know that. It is valid from OnOpen.
func (s *Subscription) MissedCount() uint64 { return s.missedCount }

// NoticeIndex returns 0, or the lowest ConsumerHistory.CursorIndex with which an acknowledgement ends the reports of MissedCount.
func (s *Subscription) NoticeIndex() uint64 { return s.noticeIndex }

// recordMissedCount opens the cursor again for as long as the count in reply is partial. An error leaves that to the next subscription.
func (s *Subscription) recordMissedCount(g *Gateway, open *proxypb.OpenCursor, reply *proxypb.Reply) {
	s.missedCount, s.noticeIndex = max(s.missedCount, reply.GetMissedCount()), reply.GetNoticeIndex()
	if !reply.GetIsMissedCountPartial() {
		return
	}
	repeated := &proxypb.OpenCursor{Edge: open.Edge, Consumer: open.Consumer, Scope: open.Scope}
	s.cancelOpen = g.env.Clock.AfterFunc(missedCountInterval, func() {
		content := &proxypb.Request{MaxStartIndex: s.cursorIndex, Operation: &proxypb.Request_OpenCursor{OpenCursor: repeated}}
		s.cancelOpen = g.sendRequest(s.task, content, func(reply *proxypb.Reply, _ error) {
			previousCount := s.missedCount
			if s.recordMissedCount(g, open, reply); s.missedCount > previousCount && s.OnMissed != nil {
				s.OnMissed()
			}
		})
	}).Stop
}
