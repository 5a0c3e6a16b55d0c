package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const identityPipeline = "{name: %s, stages: [{name: stage, handler: identity}]}"

func testPublishWithoutPreviousHash(t *testing.T, c *cluster) {
	c.runCommand(fmt.Sprintf(identityPipeline, "unhashed"), "pipeline", "submit", "-")
	token := c.createToken("admin")
	publish := func(firstSequence, expectedStatus int, payloads ...string) {
		t.Helper()
		var messages []jsonObject
		for _, payload := range payloads {
			messages = append(messages, jsonObject{"payload": []byte(payload)})
		}
		body, err := json.Marshal(jsonObject{"pipeline": "unhashed", "producer": "p", "firstSequence": firstSequence, "messages": messages})
		require.NoError(t, err)
		if response := c.postJSON(token, "Publish", string(body), expectedStatus); expectedStatus != http.StatusOK {
			require.Contains(t, response, "PRODUCER_MISMATCH")
		}
	}
	const refused = http.StatusBadRequest
	large := strings.Repeat("b", 300_000) // The gateway splits the request after it.
	publish(1, http.StatusOK, "a")
	publish(2, http.StatusOK, large, "c")
	for range 2 {
		publish(2, http.StatusOK, large, "c")
		publish(2, refused, large, "other")
		publish(2, refused, "other", "c")
		publish(2, refused, "other", "c", "d")
		publish(3, refused, "other", "d")
		publish(5, refused, "gap")
		c.runCommand("", "task", "move", "unhashed", "stage")
	}
	publish(2, http.StatusOK, large, "c", "d")
	require.Equal(t, "a\nb\nc\nd\n", strings.Replace(c.runCommand("", "consume", "unhashed", "--consumer", "reader"), large, "b", 1))
}

func testRequestsOfDeletedPipeline(t *testing.T, c *cluster) {
	token := c.createToken("admin")
	submit := func() (pipeline struct{ ID string }) {
		body := c.postJSON(token, "SubmitPipeline", fmt.Sprintf(`{"yaml": %q}`, fmt.Sprintf(identityPipeline, "bound")), http.StatusOK)
		require.NoError(t, json.Unmarshal([]byte(body), &pipeline))
		return pipeline
	}
	deleted := submit()
	c.postJSON(token, "DeletePipeline", `{"name": "bound"}`, http.StatusOK)
	current := submit()
	target := c.waitUntilHealthy("bound")[0].Replicas[1]
	var prepared struct{ Scope json.RawMessage }
	body := c.postJSON(token, "DeleteConsumer", `{"pipeline": "bound", "consumer": "reader", "isPreparation": true}`, http.StatusOK)
	require.NoError(t, json.Unmarshal([]byte(body), &prepared))
	for _, test := range []struct{ procedure, format string }{
		{"GetTaskLogs", `{"pipeline": "bound", "pipelineId": %q, "stage": "stage"}`},
		{"DeleteConsumer", `{"pipeline": "bound", "pipelineId": %q, "consumer": "reader", "isPreparation": true}`},
		{"DeleteConsumer", `{"pipeline": "bound", "pipelineId": %q, "consumer": "reader", "scope": ` + string(prepared.Scope) + `}`},
		{"MoveTask", `{"pipeline": "bound", "pipelineId": %q, "stage": "stage", "node": "` + target + `"}`},
		{"SetPipelinePaused", `{"name": "bound", "id": %q, "isPaused": true}`},
	} {
		require.Contains(t, c.postJSON(token, test.procedure, fmt.Sprintf(test.format, deleted.ID), http.StatusNotFound), "was deleted")
		c.postJSON(token, test.procedure, fmt.Sprintf(test.format, current.ID), http.StatusOK)
	}
}

func testReusedRequestID(t *testing.T, c *cluster) {
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	connection, err := client.New(config)
	require.NoError(t, err)
	defer connection.Close()
	ctx := c.newBoundedContext()
	submit := func(name, requestID string) (*furrowv1.Pipeline, error) {
		return connection.SubmitPipeline(ctx, &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{{Name: "stage", Handler: "identity"}}}, requestID)
	}
	token := c.createToken("admin")
	var discovered struct{ RequestEpoch string }
	require.NoError(t, json.Unmarshal([]byte(c.postJSON(token, "Discover", "{}", http.StatusOK)), &discovered))
	postAtEpoch := func(procedure, fields string, expectedStatus int) string {
		return c.postJSON(token, procedure, fmt.Sprintf(`{%s, "requestId": "late", "requestEpoch": %q}`, fields, discovered.RequestEpoch), expectedStatus)
	}
	kept, err := submit("kept", "kept")
	require.NoError(t, err)
	const pauseFields = `"name": "kept", "isPaused": true`
	postAtEpoch("SetPipelinePaused", pauseFields, http.StatusOK)
	require.NoError(t, connection.ResumePipeline(ctx, "kept"))
	unchanged, err := submit("unchanged", "unchanged")
	require.NoError(t, err)
	_, err = submit("removed", "removed")
	require.NoError(t, err)
	require.NoError(t, connection.DeletePipeline(ctx, "removed"))
	deleted, err := submit("reused", "reused")
	require.NoError(t, err)
	require.NoError(t, connection.DeletePipeline(ctx, "reused"))

	// The control state forgets both request ids after enough refused submissions.
	var recreated *furrowv1.Pipeline
	for recreated, err = submit("reused", "reused"); errcode.Of(err) == errcode.Conflict; recreated, err = submit("reused", "reused") {
		var group errgroup.Group
		group.SetLimit(64)
		for range controlstate.RetainedRequestCount / 4 {
			group.Go(func() error { _, _ = submit("kept", ""); return ctx.Err() })
		}
		require.NoError(t, group.Wait())
	}
	require.NoError(t, err)
	require.NotEqual(t, deleted.GetId(), recreated.GetId())
	repeated, err := submit("kept", "kept")
	require.NoError(t, err)
	require.Equal(t, kept.GetId(), repeated.GetId())

	// A request_epoch from before the eviction keeps each retry from executing.
	require.Contains(t, postAtEpoch("SetPipelinePaused", pauseFields, http.StatusConflict), "too old")
	for _, procedure := range []string{"DrainNode", "CancelDrain"} {
		require.Contains(t, postAtEpoch(procedure, fmt.Sprintf(`"name": %q`, c.nodes[0].Name), http.StatusConflict), "too old")
	}
	epochSuffix := "@request-epoch-" + discovered.RequestEpoch
	c.requireFailure("too old", fmt.Sprintf(identityPipeline, "removed"), "pipeline", "submit", "-", "--request-id", "removed"+epochSuffix)
	repeated, err = submit("unchanged", "unchanged"+epochSuffix)
	require.NoError(t, err)
	require.Equal(t, unchanged.GetId(), repeated.GetId())
	kept, err = connection.GetPipeline(ctx, "kept")
	require.NoError(t, err)
	require.False(t, kept.GetIsPaused())
}

func testPythonEnqueue(t *testing.T, c *cluster) {
	c.runCommand(fmt.Sprintf(identityPipeline, "enqueued"), "pipeline", "submit", "-")
	command := exec.CommandContext(c.newBoundedContext(), "python3", "testdata/enqueue_messages.py", c.getPath("client.yaml"))
	command.Env = append(os.Environ(), "PYTHONPATH=../../sdk/python")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "a\nb\nc\nd\ne\n", c.runCommand("", "consume", "enqueued", "--consumer", "reader"))
}
