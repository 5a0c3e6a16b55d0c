package control

import (
	"fmt"
	"testing"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

// FuzzHandleEnvelope checks that no message makes a voter, a learner or a node without a cluster panic or go
// backwards. The seeds are one real message of each kind.
func FuzzHandleEnvelope(f *testing.F) {
	recorded, isSeeded := startCluster(f, 1, 4, 3), map[string]bool{}
	recorded.interceptControl(func(packet sim.Packet, envelope *controlpb.Envelope) bool {
		if kind := fmt.Sprintf("%T", envelope.GetBody()); !isSeeded[kind] {
			isSeeded[kind] = true
			f.Add(packet.Payload)
		}
		return true
	})
	assign := controlstate.Assign{Task: ident.NewTaskID(1, 0, 0), Owner: recorded.services["n1"].env.Self}
	recorded.requireSuccess(recorded.submit("n3", 0, newCreation(1), assign))
	recorded.addNode("n4", "n0")
	recorded.waitForConvergence()

	f.Fuzz(func(t *testing.T, payload []byte) {
		envelope := &controlpb.Envelope{}
		if envelope.UnmarshalVT(payload) != nil {
			return
		}
		c := startCluster(t, 1, 3, 1)
		c.addNode("n3")
		for _, name := range []string{"n0", "n1", "n3"} {
			c.services[name].handleEnvelope(c.services["n2"].env.Self, envelope)
		}
		c.RunFor(2 * time.Second)
	})
}
