package connector

import (
	"crypto/md5"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/internal/testing/servers"
	"furrow.example/furrow/task"
)

func startPostgresSink(t *testing.T, url, table, otherSettings string) *fixture {
	f := newFixture(t)
	f.startBackend("sink: {postgres: {url: %q, table: %q, %s}}, secrets: {PGPASSWORD: password}", url, table, otherSettings)
	return f
}

func TestPostgresSink(t *testing.T) {
	t.Parallel()
	server := servers.StartPostgres(t, "synchronous_commit=off")
	for name, test := range map[string]func(*testing.T, *servers.Postgres){
		"fields become columns": testColumns, "refusals": testRefusals, "concurrent owners": testConcurrentOwners, "names stay data": testOddNames,
		"whole payloads": testPayloadColumn, "unsuitable table": testUnsuitableTable, "stop": testStopAtRefusal, "tls": testPostgresTLS,
		"domains": testPayloadDomains, "syntax of a value": testSyntaxErrorInValue, "exhausted sequence": testExhaustedSequence,
		"large payloads": testLargePayloads, "metadata": testMetadataColumns,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
}

func testColumns(t *testing.T, server *servers.Postgres) {
	server.Execute(`CREATE TABLE yields (number int GENERATED ALWAYS AS IDENTITY, message_id text PRIMARY KEY, plot text, plants numeric, tags text[], extra jsonb,
		crop text DEFAULT 'maize', durability text DEFAULT current_setting('synchronous_commit'))`)
	f := startPostgresSink(t, server.URL, "yields", "key_column: plot")
	messages := newMessages("m", `a={"plants": 12345678901234567890.5, "tags": ["x", "y z"]}`, `b= {"extra": {"k": [1]}} `, `c={"crop": "oat"}`, `d={"crop": null}`, `e={}`)
	f.requireWrite(messages[:2])
	f.requireWrite(messages)
	require.Equal(t, []string{`m0|a|12345678901234567890.5|{x,"y z"}||maize|on`, `m1|b|||{"k": [1]}|maize|on`, "m2|c||||oat|on", "m3|d|||||on", "m4|e||||maize|on"},
		server.Execute("SELECT message_id, plot, plants, tags, extra, crop, durability FROM yields ORDER BY number"))
	require.Empty(t, f.deadLetters)
}

func testRefusals(t *testing.T, server *servers.Postgres) {
	server.Execute(`CREATE TABLE checked (number serial, message_id text UNIQUE, value int NOT NULL UNIQUE CHECK (value > 0), note varchar(3), twice int GENERATED ALWAYS AS (2 * value) STORED);
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''unlucky value''; END';
		CREATE TRIGGER refuse BEFORE INSERT ON checked FOR EACH ROW WHEN (NEW.value = 1313) EXECUTE FUNCTION refuse()`)
	var payloads, expectedRows, expectedDeadLetters []string
	for index, refused := range []string{
		`{"value": -1}`, `{"value": "x"}`, `{"value": 1}`, `{}`, `{"value": 1313}`, `{"value": 900, "note": "long"}`, `{"value": 901, "note": "\u0000"}`, `{"value": 902, "twice": 1}`,
		`{"value": 903, "other": 1}`, `{"value": 904, "message_id": "m0"}`, "{\"value\": 905, \"note\": \"\xff\"}", `{"value": 906, "note": "\ud800"}`, `[1]`, `null`, ``, `{"value": 907}, {"value": 908}`,
	} {
		payloads, expectedDeadLetters = append(payloads, fmt.Sprintf(`{"value": %d}`, index+1), "k="+refused), append(expectedDeadLetters, "k="+refused)
		expectedRows = append(expectedRows, fmt.Sprint(index+1))
	}
	f := startPostgresSink(t, server.URL, "checked", "")
	for range 2 { // A new owner repeats the batch.
		f.deadLetters = nil
		f.requireWrite(newMessages("m", payloads...))
		require.Equal(t, expectedRows, server.Execute("SELECT value FROM checked ORDER BY number"))
		require.Equal(t, expectedDeadLetters, f.deadLetters)
	}
	require.Contains(t, f.readLog(), "message m9 was refused: ERROR: unlucky value")
}

func testConcurrentOwners(t *testing.T, server *servers.Postgres) {
	server.Execute("CREATE TABLE contended (message_id text UNIQUE, value int PRIMARY KEY)")
	var payloads []string
	for index := range 600 {
		payloads = append(payloads, fmt.Sprintf(`{"value": %d}`, index))
	}
	var owners errgroup.Group
	for batchSize := 1; batchSize <= 4; batchSize++ {
		f, messages := startPostgresSink(t, server.URL, "contended", ""), newMessages("m", payloads...)
		owners.Go(func() error {
			for len(messages) > 0 {
				count := min(batchSize, len(messages))
				remaining, err := f.writeMessages(messages[:count])
				if _, isRetry := errors.AsType[*task.RetryError](err); err != nil && !isRetry || len(f.deadLetters) > 0 {
					return fmt.Errorf("dead letters %v: %w", f.deadLetters, err)
				}
				messages = messages[count-len(remaining):]
			}
			return nil
		})
	}
	require.NoError(t, owners.Wait())
	require.Equal(t, []string{"600"}, server.Execute("SELECT count(*) FROM contended"))
}

func testOddNames(t *testing.T, server *servers.Postgres) {
	server.Execute(`CREATE SCHEMA "Farm 1"; CREATE TABLE kept ()`)
	for table, quoted := range map[string]string{
		`x"; DROP TABLE kept; --`: `"x""; DROP TABLE kept; --"`, "Farm 1.Ertr\u00e4ge": "\"Farm 1\".\"Ertr\u00e4ge\"", "a.b": `"a.b"`, "point": "point", "$1'\\": `"$1'\"`,
	} {
		server.Execute("CREATE TABLE " + quoted + ` ("select" text PRIMARY KEY, "a""); --" text)`)
		f := startPostgresSink(t, server.URL, table, "id_column: select")
		f.requireWrite(newMessages("\x00'é%", `{"a\"); --": "'); DROP TABLE kept; --"}`))
		require.Equal(t, []string{"%00'%C3%A9%250|'); DROP TABLE kept; --"}, server.Execute("SELECT * FROM kept; SELECT * FROM "+quoted), table)
	}
}

func testPayloadColumn(t *testing.T, server *servers.Postgres) {
	for columnType, expected := range map[string][]string{"bytea": {`\x00ff`, `\x2261222c20`, `\x226122`}, "text": {`"a", `, `"a"`}, "jsonb": {`"a"`}} {
		server.Execute(fmt.Sprintf("CREATE TABLE raw_%s (message_id varchar(255) PRIMARY KEY, body %[1]s)", columnType))
		f := startPostgresSink(t, server.URL, "raw_"+columnType, "payload_column: body")
		f.requireWrite(newMessages("m", "\x00\xff", `"a", `, `"a"`))
		require.Equal(t, expected, server.Execute("SELECT body FROM raw_"+columnType+" ORDER BY message_id"))
		require.Len(t, f.deadLetters, 3-len(expected))
	}
}

func testPayloadDomains(t *testing.T, server *servers.Postgres) {
	payloads := []string{`{"a": 1}`, `"a\\b"`, "null"}
	for baseType, expression := range map[string]string{"bytea": "convert_from(body, 'UTF8')", "json": "body", "jsonb": "body"} {
		server.Execute(fmt.Sprintf(`CREATE DOMAIN inner_%s AS %[1]s; CREATE DOMAIN outer_%[1]s AS inner_%[1]s;
			CREATE TABLE domain_%[1]s (message_id text PRIMARY KEY, body outer_%[1]s NOT NULL)`, baseType))
		startPostgresSink(t, server.URL, "domain_"+baseType, "payload_column: body").requireWrite(newMessages("m", payloads...))
		require.Equal(t, payloads, server.Execute(fmt.Sprintf("SELECT %s FROM domain_%s ORDER BY message_id", expression, baseType)), baseType)
	}
}

func testLargePayloads(t *testing.T, server *servers.Postgres) {
	large := `"` + strings.Repeat(`<\\`, maxEmbeddedBytes) + `"`
	payloads := []string{"1", large, large, "2", large + "\x00", "3"}
	for index, test := range []struct {
		columnType, expression string
		storedIndexes          []int
	}{
		{"bytea", "body", []int{0, 1, 2, 3, 4, 5}}, {"text", "body", []int{0, 1, 2, 3, 5}}, {"jsonb", "body::text", []int{0, 1, 2, 3, 5}}, {"varchar(9)", "body", []int{0, 3, 5}},
	} {
		table := fmt.Sprint("large", index)
		server.Execute(fmt.Sprintf("CREATE TABLE %s (number serial, message_id text PRIMARY KEY, body %s)", table, test.columnType))
		f := startPostgresSink(t, server.URL, table, "payload_column: body")
		f.requireWrite(newMessages("m", payloads...))
		var expected []string
		for _, stored := range test.storedIndexes {
			expected = append(expected, fmt.Sprintf("m%d|%x", stored, md5.Sum([]byte(payloads[stored]))))
		}
		require.Equal(t, expected, server.Execute(fmt.Sprintf("SELECT message_id, md5(%s) FROM %s ORDER BY number", test.expression, table)), test.columnType)
		require.Len(t, f.deadLetters, len(payloads)-len(expected))

		definition, err := f.backend.(*sinkBackend).sink.(*postgresSink).readTable()
		require.NoError(t, err)
		require.Less(t, len(definition.encodeRow(task.Message{Payload: []byte(large)}).object), 100, "an encoded payload can exceed the server's limit of 1 GiB")
	}
}

func testSyntaxErrorInValue(t *testing.T, server *servers.Postgres) {
	server.Execute("CREATE TABLE searches (message_id text PRIMARY KEY, query tsquery)")
	f := startPostgresSink(t, server.URL, "searches", "")
	f.requireWrite(newMessages("m", `{"query": "a"}`, `{"query": "a &"}`, `{"query": "b"}`))
	require.Equal(t, []string{`={"query": "a &"}`}, f.deadLetters)
	require.Equal(t, []string{"2"}, server.Execute("SELECT count(*) FROM searches"))

	server.Execute(`CREATE FUNCTION run_invalid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE ''invalid''; END';
		CREATE TRIGGER run_invalid BEFORE INSERT ON searches FOR EACH ROW EXECUTE FUNCTION run_invalid()`)
	f.requireWait("42601", newMessages("n", `{"query": "c"}`))
}

func testExhaustedSequence(t *testing.T, server *servers.Postgres) {
	server.Execute("CREATE TABLE numbered (message_id text PRIMARY KEY, number smallserial); SELECT setval('numbered_number_seq', 32767)")
	startPostgresSink(t, server.URL, "numbered", "").requireWait("reached maximum value", newMessages("m", "{}"))
}

func testUnsuitableTable(t *testing.T, server *servers.Postgres) {
	f, messages := startPostgresSink(t, server.URL, "later", ""), newMessages("m", `{"value": 1}`)
	f.requireWait(`postgres sink: table "later" does not exist`, messages)
	for _, column := range []string{"other text", "message_id text", "message_id uuid UNIQUE", "message_id varchar(8) UNIQUE", "message_id text, UNIQUE (message_id, value)"} {
		server.Execute("DROP TABLE IF EXISTS later; CREATE TABLE later (value int, " + column + ")")
		f.requireWait(`needs a unique text column "message_id"`, messages)
	}
	server.Execute("ALTER TABLE later ADD UNIQUE (message_id)")
	f.requireWrite(messages)
	require.Equal(t, []string{"1|m0"}, server.Execute("SELECT * FROM later"))
}

func testStopAtRefusal(t *testing.T, server *servers.Postgres) {
	server.Execute("CREATE TABLE strict (message_id text PRIMARY KEY, value int CHECK (value > 0))")
	f := newFixture(t)
	f.startBackend("sink: {postgres: {url: %q, table: strict}}, secrets: {PGPASSWORD: password}, on_failure: stop", server.URL)
	remaining, err := f.writeMessages(newMessages("m", `{"value": 1}`, `{"value": 0}`, `{"value": 2}`))
	require.ErrorContains(t, err, "strict_value_check")
	require.NotErrorAs(t, err, new(*task.RetryError))
	require.Len(t, remaining, 2)
	require.Equal(t, []string{"1"}, server.Execute("SELECT value FROM strict"))
}

func testPostgresTLS(t *testing.T, server *servers.Postgres) {
	server.Execute(`CREATE FUNCTION uses_tls() RETURNS bool LANGUAGE sql AS 'SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()';
		CREATE TABLE secured (message_id text PRIMARY KEY, has_tls bool DEFAULT uses_tls())`)
	for _, mode := range []string{"disable", "prefer", "require"} {
		startPostgresSink(t, server.URL+"?sslmode="+mode, "secured", "").requireWrite(newMessages(mode, "{}"))
	}
	startPostgresSink(t, server.URL, "secured", fmt.Sprintf("tls: {ca: %q}", server.Certificate)).requireWrite(newMessages("verify", "{}"))
	otherCertificate, _ := servers.CreateCertificate(t, "127.0.0.1")
	startPostgresSink(t, server.URL, "secured", fmt.Sprintf("tls: {ca: %q}", otherCertificate)).requireWait("certificate", newMessages("other", "{}"))
	startPostgresSink(t, server.URL+"?sslmode=verify-full", "secured", "").requireWait("certificate", newMessages("system", "{}"))
	require.Equal(t, []string{"disable0|f", "prefer0|t", "require0|t", "verify0|t"}, server.Execute("SELECT * FROM secured ORDER BY 1"))

	f := newFixture(t)
	f.secrets["key"] = server.Key
	f.startBackend(`sink: {postgres: {url: "postgres://survey@%s/template1", table: t, tls: {ca: %q, certificate: %[2]q}}}, secrets: {TLS_KEY: key}`, server.Address, server.Certificate)
	f.requireWait(`table "t" does not exist`, newMessages("m", "{}"))
}

func TestPostgresSinkWaitsOutACrashOfItsServer(t *testing.T) {
	t.Parallel()
	server := servers.StartPostgres(t, "ssl=off", "synchronous_commit=off", "wal_writer_delay=10s")
	server.Execute("CREATE TABLE yields (message_id text PRIMARY KEY); CHECKPOINT")
	f, messages := startPostgresSink(t, server.URL, "yields", ""), newMessages("m", "{}", "{}")
	f.requireWrite(messages[:1])
	server.Stop()
	f.requireWait("postgres sink", messages[1:])
	f.requireWait("connection refused", messages[1:])
	startPostgresSink(t, server.URL, "yields", "") // A standby needs no server.
	server.Start()
	require.Equal(t, []string{"m0"}, server.Execute("SELECT * FROM yields"))
	f.requireWrite(messages[1:])
	startPostgresSink(t, server.URL+"?sslmode=require", "yields", "").requireWait("refused TLS", messages)

	server.Execute("CREATE FUNCTION delay() RETURNS bool LANGUAGE sql AS 'SELECT pg_sleep(60) IS NULL'; ALTER TABLE yields ADD slow bool; ALTER TABLE yields ALTER slow SET DEFAULT delay()")
	f.startBackend("sink: {postgres: {url: %q, table: yields}}, secrets: {PGPASSWORD: password}, timeout: 1s", server.URL)
	f.requireWait("timeout|deadline", newMessages("slow", "{}"))
}

func TestPostgresSinkIgnoresTheEnvironmentOfItsNode(t *testing.T) {
	server := servers.StartPostgres(t)
	server.Execute("CREATE TABLE yields (message_id text PRIMARY KEY, name text DEFAULT current_setting('application_name'))")
	t.Run("environment", func(t *testing.T) {
		passwordFile := filepath.Join(t.TempDir(), ".pgpass")
		require.NoError(t, os.WriteFile(passwordFile, []byte(`*:*:*:*:p@ss 'w"rd\\`), 0o600))
		for _, name := range []string{
			"PGPORT", "PGDATABASE", "PGUSER", "PGAPPNAME", "PGCONNECT_TIMEOUT", "PGSSLMODE", "PGSSLKEY", "PGSSLCERT", "PGSSLCERTMODE", "PGSSLSNI", "PGSSLROOTCERT", "PGSSLNEGOTIATION",
			"PGTARGETSESSIONATTRS", "PGSERVICE", "PGSERVICEFILE", "PGTZ", "PGOPTIONS", "PGMINPROTOCOLVERSION", "PGMAXPROTOCOLVERSION", "PGCHANNELBINDING", "PGREQUIREAUTH",
		} {
			t.Setenv(name, "invalid")
		}
		t.Setenv("PGHOST", t.TempDir())
		t.Setenv("PGPASSWORD", servers.Password)
		t.Setenv("PGPASSFILE", passwordFile)
		startPostgresSink(t, server.URL, "yields", "").requireWrite(newMessages("secret", "{}"))
		f := newFixture(t)
		f.startBackend("sink: {postgres: {url: %q, table: yields}}", server.URL)
		f.requireWait("password", newMessages("environment", "{}"))
	})
	require.Equal(t, []string{"secret0|furrow"}, server.Execute("SELECT * FROM yields"))
}
