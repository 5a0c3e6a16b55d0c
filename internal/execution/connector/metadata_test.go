package connector

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/servers"
	"furrow.example/furrow/task"
)

const noEventTime = "0001-01-01T00:00:00Z"

// newTimedMessages returns a message with metadata, and one without.
func newTimedMessages() []task.Message {
	messages := newMessages("m", "a={}", "b={}")
	messages[0].EventTime, messages[0].Headers = time.Unix(60, -1), map[string]string{"Host": "é & b", "trace": ""}
	return messages
}

func TestMetadataPassesFromAnMQTTSinkToASource(t *testing.T) {
	t.Parallel()
	broker, source, sink := servers.StartMosquitto(t), newFixture(t), newFixture(t)
	source.startMQTTSource(broker.URL, "a, b")
	sink.startBackend(`sink: {mqtt: {url: %q, topic: "{key}"}}, %s`, broker.URL, mqttSecrets)
	sink.requireWrite(append(newTimedMessages(), task.Message{ID: "m2", Key: "a", Headers: map[string]string{"null": "\x00"}}))
	require.Equal(t, []string{"a="}, sink.deadLetters)
	source.requireOutputs("a={}", "b={}")
	require.Equal(t, []string{"1970-01-01T00:00:59.999999999Z map[Host:é & b trace:]", noEventTime + " map[]"}, source.metadata)
}

func TestMQTTSourceReadsTheEventTimeOfAPayload(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	f.startBackend("source: {mqtt: {url: %q, topics: [a], event_time_field: t}}, %s", broker.URL, mqttSecrets)
	f.awaitSubscription()
	publisher := broker.Connect()
	publisher.PublishPacket(&paho.Publish{Topic: "a", QoS: 1, Properties: &paho.PublishProperties{User: []paho.UserProperty{{Key: "a", Value: strings.Repeat("b", 9000)}}}})
	publisher.Publish("a", `{"t": 1.25}`, `{"t": 1e99}`, `{"t": "9999-01-01T00:00:00Z"}`)
	f.requireOutputs(`a={"t": 1.25}`, `a={"t": 1e99}`, `a={"t": "9999-01-01T00:00:00Z"}`)
	require.Equal(t, []string{"1970-01-01T00:00:01.25Z map[]", noEventTime + " map[]", noEventTime + " map[]"}, f.metadata)
	require.Equal(t, []string{"a=furrow.too_large:0"}, f.deadLetters)
}

func TestDirectorySourceTakesTheModificationTime(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	f.writeFiles("x", "a.jpg")
	require.NoError(t, os.Chtimes(filepath.Join(f.camera, "a.jpg"), time.Time{}, time.Unix(7, 0)))
	f.startSource("event_time: modification")
	f.requireOutputs("a.jpg=x")
	require.Equal(t, []string{"1970-01-01T00:00:07Z map[]"}, f.metadata)
}

func TestHTTPSinkSendsMetadata(t *testing.T) {
	t.Parallel()
	requests := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requests <- request.Header.Get("Furrow-Event-Time") + " " + request.Header.Get("Furrow-Headers")
	}))
	defer server.Close()
	f := newFixture(t)
	f.startBackend(`sink: {http: {url: %q}}`, server.URL)
	f.requireWrite(newTimedMessages())
	require.Equal(t, []string{"1970-01-01T00:00:59.999999999Z Host=%C3%A9+%26+b&trace=", " "}, []string{<-requests, <-requests})
}

func testMetadataColumns(t *testing.T, server *servers.Postgres) {
	server.Execute("CREATE TABLE timed (message_id text PRIMARY KEY, time timestamptz, headers jsonb)")
	startPostgresSink(t, server.URL, "timed", "event_time_column: time, headers_column: headers").requireWrite(newTimedMessages())
	require.Equal(t, []string{`59.999999|{"Host": "é & b", "trace": ""}`, "|"}, server.Execute("SELECT extract(epoch FROM time), headers FROM timed ORDER BY message_id"))
}
