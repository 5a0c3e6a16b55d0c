package connector

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/testing/servers"
	"furrow.example/furrow/task"
)

const mqttSecrets = "secrets: {MQTT_PASSWORD: password}"

// startMQTTSource returns when the source has subscribed, and has logged that.
func (f *fixture) startMQTTSource(url, topics string) {
	f.startBackend("source: {mqtt: {url: %q, topics: [%s]}}, %s", url, topics, mqttSecrets)
	f.awaitSubscription()
}

func (f *fixture) awaitSubscription() {
	source := f.backend.(*sourceBackend).source.(*mqttSource)
	_ = f.pollUntil(func(error) bool {
		f.runCallbacks()
		return source.connection != nil && source.subscribed.Err() != nil && fmt.Sprint(source.storedSession) == fmt.Sprint(source.session)
	})
}

// formatSeries returns the payloads first to last, and their outputs on topic.
func formatSeries(topic string, first, last int) (payloads, outputs []string) {
	for number := first; number <= last; number++ {
		payloads, outputs = append(payloads, fmt.Sprint(number)), append(outputs, fmt.Sprint(topic, "=", number))
	}
	return payloads, outputs
}

func TestMQTTSourceAcknowledgesOnlyCommittedMessages(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	publisher := broker.Connect()
	f.startMQTTSource(broker.URL, "fleet/+/position")
	publisher.Publish("fleet/a/position", "1")
	f.requireOutputs("fleet/a/position=1")
	f.runCallbacks()
	publisher.Publish("fleet/b/position", "2")
	f.requireOutputs("fleet/b/position=2")

	f.stopBackend()
	f.entries.ApplyWrites("", executor.EntryWrite{Name: formatHistoryName(1)}) // The last step has not committed.
	publisher.Publish("fleet/a/position", "3")
	f.startBackend("")
	f.requireOutputs("fleet/b/position=2", "fleet/a/position=3")
}

func TestMQTTSourceDropsWhatItHasCommittedButNotAcknowledged(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	publisher := broker.Connect()
	f.startMQTTSource(broker.URL, "t")
	publisher.Publish("t", "first")
	f.requireOutputs("t=first")
	f.runCallbacks()
	publisher.Publish("t", "same", "same")
	f.requireOutputs("t=same", "t=same")
	for round := range 3 { // The last round exceeds the history.
		payloads, outputs := formatSeries("t", 1, 1+round*1900)
		f.startBackend("")
		publisher.Publish("t", "same")
		f.requireOutputs("t=same")
		f.runCallbacks()
		publisher.Publish("t", payloads...)
		f.requireOutputs(outputs...)
	}
	names, _ := f.entries.ListNames("")
	require.NotContains(t, names, formatHistoryName(0))
}

func TestMQTTSourceFollowsItsBrokerAndItsTopics(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	broker.Connect().PublishPacket(&paho.Publish{Topic: "kept", QoS: 1, Retain: true, Payload: []byte("retained")})
	f.startMQTTSource(broker.URL, "kept, removed")
	f.requireOutputs("kept=retained")
	f.runCallbacks()
	f.startMQTTSource(broker.URL, "kept, added")
	require.False(t, broker.Connect().Publish("removed", "1"))
	broker.Stop()
	f.requirePollError("mqtt source: .*" + broker.Address)
	f.requireRetry("connection refused", f.poll())
	broker.Start()
	publisher := broker.Connect()
	publisher.Publish("added", "2")
	f.requireOutputs("added=2")
	publisher.PublishPacket(&paho.Publish{Topic: "kept", Payload: []byte("QoS 0")})
	publisher.PublishPacket(&paho.Publish{Topic: "kept", QoS: 2, Payload: []byte("QoS 2")})
	f.requireOutputs("kept=QoS 0", "kept=QoS 2")
	require.Empty(t, f.readLog())
}

func TestMQTTSourceReportsALostSession(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t, "persistence false"), newFixture(t)
	f.startBackend(`source: {mqtt: {url: %q, topics: ["{node}/#"], client_id: camera}}, placement: per_node, %s`, broker.URL, mqttSecrets)
	f.awaitSubscription()
	broker.Connect().Publish("drone7/position", "1")
	f.requireOutputs("drone7/position=1")
	broker.Stop()
	f.requirePollError("")
	broker.Start()
	f.awaitSubscription()
	require.Contains(t, f.readLog(), `has lost the session "camera-drone7"`)
	broker.Connect().Publish("drone7/position", "1")
	f.requireOutputs("drone7/position=1")
}

func TestMQTTSourceReadsALargeBacklogInBoundedMemory(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	f.startMQTTSource(broker.URL, "t/#")
	f.stopBackend()
	publisher, payload := broker.Connect(), strings.Repeat("x", 1<<20)
	for range 24 {
		publisher.Publish("t/large", payload)
	}
	publisher.Publish("t/"+strings.Repeat("x", task.MaxKeyBytes), "a long topic")
	publisher.Publish("t/last", "")
	f.startBackend("")
	require.NoError(t, f.poll())
	time.Sleep(200 * time.Millisecond) // An unbounded queue would fill meanwhile.
	queue := f.backend.(*sourceBackend).source.(*mqttSource).queue
	queue.mutex.Lock()
	byteCount := queue.byteCount
	queue.mutex.Unlock()
	require.Less(t, byteCount, 3*maxQueueBytes)
	_ = f.pollUntil(func(err error) bool {
		require.NoError(t, err)
		return len(f.outputs) == 25
	})
	require.Equal(t, []string{"t/" + strings.Repeat("x", task.MaxKeyBytes-2) + "=furrow.too_large:12"}, f.deadLetters)
}

func TestMQTTSinkPublishesInOrderAndRefusesSingleMessages(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t, "max_packet_size 2000"), newFixture(t)
	subscriber := broker.Connect("#")
	f.startBackend(`sink: {mqtt: {url: %q, topic: "{key}"}}, %s`, broker.URL, mqttSecrets)
	refused := []string{"denied/a=1", "a/+=2", "#=3", "=4", "$CONTROL/a=5", "a\x00=6", "\xff=7", "\uffff=8", strings.Repeat("/", 201) + "=9", "large=" + strings.Repeat("x", 2000)}
	_, outputs := formatSeries("plots/{node}", 1, 200)
	f.requireWrite(newMessages("é", append(append(outputs[:100:100], refused...), outputs[100:]...)...))
	require.Equal(t, refused, f.deadLetters)
	require.Eventually(t, func() bool { return len(subscriber.ListReceived()) >= len(outputs) }, waitTimeout, 10*time.Millisecond)
	for index, message := range subscriber.ListReceived() {
		require.Equal(t, outputs[index], message.Topic+"="+string(message.Payload))
		require.Equal(t, fmt.Sprint("%C3%A9", index+index/100*len(refused)), message.Properties.User.Get("furrow-id"))
	}

	broker.Stop()
	f.requireWait("mqtt sink", newMessages("m", "t=1"))
	f.requireWait("connection refused", newMessages("m", "t=1"))
	broker.Start()
	f.requireWrite(newMessages("m", "t=1"))
	f.startBackend("sink: {mqtt: {url: %q, topic: denied/all}}, %s", broker.URL, mqttSecrets)
	f.requireWait("0x87", newMessages("m", "1"))
}

func TestMQTTConnectorsAuthenticate(t *testing.T) {
	t.Parallel()
	broker, source, sink := servers.StartMosquitto(t), newFixture(t), newFixture(t)
	source.secrets["key"], sink.secrets["key"] = broker.Key, broker.Key
	secured := fmt.Sprintf("url: %q, tls: {ca: %q, certificate: %[2]q}}}, secrets: {MQTT_PASSWORD: password, TLS_KEY: key}", broker.TLSURL, broker.Certificate)
	sink.startBackend("sink: {mqtt: {topic: t, retain: true, %s", secured)
	sink.requireWrite(newMessages("m", "1"))
	source.startBackend("source: {mqtt: {topics: [t], %s", secured)
	source.requireOutputs("t=1")

	source.startBackend("source: {mqtt: {url: %q, topics: [t]}}, %s", broker.TLSURL, mqttSecrets)
	source.requirePollError("unknown authority")
	source.startBackend("source: {mqtt: {url: %q, topics: [t]}}", broker.URL)
	source.requirePollError("Not authorized")
}

func TestMQTTSinkRefusesAMessageAboveTheLimitOfTheProtocol(t *testing.T) {
	t.Parallel()
	broker, f := servers.StartMosquitto(t), newFixture(t)
	f.startBackend("sink: {mqtt: {url: %q, topic: t}}, on_failure: stop, %s", broker.URL, mqttSecrets)
	_, err := f.writeMessages([]task.Message{{ID: "m", Payload: make([]byte, task.MaxMessageBytes)}})
	require.ErrorContains(t, err, "exceeds the broker's limit of 268435455")
}
