package client

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// An upload has up to putCallCount calls of PutChunks in flight, each with about putCallBytes, or putCallChunkCount chunks.
	putCallCount      = 4
	putCallBytes      = 256 << 10
	putCallChunkCount = 16
	// maxQueuedRequests exceeds what the nodes request before they wait, so that a poll does not wait for the link.
	maxQueuedRequests = 4096
)

// Artifact is a file or directory that has been divided into chunks. It holds their hashes, and reads them again for an
// upload, so the files must not change meanwhile.
type Artifact struct {
	source *archive.Source
	tree   *chunktree.Tree
}

// OpenArtifact reads a file or a directory's content once. It fails with TOO_LARGE above 4 GiB or 250,000 entries, before it
// reads any content. It refuses files with cluster credentials.
func OpenArtifact(path string) (*Artifact, error) {
	source, err := archive.OpenSource(path)
	if err != nil {
		return nil, err
	}
	tree, err := source.BuildTree()
	if err != nil {
		return nil, err
	}
	return &Artifact{source: source, tree: tree}, nil
}

// Hash returns the value for ArtifactSpec.Hash or StageSpec.Artifact. It depends only on names, content, link targets and
// executable bits.
func (a *Artifact) Hash() string { return a.tree.Root.FormatID() }

// SizeBytes returns the uncompressed size of all chunks.
func (a *Artifact) SizeBytes() int64 { return a.tree.SizeBytes }

// UploadOptions are those of UploadChunks.
type UploadOptions struct {
	// Pipeline names the pipeline that will use the artifact. Without it, the chunks of its earlier revisions may be sent again.
	Pipeline string
	// Uses makes the upload reach the nodes that now run these stages of Pipeline too, so that an update does not pause them.
	Uses []*furrowv1.ArtifactUse
	// OnProgress, if not nil, runs after each change of the progress. No two calls overlap.
	OnProgress func(UploadProgress)
}

// UploadProgress describes a running upload.
type UploadProgress struct {
	// SentBytes is the compressed size of the chunks that the client has sent.
	SentBytes int64
	// MissingBytes is the most that any receiving node lacks of Artifact.SizeBytes.
	MissingBytes int64
	// IsStored means that three nodes have the artifact, and only the nodes of UploadOptions.Uses are still receiving it.
	IsStored bool
}

// UploadChunks returns when three nodes have fsynced artifact. It sends only the chunks that they lack, so a second call
// resumes an interrupted one. The cluster deletes an artifact that no pipeline has referenced for ten minutes. A cluster below
// protocol version 4 refuses with CONFLICT, and accepts only UploadArtifact.
func (c *Client) UploadChunks(ctx context.Context, artifact *Artifact, options UploadOptions) error {
	u := &chunkUpload{client: c, artifact: artifact, options: options, progress: UploadProgress{MissingBytes: artifact.SizeBytes()}}
	wasRefused := false
	for retries := (retrySchedule{client: c}); ; {
		address, err := c.FindLiveNode(ctx)
		if err == nil {
			err = u.uploadToNode(withBulkTimeout(ctx), address, !c.config.DisableDiscovery)
		}
		switch code := errcode.Of(err); {
		case code == errcode.NoQuorum && !wasRefused && c.probeNodes(ctx).isConnected: // As in callMutation.
			wasRefused = true
		case code != errcode.Unavailable && code != errcode.Backpressure:
			return err
		}
		if err := retries.waitForRetry(ctx, err); err != nil {
			return err
		}
	}
}

type chunkUpload struct {
	client   *Client
	artifact *Artifact
	options  UploadOptions

	mutex    sync.Mutex
	progress UploadProgress
}

// errUploadEnded cancels the calls for chunks that no node needs any more.
var errUploadEnded = errors.New("the upload has ended")

// redirectError ends an upload before its start.
type redirectError struct{ address string }

func (e redirectError) Error() string { return "the upload continues at " + e.address }

func (u *chunkUpload) uploadToNode(ctx context.Context, address string, allowsRedirect bool) error {
	requested := make(chan chunktree.Hash, maxQueuedRequests)
	group, callCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return u.pollRequests(callCtx, address, allowsRedirect, requested) })
	for range putCallCount {
		group.Go(func() error { return u.sendChunks(callCtx, address, requested) })
	}
	err := group.Wait()
	if redirect, isRedirect := errors.AsType[redirectError](err); isRedirect {
		probeCtx, cancel := context.WithTimeout(ctx, 2*u.client.timeScale.getScale().FailureTimeout())
		defer cancel()
		if u.client.probeNode(probeCtx, redirect.address).isConnected { // The client may reach only some nodes.
			address = redirect.address
		}
		return u.uploadToNode(ctx, address, false)
	} else if errors.Is(err, errUploadEnded) {
		return nil
	}
	return err
}

func (u *chunkUpload) pollRequests(ctx context.Context, address string, allowsRedirect bool, requested chan<- chunktree.Hash) error {
	request := &furrowv1.PollUploadRequest{
		Hash: u.artifact.Hash(), StoredBytes: u.artifact.tree.StoredBytes, UnpackedBytes: u.artifact.source.UnpackedBytes,
		Pipeline: u.options.Pipeline, Uses: u.options.Uses, AllowsRedirect: allowsRedirect,
	}
	for {
		response, err := callNode(ctx, u.client, address, u.callPollUpload, request)
		if err != nil {
			return err
		} else if response.GetHolderAddress() != "" {
			return redirectError{response.GetHolderAddress()}
		}
		u.updateProgress(func(progress *UploadProgress) {
			if progress.IsStored = response.GetIsStored(); response.MissingBytes != nil {
				progress.MissingBytes = min(response.GetMissingBytes(), u.artifact.SizeBytes())
			}
		})
		if response.GetIsStored() && len(response.GetPendingNodes()) == 0 {
			u.client.hasProtocol4.Store(true)
			return errUploadEnded
		}
		for _, encoded := range response.GetRequestedHashes() {
			hash, _ := chunktree.ParseHash(encoded) // The tree has no chunk for an invalid one.
			select {
			case requested <- hash:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		request.Cursor = response.GetCursor()
	}
}

// callPollUpload makes the answer of a node that lacks the procedure a refusal.
func (u *chunkUpload) callPollUpload(
	ctx context.Context, request *connect.Request[furrowv1.PollUploadRequest],
) (*connect.Response[furrowv1.PollUploadResponse], error) {
	response, err := u.client.artifactRPC.PollUpload(ctx, request)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		err = wire.EncodeError(errcode.New(errcode.Conflict, "an upload in chunks needs protocol version 4, but a node is of an earlier release; upgrade all nodes"))
	}
	return response, err
}

// sendChunks runs until ctx ends or a call fails.
func (u *chunkUpload) sendChunks(ctx context.Context, address string, requested <-chan chunktree.Hash) error {
	for {
		chunks, err := u.readNextChunks(ctx, requested)
		if err == nil {
			_, err = callNode(ctx, u.client, address, u.client.artifactRPC.PutChunks, &furrowv1.PutChunksRequest{Hash: u.artifact.Hash(), Chunks: chunks})
		}
		if err != nil {
			return err
		}
		u.updateProgress(func(progress *UploadProgress) {
			for _, encoded := range chunks {
				progress.SentBytes += int64(len(encoded))
			}
		})
	}
}

// readNextChunks waits for one request, and adds those that are queued already.
func (u *chunkUpload) readNextChunks(ctx context.Context, requested <-chan chunktree.Hash) (chunks [][]byte, err error) {
	var hash chunktree.Hash
	select {
	case hash = <-requested:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for byteCount := 0; ; {
		content, err := u.artifact.tree.ReadChunk(hash)
		if err != nil {
			return nil, err
		}
		encoded := chunktree.EncodeChunk(content)
		if chunks, byteCount = append(chunks, encoded), byteCount+len(encoded); byteCount >= putCallBytes || len(chunks) == putCallChunkCount {
			return chunks, nil
		}
		select {
		case hash = <-requested:
		default:
			return chunks, nil
		}
	}
}

func (u *chunkUpload) updateProgress(update func(*UploadProgress)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	previous := u.progress
	if update(&u.progress); u.progress != previous && u.options.OnProgress != nil {
		u.options.OnProgress(u.progress)
	}
}
