package client_test

import (
	"context"
	"math"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

// fakeSpool is unavailable for requests that would exceed maxCount messages. The cluster's mutex guards its fields.
type fakeSpool struct {
	furrowv1connect.UnimplementedSpoolServiceHandler
	cluster  *fakeCluster
	keys     []string
	maxCount int
	// refusals are the codes of the next responses.
	refusals []errcode.Code
	// finalError, if set, is the response to a request with is_final.
	finalError error
}

func (s *fakeSpool) Spool(_ context.Context, request *connect.Request[furrowv1.SpoolRequest]) (*connect.Response[furrowv1.SpoolResponse], error) {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	if request.Msg.GetIsFinal() && s.finalError != nil {
		return nil, wire.EncodeError(s.finalError)
	}
	if len(s.refusals) > 0 {
		code := s.refusals[0]
		s.refusals = s.refusals[1:]
		return nil, wire.EncodeError(errcode.New(code, "the request is refused"))
	}
	if len(s.keys)+len(request.Msg.GetMessages()) > s.maxCount {
		return nil, wire.EncodeError(errcode.New(errcode.Unavailable, "the request exceeds maxCount %d", s.maxCount))
	}
	for _, message := range request.Msg.GetMessages() {
		s.keys = append(s.keys, message.GetKey())
	}
	return connect.NewResponse(&furrowv1.SpoolResponse{SpooledCount: uint64(len(s.keys))}), nil
}

func startFakeSpool(t *testing.T, cluster *fakeCluster) (*fakeSpool, *client.SpoolProducer) {
	credentials, err := cluster.authority.IssueCredentials("vehicle")
	require.NoError(t, err)
	_, socket := cluster.openSocket()
	spool := &fakeSpool{cluster: cluster}
	_, handler := furrowv1connect.NewSpoolServiceHandler(spool)
	server, err := radioquic.ServeHTTP3(socket, credentials.APIServerTLS(), handler, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	producer, err := cluster.newClient().NewSpoolProducer(cluster.ctx, client.SpoolConfig{Address: socket.LocalAddr().String()})
	require.NoError(t, err)
	return spool, producer
}

func TestFlushCompletesFailedSpoolCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		spool, producer := startFakeSpool(t, cluster)
		var messages []client.Message
		for index := range 4 {
			messages = append(messages, client.Message{Key: strconv.Itoa(index), Payload: make([]byte, 400_000)})
		}
		ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
		defer cancel()
		require.ErrorIs(t, producer.Spool(ctx, messages...), context.DeadlineExceeded)
		time.Sleep(time.Second) // The canceled request leaves the emulated network.
		cluster.runLocked(func() { spool.maxCount = math.MaxInt })
		require.NoError(t, producer.Flush(cluster.ctx))
		cluster.runLocked(func() { require.Equal(t, []string{"0", "1", "2", "3"}, spool.keys) })
	})
}

func TestSpoolFullIsReportedOnlyForDroppedMessages(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		spool, producer := startFakeSpool(t, cluster)
		cluster.runLocked(func() { spool.maxCount, spool.refusals = 1, []errcode.Code{errcode.SpoolFull, errcode.Conflict} })
		require.Equal(t, errcode.Conflict, errcode.Of(producer.Spool(cluster.ctx, client.Message{Key: "pending"})))
		require.NoError(t, producer.Flush(cluster.ctx))
		cluster.runLocked(func() { require.Equal(t, []string{"pending"}, spool.keys) })
	})
}

func TestSpoolCloseDoesNotFailOnceTheNameMayBeForgotten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		spool, producer := startFakeSpool(t, cluster)
		cluster.runLocked(func() { spool.finalError = errcode.New(errcode.Unavailable, "the response was lost") })
		require.NoError(t, producer.Close(cluster.ctx))
	})
}
