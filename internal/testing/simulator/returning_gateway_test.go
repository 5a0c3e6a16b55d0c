package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
)

func TestReturningGatewayDoesNotStopARecoveredTask(t *testing.T) {
	const spoolProducer = ident.SpoolProducerPrefix + "vehicle"
	c := startCountingChain(t, 1)
	var returning *gateway.Gateway
	publish := func(producer string, sequence uint64) error {
		return c.Await(func(done func(error)) {
			returning.Publish(c.source, producer, sequence, nil, []gateway.Message{{}}, func(_ gateway.ProducerPosition, err error) { done(err) })
		})
	}
	_, reconnect := c.recoverOnMinority(false, func() {
		returning = c.DrawActiveNode().Gateway
		c.World.After(55*time.Second, func() {
			for _, producer := range []string{"camera", spoolProducer} {
				returning.Publish(c.source, producer, 1, nil, []gateway.Message{{}, {}}, func(gateway.ProducerPosition, error) {})
			}
		})
	})
	reconnect()
	require.NoError(t, publish("camera", 1))
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(publish(spoolProducer, 3)))
	require.NoError(t, publish("camera", 2))
}
