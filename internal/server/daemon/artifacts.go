package daemon

import (
	"context"
	"io"
	"path/filepath"

	"furrow.example/furrow/internal/execution/artifactcache"
	"furrow.example/furrow/internal/model/chunktree"
)

// maxChunkAttemptCount ends the unpacking on a disk that damages a chunk each time it is written.
const maxChunkAttemptCount = 3

func (d *Daemon) newArtifactCache() (*artifactcache.Cache, error) {
	return artifactcache.New(artifactcache.Config{
		Directory:    filepath.Join(d.config.DataDirectory, artifactDirectoryName),
		OpenArchive:  d.openArchive,
		OpenTree:     d.openTree,
		ReserveBytes: d.Store.ReserveBytes,
		Logger:       d.config.Logger,
	})
}

func (d *Daemon) fetchArtifact(ctx context.Context, hash string) error {
	result := make(chan error, 1)
	var cancel func()
	d.Loop.Post(func() { cancel = d.Node.Artifacts.Fetch(hash, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		d.Loop.Post(func() { cancel() })
		return ctx.Err()
	}
}

func (d *Daemon) openArchive(ctx context.Context, hash string) (io.Reader, error) {
	return &archiveReader{ctx: ctx, daemon: d, hash: hash}, d.fetchArtifact(ctx, hash)
}

// openTree returns a reader that waits for the repair of a damaged chunk.
func (d *Daemon) openTree(ctx context.Context, root chunktree.Hash) (*chunktree.Reader, error) {
	if err := d.fetchArtifact(ctx, root.FormatID()); err != nil {
		return nil, err
	}
	return chunktree.NewReader(root, func(hash chunktree.Hash) ([]byte, error) {
		for attemptCount := 1; ; attemptCount++ {
			var encoded []byte
			if err := d.Loop.Call(ctx, func() { encoded = d.Node.Artifacts.ReadTreeChunk(hash) }); err != nil {
				return nil, err
			}
			content, err := chunktree.VerifyChunk(encoded, hash)
			if err == nil || attemptCount == maxChunkAttemptCount {
				return content, err
			}
			d.Loop.Post(func() { d.Node.Artifacts.DiscardTreeChunk(root, hash) })
			if err := d.fetchArtifact(ctx, root.FormatID()); err != nil {
				return nil, err
			}
		}
	})
}

// archiveReader reads a stored archive, and occupies the event loop for only one chunk at a time.
type archiveReader struct {
	ctx        context.Context
	daemon     *Daemon
	hash       string
	chunkIndex uint64
	unread     []byte
}

func (r *archiveReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		var chunk []byte
		index := r.chunkIndex + 1
		if err := r.daemon.Loop.Call(r.ctx, func() { chunk = r.daemon.Node.Artifacts.ReadChunk(r.hash, index) }); err != nil {
			return 0, err
		}
		if chunk == nil {
			return 0, io.EOF
		}
		r.chunkIndex, r.unread = index, chunk
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
