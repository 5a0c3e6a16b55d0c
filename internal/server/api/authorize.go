package api

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/connlimit"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/dataplane/watermark"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	rpc "furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

const anyRole pki.Role = ""

// requiredRoles lists the procedures that need another role than pki.RoleAdmin. A new procedure is restricted by default.
var requiredRoles = map[string]pki.Role{
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      anyRole,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": anyRole,

	rpc.FurrowServiceLocateProcedure:      anyRole,
	rpc.FurrowServiceDiscoverProcedure:    anyRole,
	rpc.FurrowServiceGetPipelineProcedure: anyRole,

	rpc.FurrowServicePublishProcedure:        pki.RolePublish,
	rpc.FurrowServiceStagePayloadProcedure:   pki.RolePublish,
	rpc.FurrowServicePublishStreamProcedure:  pki.RolePublish,
	rpc.FurrowServiceGetProducerProcedure:    pki.RolePublish,
	rpc.FurrowServiceForgetProducerProcedure: pki.RolePublish,

	rpc.SpoolServiceStageSpoolPayloadProcedure: pki.RolePublish,
	rpc.SpoolServiceSpoolProcedure:             pki.RolePublish,
	rpc.SpoolServiceListSpoolsProcedure:        pki.RoleMonitor,

	rpc.SecretServiceListSecretsProcedure: pki.RoleMonitor,

	rpc.FurrowServiceBootstrapProcedure: pki.RoleFounder,
	// The handler checks the role, which depends on the request.
	rpc.FurrowServiceRecoverClusterProcedure: anyRole,

	metricsPath: pki.RoleMonitor,

	rpc.FurrowServiceGetOverviewProcedure:       pki.RoleMonitor,
	rpc.FurrowServiceGetClusterStatusProcedure:  pki.RoleMonitor,
	rpc.FurrowServiceListNodesProcedure:         pki.RoleMonitor,
	rpc.FurrowServiceListProducersProcedure:     pki.RoleRead,
	rpc.FurrowServiceListPipelinesProcedure:     pki.RoleRead,
	rpc.FurrowServiceGetPipelineStatusProcedure: pki.RoleMonitor,
	rpc.FurrowServiceListConsumersProcedure:     pki.RoleMonitor,
	rpc.FurrowServiceGetTaskLogsProcedure:       pki.RoleRead,
	rpc.FurrowServiceFetchProcedure:             pki.RoleRead,
	rpc.FurrowServiceReadPayloadProcedure:       pki.RoleRead,
	rpc.FurrowServiceAcknowledgeProcedure:       pki.RoleRead,
	rpc.FurrowServiceDeleteConsumerProcedure:    pki.RoleRead,
	rpc.FurrowServiceConsumeStreamProcedure:     pki.RoleRead,

	rpc.SpoolServiceFetchLocalProcedure:          pki.RoleRead,
	rpc.SpoolServiceAcknowledgeLocalProcedure:    pki.RoleRead,
	rpc.SpoolServiceDeleteLocalConsumerProcedure: pki.RoleRead,
}

type claimsKey struct{}

// authorizer checks a request's token before any of its body is read, and ends the request if the token is revoked.
type authorizer struct {
	tokens      *tokenVerifier
	errorWriter *connect.ErrorWriter
}

func (a authorizer) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token, err := a.authorizeRequest(request)
		if err != nil {
			_ = a.errorWriter.Write(writer, request, wire.EncodeError(err))
			return
		}
		ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), claimsKey{}, token.Claims))
		defer cancel(nil)
		defer context.AfterFunc(token.validity, func() { cancel(context.Cause(token.validity)) })()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func (a authorizer) authorizeRequest(request *http.Request) (*verifiedToken, error) {
	scheme, text, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || text == "" {
		return nil, errcode.New(errcode.Unauthenticated, `request has no token; expected the header "Authorization: Bearer TOKEN"`)
	}
	token, err := a.tokens.verifyToken(request.Context(), text)
	if err != nil {
		return nil, err
	}
	connlimit.MarkAuthenticated(request.Context(), token.validity)
	required, found := requiredRoles[request.URL.Path]
	if !found {
		required = pki.RoleAdmin
	}
	return token, checkRole(request.URL.Path, token.Role, required)
}

func checkRole(procedure string, role, required pki.Role) error {
	if required != anyRole && !role.Allows(required) {
		return errcode.New(errcode.PermissionDenied, "%q needs the role %q; the token has the role %q", procedure, required, role)
	}
	return nil
}

func getClaims(ctx context.Context) pki.Claims {
	claims, _ := ctx.Value(claimsKey{}).(pki.Claims)
	return claims
}

func hasRole(ctx context.Context, required pki.Role) bool {
	return getClaims(ctx).Role.Allows(required)
}

func mayReadTaskLogs(ctx context.Context) bool {
	return hasRole(ctx, requiredRoles[rpc.FurrowServiceGetTaskLogsProcedure])
}

// redactReason removes what a task's code wrote from reason, unless the request's token may read task logs.
func redactReason(ctx context.Context, reason string) string {
	if mayReadTaskLogs(ctx) {
		return reason
	}
	return taskstatus.RedactTaskError(reason)
}

// redactHealth returns a copy, because the samples of the overview share their health with all requests.
func redactHealth(ctx context.Context, health *furrowv1.Health) *furrowv1.Health {
	return &furrowv1.Health{State: health.GetState(), Cause: redactReason(ctx, health.GetCause()), Remedy: health.GetRemedy(), LagMs: health.LagMs}
}

func redactTaskStatus(ctx context.Context, task *furrowv1.TaskStatus) {
	task.Reason, task.Health = redactReason(ctx, task.GetReason()), redactHealth(ctx, task.GetHealth())
	task.Watermark = redactWatermark(ctx, task.GetWatermark())
}

// redactWatermark treats the names of producers and topics as redactReason treats errors.
func redactWatermark(ctx context.Context, status *furrowv1.WatermarkStatus) *furrowv1.WatermarkStatus {
	if status == nil || mayReadTaskLogs(ctx) {
		return status
	}
	redacted := proto.CloneOf(status)
	redacted.Holder = watermark.RedactHolder(status.GetHolder())
	return redacted
}

// authorizeConsumer checks that consumer is a valid name whose cursors the request's token may use.
func authorizeConsumer(ctx context.Context, consumer string) error {
	if err := wire.ValidateName("consumer", consumer); err != nil {
		return err
	}
	if claims := getClaims(ctx); !claims.AllowsConsumer(consumer) {
		return errcode.New(errcode.PermissionDenied, "token %s allows the consumers %q; use one from `furrow token create --consumer %q`",
			claims.ID, claims.Consumers, consumer)
	}
	return nil
}

// authorizeProducer checks that producer is a valid name that the request's token may use.
func authorizeProducer(ctx context.Context, producer string) error {
	if err := wire.ValidateName("producer", producer); err != nil {
		return err
	}
	switch claims := getClaims(ctx); {
	case strings.HasPrefix(producer, ident.SpoolProducerPrefix) && claims.Role != pki.RoleAdmin:
		return errcode.New(errcode.PermissionDenied, "producer names that start with %q belong to the spools of nodes", ident.SpoolProducerPrefix)
	case !claims.AllowsProducer(producer) && !strings.HasPrefix(producer, ident.UnnamedProducerPrefix):
		return errcode.New(errcode.PermissionDenied, "token %s allows unnamed producers and those whose names start with %q; "+
			"use one from `furrow token create --role publish --producer %q`", claims.ID, claims.ProducerPrefixes, producer)
	}
	return nil
}
