package api

import (
	"bytes"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"furrow.example/furrow/errcode"
)

// maxRequestFieldCount bounds the memory of a decoded request, in which a field of two bytes can take a hundred.
const maxRequestFieldCount = 200_000

// maxStateFieldCount is higher, because a page may hold all entries that one step has written.
const maxStateFieldCount = 10 * maxRequestFieldCount

// requestCodec counts the fields of a request before it decodes them.
//
// Connect gives the error of a codec no code, so Unmarshal leaves it in the request, for findDecodingError.
type requestCodec struct {
	name          string
	maxFieldCount int
}

const protoCodecName = "proto"

func withRequestCodecs(maxFieldCount int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(requestCodec{protoCodecName, maxFieldCount}), connect.WithCodec(requestCodec{rawPayloadsCodecName, maxFieldCount}),
		connect.WithCodec(requestCodec{"json", maxFieldCount}), connect.WithCodec(requestCodec{"json; charset=utf-8", maxFieldCount}))
}

func (c requestCodec) Name() string { return c.name }

func (c requestCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (c requestCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch c.name {
	case protoCodecName:
		return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
	case rawPayloadsCodecName:
		return marshalRawPayloads(buffer, message.(proto.Message))
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c requestCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if err := c.decodeRequest(data, message); errors.Is(err, errTooManyFields) {
		storeDecodingError(message, errcode.New(errcode.TooLarge, "the request has more than %d fields and list elements", c.maxFieldCount))
	} else if err != nil {
		storeDecodingError(message, errcode.New(errcode.InvalidArgument, "cannot decode the request: %.300s", strings.ToValidUTF8(err.Error(), "?")))
	}
	return nil
}

var errTooManyFields = errors.New("the request has too many fields")

func (c requestCodec) decodeRequest(data []byte, message proto.Message) (err error) {
	var payloads [][]byte
	switch c.name {
	case protoCodecName:
		if countProtoFields(data, message.ProtoReflect().Descriptor()) > c.maxFieldCount {
			return errTooManyFields
		}
		return proto.Unmarshal(data, message)
	case rawPayloadsCodecName:
		if payloads, data, err = cutRawPayloads(data); err != nil {
			return err
		}
	}
	if countJSONFields(data) > c.maxFieldCount {
		return errTooManyFields
	}
	if err := unmarshalJSON(data, message); err != nil {
		return err
	}
	return attachRawPayloads(message, payloads)
}

// storeDecodingError uses the unknown fields of message. Those of a decoded request never start with the tag 0.
func storeDecodingError(message proto.Message, err error) {
	proto.Reset(message)
	message.ProtoReflect().SetUnknown([]byte("\x00" + err.Error()))
}

func findDecodingError(request any) error {
	text, found := bytes.CutPrefix(request.(proto.Message).ProtoReflect().GetUnknown(), []byte{0})
	if !found {
		return nil
	}
	code, message, _ := strings.Cut(string(text), ": ")
	return errcode.New(errcode.Code(code), "%s", message)
}

func countProtoFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for ; len(data) > 0; count++ {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.IsPacked() {
			count += length // Each element has at least one byte.
		} else if wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagLength:])
			count += countProtoFields(content, field.Message())
		}
		data = data[length:]
	}
	return count
}

func countJSONFields(data []byte) (count int) {
	for index, isInString := 0, false; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case character == ',' && !isInString:
			count++
		}
	}
	return count
}
