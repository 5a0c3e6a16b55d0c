package radioquic

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
)

const (
	// bodyBufferBytes replaces the 8 KiB of http3.ClientConn.RoundTrip. A write returns when its data is in packets, so the
	// connection is idle between two writes.
	bodyBufferBytes = 64 << 10

	canceledErrorCode = quic.StreamErrorCode(http3.ErrCodeRequestCanceled)
)

// hasStreamingBody reports whether request has a body of unknown length.
func hasStreamingBody(request *http.Request) bool {
	return request.Body != nil && request.Body != http.NoBody && request.ContentLength <= 0
}

// sendStreamingRequest is c.client.RoundTrip for a request with a streaming body and without trailers. It does not set
// Response.TLS.
func (c *clientConnection) sendStreamingRequest(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	stream, err := c.client.OpenRequestStream(ctx)
	if err != nil {
		_ = request.Body.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	cancelStream := func() {
		stream.CancelWrite(canceledErrorCode)
		stream.CancelRead(canceledErrorCode)
	}
	stopCancellation := context.AfterFunc(ctx, cancelStream)

	header := *request
	header.Body, header.ContentLength = http.NoBody, -1
	if stream.SendRequestHeader(&header) == nil {
		go c.sendBody(stream, request.Body)
	} else {
		_ = request.Body.Close() // ReadResponse returns the stream's error, or the response of a server that stopped reading.
	}
	response, err := stream.ReadResponse()
	for err == nil && response.StatusCode < http.StatusOK {
		response, err = stream.ReadResponse()
	}
	if err != nil {
		stopCancellation()
		cancelStream()
		return nil, cmp.Or(ctx.Err(), err)
	}
	response.Request, response.Body = request, responseBody{response.Body, stopCancellation}
	return response, nil
}

func (c *clientConnection) sendBody(stream *http3.RequestStream, body io.ReadCloser) {
	if _, err := io.CopyBuffer(coalescingWriter{stream, c.conn}, body, make([]byte, bodyBufferBytes)); err != nil {
		stream.CancelWrite(canceledErrorCode) // The server must not take a truncated body for a complete one.
	}
	_, _ = body.Close(), stream.Close()
}

// responseBody detaches its stream from the request's context when it is closed.
type responseBody struct {
	io.ReadCloser
	stopCancellation func() bool
}

func (b responseBody) Close() error {
	b.stopCancellation()
	return b.ReadCloser.Close()
}
