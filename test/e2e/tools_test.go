package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), findProgram(t, name), arguments...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s: %s%s", name, output, &errorOutput)
	return string(output)
}

func testCurl(t *testing.T, c *cluster) {
	header := "Authorization: Bearer " + c.createToken("admin")
	requireRoundTrip(t, "curl", func(procedure, body string) string {
		return runProgram(t, c.directory, "curl", "-sS", "--fail-with-body", "--noproxy", "*", "--cacert", "ca.pem", "-H", header,
			"--json", body, "https://"+c.nodes[1].APIAddress+"/furrow.v1.FurrowService/"+procedure)
	})
}

func testGRPCurl(t *testing.T, c *cluster) {
	header := "Authorization: Bearer " + c.createToken("admin")
	requireRoundTrip(t, "grpcurl", func(procedure, body string) string {
		return runProgram(t, c.directory, "grpcurl", "-cacert", "ca.pem", "-H", header,
			"-d", body, c.nodes[1].APIAddress, "furrow.v1.FurrowService/"+procedure)
	})
}

// requireRoundTrip makes the calls of docs/api.md.
func requireRoundTrip(t *testing.T, pipeline string, call func(procedure, body string) string) {
	call("SubmitPipeline", fmt.Sprintf(`{"yaml": "{name: %s, stages: [{name: count, handler: count}]}"}`, pipeline))
	var producer struct{ Runs []struct{ ID string } }
	require.NoError(t, json.Unmarshal([]byte(call("GetProducer", fmt.Sprintf(`{"pipeline": %q, "producer": "p"}`, pipeline))), &producer))
	call("Publish", fmt.Sprintf(`{"pipeline": %q, "producer": "p", "runId": %q, "firstSequence": 1, "messages": [{"key": "k", "payload": "aGk="}]}`,
		pipeline, producer.Runs[0].ID))
	var fetched struct {
		Results []struct{ Payload []byte }
		Cursors json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(call("Fetch", fmt.Sprintf(`{"pipeline": %q, "consumer": "c", "waitMs": 60000}`, pipeline))), &fetched))
	require.Len(t, fetched.Results, 1)
	require.Equal(t, "1 hi", string(fetched.Results[0].Payload))
	call("Acknowledge", fmt.Sprintf(`{"pipeline": %q, "consumer": "c", "cursors": %s}`, pipeline, fetched.Cursors))
	requireEmptyFetch(t, call("Fetch", fmt.Sprintf(`{"pipeline": %q, "consumer": "c"}`, pipeline)))
}
