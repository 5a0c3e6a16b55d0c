package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// minUploadBytesPerSecond determines by how much artifacts extend --timeout.
const minUploadBytesPerSecond = 128 << 10

// packedArtifact is one archive with the stages that run it.
type packedArtifact struct {
	path    string
	content []byte
	stages  []*furrowv1.StageSpec
}

// packArtifacts packs each distinct artifact of the pipeline file at filePath.
func packArtifacts(file *spec.File, filePath string) (artifacts []*packedArtifact, err error) {
	byPath := map[string]*packedArtifact{}
	for _, stage := range file.Pipeline.GetStages() {
		path, found := file.ArtifactPaths[stage.GetName()]
		if !found {
			continue
		}
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(filePath), path)
		}
		if byPath[path] == nil {
			content, err := client.PackArtifact(path)
			if err != nil {
				return nil, fmt.Errorf("%s: artifact %s of stage %s: %w", filePath, path, stage.GetName(), err)
			}
			byPath[path] = &packedArtifact{path: path, content: content}
			artifacts = append(artifacts, byPath[path])
		}
		byPath[path].stages = append(byPath[path].stages, stage)
	}
	return artifacts, nil
}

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
		artifacts, err := packArtifacts(file, in.arguments[0])
		if err != nil {
			return err
		}
		timeout := in.timeout
		for _, artifact := range artifacts {
			timeout += time.Duration(len(artifact.content)/minUploadBytesPerSecond) * time.Second
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for _, artifact := range artifacts {
			if isTerminal(getRawWriter(in.ErrOrStderr())) {
				in.PrintErrf("Uploading %s (%s).\n", artifact.path, humanize.IBytes(uint64(len(artifact.content))))
			}
			hash, err := in.client.UploadArtifact(ctx, artifact.content)
			if err != nil {
				return fmt.Errorf("upload artifact %s: %w", artifact.path, err)
			}
			for _, stage := range artifact.stages {
				stage.Artifact = hash
			}
		}
		return run(ctx, in, file.Pipeline)
	})
}
