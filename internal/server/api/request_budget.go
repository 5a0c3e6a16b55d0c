package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/server/api/wire"
	rpc "furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

const (
	// A request of up to freeRequestBytes needs no reservation.
	freeRequestBytes = 16 << 10
	// Requests of up to maxBatchRequestBytes, and larger ones, each have poolBytes, so that a slow upload delays no batch.
	// Spooling has its own pool, because it must not depend on remote clients.
	maxBatchRequestBytes = 2 << 20
	poolBytes            = 2 * wire.MaxRequestBytes
	reservationTimeout   = 2 * time.Second
	// An upload that receives no byte for uploadStallTimeout fails, and returns its reservation.
	uploadStallTimeout = 10 * time.Second
)

// requestBudget bounds the bytes of the unary requests that a node reads and handles at the same time.
type requestBudget struct{ batchPool, largePool, spoolPool *semaphore.Weighted }

func newRequestBudget() requestBudget {
	return requestBudget{semaphore.NewWeighted(poolBytes), semaphore.NewWeighted(poolBytes), semaphore.NewWeighted(poolBytes)}
}

func (b requestBudget) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := &budgetedBody{ReadCloser: request.Body, ctx: request.Context(), pool: b.largePool, limitBytes: wire.MaxRequestBytes}
		switch request.URL.Path {
		case rpc.FurrowServicePublishStreamProcedure, rpc.FurrowServiceConsumeStreamProcedure:
			next.ServeHTTP(writer, request)
			return
		case rpc.ArtifactServiceUploadArtifactProcedure:
			body.limitBytes = maxArtifactRequestBytes
		}
		if body.expectedBytes = request.ContentLength; body.expectedBytes <= 0 {
			body.expectedBytes = body.limitBytes
		} else if body.expectedBytes <= maxBatchRequestBytes {
			body.pool = b.batchPool
		}
		if request.URL.Path == rpc.SpoolServiceSpoolProcedure || request.URL.Path == rpc.SpoolServiceStageSpoolPayloadProcedure {
			body.pool = b.spoolPool
		}
		release := sync.OnceFunc(func() { body.pool.Release(body.reservedBytes) })
		defer release()
		body.onStall = func() {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // A QUIC connection has its own idle timeout.
			release()
		}
		request.Body = body
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), releaseKey{}, release)))
	})
}

type releaseKey struct{}

// releaseReservation is for a decoded request whose content another budget counts from now on.
func releaseReservation(ctx context.Context) {
	if release, found := ctx.Value(releaseKey{}).(func()); found {
		release()
	}
}

// budgetedBody reserves expectedBytes of pool when it exceeds freeRequestBytes.
type budgetedBody struct {
	io.ReadCloser
	ctx                                                 context.Context
	pool                                                *semaphore.Weighted
	limitBytes, expectedBytes, reservedBytes, readBytes int64
	onStall                                             func()
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.reservedBytes > 0 {
		return b.readReserved(buffer)
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	if refusal := b.reserveBytes(); refusal != nil {
		_, _ = io.Copy(io.Discard, b.ReadCloser) // A client of HTTP/1.1 reads the response only after its upload.
		return 0, wire.EncodeError(refusal)
	}
	return count, err
}

func (b *budgetedBody) readReserved(buffer []byte) (int, error) {
	stalled := make(chan struct{})
	timer := time.AfterFunc(uploadStallTimeout, func() {
		b.onStall()
		close(stalled)
	})
	count, err := b.ReadCloser.Read(buffer)
	if b.readBytes += int64(count); !timer.Stop() {
		<-stalled
		return 0, wire.EncodeError(errcode.New(errcode.Unavailable, "the request received no byte for %v", uploadStallTimeout))
	}
	return count, cmp.Or(wire.EncodeError(b.reserveBytes()), err)
}

func (b *budgetedBody) reserveBytes() error {
	if max(b.readBytes, b.expectedBytes) > b.limitBytes {
		return errcode.New(errcode.TooLarge, "the request exceeds the limit of %d bytes", b.limitBytes)
	}
	if b.readBytes <= freeRequestBytes || b.reservedBytes > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.ctx, reservationTimeout)
	defer cancel()
	requiredBytes := min(b.expectedBytes, wire.MaxRequestBytes) // An artifact leaves room for one message.
	if b.pool.Acquire(ctx, requiredBytes) != nil {
		return errcode.New(errcode.Backpressure, "the node is handling too many large requests to accept another of %d bytes", b.expectedBytes)
	}
	b.reservedBytes = requiredBytes
	return nil
}
