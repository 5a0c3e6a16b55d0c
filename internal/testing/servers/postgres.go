package servers

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

const postgresDirectory = "/usr/lib/postgresql/*/bin"

// Postgres is a PostgreSQL server whose Stop is a crash. It accepts the password with and without TLS, and for the
// database template1 only the client certificate.
type Postgres struct {
	*Server
	// URL names User and the database postgres.
	URL string
}

// StartPostgres creates a cluster. Each setting has the form NAME=VALUE.
func StartPostgres(t testing.TB, settings ...string) *Postgres {
	p := &Postgres{Server: newServer(t, syscall.SIGQUIT)}
	p.URL = fmt.Sprintf("postgres://%s@%s/postgres", User, p.Address)
	p.runCommand(p.findProgram(postgresDirectory, "initdb"), "--pgdata=data", "--no-sync", "--encoding=UTF8", "--auth=scram-sha-256",
		"--username="+User, "--pwfile="+p.writeFile("password", Password))
	p.writeFile("data/pg_hba.conf", "hostssl template1 all all cert\nhost postgres all all scram-sha-256\n")
	p.arguments = []string{p.findProgram(postgresDirectory, "postgres"), "-D", "data", "-h", p.host, "-p", p.port, "-k", ""}
	for _, setting := range append([]string{
		"ssl=on", "ssl_cert_file=../certificate.pem", "ssl_ca_file=../certificate.pem", "ssl_key_file=../key.pem", "shared_buffers=32MB", "log_min_error_statement=panic",
	}, settings...) {
		p.arguments = append(p.arguments, "-c", setting)
	}
	p.Start()
	p.Execute("SELECT 1") // The server listens before it accepts sessions.
	return p
}

// Execute waits until the server has recovered, runs statements, and returns the rows of the last with "|" between their values.
func (p *Postgres) Execute(statements string) (rows []string) {
	p.t.Helper()
	config, err := pgconn.ParseConfig(p.URL + "?sslmode=disable&password=none")
	require.NoError(p.t, err)
	config.Password = Password
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, config)
	for ; err != nil && ctx.Err() == nil; conn, err = pgconn.ConnectConfig(ctx, config) {
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(p.t, err)
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, statements).ReadAll()
	require.NoError(p.t, err)
	for _, row := range results[len(results)-1].Rows {
		rows = append(rows, string(bytes.Join(row, []byte("|"))))
	}
	return rows
}
