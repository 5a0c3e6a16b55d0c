// Package artifactcache keeps artifacts unpacked while task instances use them. The archive in the node's store is the
// only durable copy, so nothing here is fsynced, and nothing survives a restart.
package artifactcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/archive"
)

// removalDelay lets a restarting instance reuse its directory.
const removalDelay = 30 * time.Second

var errIncomplete = errors.New("a file of the unpacked artifact is missing")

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
	files        FileList
}

// New returns an empty Cache.
func New(config Config) (*Cache, error) {
	if err := RemoveTaskFiles(config.Directory); err != nil { // New directories have unique names, so leftovers only take space.
		config.Logger.Warn("cannot remove unpacked artifacts", "directory", config.Directory, "error", err)
	}
	return &Cache{config: config, entries: map[string]*entry{}}, nil
}

// PrepareDirectory returns a directory with the content of the artifact, which the cache keeps at least until ctx ends.
// If any of its files has been deleted, it returns a new one.
func (c *Cache) PrepareDirectory(ctx context.Context, hash string) (string, error) {
	for {
		current := c.acquireEntry(hash)
		directory, err := c.prepareEntry(ctx, hash, current)
		if errors.Is(err, errIncomplete) {
			c.releaseEntry(hash, current)
			continue
		}
		context.AfterFunc(ctx, func() { time.AfterFunc(removalDelay, func() { c.releaseEntry(hash, current) }) })
		return directory, err
	}
}

// prepareEntry leaves an incomplete directory to the instances that run in it.
func (c *Cache) prepareEntry(ctx context.Context, hash string, target *entry) (string, error) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.directory == "" {
		if err := c.unpackEntry(ctx, hash, target); err != nil {
			return "", fmt.Errorf("unpack artifact %.12s: %w", hash, errors.Join(err, target.removeDirectory()))
		}
	} else if err := target.files.CheckExistence(); err != nil {
		c.config.Logger.Warn("artifact is unpacked again", "hash", hash, "error", err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.forgetEntry(hash, target)
		return "", errIncomplete
	}
	return target.directory, nil
}

// forgetEntry requires c.mutex.
func (c *Cache) forgetEntry(hash string, forgotten *entry) {
	if c.entries[hash] == forgotten {
		delete(c.entries, hash)
	}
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

func (c *Cache) releaseEntry(hash string, current *entry) {
	c.mutex.Lock()
	current.userCount--
	isUnused := current.userCount == 0
	if isUnused {
		c.forgetEntry(hash, current)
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
	if err := archive.Unpack(source, target.directory); err != nil {
		return err
	}
	target.files, err = ListFiles(target.directory)
	return err
}

func (e *entry) removeDirectory() error {
	err := RemoveTaskFiles(e.directory)
	if e.releaseBytes != nil { // Only files that a task has created can remain, and those were never reserved.
		e.releaseBytes()
	}
	e.directory, e.releaseBytes = "", nil
	return err
}
