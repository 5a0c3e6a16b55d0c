package artifactcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/internal/execution/sandbox"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// PrepareWorkingDirectory is PrepareDirectory for the artifacts of a stage, each at its mount. The files are hard links to
// those of the single artifacts, so that an update unpacks only the artifacts that it changes. They are read-only, because other
// revisions may have the same files. A task can override that, so no file is linked for two values of stage.
func (c *Cache) PrepareWorkingDirectory(ctx context.Context, stage string, artifacts []*furrowv1.ArtifactSpec) (string, error) {
	if len(artifacts) == 1 && artifacts[0].GetMount() == spec.TopMount {
		return c.PrepareDirectory(ctx, artifacts[0].GetHash())
	}
	var key strings.Builder
	fmt.Fprintf(&key, "%q", stage)
	for _, artifact := range artifacts {
		fmt.Fprintf(&key, "%q%q", artifact.GetHash(), artifact.GetMount())
	}
	return c.useEntry(ctx, key.String(), func(target *entry) error { return c.combineArtifacts(ctx, stage, artifacts, target) })
}

func (c *Cache) combineArtifacts(ctx context.Context, stage string, artifacts []*furrowv1.ArtifactSpec, target *entry) error {
	parts := make([]*entry, len(artifacts))
	target.release = func() {
		for _, part := range parts {
			c.releaseEntry(part)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, artifact := range artifacts {
		group.Go(func() (err error) {
			hash := artifact.GetHash() // That alone is the key of PrepareDirectory, whose files are writable.
			parts[index], _, err = c.acquirePreparedEntry("linked "+hash+stage, func(part *entry) error { return c.unpackEntry(ctx, hash, part) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.createDirectory(target, "stage"); err != nil {
		return err
	}
	for index, part := range parts {
		if err := linkFiles(part, artifacts[index].GetMount(), target.directory); err != nil {
			return fmt.Errorf("mount element %d of this node's artifacts at %q: %w", index+1, artifacts[index].GetMount(), err)
		}
	}
	return nil
}

// linkFiles adds the files of part to directory. It follows no symbolic link, and replaces nothing.
func linkFiles(part *entry, mount, directory string) error {
	parent := directory
	for name := range strings.SplitSeq(path.Dir(spec.ResolveMount(mount, "entry", part.isFile)), "/") {
		parent = filepath.Join(parent, name)
		if err := ensureDirectory(parent); err != nil {
			return err
		}
	}
	for source := range part.files.iterateFiles {
		name, isEntry := strings.CutPrefix(source, filepath.Clean(part.directory)+string(filepath.Separator))
		if !isEntry {
			continue
		}
		if err := linkFile(source, filepath.Join(directory, spec.ResolveMount(mount, name, part.isFile))); err != nil {
			return err
		} else if part.isFile { // Any further entry could lie below the first, which may be a symbolic link.
			break
		}
	}
	return nil
}

func linkFile(source, destination string) error {
	info, err := os.Lstat(source)
	switch {
	case err != nil:
	case info.IsDir():
		err = ensureDirectory(destination)
	case info.Mode().IsRegular():
		if err = protectFile(source, info.Mode()); err == nil {
			err = os.Link(source, destination)
		}
	default:
		var target string
		if target, err = os.Readlink(source); err == nil {
			err = os.Symlink(target, destination)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return newCollisionError(destination)
	}
	return err
}

// protectFile makes a file read-only, and readable by any user that can reach it. The modes do not bind a task of root, unless the file's
// owner has no id in the task's user namespace.
func protectFile(path string, mode fs.FileMode) error {
	const readBits, executeBits = 0o444, 0o111
	protected := fs.FileMode(readBits)
	if mode&executeBits != 0 {
		protected |= executeBits
	}
	if mode == protected {
		return nil
	}
	err := os.Chmod(path, protected)
	if os.Geteuid() == 0 {
		_ = os.Lchown(path, sandbox.UnmappedID, -1) // A container or a file system may lack that id.
	}
	return err
}

func ensureDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if info, err := os.Lstat(path); err != nil || info.IsDir() {
		return err
	}
	return newCollisionError(path)
}

func newCollisionError(path string) error {
	return fmt.Errorf("%s collides with a file of an earlier artifact", path)
}
