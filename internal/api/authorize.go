package api

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/api/wire"
	"furrow.example/furrow/internal/pki"
	rpc "furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

const anyRole pki.Role = ""

const maxCachedTokens = 256

// requiredRoles lists the procedures that need less than pki.RoleAdmin. A new procedure is restricted by default.
var requiredRoles = map[string]pki.Role{
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      anyRole,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": anyRole,

	rpc.FurrowServiceDiscoverProcedure:    anyRole,
	rpc.FurrowServiceGetPipelineProcedure: anyRole,

	rpc.FurrowServicePublishProcedure:        pki.RolePublish,
	rpc.FurrowServicePublishStreamProcedure:  pki.RolePublish,
	rpc.FurrowServiceGetProducerProcedure:    pki.RolePublish,
	rpc.FurrowServiceForgetProducerProcedure: pki.RolePublish,

	rpc.FurrowServiceGetClusterStatusProcedure:  pki.RoleRead,
	rpc.FurrowServiceListNodesProcedure:         pki.RoleRead,
	rpc.FurrowServiceListPipelinesProcedure:     pki.RoleRead,
	rpc.FurrowServiceGetPipelineStatusProcedure: pki.RoleRead,
	rpc.FurrowServiceFetchProcedure:             pki.RoleRead,
	rpc.FurrowServiceAcknowledgeProcedure:       pki.RoleRead,
	rpc.FurrowServiceDeleteConsumerProcedure:    pki.RoleRead,
	rpc.FurrowServiceConsumeStreamProcedure:     pki.RoleRead,
}

type roleKey struct{}

// authorizer checks a request's token before any of its body is read.
type authorizer struct {
	trust       *pki.Trust
	errorWriter *connect.ErrorWriter

	mutex sync.Mutex
	// verified saves a signature check per request. Its keys are hashes, so that lookup times reveal no token.
	verified map[[sha256.Size]byte]pki.Role
}

func newAuthorizer(trust *pki.Trust) *authorizer {
	return &authorizer{trust: trust, errorWriter: connect.NewErrorWriter(), verified: map[[sha256.Size]byte]pki.Role{}}
}

func (a *authorizer) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		role, err := a.authorizeRequest(request)
		if err != nil {
			_ = a.errorWriter.Write(writer, request, wire.EncodeError(err))
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), roleKey{}, role)))
	})
}

func (a *authorizer) authorizeRequest(request *http.Request) (pki.Role, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", errcode.New(errcode.Unauthenticated, `request has no token; expected the header "Authorization: Bearer TOKEN"`)
	}
	role, err := a.verifyToken(token)
	if err != nil {
		return "", err
	}
	required, found := requiredRoles[request.URL.Path]
	if !found {
		required = pki.RoleAdmin
	}
	if required != anyRole && !role.Allows(required) {
		return "", errcode.New(errcode.PermissionDenied, "%q needs the role %q; the token has the role %q", request.URL.Path, required, role)
	}
	return role, nil
}

func (a *authorizer) verifyToken(token string) (pki.Role, error) {
	hash := sha256.Sum256([]byte(token))
	a.mutex.Lock()
	role, found := a.verified[hash]
	a.mutex.Unlock()
	if found {
		return role, nil
	}
	role, err := a.trust.VerifyToken(token)
	if err != nil {
		return "", err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.verified) >= maxCachedTokens {
		clear(a.verified)
	}
	a.verified[hash] = role
	return role, nil
}

func hasRole(ctx context.Context, required pki.Role) bool {
	role, found := ctx.Value(roleKey{}).(pki.Role)
	return found && role.Allows(required)
}
