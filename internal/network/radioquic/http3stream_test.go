package radioquic_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/radioquic"
)

// upload is a request with a streaming body, which the server has begun to read.
type upload struct {
	body                       *io.PipeWriter
	cancel                     context.CancelFunc
	clientResult, serverResult chan error
}

func (f *fixture) startUpload(t *testing.T, sendsHeaderFirst bool) *upload {
	const address = "127.0.0.1:3000"
	u := &upload{clientResult: make(chan error, 1), serverResult: make(chan error, 1)}
	contentLength, hasResponse := make(chan int64, 1), make(chan struct{})
	_, socket := f.listen(t, address)
	server, err := radioquic.ServeHTTP3(socket, f.credentials.APIServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sendsHeaderFirst {
			w.(http.Flusher).Flush()
		}
		contentLength <- r.ContentLength
		_, err := io.Copy(io.Discard, r.Body)
		u.serverResult <- err
	}), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })

	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	u.body, u.cancel = writer, cancel
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address, reader)
	require.NoError(t, err)
	go func() {
		response, err := f.transport.RoundTrip(request)
		close(hasResponse)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			err = errors.Join(err, response.Body.Close())
		}
		u.clientResult <- err
	}()
	_, err = writer.Write([]byte("first part"))
	require.NoError(t, err)
	require.EqualValues(t, -1, <-contentLength)
	if sendsHeaderFirst {
		<-hasResponse
	}
	return u
}

func TestServerDistinguishesCompleteAndFailedBodies(t *testing.T) {
	for _, bodyError := range []error{nil, io.ErrUnexpectedEOF} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			u := f.startUpload(t, false)
			u.body.CloseWithError(bodyError)
			require.Equal(t, bodyError == nil, <-u.serverResult == nil)
			require.NoError(t, <-u.clientResult)
		})
	}
}

func TestCancellationEndsAStreamingRequestOnBothSides(t *testing.T) {
	for _, sendsHeaderFirst := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			u := f.startUpload(t, sendsHeaderFirst)
			u.cancel()
			require.Error(t, <-u.serverResult)
			if err := <-u.clientResult; sendsHeaderFirst {
				require.Error(t, err)
			} else {
				require.ErrorIs(t, err, context.Canceled)
			}
		})
	}
}
