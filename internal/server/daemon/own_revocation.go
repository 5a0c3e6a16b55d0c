package daemon

import (
	"errors"
	"os"
	"path/filepath"
)

// revocationFileName exists in the data directory while peers refuse the node as revoked.
const revocationFileName = "node-revoked"

func (d *Daemon) readRevocation() (isRevoked bool) {
	_, err := os.Stat(filepath.Join(d.config.DataDirectory, revocationFileName))
	return err == nil
}

func (d *Daemon) storeRevocation(isRevoked bool) {
	var err error
	if path := filepath.Join(d.config.DataDirectory, revocationFileName); isRevoked {
		err = os.WriteFile(path, nil, 0o600)
	} else {
		err = os.Remove(path)
	}
	if err = errors.Join(err, d.config.System.FS.SyncDirectory(d.config.DataDirectory)); err != nil {
		d.config.Logger.Warn("revocation not stored", "is_revoked", isRevoked, "error", err)
	}
}
