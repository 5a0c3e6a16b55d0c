package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestConcurrentLargeRequestsAreBoundedAndDelayNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusedCount atomic.Int32
		handler := newRequestBudget().wrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); errcode.Of(err) == errcode.Backpressure {
				refusedCount.Add(1)
			}
			time.Sleep(time.Minute)
		}))
		content := make([]byte, 20<<20)
		for range 2 {
			var requests sync.WaitGroup
			for _, byteCount := range []int{20 << 20, 20 << 20, 20 << 20, 20 << 20, 20 << 20, 1 << 20, 100} {
				requests.Go(func() {
					handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(content[:byteCount])))
				})
			}
			requests.Wait()
			require.EqualValues(t, 3, refusedCount.Swap(0))
		}
	})
}

func TestBinaryRequestWithTooManyFieldsIsNotDecoded(t *testing.T) {
	oneMessage, err := (&furrowv1.PublishRequest{Messages: []*furrowv1.Message{{}}}).MarshalVT()
	require.NoError(t, err)
	request := &furrowv1.PublishRequest{}
	require.NoError(t, requestCodec{protoCodecName, maxRequestFieldCount}.Unmarshal(bytes.Repeat(oneMessage, maxRequestFieldCount+1), request))
	require.Empty(t, request.GetMessages())
	require.Equal(t, errcode.TooLarge, errcode.Of(findDecodingError(request)))
}
