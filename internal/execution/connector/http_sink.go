package connector

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// httpBatchTime bounds the requests that a failover repeats, besides those that have yet to commit.
	httpBatchTime    = 20 * time.Millisecond
	maxResponseBytes = 64 << 10
	maxRetryAfter    = 10 * time.Minute
)

// waitingStatuses are the client errors that do not depend on the message, so that every later one would be a dead letter too.
var waitingStatuses = []int{
	http.StatusUnauthorized, http.StatusPaymentRequired, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
	http.StatusProxyAuthRequired, http.StatusRequestTimeout, http.StatusMisdirectedRequest, http.StatusLocked, http.StatusTooEarly,
	http.StatusUpgradeRequired, http.StatusTooManyRequests,
}

// httpSink sends one request at a time, so that the server gets the messages in order.
type httpSink struct {
	*instance
	settings *furrowv1.HttpSink
	header   http.Header
	client   *http.Client
}

func newHTTPSink(i *instance, settings *furrowv1.HttpSink) (sink, error) {
	endpoint, err := spec.ParseHTTPURL(settings.Url)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := i.newTLSConfig(endpoint, settings.Tls)
	if err != nil {
		return nil, err
	}
	header := http.Header{"User-Agent": {"furrow"}}
	for name, value := range settings.Headers {
		header.Set(name, value)
	}
	for _, key := range i.secrets.ListKeys() {
		if name, value := spec.GetSecretHeader(key), strings.TrimSpace(i.secrets.Get(key)); name != "" {
			if header.Set(name, value); !httpguts.ValidHeaderFieldValue(value) {
				return nil, fmt.Errorf("the secret %s has a control character, which no header may have", key)
			}
		}
	}
	return &httpSink{instance: i, settings: settings, header: header, client: &http.Client{
		// The transport has no Proxy, so it ignores the node's environment.
		Transport: &http.Transport{
			DialContext: i.newDialer().DialContext, TLSClientConfig: tlsConfig, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxResponseBytes,
		},
		// A redirect could drop the body, or send the secrets to another host.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       i.timeout,
	}}, nil
}

func (s *httpSink) writeMessages(messages []task.Message, report reportFunc) error {
	startTime := time.Now()
	for _, message := range messages {
		refusal, err := s.sendRequest(message)
		if err == nil {
			err = report(refusal)
		}
		if err != nil || time.Since(startTime) >= httpBatchTime {
			return err
		}
	}
	return nil
}

func (s *httpSink) sendRequest(message task.Message) (refusal, err error) {
	request, err := http.NewRequestWithContext(s.ctx, s.settings.Method, strings.TrimSpace(s.settings.Url), bytes.NewReader(message.Payload))
	if err != nil {
		return nil, err
	}
	request.Header = s.header.Clone()
	request.Header.Set(spec.IDHeader, escapeText(message.ID))
	request.Header.Set(spec.KeyHeader, escapeText(message.Key))
	addHTTPMetadata(request.Header, message)
	if request.Header.Get("Content-Type") == "" {
		request.Header.Set("Content-Type", selectContentType(message.Payload))
	}
	response, err := s.client.Do(request)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL { // The query may be confidential.
		return nil, fmt.Errorf("%s: %w", request.URL.Host, urlError.Err)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // The status alone decides.
	if response.StatusCode/100 == 2 {
		return nil, nil
	}
	err = fmt.Errorf("%s answered %s: %s", request.URL.Host, response.Status, body)
	if response.StatusCode/100 == 4 && !slices.Contains(waitingStatuses, response.StatusCode) {
		return err, nil
	}
	return nil, &task.RetryError{Err: err, Delay: parseRetryAfter(response.Header.Get("Retry-After"))}
}

func selectContentType(payload []byte) string {
	if json.Valid(payload) {
		return "application/json"
	}
	return "application/octet-stream"
}

// parseRetryAfter returns 0 for a date, because a node may have no calendar time.
func parseRetryAfter(text string) time.Duration {
	seconds, _ := strconv.ParseUint(text, 10, 16)
	return min(time.Duration(seconds)*time.Second, maxRetryAfter)
}

func (s *httpSink) close() { s.client.CloseIdleConnections() }
