package client_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/network/radioquic"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func TestExportOutlastsTheSilenceOfASaturatedNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		credentials, err := cluster.authority.IssueCredentials("saturated")
		require.NoError(t, err)
		device, socket := cluster.openSocket()
		var requestCount atomic.Int32
		mux := http.NewServeMux()
		mux.Handle(furrowv1connect.NewFurrowServiceHandler(cluster.nodes[0]))
		mux.Handle(furrowv1connect.StateServiceReadStateProcedure, connect.NewUnaryHandlerSimple(furrowv1connect.StateServiceReadStateProcedure,
			func(context.Context, *furrowv1.ReadStateRequest) (*furrowv1.StatePage, error) {
				if requestCount.Add(1) == 1 {
					device.SetConnected(false)
					time.Sleep(4 * time.Second)
					device.SetConnected(true)
				}
				return &furrowv1.StatePage{IsLast: true}, nil
			}))
		server, err := radioquic.ServeHTTP3(socket, credentials.APIServerTLS(), mux, nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		connection := cluster.newClient(func(config *client.Config) {
			config.Addresses, config.DisableDiscovery = []string{socket.LocalAddr().String()}, true
		})
		require.NoError(t, connection.ExportState(cluster.ctx, client.StateConfig{Stage: "copy"}, io.Discard))
		require.EqualValues(t, partitionCount, requestCount.Load())
	})
}
