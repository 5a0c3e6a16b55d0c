package spec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// parseConnector returns a pipeline whose second stage has keys from line 5 on.
func parseConnector(keys string) (*furrowv1.PipelineSpec, error) {
	file, err := spec.Parse([]byte("name: p\nstages:\n- {name: first, handler: identity}\n- name: second\n  " + keys))
	if err != nil {
		return nil, err
	}
	return file.Pipeline, nil
}

func TestInvalidConnectorNamesItsLineAndCause(t *testing.T) {
	t.Parallel()
	const sink, postgres = "inputs: [first]\n  sink:\n    ", "postgres: {url: postgres://u@h/d, table: t"
	const mqtt = "source:\n    mqtt:\n      url: mqtt://h\n      "
	for keys, expected := range map[string]string{
		sink + "kafka: {}": `line 7: unknown key "kafka"; the keys of sink are postgres, http, mqtt`,
		sink + "postgres:": "line 7: .*url is missing",
		sink + "{}":        "line 6: .*exactly one of postgres, http and mqtt",
		sink + "postgres:\n      table: t\n      url: postgres://u:hunter2@h/d":    "line 9: .*url has a password.*PGPASSWORD",
		sink + "postgres: {url: 'postgres://u@h/d?Pass%77ord=hunter2', table: t}":  "url has a password",
		sink + "postgres: {url: 'postgres://u:hunter2/x@h/d', table: t}":           "url is malformed",
		sink + "postgres: {url: 'host=h password=hunter2', table: t}":              "url is malformed",
		sink + "postgres: {url: 'postgres://u@h/d?passfile=/etc/x', table: t}":     "no other parameter than sslmode",
		sink + "postgres: {url: 'postgres://u@/d?host=/run/postgresql', table: t}": "no single host",
		sink + "postgres: {url: 'postgres://u@h/d?sslmode=allow', table: t}":       `sslmode is "allow"`,
		sink + "postgres: {url: 'postgres://u@h:65536/d', table: t}":               "port of url",
		sink + "postgres: {url: postgres://h/d, table: t}":                         "lacks the user",
		sink + "postgres:\n      url: postgres://u@h/d\n      table: \"a\\0\"":     "line 9: .*table is",
		sink + postgres + ", key_column: message_id}":                              "id_column and key_column are both",
		sink + postgres + ", tls: {ca: /etc/ca.pem}}":                              "not the name of a file",
		sink + postgres + ", tls: {certificate: '-BEGIN PRIVATE KEY- hunter2'}}":   "has a private key",
		sink + postgres + "}\n  secrets: {PASSWORD: db}":                           `line 8: .*does not use the key "PASSWORD".*PGPASSWORD`,
		sink + postgres + "}\n  secrets: {TLS_KEY: key}":                           "require each other",
		sink + postgres + "}\n  handler: identity":                                 "line 6: .*excludes handler",
		sink + postgres + "}\n- {name: third, handler: count, inputs: [second]}":   `line 8: .*"second" is a sink`,
		"sink: {" + postgres + "}}":                                                "line 5: .*a sink needs inputs",
		sink + "http: {url: 'https://hunter2@h/'}":                                 "url has a user",
		sink + "http: {url: 'http://h/plots/{key}'}":                               "url has a placeholder",
		sink + "http: {url: 'ftp://h/'}":                                           "expected http or https",
		sink + "http: {url: 'http://h/', tls: {}}":                                 "tls needs a url that verifies",
		sink + "http: {url: 'http://h/', method: get}":                             "expected POST",
		sink + "http: {url: 'http://h/', headers: {authorization: hunter2}}":       "HTTP_AUTHORIZATION",
		sink + "http: {url: 'http://h/', headers: {idempotency-key: x}}":           "one that the sink sets",
		sink + "http: {url: 'http://h/', headers: {a: \"x\\r\\nb: y\"}}":           "invalid name or value",
		sink + "http: {url: 'http://h/'}\n  secrets: {HTTP_PROXY: proxy}":          `does not use the key "HTTP_PROXY"`,
		sink + "mqtt: {url: 'mqtt://u:hunter2@h', topic: t}":                       "MQTT_PASSWORD",
		sink + "mqtt: {url: 'mqtt://h/topic', topic: t}":                           "no path",
		sink + "mqtt: {url: 'mqtt://h', topic: a/+}":                               "wildcard",
		mqtt + "client_id: c":                                           "line 7: .*topics has 0 filters",
		mqtt + "topics: [a/#/b]":                                        "line 8: .*# the last",
		mqtt + "topics: [a+]":                                           "whole levels",
		mqtt + "topics: [$share/group]":                                 "GROUP/FILTER",
		mqtt + "topics: [a/+/c, x, a/b/#]":                              `"a/\+/c" and "a/b/#" overlap`,
		mqtt + "topics: [a, $share/g/a/#]":                              "overlap",
		mqtt + "topics: ['{node}']":                                     "needs placement: per_node",
		mqtt + "topics: [a]\n  parallelism: 2":                          "line 9: .*a source has one task",
		mqtt + "topics: [a]\n  inputs: [first]":                         "line 9: .*a source has no inputs",
		mqtt + "topics: [a]\n  on_failure: stop":                        "line 9: .*cannot have on_failure",
		"source: {directory: {path: camera}}":                           "line 5: .*absolute path",
		"source: {directory: {path: /camera/../etc}}":                   `has "\.\."`,
		"source: {directory: {path: //proc/self}}":                      "operating system",
		"source: {directory: {path: /camera, pattern: '[a'}}":           "pattern is",
		"source: {directory: {path: /camera, pattern: '*.{jpg,png}'}}":  "braces",
		"source: {directory: {path: /camera, pattern: '[[:digit:]]*'}}": "classes",
		"source: {directory: {path: /camera, pattern: ../*}}":           "pattern is",
		"source: {directory: {path: /camera}}\n  placement: replicated": "line 6: .*always per node",
	} {
		_, err := parseConnector(keys)
		require.Error(t, err, keys)
		require.Regexp(t, expected, err.Error(), keys)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestConnectorsGetTheirDefaults(t *testing.T) {
	t.Parallel()
	pipeline, err := parseConnector(`source: {directory: {path: /camera}}
- {name: positions, source: {mqtt: {url: "mqtt://base:1883", topics: [fleet/+/position, fleet/+, +/+/+/+/#, $SYS/#]}}}
- {name: database, inputs: [positions], sink: {postgres: {url: "postgres://survey@office/farm", table: null}}, secrets: {PGPASSWORD: database}}`)
	require.NoError(t, err)
	require.True(t, spec.IsPerNode(pipeline.Stages[1]))
	require.Equal(t, []int{0}, spec.ListSources(pipeline))
	database := pipeline.Stages[3]
	require.True(t, database.DeadLetter)
	require.EqualValues(t, 30_000, database.TimeoutMs)
	require.Equal(t, []string{"null", "message_id"}, []string{database.Sink.Postgres.Table, database.Sink.Postgres.IdColumn})
	require.Equal(t, "sink", spec.FindProtocol4Key(&furrowv1.StageSpec{Sink: database.Sink}))
}

func TestUpdateOfAConnector(t *testing.T) {
	t.Parallel()
	const source, sink = "source: {mqtt: {url: 'mqtt://h', topics: [a]}}", "inputs: [first]\n  sink: {http: {url: 'http://h'}}"
	for _, test := range []struct{ before, after, expected string }{
		{source, "source: {mqtt: {url: 'mqtt://h', topics: [b]}}", ""},
		{source, "handler: identity", "the kind of its source changes"},
		{"handler: identity", source, "the kind of its source changes"},
		{sink, "inputs: [first]\n  sink: {http: {url: 'http://other'}}", ""},
		{"inputs: [first]\n  command: [count]", sink, "it becomes a sink"},
	} {
		before, err := parseConnector(test.before)
		require.NoError(t, err)
		after, err := parseConnector(test.after)
		require.NoError(t, err)
		require.False(t, spec.HasSameCode(before.Stages[1], after.Stages[1]))
		if err := spec.CheckUpdate(before, after, nil, func(string, bool) (string, error) { return "it is keyed", nil }); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}
