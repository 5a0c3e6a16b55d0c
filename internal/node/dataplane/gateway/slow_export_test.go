package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// slowPageNetwork lets other messages overtake each page of an export for 20 s, as the transport does with a large one.
type slowPageNetwork struct {
	platform.Network
	clock                     platform.Clock
	pageCount, deliveredCount int
}

func (n *slowPageNetwork) Handle(service platform.Service, handler func(ident.Member, []byte)) {
	n.Network.Handle(service, func(from ident.Member, payload []byte) {
		if envelope := new(proxypb.Envelope); envelope.UnmarshalVT(payload) != nil || envelope.GetReply().GetStatePage() == nil {
			handler(from, payload)
			return
		}
		n.pageCount++
		n.clock.AfterFunc(20*time.Second, func() {
			n.deliveredCount++
			handler(from, payload)
		})
	})
}

func (n *slowPageNetwork) MeasureProgress(string, platform.Class) platform.Progress {
	return platform.Progress{IsReceivingUnordered: n.deliveredCount < n.pageCount}
}

func TestExportedPageCrossesSlowLinkOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	node := f.Node(f.GetTask(f.task).Standby)
	env := node.Env
	network := &slowPageNetwork{Network: node.Control.RelayedNetwork(), clock: env.Clock}
	env.Network = network
	f.gateway = gateway.New(env, node.Control, node.Detector, node.Logs)
	require.NoError(t, f.Await(func(done func(error)) {
		f.gateway.ReadState(f.task, 1, 0, func(_ *furrowv1.StatePage, err error) { done(err) })
	}))
	require.Equal(t, 1, network.pageCount)
}
