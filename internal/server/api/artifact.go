package api

import (
	"bytes"
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxArtifactRequestBytes admits the largest archive in base64, as JSON carries it.
const maxArtifactRequestBytes = archive.MaxBytes/3*4 + 1<<10

const maxConcurrentReplications = 8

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

func (s *server) PollUpload(
	ctx context.Context, request *connect.Request[furrowv1.PollUploadRequest],
) (*connect.Response[furrowv1.PollUploadResponse], error) {
	message := request.Msg
	size := artifact.Size{StoredBytes: message.GetStoredBytes(), UnpackedBytes: message.GetUnpackedBytes()}
	switch {
	case !chunktree.IsID(message.GetHash()):
		return nil, errcode.New(errcode.InvalidArgument, `hash %.80q is not "tree:" and a SHA-256 in lowercase hexadecimal`, message.GetHash())
	case min(size.StoredBytes, size.UnpackedBytes) < 0:
		return nil, errcode.New(errcode.InvalidArgument, "stored_bytes %d and unpacked_bytes %d must not be negative", size.StoredBytes, size.UnpackedBytes)
	case max(size.StoredBytes, size.UnpackedBytes) > archive.MaxTreeBytes:
		return nil, errcode.New(errcode.TooLarge, "artifact takes %d bytes; the limit is %d", max(size.StoredBytes, size.UnpackedBytes), archive.MaxTreeBytes)
	}
	_, err := readState(ctx, s, func(state *controlstate.State) (struct{}, error) {
		if !state.HasProtocol4() {
			return struct{}{}, newProtocol4Error(state, "an upload in chunks")
		} else if message.GetCursor() != 0 {
			return struct{}{}, nil
		}
		return struct{}{}, checkArtifactSpace(state.Nodes(), &furrowv1.StageSpec{Artifacts: []*furrowv1.ArtifactSpec{{DiskBytes: size.CountDiskBytes()}}})
	})
	if err != nil {
		return respondToMutation[furrowv1.PollUploadResponse](nil, err)
	}
	return buildResponse(awaitResult(ctx, s, func(done func(*furrowv1.PollUploadResponse, error)) func() {
		s.node.Artifacts.PollUpload(message, done)
		return nil
	}))
}

func (s *server) PutChunks(
	ctx context.Context, request *connect.Request[furrowv1.PutChunksRequest],
) (*connect.Response[furrowv1.PutChunksResponse], error) {
	uploadHash := request.Msg.GetHash()
	for index, encoded := range request.Msg.GetChunks() {
		content, hash, err := chunktree.DecodeChunk(encoded)
		if err == nil && hash.FormatID() == uploadHash {
			var root *chunktree.Root
			if root, err = chunktree.ParseRoot(content); err == nil {
				err = archive.CheckTreeRoot(root)
			}
		}
		if err != nil && errcode.Of(err) == "" {
			return nil, errcode.New(errcode.InvalidArgument, "element %d of chunks: %v", index, err)
		} else if err != nil {
			return nil, err
		}
		if err := s.loop.Call(ctx, func() { s.node.Artifacts.SupplyChunk(uploadHash, hash, encoded) }); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&furrowv1.PutChunksResponse{}), nil
}

func newProtocol4Error(state *controlstate.State, subject string) error {
	return errcode.New(errcode.Conflict, "%s needs protocol version 4, but the cluster has %d; upgrade or revoke the nodes %v",
		subject, state.ProtocolVersion(), state.ListNodesBelowProtocol(4))
}

// prepareArtifacts ensures that no pipeline is accepted unless three nodes store each of its artifacts, and each stage fits some
// node. It sets ArtifactSpec.disk_bytes, and returns the size of each artifact.
func (s *server) prepareArtifacts(ctx context.Context, definition *furrowv1.PipelineSpec) (map[string]artifact.Size, error) {
	hashes := artifact.ListHashes(definition)
	if len(hashes) == 0 {
		return nil, nil
	}
	nodes, err := readState(ctx, s, func(state *controlstate.State) ([]*controlstate.Node, error) {
		for _, stage := range definition.GetStages() {
			if !state.HasProtocol4() && (len(stage.GetArtifacts()) > 0 || chunktree.IsID(stage.GetArtifact())) {
				return nil, newProtocol4Error(state, fmt.Sprintf("stage %q: artifacts", stage.GetName()))
			}
		}
		return state.Nodes(), nil
	})
	if err != nil {
		return nil, err
	}
	sizes, err := s.replicateArtifacts(ctx, hashes, definition.GetName())
	if err != nil {
		return nil, err
	}
	for _, stage := range definition.GetStages() {
		entries := spec.ListArtifacts(stage)
		for _, entry := range entries {
			entry.DiskBytes = sizes[entry.GetHash()].CountDiskBytes()
		}
		if err := checkArtifactSpace(nodes, &furrowv1.StageSpec{
			Name: stage.GetName(), Constraints: stage.GetConstraints(), ConstraintLists: stage.GetConstraintLists(), Artifacts: entries,
		}); err != nil {
			return nil, err
		}
	}
	return sizes, nil
}

func (s *server) replicateArtifacts(ctx context.Context, hashes []string, pipelineName string) (map[string]artifact.Size, error) {
	sizes := map[string]artifact.Size{} // Only the event loop writes it.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReplications)
	for _, hash := range hashes {
		group.Go(func() error {
			return s.awaitCompletion(ctx, func(done func(error)) func() {
				return s.node.Artifacts.ReplicateForPipeline(hash, pipelineName, func(size artifact.Size, err error) {
					sizes[hash] = size
					done(err)
				})
			})
		})
	}
	return sizes, group.Wait()
}

// checkArtifactSpace refuses a stage whose artifacts exceed the disk limit of every node that could otherwise run it.
func checkArtifactSpace(nodes []*controlstate.Node, stage *furrowv1.StageSpec) error {
	var largest *controlstate.Node
	for _, node := range nodes {
		if node.MeetsConstraints(stage) {
			return nil
		} else if node.HasLabels(stage) && spec.SupportsArchitecture(stage, node.Architecture) && (largest == nil || node.DiskLimit > largest.DiskLimit) {
			largest = node
		}
	}
	if largest == nil { // The tasks wait for a node, as for one with their labels.
		return nil
	}
	subject := "the artifact needs"
	if stage.GetName() != "" {
		subject = fmt.Sprintf("stage %q: its artifacts need", stage.GetName())
	}
	return errcode.New(errcode.TooLarge, "%s %s of a node's disk-limit, stored and unpacked, but the highest limit of a suitable node is %s, on %s", subject,
		humanize.IBytes(uint64(spec.CountArtifactDiskBytes(stage, largest.Architecture))), humanize.IBytes(uint64(largest.DiskLimit)), largest.Member.Name)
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
