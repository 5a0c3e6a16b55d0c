package api

import (
	"io"
	"net/http"
	"sync/atomic"
)

// countRequestBytes adds the bytes of each request's body to total, as they are read.
func countRequestBytes(total *atomic.Int64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = countedBody{request.Body, total}
		next.ServeHTTP(writer, request)
	})
}

type countedBody struct {
	io.ReadCloser
	total *atomic.Int64
}

func (b countedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.total.Add(int64(count))
	return count, err
}
