package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// These determine by how much artifacts extend --timeout, in which a node may have to fetch what was sent, and unpack all.
	minUploadBytesPerSecond = 128 << 10
	minUnpackBytesPerSecond = 16 << 20
	maxConcurrentUploads    = 4
	// minAnnouncedBytes take about a second to read and hash.
	minAnnouncedBytes = 256 << 20
	// refreshInterval keeps the cluster from deleting an artifact while the others are still being uploaded.
	refreshInterval = 3 * time.Minute
	// maxLookupTime keeps a lookup that needs a quorum from delaying the refusal of an update without one.
	maxLookupTime = 2 * time.Second
)

// withDefinition is withClient for a command that names a pipeline file. It uploads the file's artifacts first.
func (c *connector) withDefinition(run func(context.Context, *invocation, *furrowv1.PipelineSpec) error) runFunction {
	return c.withStreamingClient(func(ctx context.Context, in *invocation) error {
		readCtx := ctx
		if in.Flags().Changed("timeout") {
			var cancel context.CancelFunc
			readCtx, cancel = context.WithTimeoutCause(ctx, in.timeout, fmt.Errorf("file %s did not end within --timeout %v", in.arguments[0], in.timeout))
			defer cancel()
		}
		file, err := parsePipelineFile(readCtx, in.Command, in.arguments[0])
		if err != nil {
			return err
		}
		extension, err := uploadArtifacts(ctx, in, file)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, in.timeout+extension)
		defer cancel()
		return file.LocateError(run(ctx, in, file.Pipeline))
	})
}

func estimateUploadTime(sizeBytes int64) time.Duration {
	return time.Duration(sizeBytes/minUploadBytesPerSecond) * time.Second
}

// artifactUpload is the upload of one path.
type artifactUpload struct {
	*artifactPath
	in      *invocation
	chunks  *client.Artifact
	options client.UploadOptions
	// These are those of client.UploadProgress.
	sentBytes    int64
	missingBytes atomic.Int64
}

// uploadArtifacts sets the hashes of file.LocalArtifacts, and returns the time that a node may need to start with them.
func uploadArtifacts(ctx context.Context, in *invocation, file *spec.File) (time.Duration, error) {
	uploads, err := prepareUploads(ctx, in, file)
	if uploads = slices.DeleteFunc(uploads, func(upload *artifactUpload) bool { return upload.keepCompressed(ctx) }); err != nil || len(uploads) == 0 {
		return 0, err
	}
	var sizeBytes int64
	for _, upload := range uploads {
		sizeBytes += upload.chunks.SizeBytes()
	}
	defer in.showByteProgress("Uploading artifacts", sizeBytes, func() (storedBytes int64) {
		for _, upload := range uploads {
			storedBytes += upload.chunks.SizeBytes() - upload.missingBytes.Load()
		}
		return storedBytes
	})()

	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	group, ctx := errgroup.WithContext(ctx) // Wait ends ctx.
	group.SetLimit(maxConcurrentUploads)
	for _, upload := range uploads {
		group.Go(func() error {
			hash, err := upload.send(ctx)
			if err != nil {
				return upload.explainError(in.arguments[0], err)
			}
			for _, use := range upload.uses {
				use.SetHash(hash)
			}
			refreshes.Go(func() { upload.refresh(ctx) })
			return nil
		})
	}
	err = group.Wait()
	extension := time.Duration(sizeBytes/minUnpackBytesPerSecond) * time.Second
	for _, upload := range uploads {
		extension += estimateUploadTime(upload.sentBytes)
	}
	return extension, err
}

// prepareUploads reads all artifacts, so that no error in one follows the upload of another.
func prepareUploads(ctx context.Context, in *invocation, file *spec.File) (uploads []*artifactUpload, err error) {
	paths, err := listArtifacts(file.LocalArtifacts, in.arguments[0])
	if err != nil {
		return nil, err
	}
	var contentBytes int64
	var group errgroup.Group
	group.SetLimit(maxConcurrentUploads)
	for _, path := range paths {
		upload := &artifactUpload{artifactPath: path, in: in, options: client.UploadOptions{Pipeline: file.Pipeline.GetName()}}
		// An update that skips the start check must not wait for any node.
		if flag := in.Flags().Lookup("skip-start-check"); flag != nil && flag.Value.String() == "false" {
			for _, use := range path.uses {
				upload.options.Uses = append(upload.options.Uses, &furrowv1.ArtifactUse{Stage: use.Stage.GetName(), Arch: use.Entry.GetArch()})
			}
		}
		uploads, contentBytes = append(uploads, upload), contentBytes+path.source.ContentBytes
	}
	if contentBytes >= minAnnouncedBytes && isTerminal(getRawWriter(in.ErrOrStderr())) {
		in.PrintErrf("Reading %s of artifacts.\n", humanize.IBytes(uint64(contentBytes)))
	}
	result := make(chan error, 1)
	go func() {
		for _, upload := range uploads {
			group.Go(upload.readChunks)
		}
		result <- group.Wait()
	}()
	select {
	case err := <-result:
		if err != nil {
			return nil, err
		}
		return uploads, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (u *artifactUpload) readChunks() (err error) {
	if u.chunks, err = client.OpenArtifact(u.path); err != nil {
		return u.explainError(u.in.arguments[0], err)
	}
	u.missingBytes.Store(u.chunks.SizeBytes())
	return nil
}

// keepCompressed reports whether the pipeline already runs the artifact as a compressed archive, and sets that
// hash. Another would make it new code, and restart its stages.
func (u *artifactUpload) keepCompressed(ctx context.Context) bool {
	if u.in.Name() != "update" || slices.ContainsFunc(u.uses, func(use spec.LocalArtifact) bool { return use.Entry != nil }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, min(u.in.timeout, maxLookupTime))
	defer cancel()
	current, _ := u.in.client.GetPipeline(ctx, u.options.Pipeline) // The update reports any error.
	isCompressed := func(stage *furrowv1.StageSpec) bool {
		return stage.GetArtifact() != "" && !chunktree.IsID(stage.GetArtifact())
	}
	if !slices.ContainsFunc(current.GetSpec().GetStages(), isCompressed) {
		return false
	}
	content, err := archive.Pack(u.path)
	hash := fmt.Sprintf("%x", sha256.Sum256(content))
	if err != nil || !slices.ContainsFunc(current.GetSpec().GetStages(), func(stage *furrowv1.StageSpec) bool { return stage.GetArtifact() == hash }) {
		return false
	}
	for _, use := range u.uses {
		use.SetHash(hash)
	}
	return true
}

// send applies --timeout to the time without progress.
func (u *artifactUpload) send(ctx context.Context) (hash string, err error) {
	uploadCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer, options, isStored := time.AfterFunc(u.in.timeout, cancel), u.options, false
	defer idleTimer.Stop()
	options.OnProgress = func(progress client.UploadProgress) {
		idleTimer.Reset(u.in.timeout)
		isStored, u.sentBytes = progress.IsStored, progress.SentBytes
		u.missingBytes.Store(progress.MissingBytes)
	}
	err = u.in.client.UploadChunks(uploadCtx, u.chunks, options)
	isInList := slices.ContainsFunc(u.uses, func(use spec.LocalArtifact) bool { return use.Entry != nil })
	switch hasTimedOut := err != nil && uploadCtx.Err() != nil && ctx.Err() == nil; {
	case errcode.Of(err) == errcode.Conflict && !isInList:
		return u.sendCompressed(ctx)
	case hasTimedOut && !isStored:
		return "", errcode.New(errcode.Unavailable, "the upload made no progress within --timeout %v; repeat the command to resume it: %v", u.in.timeout, err)
	case err != nil && !hasTimedOut:
		return "", err
	}
	return u.chunks.Hash(), nil
}

// sendCompressed is for a cluster below protocol version 4.
func (u *artifactUpload) sendCompressed(ctx context.Context) (hash string, err error) {
	content, err := client.PackArtifact(u.path)
	if err != nil {
		return "", fmt.Errorf("%w; that applies until all nodes have protocol version 4", err)
	}
	u.sentBytes = int64(len(content))
	ctx, cancel := context.WithTimeout(ctx, u.in.timeout+estimateUploadTime(u.sentBytes))
	defer cancel()
	return u.in.client.UploadArtifact(ctx, content)
}

// refresh repeats a finished upload, which sends no chunk, until ctx ends.
func (u *artifactUpload) refresh(ctx context.Context) {
	for {
		select {
		case <-time.After(refreshInterval):
			_ = u.in.client.UploadChunks(ctx, u.chunks, u.options) // The submission reports a missing artifact.
		case <-ctx.Done():
			return
		}
	}
}
