package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/servers"
)

const bridgePipeline = `name: bridge
stages:
  - name: positions
    source: {mqtt: {url: %q, topics: [fleet/+/position]}}
    secrets: {MQTT_PASSWORD: password}
    standby: true
  - name: database
    inputs: [positions]
    sink: {postgres: {url: %q, table: positions, key_column: topic}}
    secrets: {PGPASSWORD: password}
    standby: true
    %s
`

// bridgeFixture copies numbered messages from mosquitto to PostgreSQL.
type bridgeFixture struct {
	*cluster
	broker    *servers.Mosquitto
	database  *servers.Postgres
	publisher *servers.Client
	// lastNumber is that of the last published message.
	lastNumber int
}

func startBridge(t *testing.T, nodeCount int) *bridgeFixture {
	b := &bridgeFixture{cluster: startCluster(t, nodeCount), broker: servers.StartMosquitto(t), database: servers.StartPostgres(t)}
	b.publisher = b.broker.Connect()
	b.database.Execute("CREATE TABLE positions (message_id text PRIMARY KEY, topic text, number int CHECK (number > 0))")
	b.runCommand(servers.Password, "secret", "set", "password")
	return b
}

func (b *bridgeFixture) applyPipeline(command, sinkKeys string) {
	b.runCommand(fmt.Sprintf(bridgePipeline, b.broker.URL, b.database.URL, sinkKeys), "pipeline", command, "-")
}

func (b *bridgeFixture) publishNumbers(count int) (hasSubscriber bool) {
	var payloads []string
	for range count {
		b.lastNumber++
		payloads = append(payloads, fmt.Sprintf(`{"number": %d}`, b.lastNumber))
	}
	return b.publisher.Publish(fmt.Sprintf("fleet/drone%d/position", b.lastNumber%7), payloads...)
}

// submitBridge returns when the source has subscribed, and has had the time to learn how the broker numbers its packets.
func (b *bridgeFixture) submitBridge(sinkKeys string) {
	b.applyPipeline("submit", sinkKeys)
	b.waitUntilHealthy("bridge")
	b.waitUntil("the source has subscribed", func() bool {
		b.lastNumber = 0
		return b.publishNumbers(1)
	})
	b.publishNumbers(5000)
	b.requireRows()
}

// requireRows expects each published number once.
func (b *bridgeFixture) requireRows() {
	b.t.Helper()
	expected := fmt.Sprint(b.lastNumber)
	b.waitUntil("the table has all "+expected+" numbers", func() bool {
		b.lastOutput = b.database.Execute("SELECT count(DISTINCT number) FROM positions")[0]
		return b.lastOutput == expected
	})
	require.Empty(b.t, b.database.Execute("SELECT number, array_agg(message_id) FROM positions GROUP BY number HAVING count(*) > 1 LIMIT 5"))
}

// startLoad publishes about 2,000 messages a second, until the returned function is called.
func (b *bridgeFixture) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var publishing sync.WaitGroup
	publishing.Go(func() {
		for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
			b.publishNumbers(10)
		}
	})
	stop = func() {
		cancel()
		publishing.Wait()
	}
	b.t.Cleanup(stop)
	return stop
}

func findTask(tasks []taskStatus, stage string) taskStatus {
	if index := slices.IndexFunc(tasks, func(task taskStatus) bool { return task.Stage == stage }); index >= 0 {
		return tasks[index]
	}
	return taskStatus{}
}

func TestConnectorsCopyEachMessageOnceUnderFaults(t *testing.T) {
	t.Parallel()
	b := startBridge(t, 6)
	for _, node := range b.nodes {
		b.restartVehicle(node.Name, vehicleConfig{})
		b.waitForMembers(6)
	}
	b.submitBridge("")
	stopLoad := b.startLoad()
	for _, stage := range []string{"positions", "database"} {
		owner := findTask(b.waitUntilHealthy("bridge"), stage).Node
		b.signalNodes(syscall.SIGSTOP, owner)
		b.waitUntilHealthy("bridge", owner)
		b.signalNodes(syscall.SIGCONT, owner)
		b.waitForMembers(6)

		owner = findTask(b.waitUntilHealthy("bridge"), stage).Node
		b.signalNodes(syscall.SIGKILL, owner)
		b.waitUntilHealthy("bridge", owner)
		b.restartVehicle(owner, vehicleConfig{})
		b.waitForMembers(6)

		owner = findTask(b.waitUntilHealthy("bridge"), stage).Node // It still reaches the broker and the database.
		b.signalNodes(leaveRangeSignal, owner)
		b.waitUntilHealthy("bridge", owner)
		b.signalNodes(returnSignal, owner)
		b.waitForMembers(6)
	}
	for _, sinkKeys := range []string{"parallelism: 3", "parallelism: 3\n    timeout: 20s", "parallelism: 2"} {
		b.waitUntil("no old task remains", func() bool {
			return !slices.ContainsFunc(b.waitUntilHealthy("bridge"), func(task taskStatus) bool { return strings.Contains(task.Stage, "@") })
		})
		b.applyPipeline("update", sinkKeys)
	}
	stopLoad()
	b.requireRows()

	// The new pipeline numbers its messages from 1 again, and none may be taken for a row of the old one.
	b.runCommand("", "pipeline", "delete", "bridge")
	b.applyPipeline("submit", "")
	b.waitUntil("the new pipeline writes", func() bool {
		b.publisher.Publish("fleet/new/position", `{"number": 1}`)
		return len(b.database.Execute("SELECT 1 FROM positions WHERE topic = 'fleet/new/position'")) > 0
	})
	require.Equal(t, []string{"2"}, b.database.Execute(`SELECT count(DISTINCT split_part(message_id, '.', 1)) FROM positions`))
}

func TestSinkWaitsOutAnOutageAndDeadLettersARefusedRow(t *testing.T) {
	t.Parallel()
	b := startBridge(t, 3)
	b.submitBridge("max_attempts: 1")
	b.requireFailure("has no source stage", "1\n", "publish", "bridge")
	b.database.Stop()
	b.publishNumbers(10)
	b.publisher.Publish("fleet/bad/position", `{"number": 0}`)
	b.publishNumbers(10)
	b.waitUntil("the status names the outage", func() bool {
		sink := findTask(b.listTasks("bridge"), "database")
		return sink.State == "waiting" && strings.Contains(sink.Reason, "postgres sink") && strings.Contains(sink.Reason, "connection refused")
	})
	b.database.Start()
	b.requireRows()
	require.Equal(t, "{\"number\": 0}\n", b.runCommand("", "consume", "bridge", "--dead-letters", "--consumer", "test", "--count", "1"))
	require.Contains(t, b.runCommand("", "task", "logs", "bridge", "database"), "positions_number_check")

	b.runCommand("wrong", "secret", "set", "password")
	b.waitUntil("the source reports the password", func() bool {
		return strings.Contains(findTask(b.listTasks("bridge"), "positions").Reason, "Not authorized")
	})
	b.publishNumbers(10)
	b.runCommand(servers.Password, "secret", "set", "password")
	b.requireRows()
	b.waitUntilHealthy("bridge")
}

func TestRemovedSinkThatWaitsIsCorrectedByAddingItAgain(t *testing.T) {
	t.Parallel()
	c, payloads := startCluster(t, 3), make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if payload, _ := io.ReadAll(request.Body); request.URL.Path == "/current" {
			payloads <- string(payload)
		} else {
			writer.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	const stages, sink = "{name: export, stages: [{name: ingest, handler: identity}%s]}", ", {name: web, inputs: [ingest], sink: {http: {url: %q}}}"
	waitForSink := func(name string) {
		c.waitUntil(name+" waits", func() bool { return findTask(c.listTasks("export"), name).State == "waiting" })
	}
	c.runCommand(fmt.Sprintf(stages, fmt.Sprintf(sink, server.URL+"/former")), "pipeline", "submit", "-")
	c.runCommand("backlog\n", "publish", "export")
	waitForSink("web")
	c.runCommand(fmt.Sprintf(stages, ""), "pipeline", "update", "-")
	waitForSink("web@1")
	c.runCommand(fmt.Sprintf(stages, fmt.Sprintf(sink, server.URL+"/current")), "pipeline", "update", "-")
	c.waitUntil("the backlog is written", func() bool { return len(payloads) > 0 })
	require.Equal(t, "backlog", <-payloads)
}

func TestHTTPAndMQTTSinksRepeatAMessageOnlyWithItsID(t *testing.T) {
	t.Parallel()
	const messageCount = 300
	c, broker := startCluster(t, 5), servers.StartMosquitto(t)
	subscriber := broker.Connect("results/#")
	var mutex sync.Mutex
	idsByPayload, requestCount, interrupted := map[string][]string{}, 0, make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		payload, _ := io.ReadAll(request.Body)
		mutex.Lock()
		idsByPayload[string(payload)] = append(idsByPayload[string(payload)], request.Header.Get("Idempotency-Key"))
		requestCount++
		isInterrupted := requestCount == messageCount/2
		if mutex.Unlock(); isInterrupted {
			close(interrupted)
			<-request.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	c.runCommand(servers.Password, "secret", "set", "password")
	c.runCommand(fmt.Sprintf(`{name: export, stages: [{name: ingest, handler: identity}, {name: web, inputs: [ingest], sink: {http: {url: %q}}},
{name: broker, inputs: [ingest], sink: {mqtt: {url: %q, topic: "results/{key}"}}, secrets: {MQTT_PASSWORD: password}}]}`, server.URL, broker.URL), "pipeline", "submit", "-")
	owner := findTask(c.waitUntilHealthy("export"), "web").Node
	input, _ := formatLines(1, messageCount)
	c.runCommand(input, "publish", "export", "--key", "north")
	<-interrupted
	c.signalNodes(syscall.SIGKILL, owner)
	c.waitUntil("both systems have the last message", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		received := subscriber.ListReceived()
		return len(idsByPayload) == messageCount && len(received) > 0 && string(received[len(received)-1].Payload) == "line-"+strconv.Itoa(messageCount)
	})

	mutex.Lock()
	defer mutex.Unlock()
	require.Greater(t, requestCount, messageCount)
	publishedIDs := map[string][]string{}
	for _, message := range subscriber.ListReceived() {
		require.Equal(t, "results/north", message.Topic)
		publishedIDs[string(message.Payload)] = append(publishedIDs[string(message.Payload)], message.Properties.User.Get("furrow-id"))
	}
	for _, received := range []map[string][]string{idsByPayload, publishedIDs} {
		isUsed := map[string]bool{}
		for payload, ids := range received {
			require.Len(t, slices.Compact(ids), 1, payload)
			isUsed[ids[0]] = true
		}
		require.Len(t, isUsed, messageCount)
	}
}

func TestDirectorySourceInTheDataDirectoryIsRefusedWithItsLine(t *testing.T) {
	t.Parallel()
	const file = "name: camera\nstages:\n- name: frames\n  source:\n    directory:\n      path: %q"
	c := startCluster(t, 3)
	dataDirectory := strings.ReplaceAll(c.nodes[0].DataDirectory, c.nodes[0].Name, "{node}")
	refused := fmt.Sprintf(file, dataDirectory+"/incoming")
	c.requireFailure("INVALID_SPEC: line 6: .*data directory", refused, "pipeline", "submit", "-")
	c.runCommand(fmt.Sprintf(file, dataDirectory+"-camera"), "pipeline", "submit", "-")
	c.requireFailure("INVALID_SPEC: line 6: .*data directory", refused, "pipeline", "update", "-")
}
