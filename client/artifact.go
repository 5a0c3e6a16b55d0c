package client

import (
	"context"

	"furrow.example/furrow/internal/model/archive"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// PackArtifact returns the reproducible tar.gz archive of a directory's content, or of one file. It fails with
// TOO_LARGE above 64 MiB compressed or 256 MiB unpacked. It refuses files with cluster credentials.
// OpenArtifact and Client.UploadChunks allow 4 GiB, and send only what has changed.
func PackArtifact(path string) ([]byte, error) {
	content, err := archive.Pack(path)
	if err != nil {
		return nil, err
	}
	return content, archive.CheckNoCredentials(content)
}

// UploadArtifact returns the value for StageSpec.Artifact, once three nodes have fsynced the tar.gz archive in content.
// The cluster deletes an archive that no pipeline has referenced for ten minutes.
func (c *Client) UploadArtifact(ctx context.Context, content []byte) (hash string, err error) {
	if err := archive.CheckSize(len(content)); err != nil {
		return "", err
	}
	response, err := callMutation(withBulkTimeout(ctx), c, c.artifactRPC.UploadArtifact, &furrowv1.UploadArtifactRequest{Archive: content})
	return response.GetHash(), err
}
