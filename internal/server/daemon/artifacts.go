package daemon

import (
	"context"
	"io"
	"path/filepath"

	"furrow.example/furrow/internal/execution/artifactcache"
)

func (d *Daemon) newArtifactCache() (*artifactcache.Cache, error) {
	return artifactcache.New(artifactcache.Config{
		Directory:    filepath.Join(d.config.DataDirectory, artifactDirectoryName),
		OpenArchive:  d.openArchive,
		ReserveBytes: d.Store.ReserveBytes,
		Logger:       d.config.Logger,
	})
}

func (d *Daemon) openArchive(ctx context.Context, hash string) (io.Reader, error) {
	result := make(chan error, 1)
	d.Loop.Post(func() { d.Node.Artifacts.Fetch(hash, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return &archiveReader{ctx: ctx, daemon: d, hash: hash}, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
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
