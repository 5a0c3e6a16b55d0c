// Package api serves a node's network API.
//
// Handlers run on the goroutines of the HTTP server, and reach the node's state machines only through its event loop.
// Decoding, validation and encoding stay off the loop. Records of the control state are immutable, so a handler may
// keep those that it read there.
package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/server/api/wire"
	"furrow.example/furrow/internal/server/dashboard"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

const (
	metricsPath             = "/metrics"
	maxOverviewRequestBytes = 4 << 10
)

// Config connects the API to a node.
type Config struct {
	Loop        *eventloop.Loop
	Node        *node.Node
	Credentials *pki.Credentials
	Logger      *slog.Logger
	Metrics     http.Handler
	// IsRevoked reports whether peers refuse this node. Its own view may never learn of the revocation.
	IsRevoked func() bool
	// IsPrivatePath reports whether the path of a directory source has files of this node.
	IsPrivatePath func(path string) bool
}

// server implements the handler of each service of package furrowv1connect.
type server struct {
	loop   *eventloop.Loop
	node   *node.Node
	logger *slog.Logger
	// isRevoked and isPrivatePath are those of Config.
	isRevoked     func() bool
	isPrivatePath func(path string) bool

	routePusher    routePusher
	pipelineReads  pipelineReads
	claims         claimCache
	footprints     placement.FootprintChecker
	footprintMutex sync.Mutex
}

// NewHandler returns the handler of the API, gRPC reflection, /metrics, /healthz and the dashboard. Only /healthz
// and the dashboard's static files need no token.
func NewHandler(config Config) http.Handler {
	s := &server{
		loop: config.Loop, node: config.Node, logger: config.Logger, isRevoked: config.IsRevoked, isPrivatePath: config.IsPrivatePath,
		routePusher: routePusher{}, pipelineReads: pipelineReads{},
	}
	requestBytes := new(atomic.Int64)
	s.loop.Post(func() {
		s.node.Degradation.CountClientBytes = requestBytes.Load
		s.node.Control.Watch(s.routePusher.handleControlChange)
		s.node.Detector.Watch(s.routePusher.handleHealthChange)
	})
	authorizer := authorizer{tokens: newTokenVerifier(config), errorWriter: connect.NewErrorWriter()}
	mux := http.NewServeMux()
	budget := newRequestBudget()
	handleProtected := func(pattern string, handler http.Handler) {
		mux.Handle(pattern, authorizer.wrapHandler(countRequestBytes(requestBytes, budget.wrapHandler(markHTTP3(handler)))))
	}

	// Payloads are mostly compressed already, and gzip would limit a node's throughput.
	handleProtected(furrowv1connect.NewFurrowServiceHandler(s, withRequestCodecs(maxRequestFieldCount), connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(wire.MaxRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	handleProtected(furrowv1connect.NewArtifactServiceHandler(s, withRequestCodecs(maxRequestFieldCount), connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(maxArtifactRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	handleProtected(furrowv1connect.NewSpoolServiceHandler(s, withRequestCodecs(maxRequestFieldCount), connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(wire.MaxRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	handleProtected(furrowv1connect.NewStateServiceHandler(s, withRequestCodecs(maxStateFieldCount), connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(wire.MaxRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	handleProtected(furrowv1connect.NewSecretServiceHandler(s, withRequestCodecs(maxRequestFieldCount), connect.WithCompression("gzip", nil, nil),
		connect.WithReadMaxBytes(wire.MaxRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	// An overview is polled over the radio and is very repetitive, so it has a handler that allows gzip.
	handleProtected(furrowv1connect.FurrowServiceGetOverviewProcedure, connect.NewUnaryHandler(
		furrowv1connect.FurrowServiceGetOverviewProcedure, s.GetOverview,
		connect.WithReadMaxBytes(maxOverviewRequestBytes), connect.WithInterceptors(errorEncoder{}, staleViewGuard{s})))
	reflector := grpcreflect.NewStaticReflector(furrowv1connect.FurrowServiceName, furrowv1connect.StateServiceName,
		furrowv1connect.ArtifactServiceName, furrowv1connect.SpoolServiceName, furrowv1connect.SecretServiceName)
	handleProtected(grpcreflect.NewHandlerV1(reflector))
	handleProtected(grpcreflect.NewHandlerV1Alpha(reflector))
	handleProtected("GET "+metricsPath, config.Metrics)
	mux.HandleFunc("GET /healthz", s.serveHealth)
	dashboard.RegisterRoutes(mux)
	return mux
}

// checkOwnRevocation runs on the event loop.
func (s *server) checkOwnRevocation() error {
	if name := s.node.Env.Self.Name; s.node.Control.State().IsRevoked(name) || !s.node.Control.IsConnected() && s.isRevoked() {
		return errcode.New(errcode.PermissionDenied, "node %q is revoked, so no other node accepts its messages", name)
	}
	return nil
}

// serveHealth answers 200 if the event loop runs and the node is a member.
func (s *server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	body, err := readState(request.Context(), s, func(*controlstate.State) (string, error) { return "ok", s.checkOwnRevocation() })
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, body)
}
