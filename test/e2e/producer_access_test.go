package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func TestPublishTokenUsesOnlyItsOwnProducers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.runCommand("line-1\n", "publish", "survey", "--producer", "drone1-camera")

	token := c.createToken("publish", "--producer", "drone2-")
	arguments := []string{"publish", "survey", "--config", c.writeConfig(token), "--address", c.nodes[0].APIAddress}
	c.requireFailure("PERMISSION_DENIED.*--producer", "other\n", append(arguments, "--producer", "drone1-camera", "--append")...)
	c.requireFailure("PERMISSION_DENIED.*--producer", "other\n", append(arguments, "--producer", "drone1-camera", "--spool")...)
	for procedure, fields := range map[string]string{"Publish": `, "firstSequence": 2, "messages": [{}]`, "GetProducer": "", "ForgetProducer": ""} {
		c.postJSON(token, procedure, `{"pipeline": "survey", "producer": "drone1-camera"`+fields+"}", http.StatusForbidden)
	}
	c.postJSON(c.createToken("publish"), "GetProducer", `{"pipeline": "survey", "producer": "spool:node1"}`, http.StatusForbidden)

	c.runCommand("line-2\n", append(arguments, "--producer", "drone2-camera")...)
	c.runCommand("line-3\n", arguments...)
	c.runCommand("line-4\n", append(arguments, "--spool")...)
	c.requireResults("survey", 1, 4)
}

func TestDefaultPublishTokenCannotUseTheProducerOfAnotherToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	owner, other, lineCount := c.createToken("publish"), c.createToken("publish"), 0
	tryPublish := func(token, producer string, flags ...string) error {
		arguments := []string{"publish", "survey", "--producer", producer, "--append", "--config", c.writeConfig(token), "--address", c.nodes[0].APIAddress}
		_, err := c.tryCommand(fmt.Sprintf("line-%d\n", lineCount+1), append(arguments, flags...)...)
		if err == nil {
			lineCount++
			c.requireResults("survey", lineCount, lineCount)
		}
		return err
	}
	admin := c.createToken("admin")
	for _, flags := range [][]string{nil, {"--spool"}} {
		require.NoError(t, tryPublish(admin, "laptop", flags...))
		require.NoError(t, tryPublish(owner, "camera", flags...))
		require.NoError(t, tryPublish(admin, "camera", flags...))
		require.NoError(t, tryPublish(c.createToken("publish", "--producer", "cam"), "camera", flags...))
		require.NoError(t, tryPublish(owner, "camera", flags...))
	}
	for _, node := range c.nodes {
		c.signalNodes(syscall.SIGKILL, node.Name)
		c.restartNode(node.Name)
	}
	c.waitUntilHealthy("survey")
	for _, producer := range []string{"laptop", "camera"} {
		require.ErrorContains(t, tryPublish(other, producer), "PERMISSION_DENIED")
		require.ErrorContains(t, tryPublish(other, producer, "--spool"), "PERMISSION_DENIED")
	}
	for procedure, fields := range map[string]string{
		"Publish": `, "firstSequence": 5, "runId": 1000, "messages": [{}]`, "GetProducer": `, "minRunIds": [1000]`, "ForgetProducer": `, "partitions": [0]`,
		"StagePayload": "", "SpoolService/StageSpoolPayload": "",
	} {
		require.Contains(t, c.postJSON(other, procedure, `{"pipeline": "survey", "producer": "camera"`+fields+"}", http.StatusForbidden), "used it first")
	}
	stream := furrowv1connect.NewFurrowServiceClient(c.newHTTPClient(), "https://"+c.nodes[0].APIAddress).PublishStream(t.Context())
	stream.RequestHeader().Set("Authorization", "Bearer "+other)
	task := &furrowv1.TaskReference{PipelineId: c.getPipelineID("survey"), Stage: "ingest"}
	err := stream.Send(&furrowv1.PublishStreamRequest{Task: task, Producer: "camera", RunId: 1000})
	for err == nil {
		_, err = stream.Receive()
	}
	require.ErrorContains(t, err, "used it first")

	c.runCommand("", "producer", "delete", "survey", "laptop")
	require.NoError(t, tryPublish(other, "laptop"))
	c.runCommand("", "token", "revoke", owner)
	c.waitUntil("the owner of the task has the revocation", func() bool { return tryPublish(other, "camera") == nil })
	require.NoError(t, tryPublish(other, "camera", "--spool"))
}

func (c *cluster) getPipelineID(name string) uint64 {
	var pipeline furrowv1.Pipeline
	response := c.postJSON(c.createToken("admin"), "GetPipeline", `{"name": "`+name+`", "confirm": true}`, http.StatusOK)
	require.NoError(c.t, protojson.Unmarshal([]byte(response), &pipeline))
	return pipeline.GetId()
}
