package spec

import (
	"cmp"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// addConnector reads the keys source and sink into parsed, after all others.
func addConnector(stage fields, parsed *furrowv1.StageSpec) {
	if source := stage.getFields("source", "mqtt", "directory"); !isNull(stage.values["source"]) {
		parsed.Source = &furrowv1.SourceSpec{Mqtt: readMQTTSource(stage, source), Directory: readDirectorySource(stage, source)}
	}
	if sink := stage.getFields("sink", "postgres", "http", "mqtt"); !isNull(stage.values["sink"]) {
		parsed.Sink = &furrowv1.SinkSpec{Postgres: readPostgresSink(stage, sink), Http: readHTTPSink(stage, sink), Mqtt: readMQTTSink(stage, sink)}
	}
	if IsConnector(parsed) && stage.getText("on_failure") == "" {
		parsed.DeadLetter = true
	}
	switch {
	case parsed.Source != nil && !parsed.DeadLetter:
		stage.reader.fail(stage.getLine("on_failure"), "stage %.80q: a source cannot have on_failure: stop; an input that is too large is always a dead letter", parsed.Name)
	case parsed.Source.GetDirectory() != nil && stage.getText("placement") != "" && !IsPerNode(parsed):
		stage.reader.fail(stage.getLine("placement"), "stage %.80q: a directory source is always per node", parsed.Name)
	}
}

// readConnector returns the keys of the connector kind in parent, if it has that. It lets the violations of stage name them
// as connectorKeyPrefix and the key. A missing one has the line of the connector.
func readConnector(stage, parent fields, kind string, knownKeys ...string) (connector fields, found bool) {
	if parent.values[kind] == nil {
		return connector, false
	}
	connector = parent.getFields(kind, knownKeys...)
	for _, key := range knownKeys {
		stage.values[connectorKeyPrefix+key] = cmp.Or(connector.values[key], parent.values[kind])
	}
	return connector, true
}

func readTLS(connector fields) *furrowv1.TlsSpec {
	if isNull(connector.values["tls"]) {
		return nil
	}
	settings := connector.getFields("tls", "ca", "certificate")
	return &furrowv1.TlsSpec{Ca: settings.getText("ca"), Certificate: settings.getText("certificate")}
}

// getUserText returns a value that belongs to the user, such as the name of a table, for which null is text too.
func (f fields) getUserText(key string) string {
	if f.values[key] == nil {
		return ""
	}
	return f.reader.readUserText(f.values[key], key)
}

func readMQTTSource(stage, source fields) *furrowv1.MqttSource {
	f, found := readConnector(stage, source, "mqtt", "url", "topics", "client_id", "session_expiry", "tls", "event_time", "event_time_field")
	if !found {
		return nil
	}
	return &furrowv1.MqttSource{
		Url: f.getText("url"), Tls: readTLS(f), ClientId: f.getUserText("client_id"), Topics: f.getTextList("topics"),
		SessionExpiryMs: parseField(f, "session_expiry", "a duration, such as 48h", parseMilliseconds),
		EventTimeField:  f.getUserText("event_time_field"), HasArrivalTime: parseChoice(f, "event_time", "none", "arrival"),
	}
}

func readDirectorySource(stage, source fields) *furrowv1.DirectorySource {
	f, found := readConnector(stage, source, "directory", "path", "pattern", "settle_time", "delete", "event_time")
	if !found {
		return nil
	}
	return &furrowv1.DirectorySource{
		Path: f.getText("path"), Pattern: f.getUserText("pattern"), Delete: parseField(f, "delete", "true or false", parseBoolean),
		SettleTimeMs:        parseField(f, "settle_time", "a duration of at least 1ms, such as 5s", parseMilliseconds),
		HasModificationTime: parseChoice(f, "event_time", "none", "modification"),
	}
}

func readPostgresSink(stage, sink fields) *furrowv1.PostgresSink {
	f, found := readConnector(stage, sink, "postgres", "url", "table", "id_column", "key_column", "payload_column", "event_time_column", "headers_column", "tls")
	if !found {
		return nil
	}
	return &furrowv1.PostgresSink{
		Url: f.getText("url"), Tls: readTLS(f), Table: f.getUserText("table"),
		IdColumn: f.getUserText("id_column"), KeyColumn: f.getUserText("key_column"), PayloadColumn: f.getUserText("payload_column"),
		EventTimeColumn: f.getUserText("event_time_column"), HeadersColumn: f.getUserText("headers_column"),
	}
}

func readHTTPSink(stage, sink fields) *furrowv1.HttpSink {
	f, found := readConnector(stage, sink, "http", "url", "method", "headers", "tls")
	if !found {
		return nil
	}
	return &furrowv1.HttpSink{Url: f.getText("url"), Tls: readTLS(f), Method: f.getText("method"), Headers: f.getTextMap("headers")}
}

func readMQTTSink(stage, sink fields) *furrowv1.MqttSink {
	f, found := readConnector(stage, sink, "mqtt", "url", "topic", "retain", "client_id", "tls")
	if !found {
		return nil
	}
	return &furrowv1.MqttSink{
		Url: f.getText("url"), Tls: readTLS(f), ClientId: f.getUserText("client_id"), Topic: f.getUserText("topic"),
		Retain: parseField(f, "retain", "true or false", parseBoolean),
	}
}
