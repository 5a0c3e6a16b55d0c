package api

import (
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// unmarshalJSON ignores unknown fields, which newer clients may send, except in a message. A misspelled payload or key would
// be acknowledged without being stored.
func unmarshalJSON(data []byte, request proto.Message) error {
	if _, hasMessages := request.(interface{ GetMessages() []*furrowv1.Message }); hasMessages {
		if protojson.Unmarshal(data, request) == nil {
			return nil
		}
		proto.Reset(request)
		if err := checkMessageFields(data); err != nil {
			return err
		}
	}
	err := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, request)
	if _, hasSecret := request.(*furrowv1.SetSecretRequest); hasSecret && err != nil { // The error would quote the input.
		return errors.New(`expected a JSON object with the strings "name" and "value"`)
	}
	return err
}

// checkMessageFields decodes only the field "messages" of a request, and strictly.
func checkMessageFields(data []byte) error {
	var fields struct{ Messages json.RawMessage }
	if err := json.Unmarshal(data, &fields); err != nil || fields.Messages == nil {
		return err
	}
	return protojson.Unmarshal(fmt.Appendf(nil, `{"messages":%s}`, fields.Messages), &furrowv1.PublishRequest{})
}
