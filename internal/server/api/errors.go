package api

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
)

// errorEncoder lets handlers return plain errcode errors.
type errorEncoder struct{}

func (errorEncoder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := findDecodingError(request.Any()); err != nil {
			return nil, encodeError(ctx, err)
		}
		response, err := next(ctx, request)
		return response, encodeError(ctx, err)
	}
}

func (errorEncoder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return encodeError(ctx, next(ctx, decodingConn{conn, ctx}))
	}
}

func (errorEncoder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// decodingConn returns the errors of requestCodec and checkClientRelease.
type decodingConn struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (c decodingConn) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return cmp.Or(findDecodingError(request), checkClientRelease(c.ctx, request))
}

// encodeError reports the revocation of the request's token in place of the cancellation that it caused.
func encodeError(ctx context.Context, err error) error {
	if err != nil && errcode.Of(context.Cause(ctx)) == errcode.Unauthenticated {
		err = context.Cause(ctx)
	}
	return wire.EncodeError(err)
}

// notMemberError refuses a request that a stale view could answer wrongly.
type notMemberError struct{ node string }

func (e notMemberError) Error() string { return e.Unwrap().Error() }

func (e notMemberError) Unwrap() error { return e.withCode(errcode.Unavailable) }

func (e notMemberError) withCode(code errcode.Code) error {
	return errcode.New(code, "node %q is not a member yet: it has reached no cluster with a quorum", e.node)
}

func buildResponse[Response any](response *Response, err error) (*connect.Response[Response], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// respondToMutation is respond for requests that need a quorum. A node that is not a member has none.
func respondToMutation[Response any](response *Response, err error) (*connect.Response[Response], error) {
	if refusal, found := errors.AsType[notMemberError](err); found {
		err = refusal.withCode(errcode.NoQuorum)
	}
	return buildResponse(response, err)
}
