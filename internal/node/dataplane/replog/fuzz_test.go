package replog

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

// fuzzObserver uses a Log without checking it: a forged acknowledgement can break any invariant.
type fuzzObserver struct{ log *Log }

func (o *fuzzObserver) OnAdopted(uint64) {
	o.log.Append([]byte("entry"))
	o.log.Read(1, 100, func([]Entry) {})
}

func (o *fuzzObserver) OnCommit(commitIndex uint64) { o.log.Trim(commitIndex / 2) }
func (*fuzzObserver) OnWritable()                   {}
func (*fuzzObserver) OnFenced()                     {}

// runFailoverSteps fails a log over to n3, which has no replica, and calls step at intervals that cover all phases.
func runFailoverSteps(t testing.TB, step func(c *cluster, stepIndex int)) {
	c, first := startLog(t, 3, 3)
	h, successor := first.history, c.addNode()
	observer := &fuzzObserver{log: h.startOn(successor, "n1").log}
	observer.log.observer = observer
	for stepIndex := range fuzzStepCount {
		step(c, stepIndex)
		observer.log.Status()
		c.nodes["n1"].service.LocalCommitted(h.task)
		c.RunFor(testRoundTrip / 2)
	}
	c.RunFor(5 * time.Second)
}

const fuzzStepCount = 20

// FuzzHandleBatch checks that no message makes an owner, a follower or a witness panic or loop.
func FuzzHandleBatch(f *testing.F) {
	runFailoverSteps(f, func(c *cluster, stepIndex int) {
		c.Intercept = func(packet sim.Packet) bool {
			f.Add(uint8(stepIndex), packet.Payload)
			return true
		}
	})
	f.Fuzz(func(t *testing.T, firstStep uint8, payload []byte) {
		if new(replogpb.Batch).UnmarshalVT(payload) != nil {
			return
		}
		runFailoverSteps(t, func(c *cluster, stepIndex int) {
			if stepIndex >= int(firstStep)%fuzzStepCount {
				c.deliverPacket(sim.Packet{From: c.nodes["n1"].env.Self, To: "n3", Payload: payload})
				c.deliverPacket(sim.Packet{From: c.nodes["n3"].env.Self, To: "n1", Payload: payload})
			}
		})
	})
}
