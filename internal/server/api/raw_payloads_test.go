package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func decodeRawRequest(t *testing.T, body string) (*furrowv1.PublishRequest, error) {
	request := &furrowv1.PublishRequest{}
	require.NoError(t, requestCodec{rawPayloadsCodecName, maxRequestFieldCount}.Unmarshal([]byte(body), request))
	return request, findDecodingError(request)
}

func TestRawPayloadsFillTheMessagesInOrder(t *testing.T) {
	request, err := decodeRawRequest(t, "[3, 0, 2]\n{\n\xffab"+`{"messages": [{"key": "a"}, {"payload": null}, {}]}`)
	require.NoError(t, err)
	for index, expected := range []string{"{\n\xff", "", "ab"} {
		require.Equal(t, expected, string(request.Messages[index].Payload))
	}
}

func TestRawPayloadsThatDoNotMatchTheirMessageAreRefused(t *testing.T) {
	for body, expected := range map[string]string{
		`{"messages": [{}]}`:                             "no JSON array",
		"[-1]\n" + `{"messages": [{}]}`:                  "no JSON array",
		"[99]\n" + `{"messages": [{}]}`:                  "payload 0 has 18 bytes, expected 99",
		"[1]\na" + `{"messages": [{}, {}]}`:              "1 payload sizes, expected 2",
		"[1]\na" + `{"messages": [{"payload": "YQ=="}]}`: "payload 0 is also in the JSON message",
	} {
		_, err := decodeRawRequest(t, body)
		require.Equal(t, errcode.InvalidArgument, errcode.Of(err), body)
		require.ErrorContains(t, err, expected)
	}
}
