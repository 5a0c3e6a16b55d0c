// Package artifactcache keeps artifacts unpacked while task instances use them. The archive in the node's store is the
// only durable copy, so nothing here is fsynced, and nothing survives a restart.
package artifactcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/archive"
)

// removalDelay lets a restarting instance reuse its directory.
const removalDelay = 30 * time.Second

// Config connects a Cache to its node.
type Config struct {
	// Directory belongs to the cache alone.
	Directory string
	// OpenArchive waits until the node has the archive.
	OpenArchive func(ctx context.Context, hash string) (io.Reader, error)
	// ReserveBytes charges unpacked files to the node's disk limit.
	ReserveBytes func(byteCount int64) (release func(), err error)
	Logger       *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	config  Config
	mutex   sync.Mutex
	entries map[string]*entry
}

type entry struct {
	// userCount is guarded by Cache.mutex.
	userCount int
	// mutex is held while the artifact is unpacked, and guards the fields below.
	mutex sync.Mutex
	// directory is "" until the artifact is unpacked.
	directory    string
	releaseBytes func()
}

// New returns an empty Cache.
func New(config Config) (*Cache, error) {
	if err := RemoveTaskFiles(config.Directory); err != nil { // New directories have unique names, so leftovers only take space.
		config.Logger.Warn("cannot remove unpacked artifacts", "directory", config.Directory, "error", err)
	}
	return &Cache{config: config, entries: map[string]*entry{}}, nil
}

// PrepareDirectory returns a directory with the content of the artifact, which exists at least until ctx ends.
func (c *Cache) PrepareDirectory(ctx context.Context, hash string) (string, error) {
	current := c.acquireEntry(hash)
	scheduleRelease := func() { time.AfterFunc(removalDelay, func() { c.releaseEntry(hash) }) }
	defer func() { context.AfterFunc(ctx, scheduleRelease) }() // Deferred, so that no release overlaps the unpacking.
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.directory == "" {
		if err := c.unpackEntry(ctx, hash, current); err != nil {
			return "", fmt.Errorf("unpack artifact %.12s: %w", hash, errors.Join(err, current.removeDirectory()))
		}
	}
	return current.directory, nil
}

func (c *Cache) acquireEntry(hash string) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[hash] == nil {
		c.entries[hash] = &entry{}
	}
	c.entries[hash].userCount++
	return c.entries[hash]
}

func (c *Cache) releaseEntry(hash string) {
	c.mutex.Lock()
	current := c.entries[hash]
	current.userCount--
	isUnused := current.userCount == 0
	if isUnused {
		delete(c.entries, hash)
	}
	c.mutex.Unlock()
	if isUnused {
		if err := current.removeDirectory(); err != nil {
			c.config.Logger.Warn("cannot remove unpacked artifact", "hash", hash, "error", err)
		}
	}
}

// unpackEntry reads the archive twice, so that it writes nothing before the hash and the size are known.
func (c *Cache) unpackEntry(ctx context.Context, hash string, target *entry) error {
	source, err := c.config.OpenArchive(ctx, hash)
	if err != nil {
		return err
	}
	summary, err := archive.Validate(source)
	if err != nil {
		return err
	}
	if summary.Hash != hash {
		return fmt.Errorf("stored archive has the SHA-256 %s", summary.Hash)
	}
	if target.releaseBytes, err = c.config.ReserveBytes(summary.UnpackedBytes); err != nil {
		return err
	}
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil {
		return err
	}
	// A unique name cannot collide with a directory whose removal is in progress.
	if target.directory, err = os.MkdirTemp(c.config.Directory, hash[:12]+"-"); err != nil {
		return err
	}
	if source, err = c.config.OpenArchive(ctx, hash); err != nil {
		return err
	}
	return archive.Unpack(source, target.directory)
}

func (e *entry) removeDirectory() error {
	err := RemoveTaskFiles(e.directory)
	if e.releaseBytes != nil { // Only files that a task has created can remain, and those were never reserved.
		e.releaseBytes()
	}
	e.directory, e.releaseBytes = "", nil
	return err
}

// RemoveTaskFiles is os.RemoveAll for a directory in which a task may have left directories without permissions.
func RemoveTaskFiles(directory string) error {
	if os.RemoveAll(directory) == nil {
		return nil
	}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // The second removal reports what remains.
		}
		return nil
	})
	return os.RemoveAll(directory)
}
