package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// jsonBatchCount is the number of messages in a request, and the limit of a response, of the JSON client.
const jsonBatchCount = 2000

// BenchmarkSmallMessages measures a whole run of each client with messages of 100 bytes, on three nodes. Use -benchtime 1x.
func BenchmarkSmallMessages(b *testing.B) {
	for _, count := range []int{1, 200_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			c := startBenchmarkCluster(b, 3)
			m, address := messageBatch{c, "readings", []byte(strings.Repeat("0123456789", 10)), count}, c.ClientConfig().Addresses[0]
			c.startIdentityPipeline(b, m.pipeline, 1)
			lines := bytes.Repeat(append(bytes.Clone(m.payload), '\n'), count)
			runCLI := func(input []byte, arguments ...string) func(*testing.B) {
				return func(b *testing.B) { c.runCommand(b, input, io.Discard, arguments...) }
			}
			runPython := func(operation string) func(*testing.B) {
				return func(b *testing.B) {
					c.runPython(b, "testdata/small_client.py", operation, m.pipeline, string(m.payload), fmt.Sprint(count), address)
				}
			}
			c.runMeasured(b, "go_publish", m.publishMessages)
			c.runMeasured(b, "go_consume", m.consumeResults)
			c.runMeasured(b, "cli_publish", runCLI(lines, "publish", m.pipeline))
			c.runMeasured(b, "cli_consume", runCLI(nil, "consume", m.pipeline, "--consumer", "reader", "--count", fmt.Sprint(count)))
			c.runMeasured(b, "python_publish", runPython("publish"))
			c.runMeasured(b, "python_consume", runPython("consume"))
			c.runMeasured(b, "json_publish", func(b *testing.B) { m.sendInJSON(b, address, "FurrowService/Publish", jsonBatchCount) })
			c.runMeasured(b, "json_consume", func(b *testing.B) { m.consumeInJSON(b, address) })

			measureSpool := func(name string, spoolMessages func(*testing.B)) { // The pause delays the upload.
				c.runCommand(b, nil, io.Discard, "pipeline", "pause", m.pipeline)
				c.runMeasured(b, name, spoolMessages)
				c.runCommand(b, nil, io.Discard, "pipeline", "resume", m.pipeline)
				m.consumeResults(b)
			}
			measureSpool("go_spool", func(b *testing.B) {
				producer, err := c.client.NewSpoolProducer(b.Context(), client.SpoolConfig{Address: address, Pipeline: m.pipeline})
				require.NoError(b, err)
				require.NoError(b, producer.Spool(b.Context(), slices.Repeat([]client.Message{{Payload: m.payload}}, count)...))
				require.NoError(b, producer.Close(b.Context()))
			})
			measureSpool("cli_spool", runCLI(lines, "publish", m.pipeline, "--spool", "--address", address))
			measureSpool("python_spool", runPython("spool"))
			measureSpool("json_spool", func(b *testing.B) { m.sendInJSON(b, address, "SpoolService/Spool", jsonBatchCount) })
		})
	}
}

// runPython runs a script that uses the Python client, and reports its CPU time.
func (c benchmarkCluster) runPython(b *testing.B, arguments ...string) {
	command := exec.CommandContext(b.Context(), "python3", arguments...)
	command.Env = append(os.Environ(), "FURROW_CONFIG="+c.ClientConfigPath(), "PYTHONPATH=../../sdk/python")
	output, err := command.CombinedOutput()
	require.NoError(b, err, "%s", output)
	b.ReportMetric(1000*(command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Seconds(), "client-cpu-ms/op")
}

// connectInJSON returns a function that calls a procedure of the node at address, and decodes its response.
func (c benchmarkCluster) connectInJSON(b *testing.B, address string) func(procedure string, request jsonObject, response any) {
	transport := c.newTransport(b)
	b.Cleanup(transport.CloseIdleConnections)
	return func(procedure string, fields jsonObject, decoded any) {
		body, err := json.Marshal(fields)
		require.NoError(b, err)
		request, err := http.NewRequestWithContext(b.Context(), http.MethodPost, "https://"+address+"/furrow.v1."+procedure, bytes.NewReader(body))
		require.NoError(b, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + c.ClientConfig().Token}}
		response, err := transport.RoundTrip(request)
		require.NoError(b, err)
		body, err = io.ReadAll(response.Body)
		require.NoError(b, errors.Join(err, response.Body.Close()))
		require.Equal(b, http.StatusOK, response.StatusCode, "%s", body)
		require.NoError(b, json.Unmarshal(body, decoded))
	}
}

type jsonPayload struct {
	Payload []byte `json:"payload"`
}

// sendInJSON publishes or spools the messages without a producer name, in requests of batchCount.
func (m messageBatch) sendInJSON(b *testing.B, address, procedure string, batchCount int) {
	callProcedure := m.cluster.connectInJSON(b, address)
	for remainingCount := m.count; remainingCount > 0; remainingCount -= batchCount {
		messages := slices.Repeat([]jsonPayload{{m.payload}}, min(batchCount, remainingCount))
		callProcedure(procedure, jsonObject{"pipeline": m.pipeline, "messages": messages}, &struct{}{})
	}
}

func (m messageBatch) consumeInJSON(b *testing.B, address string) {
	callProcedure := m.cluster.connectInJSON(b, address)
	for remainingCount := m.count; remainingCount > 0; {
		var response struct {
			Results []jsonPayload
			Cursors json.RawMessage
		}
		callProcedure("FurrowService/Fetch", jsonObject{"pipeline": m.pipeline, "consumer": "reader", "maxCount": jsonBatchCount, "waitMs": 10_000}, &response)
		require.NotEmpty(b, response.Results)
		require.False(b, slices.ContainsFunc(response.Results, func(result jsonPayload) bool { return !bytes.Equal(result.Payload, m.payload) }))
		callProcedure("FurrowService/Acknowledge", jsonObject{"pipeline": m.pipeline, "consumer": "reader", "cursors": response.Cursors}, &struct{}{})
		remainingCount -= len(response.Results)
	}
}
