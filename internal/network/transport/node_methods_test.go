package transport

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// The methods of a testNode in this file call those of its transport on the event loop.

func queryNode[T any](n *testNode, query func() T) (result T) {
	n.call(func() { result = query() })
	return result
}

func (n *testNode) Send(to string, service platform.Service, class platform.Class, message platform.Message) {
	n.call(func() { n.transport.Send(to, service, class, message) })
}

func (n *testNode) SendToAddress(address string, service platform.Service, message platform.Message) {
	n.call(func() { n.transport.SendToAddress(address, service, message) })
}

func (n *testNode) Handle(service platform.Service, handle func(ident.Member, []byte)) {
	n.call(func() { n.transport.Handle(service, handle) })
}

func (n *testNode) SetAddress(name, address string) {
	n.call(func() { n.transport.SetAddress(name, address) })
}

func (n *testNode) SetTimeScale(scale timescale.Scale) {
	n.call(func() { n.transport.SetTimeScale(scale) })
}

func (n *testNode) ThrottleInboundBulk(duration time.Duration) {
	n.call(func() { n.transport.ThrottleInboundBulk(duration) })
}

func (n *testNode) updatePeer(name string, update func(*peer)) {
	n.call(func() { n.transport.updatePeer(name, update) })
}

func (n *testNode) Revoke(name string) { n.call(func() { n.transport.Revoke(name) }) }

func (n *testNode) Forget(name string) { n.call(func() { n.transport.Forget(name) }) }

func (n *testNode) ScheduleHandshake(name string) {
	n.call(func() { n.transport.ScheduleHandshake(name) })
}

func (n *testNode) EnsureSession(name string) { n.call(func() { n.transport.EnsureSession(name) }) }

func (n *testNode) HasSession(name string) bool {
	return queryNode(n, func() bool { return n.transport.HasSession(name) })
}

func (n *testNode) IsCongested(name string) bool {
	return queryNode(n, func() bool { return n.transport.IsCongested(name, ident.Flow{}) })
}

func (n *testNode) QueuedBytes(name string) int {
	return queryNode(n, func() int { return n.transport.QueuedBytes(name) })
}

func (n *testNode) RoundTripTime(name string) time.Duration {
	return queryNode(n, func() time.Duration { return n.transport.RoundTripTime(name) })
}

func (n *testNode) MeasureDelivery(name string) platform.Delivery {
	return queryNode(n, func() platform.Delivery { return n.transport.MeasureDelivery(name) })
}

func (n *testNode) MeasureProgress(name string, class platform.Class) platform.Progress {
	return queryNode(n, func() platform.Progress { return n.transport.MeasureProgress(name, class) })
}

func (n *testNode) MeasureUplink() platform.Uplink { return queryNode(n, n.transport.MeasureUplink) }

func (n *testNode) Stats() Stats { return queryNode(n, n.transport.Stats) }

// With these methods, a test can send an encodedMessage.

func (m encodedMessage) SizeVT() int { return len(m.payload) }

func (m encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.payload), nil
}
