package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func TestSlowSourceDoesNotBlockLargePublishesOfAnotherPipeline(t *testing.T) {
	t.Parallel()
	const script = "import furrow, time; furrow.stateless(lambda *_: time.sleep(600)).run()"
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf("{name: slow, stages: [{name: only, timeout: 10m, command: [python3, -c, %q]}]}", script), "pipeline", "submit", "-")
	c.runCommand("{name: idle, stages: [{name: only, handler: identity}]}", "pipeline", "submit", "-")
	c.waitUntilHealthy("slow")
	api, token := furrowv1connect.NewFurrowServiceClient(c.newHTTPClient(), "https://"+c.nodes[0].APIAddress), c.createToken("publish")
	publish := func(ctx context.Context, pipeline string) error {
		request := connect.NewRequest(&furrowv1.PublishRequest{Pipeline: pipeline, Messages: []*furrowv1.Message{{Payload: make([]byte, 13<<20)}}})
		request.Header().Set("Authorization", "Bearer "+token)
		_, err := api.Publish(ctx, request)
		return err
	}
	slowOutcomes := make(chan error, 3)
	for range cap(slowOutcomes) {
		go func() { slowOutcomes <- publish(t.Context(), "slow") }()
	}
	time.Sleep(2 * time.Second) // The node reads the three requests.
	c.waitUntil("the other pipeline accepts a message", func() bool { return publish(c.newBoundedContext(), "idle") == nil })
	require.Empty(t, slowOutcomes, "the slow requests must still be pending")
}
