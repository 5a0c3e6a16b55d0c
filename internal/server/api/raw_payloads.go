package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// rawPayloadsCodecName is JSON without base64. A body has one line with a JSON array of the sizes of its payloads, then
// those payloads, and then the JSON message without them.
const rawPayloadsCodecName = "furrow-raw"

// listPayloadFields returns the payloads of message, in the order of its JSON encoding.
func listPayloadFields(message proto.Message) (fields []*[]byte) {
	switch message := message.(type) {
	case interface{ GetMessages() []*furrowv1.Message }:
		for _, published := range message.GetMessages() {
			fields = append(fields, &published.Payload)
		}
	case *furrowv1.FetchResponse:
		for _, result := range message.GetResults() {
			fields = append(fields, &result.Payload)
		}
	case *furrowv1.FetchLocalResponse:
		for _, result := range message.GetResults() {
			fields = append(fields, &result.Payload)
		}
	case *furrowv1.StagePayloadRequest:
		if message.GetRange() != nil {
			fields = append(fields, &message.Range.Data)
		}
	case *furrowv1.ReadPayloadResponse:
		fields = append(fields, &message.Data)
	}
	return fields
}

// marshalRawPayloads removes the payloads from response.
func marshalRawPayloads(buffer []byte, response proto.Message) ([]byte, error) {
	fields := listPayloadFields(response)
	sizes, totalBytes := make([]int, len(fields)), 0
	for index, field := range fields {
		sizes[index], totalBytes = len(*field), totalBytes+len(*field)
	}
	line, err := json.Marshal(sizes)
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(append(append(buffer, line...), '\n'), totalBytes+totalBytes/64)
	for _, field := range fields {
		buffer, *field = append(buffer, *field...), nil
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, response)
}

// cutRawPayloads returns copies of the payloads of body, and its JSON message.
func cutRawPayloads(body []byte) (payloads [][]byte, encoded []byte, err error) {
	line, encoded, _ := bytes.Cut(body, []byte("\n"))
	var sizes []uint32
	if countJSONFields(line) > maxRequestFieldCount {
		return nil, nil, errTooManyFields
	} else if json.Unmarshal(line, &sizes) != nil {
		return nil, nil, errors.New("the first line is no JSON array of payload sizes")
	}
	for index, size := range sizes {
		if uint64(size) > uint64(len(encoded)) {
			return nil, nil, fmt.Errorf("payload %d has %d bytes, expected %d", index, len(encoded), size)
		}
		payloads, encoded = append(payloads, bytes.Clone(encoded[:size])), encoded[size:]
	}
	return payloads, encoded, nil
}

// attachRawPayloads accepts no payloads at all, which leaves those of the JSON message.
func attachRawPayloads(request proto.Message, payloads [][]byte) error {
	if len(payloads) == 0 {
		return nil
	}
	fields := listPayloadFields(request)
	if len(payloads) != len(fields) {
		return fmt.Errorf("the first line has %d payload sizes, expected %d", len(payloads), len(fields))
	}
	for index, payload := range payloads {
		if len(*fields[index]) > 0 {
			return fmt.Errorf("payload %d is also in the JSON message", index)
		}
		*fields[index] = payload
	}
	return nil
}
