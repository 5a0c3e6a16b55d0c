package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

func TestExpiredRequestIsDefiniteOnlyIfItWasSentOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	epoch := c.services["n3"].state.ConfigEpoch()
	submitAtEpoch := func(requestID uint64) (result error) {
		c.services["n3"].SubmitAtEpoch(requestID, epoch, []controlstate.Operation{newCreation(1)}, 10*time.Second, func(results []error, err error) {
			if result = err; err == nil {
				result = results[0]
			}
		})
		c.RunFor(10 * time.Second)
		return result
	}
	c.requireSuccess(c.submit("n0", 1, newCreation(2)))
	c.setVoters("n1", "n0", "n2")
	var last *outcome
	for index := range uint64(controlstate.RetainedRequestCount) {
		last = c.startSubmit("n0", 10+index, controlstate.ReadPipeline{ID: 2})
	}
	c.requireSuccess(c.waitForOutcome(last))
	c.setVoters("n0", "n1", "n2")
	require.ErrorIs(t, submitAtEpoch(2), controlstate.ErrRequestExpired)

	forwardCount := 0
	c.interceptControl(func(_ sim.Packet, envelope *controlpb.Envelope) bool {
		if envelope.GetForward().GetRequest().GetId() != 3 {
			return true
		}
		forwardCount++
		return forwardCount > 1
	})
	require.Equal(t, errcode.OutcomeUnknown, errcode.Of(submitAtEpoch(3)))
	require.ErrorIs(t, submitAtEpoch(3), controlstate.ErrRequestExpired)
	require.False(t, c.hasPipeline("n0", 1))
}
