package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestAPI(t *testing.T) {
	t.Parallel()
	startCluster(t, 4).runSubtests(map[string]func(*testing.T, *cluster){
		"JSON":                testJSONRequests,
		"retry without hash":  testPublishWithoutPreviousHash,
		"deleted pipeline":    testRequestsOfDeletedPipeline,
		"reused request id":   testReusedRequestID,
		"Python enqueue":      testPythonEnqueue,
		"gRPC and health":     testReflectionAndHealth,
		"tokens and roles":    testTokensAndRoles,
		"other cluster":       testOtherCluster,
		"unusable parameters": testInvalidRequests,
	})
}

func (c *cluster) createToken(role string, flags ...string) string {
	return strings.TrimSpace(c.runCommand("", append([]string{"token", "create", "--role", role}, flags...)...))
}

// writeConfig returns the path of a copy of client.yaml with another token.
func (c *cluster) writeConfig(token string) string {
	return c.writeFile("other.yaml", regexp.MustCompile(`token: .*`).ReplaceAllString(c.readFile("client.yaml"), "token: '"+token+"'"))
}

// newHTTPClient verifies nodes as `curl --cacert ca.pem` does.
func (c *cluster) newHTTPClient() *http.Client {
	roots := x509.NewCertPool()
	require.True(c.t, roots.AppendCertsFromPEM([]byte(c.readFile("ca.pem"))))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: waitTimeout}
}

func (c *cluster) postJSON(token, procedure, body string, expectedStatus int) string {
	c.t.Helper()
	if !strings.Contains(procedure, "/") {
		procedure = "FurrowService/" + procedure
	}
	url := "https://" + c.nodes[0].APIAddress + "/furrow.v1." + procedure
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.newHTTPClient().Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s", content)
	return string(content)
}

func testJSONRequests(t *testing.T, c *cluster) {
	token := c.createToken("admin")
	c.postJSON(token, "SubmitPipeline", fmt.Sprintf(`{"yaml": %q}`, fmt.Sprintf(countingPipeline, "json")), http.StatusOK)
	for range 2 {
		c.postJSON(token, "Publish", `{"pipeline": "json", "producer": "p", "first_sequence": 1, "messages": [{"payload": "YQ=="}]}`, http.StatusOK)
	}
	c.postJSON(token, "Publish", `{"pipeline": "json", "messages": [{"payload": "Yg=="}]}`, http.StatusOK)

	for _, expected := range []string{"1 a", "2 b"} {
		var fetched struct {
			Results []struct{ Payload []byte }
			Cursors json.RawMessage
		}
		body := c.postJSON(token, "Fetch", `{"pipeline": "json", "consumer": "c", "max_count": 1, "wait_ms": 60000}`, http.StatusOK)
		require.NoError(t, json.Unmarshal([]byte(body), &fetched))
		require.Len(t, fetched.Results, 1)
		require.Equal(t, expected, string(fetched.Results[0].Payload))
		c.postJSON(token, "Acknowledge", fmt.Sprintf(`{"pipeline": "json", "consumer": "c", "cursors": %s}`, fetched.Cursors), http.StatusOK)
	}
	requireEmptyFetch(t, c.postJSON(token, "Fetch", `{"pipeline": "json", "consumer": "c"}`, http.StatusOK))
}

// requireEmptyFetch requires the JSON response of Fetch to have no field but the identity of the consumer's cursors.
func requireEmptyFetch(t *testing.T, response string) {
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(response), &fields))
	require.Len(t, fields, 1)
	require.Contains(t, fields, "cursorIndexes")
}

func testInvalidRequests(t *testing.T, c *cluster) {
	c.submitCountingPipeline("invalid")
	token := c.createToken("admin")
	c.postJSON(token, "Fetch", `{"pipeline": "invalid", "consumer": "c"}`, http.StatusOK)
	oversized := base64.StdEncoding.EncodeToString(make([]byte, 16<<20+1))
	for _, test := range []struct{ procedure, body, expected string }{
		{"SubmitPipeline", `{}`, "INVALID_ARGUMENT"},
		{"SubmitPipeline", `{"spec": {"name": "cycle", "stages": [{"name": "a", "handler": "count", "inputs": ["a"]}]}}`, "INVALID_SPEC"},
		{"Publish", `{"pipeline": "invalid", "producer": "p", "messages": [{}]}`, "first_sequence 0"},
		{"Publish", `{"pipeline": "invalid", "messages": [{"payload": "` + oversized + `"}]}`, "TOO_LARGE"},
		{"Fetch", `{"pipeline": "invalid"}`, "INVALID_ARGUMENT: consumer"},
		{"Acknowledge", `{"pipeline": "invalid", "consumer": "c", "cursors": [{"stage": "output", "sequence": 99}]}`, "INVALID_ARGUMENT"},
	} {
		require.Contains(t, c.postJSON(token, test.procedure, test.body, http.StatusBadRequest), test.expected)
	}
}

func testReflectionAndHealth(t *testing.T, c *cluster) {
	url := "https://" + c.nodes[0].APIAddress
	response, err := c.newHTTPClient().Get(url + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	header := http.Header{"Authorization": {"Bearer " + c.createToken("read")}}
	stream := grpcreflect.NewClient(c.newHTTPClient(), url, connect.WithGRPC()).NewStream(t.Context(), grpcreflect.WithRequestHeaders(header))
	defer stream.Close()
	services, err := stream.ListServices()
	require.NoError(t, err)
	require.Contains(t, services, protoreflect.FullName("furrow.v1.FurrowService"))
}

func testTokensAndRoles(t *testing.T, c *cluster) {
	c.submitCountingPipeline("roles")
	definition := fmt.Sprintf(countingPipeline, "forbidden")
	require.Contains(t, c.postJSON("", "ListPipelines", `{}`, http.StatusUnauthorized), "UNAUTHENTICATED")
	c.requireFailure("UNAUTHENTICATED", "", "pipeline", "list", "--config", c.writeConfig(""))
	c.requireFailure("UNAUTHENTICATED", "", "pipeline", "list", "--config", c.writeConfig("mistyped"))

	config := c.writeConfig(c.createToken("publish"))
	c.runCommand("line\n", "publish", "roles", "--config", config)
	c.requireFailure("PERMISSION_DENIED", "", "consume", "roles", "--consumer", "test", "--config", config)
	c.requireFailure("PERMISSION_DENIED", definition, "pipeline", "submit", "-", "--config", config)
	require.NotContains(t, c.postJSON(c.createToken("publish"), "GetPipeline", `{"name": "roles"}`, http.StatusOK), "handler")

	config = c.writeConfig(c.createToken("read", "--consumer", "test"))
	require.Equal(t, "1 line\n", c.runCommand("", "consume", "roles", "--consumer", "test", "--count", "1", "--config", config))
	c.requireFailure("PERMISSION_DENIED", "line\n", "publish", "roles", "--config", config)
	c.requireFailure("PERMISSION_DENIED", definition, "pipeline", "submit", "-", "--config", config)
	c.requireFailure("PERMISSION_DENIED", "", "pipeline", "delete", "roles", "--config", config)
	c.requireFailure("PERMISSION_DENIED", "", "node", "revoke", c.nodes[1].Name, "--config", config)
}

func testOtherCluster(t *testing.T, c *cluster) {
	other := newCluster(t)
	other.runCommand("", "init", "--address", c.nodes[0].APIAddress)
	other.requireFailure("UNAUTHENTICATED.*another cluster", "", "pipeline", "list")
	c.requireFailure("UNAUTHENTICATED", "", "pipeline", "list", "--config", c.writeConfig(other.createToken("admin")))

	// Bootstrap waits for an answer from each join address, so its failure shows that the handshake is refused.
	other.startAgent("foreign", "--join", c.listMembers()[0].Address)
	_, apiAddress := other.waitForAddresses("foreign")
	other.requireFailure("did not answer", "", "cluster", "bootstrap", "--address", apiAddress)
	require.Len(t, c.listMembers(), len(c.nodes))
}

func TestRevokedNodeLosesItsTasks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 10)
	// The first node is also the one that clients try first.
	revoked := c.nodes[0].Name
	c.runCommand("", "task", "move", "survey", "count", "--to", revoked)
	c.runCommand("", "node", "revoke", revoked)
	c.waitForMembers(4)
	c.waitUntilHealthy("survey", revoked)
	c.requireDelivery("survey", 11, 20)
}
