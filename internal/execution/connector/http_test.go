package connector

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/servers"
)

// newRecordingServer answers with the status that the message's key names, and otherwise with 204.
func newRecordingServer(t *testing.T) (server *httptest.Server, requests chan string) {
	requests = make(chan string, 100)
	server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		header := request.Header
		requests <- fmt.Sprint([]string{request.Method, request.URL.String(), header.Get("Idempotency-Key"), header.Get("Furrow-Key"), header.Get("Content-Type"),
			header.Get("X-Farm") + header.Get("X-Api-Key"), string(body)})
		if header.Get("Furrow-Key") == "hang" {
			<-request.Context().Done()
		}
		status, err := strconv.Atoi(header.Get("Furrow-Key"))
		if err != nil {
			status = http.StatusNoContent
		}
		writer.Header().Set("Retry-After", "7")
		writer.Header().Set("Location", "/elsewhere")
		writer.WriteHeader(status)
		fmt.Fprint(writer, "you sent\n", header.Get("X-Api-Key"))
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	t.Cleanup(server.Close)
	return server, requests
}

func TestHTTPSinkSendsEachMessageWithItsID(t *testing.T) {
	t.Parallel()
	server, requests := newRecordingServer(t)
	server.Start()
	f := newFixture(t)
	f.secrets["token"] = "t0ken\n"
	f.startBackend(`sink: {http: {url: "%s/rows?v=1", headers: {x-farm: north-}}}, secrets: {HTTP_X_API_KEY: token}`, server.URL)
	require.Empty(t, requests)
	f.requireWrite(newMessages("m", `plot={"a": 1}`, "422=bad", "a\r\nHost: x\xff=raw"))
	for _, expected := range []string{
		`[POST /rows?v=1 m0 plot application/json north-t0ken {"a": 1}]`, "[POST /rows?v=1 m1 422 application/octet-stream north-t0ken bad]",
		"[POST /rows?v=1 m2 a%0D%0AHost:%20x%FF application/octet-stream north-t0ken raw]",
	} {
		require.Equal(t, expected, <-requests)
	}
	require.Equal(t, []string{"422=bad"}, f.deadLetters)
	require.Regexp(t, `message m1 was refused: .* 422 Unprocessable Entity: you sent \[secret\]\n`, f.readLog())
}

func TestHTTPSinkWaitsUnlessTheMessageIsAtFault(t *testing.T) {
	t.Parallel()
	server, requests := newRecordingServer(t)
	server.Start()
	f := newFixture(t)
	f.startBackend(`sink: {http: {url: "%s?key=confidential", method: put}}, timeout: 1s`, server.URL)
	for _, status := range []string{"302", "307", "401", "403", "404", "408", "429", "500", "503"} {
		require.Equal(t, 7*time.Second, f.requireWait("http sink: .* answered "+status, newMessages("m", status+"=", "later")))
		require.Contains(t, <-requests, "[PUT /?key=confidential m0 "+status)
		require.Empty(t, requests)
	}
	f.requireWrite(newMessages("m", "400=", "409=", "410=", "413=", "415=", "201="))
	require.Len(t, f.deadLetters, 5)
	f.requireWait("Timeout", newMessages("m", "hang="))
	server.Close()
	_, err := f.writeMessages(newMessages("m", ""))
	f.requireRetry("connection refused", err)
	require.NotContains(t, err.Error(), "confidential")
}

func TestHTTPSinkVerifiesItsServerAndUsesNoProxy(t *testing.T) {
	t.Parallel()
	server, requests := newRecordingServer(t)
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	f := newFixture(t)
	f.startBackend("sink: {http: {url: %q}}", server.URL)
	f.requireWait("unknown authority", newMessages("m", ""))
	var certificate string
	certificate, f.secrets["key"] = servers.CreateCertificate(t, "127.0.0.1")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	f.startBackend("sink: {http: {url: %q, tls: {ca: %q, certificate: %q}}}, secrets: {TLS_KEY: key}", server.URL, authority, certificate)
	f.requireWrite(newMessages("m", ""))
	require.Len(t, requests, 1)
	// The library exempts loopback addresses from a proxy, so no request could show one.
	require.Nil(t, f.backend.(*sinkBackend).sink.(*httpSink).client.Transport.(*http.Transport).Proxy)
}
