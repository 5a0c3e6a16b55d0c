package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/server/api/wire"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const addedStageFile = "{name: survey, stages: [{name: a, handler: identity}, {name: b, inputs: [a], handler: identity}, {name: c, inputs: [a], handler: identity}]}"

func updatePipeline(ctx context.Context, t *testing.T, s *server, id ident.PipelineID, pipelineFile string) {
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(t, err)
	require.NoError(t, s.submitOperation(ctx, 1, controlstate.UpdatePipeline{ID: id, Revision: 1, Spec: file.Pipeline}))
}

func deleteReader(ctx context.Context, t *testing.T, s *server) {
	request := &furrowv1.DeleteConsumerRequest{Pipeline: "survey", Consumer: "reader", IsPreparation: true}
	preparation, err := s.DeleteConsumer(ctx, connect.NewRequest(request))
	require.NoError(t, err)
	request.IsPreparation, request.Scope = false, preparation.Msg.GetScope()
	_, err = s.DeleteConsumer(ctx, connect.NewRequest(request))
	require.NoError(t, err)
}

// findResponse takes the responses of session as serveStream does, and returns the first that matches, or nil if the session fails before.
func findResponse(t *testing.T, session *consumeSession, isMatch func(*furrowv1.ConsumeStreamResponse) bool) *furrowv1.ConsumeStreamResponse {
	for deadline := time.Now().Add(time.Minute); ; {
		require.True(t, time.Now().Before(deadline), "no response matches")
		hasFailed := session.ctx.Err() != nil
		if response, _ := session.takeResponse(session.routes.takeChange()); isMatch(response) {
			return response
		}
		if hasFailed {
			return nil
		}
		select {
		case <-session.changed:
		case <-session.ctx.Done():
		case <-time.After(wire.KeepaliveInterval):
		}
	}
}

func TestOnlyAStreamWhoseCursorWasDeletedGetsNoNewLayout(t *testing.T) {
	for _, state := range []string{"deleted", "present", "unreachable"} {
		for _, reconnects := range []bool{false, true} {
			t.Run(fmt.Sprint(state, ", reconnects ", reconnects), func(t *testing.T) {
				virtualtime.RunTest(t, func(t *testing.T) {
					cluster, pipeline := startTwoStagePipeline(t, 1)
					ctx, s := serveInVirtualTime(t, cluster)
					first := &furrowv1.ConsumeStreamRequest{
						Consumer: "reader", Task: &furrowv1.TaskReference{PipelineId: uint64(pipeline.ID), Stage: "b", GroupIndex: new(uint32(1))},
					}
					session, err := s.openConsumeSession(ctx, first)
					require.NoError(t, err)
					first.CursorIndex = findResponse(t, session, (*furrowv1.ConsumeStreamResponse).GetIsRegistered).GetCursorIndex()
					switch state {
					case "deleted":
						deleteReader(ctx, t, s)
					case "unreachable":
						s.loop.Post(func() {
							cluster.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceGateway }
						})
					}
					updatePipeline(ctx, t, s, pipeline.ID, addedStageFile)
					if reconnects {
						session, err = s.openConsumeSession(ctx, first)
						require.NoError(t, err)
					}

					response := findResponse(t, session, func(response *furrowv1.ConsumeStreamResponse) bool { return response.GetLayout() != nil })
					if state == "deleted" {
						require.Nil(t, response)
						require.True(t, isCursorRefusal(context.Cause(session.ctx)))
					} else {
						require.Len(t, response.GetLayout().GetGroups(), 3)
					}
				})
			})
		}
	}
}

func TestDeletedConsumerGetsNoCursorAfterAllItsTasksAreGone(t *testing.T) {
	for _, isDeletedFirst := range []bool{true, false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster, pipeline := startTwoStagePipeline(t, 1)
			ctx, s := serveInVirtualTime(t, cluster)
			request := &furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader"}
			fetch := func() error {
				response, err := s.Fetch(ctx, connect.NewRequest(request))
				if err == nil {
					request.CursorIndexes = response.Msg.GetCursorIndexes()
				}
				return err
			}
			require.NoError(t, fetch())
			if isDeletedFirst {
				deleteReader(ctx, t, s)
			}
			updatePipeline(ctx, t, s, pipeline.ID, fmt.Sprintf(twoStageFormat, 2))
			time.Sleep(10 * time.Second)
			if !isDeletedFirst {
				deleteReader(ctx, t, s)
			}
			require.True(t, isCursorRefusal(fetch()))

			session, err := s.openConsumeSession(ctx, &furrowv1.ConsumeStreamRequest{
				Consumer: "reader", CursorIndex: slices.Max(slices.Collect(maps.Values(request.CursorIndexes))),
				Task: &furrowv1.TaskReference{PipelineId: uint64(pipeline.ID), Stage: "b", GroupIndex: new(uint32(1))},
			})
			require.NoError(t, err)
			require.Nil(t, findResponse(t, session, func(response *furrowv1.ConsumeStreamResponse) bool { return response.GetLayout() != nil }))

			request.CursorIndexes = nil
			require.NoError(t, fetch(), "a new run may use the name")
			require.NoError(t, fetch())
		})
	}
}

func TestConsumerMayFetchAnotherStageWithItsCursorIndexes(t *testing.T) {
	for _, stage := range []string{"c", ""} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster, pipeline := startTwoStagePipeline(t, 1)
			ctx, s := serveInVirtualTime(t, cluster)
			updatePipeline(ctx, t, s, pipeline.ID, addedStageFile)
			time.Sleep(10 * time.Second)
			request := &furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader", Stage: "b"}
			response, err := s.Fetch(ctx, connect.NewRequest(request))
			require.NoError(t, err)
			request.Stage, request.CursorIndexes = stage, response.Msg.GetCursorIndexes()
			_, err = s.Fetch(ctx, connect.NewRequest(request))
			require.NoError(t, err)
		})
	}
}

func TestAcknowledgementNeedsItsCursorIndexOnceTheNameWasDeleted(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, pipeline := startTwoStagePipeline(t, 1)
		publishToEachPartition(t, cluster, pipeline, 1)
		ctx, s := serveInVirtualTime(t, cluster)
		fetchCursor := func(consumer string) *furrowv1.Cursor {
			response, err := s.Fetch(ctx, connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: consumer, WaitMs: 5000}))
			require.NoError(t, err)
			return response.Msg.GetCursors()[0]
		}
		acknowledge := func(consumer string, cursor *furrowv1.Cursor) error {
			_, err := s.Acknowledge(ctx, connect.NewRequest(&furrowv1.AcknowledgeRequest{Pipeline: "survey", Consumer: consumer, Cursors: []*furrowv1.Cursor{cursor}}))
			return err
		}
		late := &furrowv1.Cursor{Stage: "b", Sequence: fetchCursor("reader").GetSequence()}
		fetchCursor("other")
		deleteReader(ctx, t, s)
		fetchCursor("reader")
		require.ErrorContains(t, acknowledge("reader", late), "cursor_index is required")
		require.NoError(t, acknowledge("other", late))
		require.NoError(t, acknowledge("reader", fetchCursor("reader")))
	})
}

// A client that follows a route opens its second stream before it has an index, and acknowledges there what the first has delivered.
func TestStreamWithoutACursorIndexMayAcknowledgeBeforeItIsOpen(t *testing.T) {
	for _, isInFirstRequest := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster, pipeline := startTwoStagePipeline(t, 1)
			publishToEachPartition(t, cluster, pipeline, 1)
			ctx, s := serveInVirtualTime(t, cluster)
			fetch := connect.NewRequest(&furrowv1.FetchRequest{Pipeline: "survey", Consumer: "reader", WaitMs: 5000})
			_, err := s.Fetch(ctx, fetch)
			require.NoError(t, err)
			deleteReader(ctx, t, s)
			_, err = s.Fetch(ctx, fetch)
			require.NoError(t, err)

			first := &furrowv1.ConsumeStreamRequest{Consumer: "reader", Task: &furrowv1.TaskReference{PipelineId: uint64(pipeline.ID), Stage: "b"}}
			if isInFirstRequest {
				first.AcknowledgeSequence = 1
			}
			session, err := s.openConsumeSession(ctx, first)
			require.NoError(t, err)
			defer session.fail(nil)
			go session.commitCursor()
			require.NoError(t, session.handleRequest(&furrowv1.ConsumeStreamRequest{AcknowledgeSequence: 1}))
			response := findResponse(t, session, func(response *furrowv1.ConsumeStreamResponse) bool { return response.GetAcknowledgedSequence() == 1 })
			if isInFirstRequest {
				require.ErrorContains(t, context.Cause(session.ctx), "cursor_index is required")
			} else {
				require.NotNil(t, response, "%v", context.Cause(session.ctx))
			}
		})
	}
}
