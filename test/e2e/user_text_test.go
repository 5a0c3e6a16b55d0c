package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUserText(t *testing.T) {
	t.Parallel()
	startCluster(t, 3).runSubtests(map[string]func(*testing.T, *cluster){
		"windows lines":      testWindowsLines,
		"roles":              testTaskErrorsNeedTheReadRole,
		"binary keys":        testBinaryKeys,
		"control characters": testControlCharactersAreEscaped,
	})
}

// submitHandler submits a pipeline whose stage "only" runs the Python statement for each message.
func (c *cluster) submitHandler(pipeline, statement string) {
	path := c.writeFile(pipeline+".py", "import furrow\n@furrow.stateless\ndef handle(context, message):\n    "+statement+"\nhandle.run()\n")
	c.runCommand(fmt.Sprintf("{name: %s, stages: [{name: only, command: [python3, %[1]s.py], artifact: %q, max_attempts: 1}]}", pipeline, path),
		"pipeline", "submit", "-")
}

func consumeJSON[Result any](c *cluster, pipeline, consumer string, count int) (results []Result) {
	c.t.Helper()
	for line := range strings.Lines(c.runCommand("", "consume", pipeline, "--consumer", consumer, "--count", fmt.Sprint(count), "--json")) {
		var result Result
		require.NoError(c.t, json.Unmarshal([]byte(line), &result))
		results = append(results, result)
	}
	return results
}

type keyedResult struct {
	Key       string `json:"key"`
	KeyBase64 []byte `json:"key_base64"`
	Payload   string `json:"payload"`
}

func testWindowsLines(t *testing.T, c *cluster) {
	c.runCommand("{name: windows, stages: [{name: only, handler: identity}]}", "pipeline", "submit", "-")
	c.runCommand("\ufeffnorth,1\r\nnorth,2\r\n", "publish", "windows", "--key-separator", ",")
	require.Equal(t, []keyedResult{{Key: "north", Payload: "1"}, {Key: "north", Payload: "2"}}, consumeJSON[keyedResult](c, "windows", "test", 2))
}

func testBinaryKeys(t *testing.T, c *cluster) {
	c.submitHandler("keys", `context.emit(message.payload.decode("utf-8", "surrogateescape"), "x")`)
	c.runCommand("é\n\xfe\n\xff\n", "publish", "keys")
	expected := []keyedResult{{Key: "é", Payload: "x"}, {KeyBase64: []byte{0xfe}, Payload: "x"}, {KeyBase64: []byte{0xff}, Payload: "x"}}
	require.Equal(t, expected, consumeJSON[keyedResult](c, "keys", "test", 3))
}

// failWithPayload submits a pipeline, and makes it fail with an exception that quotes payload.
// The publisher has payload as its name too. It has the role publish, and its output goes to PIPELINE.log.
func (c *cluster) failWithPayload(pipeline, payload string) {
	c.submitHandler(pipeline, "raise ValueError(message.payload.decode())")
	c.startProcess(pipeline, "publish", pipeline, "--producer", payload, "--file", c.writeFile(pipeline+".txt", payload),
		"--config", c.writeConfig(c.createToken("publish")), "--timeout", waitTimeout.String())
	c.waitUntil("the task has failed", func() bool { return c.listTasks(pipeline)[0].State == "failed" })
}

func testControlCharactersAreEscaped(t *testing.T, c *cluster) {
	const payload = "a\x1b[1mb\u009b0m\ac"
	c.failWithPayload("controls", payload)
	require.Contains(t, c.listTasks("controls")[0].Reason, payload)
	for _, arguments := range []string{"cluster status", "cluster status --json", "pipeline status controls", "task logs controls only"} {
		output := c.runCommand("", strings.Fields(arguments)...)
		require.Contains(t, output, `a\u001b[1mb\u009b0m\u0007c`, arguments)
		require.False(t, strings.ContainsAny(output, "\x1b\u009b\a"), "%s printed %q", arguments, output)
	}

	c.runCommand("{name: piped, stages: [{name: only, handler: identity}]}", "pipeline", "submit", "-")
	c.runCommand(payload+"\n", "publish", "piped")
	require.Equal(t, payload+"\n", c.runCommand("", "consume", "piped", "--consumer", "test", "--count", "1"))
}

func testTaskErrorsNeedTheReadRole(t *testing.T, c *cluster) {
	const secret = "confidential-payload"
	c.failWithPayload("roles", secret)
	for role, isAllowed := range map[string]bool{"admin": true, "read": true, "monitor": false} {
		token := c.createToken(role)
		for procedure, body := range map[string]string{
			"GetClusterStatus": `{}`, "GetPipelineStatus": `{"name": "roles"}`, "GetOverview": `{"pipeline": "roles"}`,
		} {
			var response string
			c.waitUntil(procedure+" reports the failure", func() bool {
				response = c.postJSON(token, procedure, body, http.StatusOK)
				return strings.Contains(response, "failed 1 attempts")
			})
			require.Equal(t, isAllowed, strings.Contains(response, secret), "%s as %s: %s", procedure, role, response)
		}
	}

	c.waitUntil("the publisher is told of the failure", func() bool { return strings.Contains(c.readFile("roles.log"), "failed 1 attempts") })
	require.NotContains(t, c.readFile("roles.log"), secret)
}
