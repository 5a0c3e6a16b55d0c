package connector

import (
	"fmt"
	"os"

	"github.com/jackc/pgx/v5/pgconn"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// neutralSettings replaces everything that pgconn would take from PG* variables, or from files in the node's home directory.
// Its password keeps the password file from being read.
const neutralSettings = "host=localhost port=5432 user=none dbname=none password=none connect_timeout=0 target_session_attrs=any " +
	"sslmode=disable sslnegotiation=postgres sslcertmode=allow sslsni=1 sslrootcert='' sslcert='' sslkey='' sslpassword='' " +
	"min_protocol_version=3.0 max_protocol_version=3.0 channel_binding=prefer require_auth=''"

// parseNeutralConfig returns a Config that does not depend on the node's environment. Only pgconn.ParseConfig can create one.
func parseNeutralConfig() (*pgconn.Config, error) {
	if os.Getenv("PGSERVICE") == "" {
		return pgconn.ParseConfig(neutralSettings)
	}
	// Only another service can replace that of the variable, so a pipe provides an empty one.
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	_, err = writer.WriteString("[empty]\n")
	if _ = writer.Close(); err != nil {
		return nil, err
	}
	return pgconn.ParseConfig(fmt.Sprintf("%s service=empty servicefile=/dev/fd/%d", neutralSettings, reader.Fd()))
}

func newPostgresConfig(i *instance, settings *furrowv1.PostgresSink) (*pgconn.Config, error) {
	endpoint, err := spec.ParsePostgresURL(settings.Url, settings.Tls)
	if err != nil {
		return nil, err
	}
	config, err := parseNeutralConfig()
	if err != nil {
		return nil, err
	}
	config.Host, config.Port, config.User, config.Database = endpoint.Host, endpoint.Port, endpoint.User, endpoint.Database
	config.Password, config.DialFunc = i.secrets.Get(spec.SecretPostgresPassword), i.newDialer().DialContext
	config.RuntimeParams = map[string]string{"application_name": "furrow", "client_encoding": "UTF8"}
	if endpoint.TLSMode == spec.TLSPrefer {
		config.Fallbacks = []*pgconn.FallbackConfig{{Host: endpoint.Host, Port: endpoint.Port}}
	}
	config.TLSConfig, err = i.newTLSConfig(endpoint, settings.Tls)
	return config, err
}
