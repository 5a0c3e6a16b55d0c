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
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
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

func TestStalledUploadsReturnTheirReservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error, 4)
		handler := newRequestBudget().wrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			results <- err
		}))
		sendRequest := func(path string, rest io.Reader) {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, io.MultiReader(bytes.NewReader(make([]byte, 1<<20)), rest)))
		}
		stalled, writer := io.Pipe()
		defer writer.Close()
		go sendRequest("/", stalled)
		go sendRequest("/", stalled)
		synctest.Wait()
		sendRequest(furrowv1connect.SpoolServiceSpoolProcedure, http.NoBody)
		require.NoError(t, <-results)
		time.Sleep(15 * time.Second)
		sendRequest("/", http.NoBody)
		require.NoError(t, <-results)
	})
}

func TestElementsOfAPackedListCountAsFields(t *testing.T) {
	encoded, err := (&furrowv1.GetProducerRequest{MinRunIds: make([]uint64, maxRequestFieldCount+1)}).MarshalVT()
	require.NoError(t, err)
	request := &furrowv1.GetProducerRequest{}
	require.NoError(t, requestCodec{protoCodecName, maxRequestFieldCount}.Unmarshal(encoded, request))
	require.Equal(t, errcode.TooLarge, errcode.Of(findDecodingError(request)))
}
