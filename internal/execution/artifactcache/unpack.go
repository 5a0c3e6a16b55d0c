package artifactcache

import (
	"context"
	"encoding/hex"
	"fmt"

	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
)

// prefixLength is the number of a hash's digits in names and errors.
const prefixLength = 12

// unpackEntry fills the entry of one artifact.
func (c *Cache) unpackEntry(ctx context.Context, hash string, target *entry) (err error) {
	prefix := hash[:prefixLength]
	if root, isTree := chunktree.ParseID(hash); isTree {
		prefix = hex.EncodeToString(root[:prefixLength/2])
		err = c.unpackTree(ctx, root, prefix, target)
	} else {
		err = c.unpackArchive(ctx, hash, prefix, target)
	}
	if err != nil {
		return fmt.Errorf("unpack artifact %s: %w", prefix, err)
	}
	return nil
}

func (c *Cache) unpackTree(ctx context.Context, root chunktree.Hash, prefix string, target *entry) error {
	source, err := c.config.OpenTree(ctx, root)
	if err != nil {
		return err
	}
	if err := archive.CheckTreeRoot(source.Root); err != nil {
		return err
	}
	if target.release, err = c.config.ReserveBytes(source.Root.Archive.GetUnpackedBytes()); err != nil {
		return err
	}
	if err := c.createDirectory(target, prefix); err != nil {
		return err
	}
	target.isFile = source.Root.Archive.GetIsFile()
	return archive.UnpackTree(source, target.directory)
}

// unpackArchive reads the archive twice, so that it writes nothing before the hash and the size are known.
func (c *Cache) unpackArchive(ctx context.Context, hash, prefix string, target *entry) error {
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
	if target.release, err = c.config.ReserveBytes(summary.UnpackedBytes); err != nil {
		return err
	}
	if err := c.createDirectory(target, prefix); err != nil {
		return err
	}
	if source, err = c.config.OpenArchive(ctx, hash); err != nil {
		return err
	}
	return archive.Unpack(source, target.directory)
}
