package daemon

import (
	"path/filepath"

	"furrow.example/furrow/internal/execution/connector"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/tasklog"
)

// addConnectors returns a factory that runs sources and sinks, and passes other stages to next.
func (d *Daemon) addConnectors(logs *tasklog.Store, next executor.BackendFactory) executor.BackendFactory {
	config := d.newConnectorConfig()
	config.OpenOutput = logs.OpenOutput
	return connector.NewFactory(config, next)
}

// newConnectorConfig leaves OpenOutput nil.
func (d *Daemon) newConnectorConfig() connector.Config {
	return connector.Config{
		NodeName: d.credentials.Name(), PrivateFile: d.config.CredentialsPath,
		// The WAL may be a link to another disk.
		PrivateDirectories: []string{d.config.DataDirectory, filepath.Join(d.config.DataDirectory, WALDirectoryName)},
	}
}
