package runner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// With another id, the gateway would discard a large page that the answer to its poll has overtaken.
func TestResentRequestForAPageKeepsItsID(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	var replyIDs []uint64
	f.interceptEnvelopes(func(_ sim.Packet, envelope *proxypb.Envelope) bool {
		if envelope.GetReply().GetStatePage() == nil {
			return true
		}
		replyIDs = append(replyIDs, envelope.GetReply().GetId())
		return len(replyIDs) > 1
	})
	require.NoError(t, f.Await(func(done func(error)) {
		f.Node(f.GetTask(f.middle).Standby).Gateway.ReadState(f.middle, 1, 0, func(_ *furrowv1.StatePage, err error) { done(err) })
	}))
	require.Equal(t, []uint64{replyIDs[0], replyIDs[0]}, replyIDs)
}
