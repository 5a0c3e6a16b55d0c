package api

import (
	"encoding/json"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// jsonCodec ignores unknown fields, which newer clients may send, except in a message. A misspelled payload or key would
// be acknowledged without being stored.
type jsonCodec struct{ name string }

func withJSONCodecs() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}))
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	response, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return protojson.Marshal(response)
}

func (jsonCodec) Unmarshal(data []byte, value any) error {
	request, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	if _, hasMessages := value.(interface{ GetMessages() []*furrowv1.Message }); hasMessages {
		if protojson.Unmarshal(data, request) == nil {
			return nil
		}
		proto.Reset(request)
		if err := checkMessageFields(data); err != nil {
			return err
		}
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, request)
}

// checkMessageFields decodes only the field "messages" of a request, and strictly.
func checkMessageFields(data []byte) error {
	var fields struct{ Messages json.RawMessage }
	if err := json.Unmarshal(data, &fields); err != nil || fields.Messages == nil {
		return err
	}
	return protojson.Unmarshal(fmt.Appendf(nil, `{"messages":%s}`, fields.Messages), &furrowv1.PublishRequest{})
}
