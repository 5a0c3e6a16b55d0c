package api

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxArtifactRequestBytes admits the largest archive in base64, as JSON carries it.
const maxArtifactRequestBytes = archive.MaxBytes/3*4 + 1<<10

func (s *server) UploadArtifact(
	ctx context.Context, request *connect.Request[furrowv1.UploadArtifactRequest],
) (*connect.Response[furrowv1.UploadArtifactResponse], error) {
	content := request.Msg.GetArchive()
	if err := archive.CheckSize(len(content)); err != nil {
		return nil, err
	}
	summary, err := archive.Validate(bytes.NewReader(content))
	if err == nil {
		err = archive.CheckNoCredentials(content)
	}
	if err != nil {
		return nil, err
	}
	err = s.awaitReplication(ctx, func(done func(error)) { s.node.Artifacts.Upload(summary.Hash, content, done) })
	return respondToMutation(&furrowv1.UploadArtifactResponse{Hash: summary.Hash}, err)
}

// replicateArtifacts ensures that no pipeline is accepted unless three nodes store each of its artifacts.
func (s *server) replicateArtifacts(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	for _, hash := range artifact.ListHashes(definition) {
		if err := s.awaitReplication(ctx, func(done func(error)) { s.node.Artifacts.Replicate(hash, done) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) awaitReplication(ctx context.Context, start func(done func(error))) error {
	return s.awaitCompletion(ctx, func(done func(error)) func() {
		if s.node.Control.IsMember() {
			start(done)
		} else {
			done(notMemberError{s.node.Env.Self.Name})
		}
		return nil
	})
}
