package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// startCheckNodeCount nodes must fail before code is refused, because a task that cannot start on one node moves to another.
	startCheckNodeCount    = 3
	startCheckPollInterval = 50 * time.Millisecond
	// maxStartCheckTime applies to a request without a deadline.
	maxStartCheckTime = 10 * time.Minute
	// maxStartCheckDownloadBytes is the largest artifact that any node may download for a check.
	maxStartCheckDownloadBytes = 512 << 10
)

var errNoAnswer = errors.New("did not answer")

// checkNewCode returns INVALID_SPEC unless each stage of definition that has new code, secrets or memory limit starts on a node.
func (s *server) checkNewCode(ctx context.Context, current *controlstate.Pipeline, definition *furrowv1.PipelineSpec, sizes map[string]artifact.Size) error {
	timeout := maxStartCheckTime
	if deadline, found := ctx.Deadline(); found {
		timeout = time.Until(deadline) * 3 / 4 // The rest is for the update, or for the refusal to reach the client.
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, stage := range definition.GetStages() {
		before := spec.GetStage(current.Spec, stage.GetName())
		if before == nil || !spec.HasSameCode(before, stage) || before.GetMemoryBytes() != stage.GetMemoryBytes() ||
			!maps.Equal(before.GetSecrets(), stage.GetSecrets()) {
			largest := &furrowv1.ArtifactSpec{}
			for _, entry := range spec.ListArtifacts(stage) {
				if sizes[entry.GetHash()].StoredBytes > max(sizes[largest.GetHash()].StoredBytes, maxStartCheckDownloadBytes) {
					largest = entry
				}
			}
			group.Go(func() error {
				return s.checkStageStarts(ctx, current, stage, largest.GetHash(), sizes[largest.GetHash()].StoredBytes, timeout)
			})
		}
	}
	return group.Wait()
}

// checkQuorum asks the voters, because Control.IsConnected is also false just after the node's start.
func (s *server) checkQuorum(ctx context.Context) error {
	return s.awaitCompletion(ctx, func(done func(error)) func() {
		s.node.Control.CheckQuorum(func(hasQuorum bool) {
			if hasQuorum {
				done(nil)
			} else {
				done(errcode.New(errcode.NoQuorum, "node %q has no contact with a quorum", s.node.Env.Self.Name))
			}
		})
		return nil
	})
}

// checkStageStarts avoids the download of largeArtifact, unless that is "".
func (s *server) checkStageStarts(
	ctx context.Context, current *controlstate.Pipeline, stage *furrowv1.StageSpec, largeArtifact string, storedBytes int64, timeout time.Duration,
) error {
	if err := s.checkQuorum(ctx); err != nil {
		return err
	}
	var nodes []string
	var failure error
	_, err := readState(ctx, s, func(state *controlstate.State) (struct{}, error) {
		eligible, unmetRequirement := placement.SelectMatchingNodes(placement.ListUpNodes(state), stage)
		var holders []string
		if largeArtifact != "" {
			holders = s.node.Artifacts.ListHolders(largeArtifact, current.Spec.GetName(), storedBytes)
		}
		nodes, failure = selectCheckingNodes(state, current, stage, eligible, holders), errors.New("no node that is up has "+unmetRequirement)
		return struct{}{}, nil
	})
	if err != nil {
		return err
	}
	checkCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pipeline := &furrowv1.PipelineSpec{Name: current.Spec.GetName(), Stages: []*furrowv1.StageSpec{stage}}
	var answeredFailure error
	for _, node := range nodes {
		var outcome *querypb.StartOutcome
		if outcome, failure = s.startOnNode(checkCtx, node, pipeline); ctx.Err() != nil {
			return ctx.Err()
		}
		if failure == nil {
			return s.checkCodeKind(ctx, current, stage, outcome)
		}
		if checkCtx.Err() != nil {
			answeredFailure = fmt.Errorf("it has not started on node %q within %v; raise --timeout if it is slow", node, timeout.Round(time.Second))
			break
		} else if !errors.Is(failure, errNoAnswer) {
			answeredFailure = failure
		}
	}
	if answeredFailure == nil && spec.IsPerNode(stage) { // Absent nodes block no update.
		return nil
	}
	return errcode.New(errcode.InvalidSpec, "stage %q: the new code cannot start, so the pipeline is unchanged (--skip-start-check updates it anyway): %v",
		stage.GetName(), cmp.Or(answeredFailure, failure))
}

// selectCheckingNodes prefers nodes that run no task of the stage, whose memory, ports and devices the old code holds. If the
// stage has a large artifact, and so holders is not empty, it prefers even an owner to a node that would have to download that.
func selectCheckingNodes(
	state *controlstate.State, pipeline *controlstate.Pipeline, stage *furrowv1.StageSpec, eligible []*controlstate.Node, holders []string,
) []string {
	stageIndex, _ := spec.FindStage(pipeline.Spec, stage.GetName())
	isOfStage := func(task *controlstate.Task) bool {
		return task.ID.Pipeline() == pipeline.ID && task.ID.StageIndex() == stageIndex
	}
	rand.Shuffle(len(eligible), func(a, b int) { eligible[a], eligible[b] = eligible[b], eligible[a] })
	var others, owners, downloaders []string
	for _, node := range eligible {
		switch name := node.Member.Name; {
		case slices.ContainsFunc(state.TasksOwnedBy(name), isOfStage):
			owners = append(owners, name)
		case len(holders) == 0 || slices.Contains(holders, name) || slices.ContainsFunc(state.TasksWithEitherStandby(name), isOfStage):
			others = append(others, name)
		default:
			downloaders = append(downloaders, name)
		}
	}
	// An owner is among them, because it may be the only node that has what the code needs. So is a node without the old code.
	others = others[:min(len(others), startCheckNodeCount-min(1, len(owners)))]
	selected := slices.Concat(others, owners[:min(1, len(owners))], downloaders, owners[min(1, len(owners)):])
	return selected[:min(len(selected), startCheckNodeCount)]
}

// startOnNode returns why the first stage of pipeline does not start on the named node.
func (s *server) startOnNode(ctx context.Context, node string, pipeline *furrowv1.PipelineSpec) (*querypb.StartOutcome, error) {
	request := &querypb.Request{StartCheck: &querypb.StartCheck{Id: rand.Uint64(), Pipeline: pipeline}}
	for ; ; time.Sleep(startCheckPollInterval) {
		reports, err := s.collectReports(ctx, []string{node}, request)
		switch outcome := reports[node].GetStartOutcome(); {
		case err != nil:
			return nil, err
		case reports[node] == nil:
			return nil, fmt.Errorf("node %q %w", node, errNoAnswer)
		case outcome.GetError() != "":
			return nil, fmt.Errorf("on node %q: %s", node, outcome.GetError())
		case outcome != nil:
			return outcome, nil
		}
	}
}
