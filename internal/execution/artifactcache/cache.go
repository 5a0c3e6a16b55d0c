// Package artifactcache keeps artifacts unpacked while task instances use them. The artifact in the node's store is the
// only durable copy, so nothing here is fsynced, and nothing survives a restart.
package artifactcache

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/chunktree"
)

// removalDelay lets a restarting instance reuse its directory.
const removalDelay = 30 * time.Second

var errIncomplete = errors.New("a file of the unpacked artifact is missing or changed")

// Config connects a Cache to its node.
type Config struct {
	// Directory belongs to the cache alone.
	Directory string
	// OpenArchive waits until the node has a compressed archive, and OpenTree until it has a chunk tree.
	OpenArchive func(ctx context.Context, hash string) (io.Reader, error)
	OpenTree    func(ctx context.Context, root chunktree.Hash) (*chunktree.Reader, error)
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

// entry is the directory of one artifact, or a working directory that combines several.
type entry struct {
	key string
	// userCount is guarded by Cache.mutex.
	userCount int
	// mutex is held while the artifact is unpacked, and guards the fields below.
	mutex sync.Mutex
	// directory is "" until the artifact is unpacked.
	directory string
	// release returns the disk space of the directory, or the entries that it combines.
	release func()
	files   FileList
	// isFile means that the artifact stands for the only file in directory.
	isFile bool
}

// New returns an empty Cache.
func New(config Config) (*Cache, error) {
	if err := RemoveTaskFiles(config.Directory); err != nil { // New directories have unique names, so leftovers only take space.
		config.Logger.Warn("cannot remove unpacked artifacts", "directory", config.Directory, "error", err)
	}
	return &Cache{config: config, entries: map[string]*entry{}}, nil
}

// PrepareDirectory returns a directory with the content of the artifact, which the cache keeps at least until ctx ends.
// If any of its files has been deleted or changed, it returns a new one.
func (c *Cache) PrepareDirectory(ctx context.Context, hash string) (string, error) {
	return c.useEntry(ctx, hash, func(target *entry) error { return c.unpackEntry(ctx, hash, target) })
}

func (c *Cache) useEntry(ctx context.Context, key string, fill func(*entry) error) (string, error) {
	current, directory, err := c.acquirePreparedEntry(key, fill)
	context.AfterFunc(ctx, func() { time.AfterFunc(removalDelay, func() { c.releaseEntry(current) }) })
	return directory, err
}

// acquirePreparedEntry calls fill unless the entry has a complete directory. The caller releases the entry, also after an error.
func (c *Cache) acquirePreparedEntry(key string, fill func(*entry) error) (*entry, string, error) {
	for {
		current := c.acquireEntry(key)
		directory, err := c.prepareEntry(current, fill)
		if !errors.Is(err, errIncomplete) {
			return current, directory, err
		}
		c.releaseEntry(current)
	}
}

// prepareEntry leaves an incomplete directory to the instances that run in it.
func (c *Cache) prepareEntry(target *entry, fill func(*entry) error) (string, error) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.directory == "" {
		err := fill(target)
		if err == nil {
			target.files, err = ListFiles(target.directory)
		}
		if err != nil {
			return "", errors.Join(err, target.removeDirectory())
		}
	} else if err := target.files.CheckUnchanged(); err != nil {
		c.config.Logger.Warn("artifact is unpacked again", "directory", target.directory, "error", err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.forgetEntry(target)
		return "", errIncomplete
	}
	return target.directory, nil
}

// forgetEntry requires c.mutex.
func (c *Cache) forgetEntry(forgotten *entry) {
	if c.entries[forgotten.key] == forgotten {
		delete(c.entries, forgotten.key)
	}
}

func (c *Cache) acquireEntry(key string) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[key] == nil {
		c.entries[key] = &entry{key: key}
	}
	c.entries[key].userCount++
	return c.entries[key]
}

func (c *Cache) releaseEntry(current *entry) {
	c.mutex.Lock()
	current.userCount--
	isUnused := current.userCount == 0
	if isUnused {
		c.forgetEntry(current)
	}
	c.mutex.Unlock()
	if isUnused {
		directory := current.directory
		if err := current.removeDirectory(); err != nil {
			c.config.Logger.Warn("cannot remove unpacked artifact", "directory", directory, "error", err)
		}
	}
}

// createDirectory gives target a unique name, which cannot collide with a directory whose removal is in progress.
func (c *Cache) createDirectory(target *entry, prefix string) (err error) {
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil {
		return err
	}
	target.directory, err = os.MkdirTemp(c.config.Directory, prefix+"-")
	return err
}

func (e *entry) removeDirectory() error {
	err := RemoveTaskFiles(e.directory)
	if e.release != nil { // Only files that a task has created can remain, and those were never reserved.
		e.release()
	}
	e.directory, e.release = "", nil
	return err
}
