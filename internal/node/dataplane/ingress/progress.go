package ingress

import (
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
)

// acknowledgePrefixOnPoll answers each poll for c with the messages of publish that have committed since the last. A slow
// handler can take minutes for one request, which its producer could not tell from a stall.
func (p *ProducerTable) acknowledgePrefixOnPoll(c *request.Call, publish *proxypb.Publish) {
	reportedSequence := publish.FirstSequence - 1
	c.OnPoll = func() {
		if last := p.Appender.State().Producer(publish.Producer); last.GetSequence() > reportedSequence && p.newest[publish.Producer] != nil {
			reportedSequence = last.Sequence
			reply := newPositionReply(last)
			p.Appender.AfterCommit(func() { c.ReportProgress(reply) })
		}
	}
}
