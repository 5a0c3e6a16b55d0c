package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"furrow.example/furrow/internal/platform/vfs"
)

// WALDirectoryName is the subdirectory of the data directory that holds the WAL.
const WALDirectoryName = "wal"

// walCacheBytes holds the entries of two seconds at the rate of a typical node.
const walCacheBytes = 1536 << 10

// The other entries of the data directory. None of them holds durable data.
const (
	artifactDirectoryName = "artifacts"
	taskDirectoryName     = "tasks"
	lockFileName          = "lock"
)

const (
	fileCheckInterval = 5 * time.Second
	// restorationDelay lets a recursive deletion finish, which shows whether it includes the data directory itself.
	restorationDelay = time.Second
)

// errFilesRestored ends an incarnation whose WAL files were missing, and exist again.
var errFilesRestored = errors.New("the missing WAL files were written again from their open descriptors; stop a node before you empty its data directory")

func (d *Daemon) lockDataDirectory() error {
	directory := d.config.DataDirectory
	if err := checkNoForeignFiles(directory); err != nil {
		return err
	}
	if err := d.createWALDirectory(); err != nil {
		return err
	}
	// The lock on the directory outlasts a deletion of its entries. Earlier releases and network file systems know only that on the file.
	d.directoryLock = flock.New(directory, flock.SetFlag(os.O_RDONLY))
	for _, lock := range []*flock.Flock{d.directoryLock, flock.New(filepath.Join(directory, lockFileName))} {
		isLocked, err := lock.TryLock()
		if err != nil {
			return err
		}
		if !isLocked {
			return fmt.Errorf("data directory %s is in use by another node process", directory)
		}
		d.resources = append(d.resources, lock)
	}
	d.resources = append(d.resources, closeFunction(d.restoreWALFiles))
	return nil
}

func (d *Daemon) createWALDirectory() error {
	directory, fileSystem := d.config.DataDirectory, d.config.System.FS
	if err := os.MkdirAll(filepath.Join(directory, WALDirectoryName), 0o700); err != nil {
		return err
	}
	return errors.Join(fileSystem.SyncDirectory(directory), fileSystem.SyncDirectory(filepath.Join(directory, "..")))
}

// checkNoForeignFiles refuses a directory that no node has used, if this node would delete files in it.
func checkNoForeignFiles(directory string) error {
	hasEntry := func(name string) bool {
		_, err := os.Lstat(filepath.Join(directory, name))
		return err == nil
	}
	for _, name := range []string{artifactDirectoryName, taskDirectoryName} {
		if hasEntry(name) && !hasEntry(WALDirectoryName) && !hasEntry(lockFileName) {
			return fmt.Errorf("data directory %s belongs to no node but contains %q, which a node would overwrite; use an empty directory", directory, name)
		}
	}
	return nil
}

// openCommitter returns nil if the system has no asynchronous fsync.
func (d *Daemon) openCommitter() vfs.Committer {
	opener, ok := d.config.System.FS.(vfs.CommitterOpener)
	if !ok {
		return nil
	}
	committer, err := opener.OpenCommitter(d.Loop)
	if err != nil {
		d.config.Logger.Info("asynchronous fsync is unavailable; commits use a thread, which needs more CPU", "reason", err)
	}
	return committer
}

// restoreWALFiles writes the missing WAL files again, because their descriptors may hold the only copy, and then returns
// errFilesRestored. It creates no data directory: the missing one may have been moved or unmounted, and would then be an outdated copy.
func (d *Daemon) restoreWALFiles() error {
	if d.Store == nil || !d.Store.HasMissingFiles() {
		return nil
	}
	time.Sleep(restorationDelay)
	locked, err := d.directoryLock.Stat()
	if err != nil {
		return err
	}
	if current, err := os.Stat(d.config.DataDirectory); err != nil || !os.SameFile(locked, current) {
		return fmt.Errorf("data directory %s was deleted, moved, replaced or unmounted while the node was running", d.config.DataDirectory)
	}
	if err := d.createWALDirectory(); err != nil {
		return err
	}
	if _, err := d.Store.RestoreMissingFiles(); err != nil && !errors.Is(err, fs.ErrNotExist) { // After another deletion, the next incarnation repeats it.
		return err
	}
	return errFilesRestored
}

// watchFiles checks the files outside the WAL that the next start needs, until ctx ends.
func (d *Daemon) watchFiles(ctx context.Context) {
	ticker := time.NewTicker(fileCheckInterval)
	defer ticker.Stop()
	for wasMissing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if d.Transport.IsRevoked() && !d.readRevocation() {
			d.storeRevocation(true)
		}
		_, err := os.Stat(d.config.CredentialsPath)
		isMissing := errors.Is(err, fs.ErrNotExist)
		if isMissing && !wasMissing {
			d.config.Logger.Error("credentials file is missing; the node cannot start again without it", "path", d.config.CredentialsPath)
		}
		wasMissing = isMissing
	}
}

// closeFunction is an io.Closer.
type closeFunction func() error

func (f closeFunction) Close() error { return f() }
