package spec

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The keys in the secrets of a connector. Each key that starts with SecretHeaderPrefix is a header of an HTTP sink.
const (
	SecretPostgresPassword = "PGPASSWORD"
	SecretMQTTPassword     = "MQTT_PASSWORD"
	SecretTLSKey           = "TLS_KEY"
	SecretHeaderPrefix     = "HTTP_"
)

// The headers in which an HTTP sink sends the id and the key of a message.
const (
	IDHeader        = "Idempotency-Key"
	KeyHeader       = "Furrow-Key"
	EventTimeHeader = "Furrow-Event-Time"
	HeadersHeader   = "Furrow-Headers"
)

// Placeholders in the settings of a connector.
const (
	NodePlaceholder = "{node}"
	KeyPlaceholder  = "{key}"
)

const (
	connectorKeyPrefix = "connector."
	// defaultConnectorTimeout applies to one request, after which the connector connects again.
	defaultConnectorTimeout = 30 * time.Second
	defaultSettleTime       = time.Second
	maxIdentifierBytes      = 63
	maxPathBytes            = 1024
)

// reservedHeaders are set by the sink or by its HTTP library.
var reservedHeaders = []string{
	IDHeader, KeyHeader, EventTimeHeader, HeadersHeader, "Host", "Content-Length", "Transfer-Encoding", "Connection", "Upgrade", "Trailer", "TE",
}

// IsConnector reports whether stage is a source or a sink.
func IsConnector(stage *furrowv1.StageSpec) bool {
	return stage.GetSource() != nil || stage.GetSink() != nil
}

// HasCode reports whether the tasks of stage run a handler, a command or a connector.
func HasCode(stage *furrowv1.StageSpec) bool {
	return stage.GetHandler() != "" || len(stage.GetCommand()) > 0 || IsConnector(stage)
}

// DescribeConnector returns a name such as "postgres sink", or "" if stage is no connector.
func DescribeConnector(stage *furrowv1.StageSpec) string {
	return strings.Join(listConnectors(stage), " and ")
}

func listConnectors(stage *furrowv1.StageSpec) (names []string) {
	source, sink := stage.GetSource(), stage.GetSink()
	for name, isSet := range map[string]bool{
		"mqtt source": source.GetMqtt() != nil, "directory source": source.GetDirectory() != nil,
		"postgres sink": sink.GetPostgres() != nil, "http sink": sink.GetHttp() != nil, "mqtt sink": sink.GetMqtt() != nil,
	} {
		if isSet {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func hasSameConnector(first, second *furrowv1.StageSpec) bool {
	return proto.Equal(first.GetSource(), second.GetSource()) && proto.Equal(first.GetSink(), second.GetSink())
}

func newConnectorViolation(key, format string, arguments ...any) *violation {
	return newViolation(connectorKeyPrefix+key, format, arguments...)
}

// normalizeConnector requires a source or a sink, and fills in its defaults.
func normalizeConnector(stage *furrowv1.StageSpec) *violation {
	if found := checkConnectorStage(stage); found != nil {
		return found
	}
	stage.TimeoutMs = cmp.Or(stage.TimeoutMs, uint64(defaultConnectorTimeout.Milliseconds()))
	stage.DeadLetter = stage.DeadLetter || stage.Source != nil
	switch source, sink := stage.Source, stage.Sink; {
	case source.GetMqtt() != nil:
		return normalizeMQTTSource(stage, source.Mqtt)
	case source.GetDirectory() != nil:
		stage.Placement = cmp.Or(stage.Placement, furrowv1.Placement_PLACEMENT_PER_NODE)
		return cmp.Or(normalizeDirectorySource(source.Directory), checkSecretKeys(stage, "none"))
	case sink.GetPostgres() != nil:
		return normalizePostgresSink(stage, sink.Postgres)
	case sink.GetHttp() != nil:
		return normalizeHTTPSink(stage, sink.Http)
	}
	return checkMQTTSink(stage, stage.Sink.Mqtt)
}

func checkConnectorStage(stage *furrowv1.StageSpec) *violation {
	key, kinds := "sink", "postgres, http and mqtt"
	if stage.Source != nil {
		key, kinds = "source", "mqtt and directory"
	}
	switch {
	case stage.Source != nil && stage.Sink != nil:
		return newViolation("sink", "source and sink exclude each other; let a second stage with the sink read this one")
	case len(listConnectors(stage)) != 1:
		return newViolation(key, "%s must have exactly one of %s", key, kinds)
	case stage.Handler != "" || len(stage.Command) > 0:
		return newViolation(key, "%s excludes handler and command; run those in a stage of their own", key)
	case len(stage.Config) > 0:
		return newViolation("config", "a %s has no config", key)
	case stage.CheckpointEveryStep:
		return newViolation("checkpoint", "a %s takes no snapshots", key)
	case stage.Source != nil && len(stage.Inputs) > 0:
		return newViolation("inputs", "a source has no inputs")
	case stage.Source != nil && stage.Parallelism > 1:
		return newViolation("parallelism", "parallelism is %d, but a source has one task; raise it in the stage that reads the source", stage.Parallelism)
	case stage.Sink != nil && len(stage.Inputs) == 0:
		return newViolation("sink", "a sink needs inputs, because it writes only committed messages; publish to a stage before it, such as one with handler: identity")
	}
	return checkArtifacts(stage)
}

// checkSecretKeys refuses a secret that the connector would ignore.
func checkSecretKeys(stage *furrowv1.StageSpec, description string, knownKeys ...string) *violation {
	for _, key := range slices.Sorted(maps.Keys(stage.Secrets)) {
		if !slices.Contains(knownKeys, key) {
			return newViolation("secrets", "the %s does not use the key %.80q in secrets; it uses %s", DescribeConnector(stage), key, description)
		}
	}
	return nil
}

func normalizeDirectorySource(source *furrowv1.DirectorySource) *violation {
	cleaned := path.Clean(source.Path) + "/"
	isBelow := func(directory string) bool { return strings.HasPrefix(cleaned, directory) }
	source.Pattern, source.SettleTimeMs = cmp.Or(source.Pattern, "*"), cmp.Or(source.SettleTimeMs, uint64(defaultSettleTime.Milliseconds()))
	isInvalidLevel := func(pattern string) bool {
		_, err := path.Match(pattern, "")
		return err != nil || pattern == "" || pattern == "." || pattern == ".." || pattern == "**"
	}
	switch {
	case !path.IsAbs(source.Path):
		return newConnectorViolation("path", "path is %.80q; expected the absolute path of a directory on the nodes", source.Path)
	case len(source.Path) > maxPathBytes || strings.ContainsRune(source.Path, 0) || slices.Contains(strings.Split(source.Path, "/"), ".."):
		return newConnectorViolation("path", "path %.80q has \"..\", a zero byte or more than %d bytes", source.Path, maxPathBytes)
	case cleaned == "//" || isBelow("/proc/") || isBelow("/sys/") || isBelow("/dev/") && !isBelow("/dev/shm/"):
		return newConnectorViolation("path", "path %.80q is a directory of the operating system", source.Path)
	case len(source.Pattern) > maxPathBytes || strings.Count(source.Pattern, "/") > 8 || slices.ContainsFunc(strings.Split(source.Pattern, "/"), isInvalidLevel):
		return newConnectorViolation("pattern", "pattern is %.80q; expected one shell pattern for each of up to 9 levels below path, such as \"*.jpg\" or \"*/*.jpg\"", source.Pattern)
	case findUnsupportedToken(source.Pattern) != "":
		return newConnectorViolation("pattern", "pattern has %.80q, but braces and classes such as [:digit:] are not expanded; use *, ? and sets such as [0-9] or [!_], "+
			"or escape it with a backslash", findUnsupportedToken(source.Pattern))
	case source.SettleTimeMs > uint64(maxTimeout.Milliseconds()):
		return newConnectorViolation("settle_time", "settle_time of %d ms exceeds %v", source.SettleTimeMs, maxTimeout)
	}
	return nil
}

func normalizePostgresSink(stage *furrowv1.StageSpec, sink *furrowv1.PostgresSink) *violation {
	endpoint, err := ParsePostgresURL(sink.Url, sink.Tls)
	if found := checkEndpoint(stage, sink.Tls, endpoint, err); found != nil {
		return found
	}
	isInvalid := func(name string) bool { return len(name) > maxIdentifierBytes || strings.ContainsRune(name, 0) }
	if schema, table, _ := strings.Cut(sink.Table, "."); sink.Table == "" || isInvalid(schema) || isInvalid(table) {
		return newConnectorViolation("table", "table is %.80q; expected NAME or SCHEMA.NAME, each of up to %d bytes", sink.Table, maxIdentifierBytes)
	}
	sink.IdColumn = cmp.Or(sink.IdColumn, "message_id")
	keys := []string{"id_column", "key_column", "payload_column", "event_time_column", "headers_column"}
	columns := []string{sink.IdColumn, sink.KeyColumn, sink.PayloadColumn, sink.EventTimeColumn, sink.HeadersColumn}
	for index, column := range columns {
		if first := slices.Index(columns, column); column != "" && first < index {
			return newConnectorViolation(keys[index], "%s and %s are both %.80q", keys[first], keys[index], column)
		} else if isInvalid(column) {
			return newConnectorViolation(keys[index], "%s is %.80q; expected a name of up to %d bytes", keys[index], column, maxIdentifierBytes)
		}
	}
	return checkSecretKeys(stage, SecretPostgresPassword+" and "+SecretTLSKey, SecretPostgresPassword, SecretTLSKey)
}

// GetSecretHeader returns the header that a key in the secrets of an HTTP sink names, or "".
func GetSecretHeader(key string) string {
	if name, isHeader := strings.CutPrefix(key, SecretHeaderPrefix); isHeader {
		return strings.ReplaceAll(name, "_", "-")
	}
	return ""
}

func containsFold(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}

func normalizeHTTPSink(stage *furrowv1.StageSpec, sink *furrowv1.HttpSink) *violation {
	endpoint, err := ParseHTTPURL(sink.Url)
	if found := checkEndpoint(stage, sink.Tls, endpoint, err); found != nil {
		return found
	}
	if sink.Method = cmp.Or(strings.ToUpper(sink.Method), "POST"); !slices.Contains([]string{"POST", "PUT", "PATCH"}, sink.Method) {
		return newConnectorViolation("method", "method is %.80q; expected POST, PUT or PATCH", sink.Method)
	}
	usedNames := slices.Clone(reservedHeaders)
	for _, name := range slices.Sorted(maps.Keys(sink.Headers)) {
		switch {
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(sink.Headers[name]):
			return newConnectorViolation("headers", "header %.80q has an invalid name or value", name)
		case containsFold([]string{"Authorization", "Proxy-Authorization", "Cookie"}, name):
			return newConnectorViolation("headers", "everyone who can read the pipeline would see the header %s; use secrets: {%s%s: NAME}",
				name, SecretHeaderPrefix, strings.ToUpper(strings.ReplaceAll(name, "-", "_")))
		case containsFold(usedNames, name):
			return newConnectorViolation("headers", "header %.80q appears twice, or is one that the sink sets", name)
		}
		usedNames = append(usedNames, name)
	}
	secretKeys := []string{SecretTLSKey}
	for _, key := range slices.Sorted(maps.Keys(stage.Secrets)) {
		if name := GetSecretHeader(key); containsFold(usedNames, name) {
			return newViolation("secrets", "key %.80q in secrets names a header that appears twice, or that the sink sets", key)
		} else if name != "" && !strings.EqualFold(name, "Proxy") {
			usedNames, secretKeys = append(usedNames, name), append(secretKeys, key)
		}
	}
	return checkSecretKeys(stage, SecretTLSKey+", and "+SecretHeaderPrefix+" with the name of a header, such as HTTP_AUTHORIZATION", secretKeys...)
}
