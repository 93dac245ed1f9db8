package client

import (
	"bytes"
	"context"
	"io"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvane.example/korvane/api"
	"korvane.example/korvane/protocol"
)

// boundedCodec counts a response's fields before it decodes them. Two bytes can stand for an empty
// message of a hundred, so a limit on bytes alone would let a Byzantine node take hundreds of
// megabytes from every call.
type boundedCodec struct {
	*connectproto.BinaryCodec
	maxFields int
}

// UnmarshalRead implements connect.Codec.
func (c boundedCodec) UnmarshalRead(_ context.Context, src io.Reader, message any) error {
	var data bytes.Buffer
	if _, err := io.Copy(&data, src); err != nil {
		return err
	}
	for rest, fields := data.Bytes(), 0; len(rest) > 0; fields++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 || fields == c.maxFields {
			return falsify("it is malformed, or has too many fields")
		}
		rest = rest[size:]
	}
	decoded := message.(proto.Message)
	if countParts(data.Bytes(), decoded.ProtoReflect().Descriptor(), 0) > maxPartsInResponse {
		return falsify("its trades have too many parts")
	}
	return proto.Unmarshal(data.Bytes(), decoded)
}

const (
	maxPartsInResponse = api.MaxRows * protocol.MaxParts
	// maxPartDepth is how deep the status of a part can lie: in a part, in a status, in an outcome, in a response.
	maxPartDepth = 4
)

// countParts counts the parts of shaped trades in an encoded message. They lie inside its fields, and a part's status
// could have parts again. It stops once there are too many, or at anything malformed, as decoding will.
func countParts(data []byte, message protoreflect.MessageDescriptor, depth int) (parts int) {
	if depth > maxPartDepth {
		return maxPartsInResponse + 1
	}
	for len(data) > 0 && parts <= maxPartsInResponse {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		encoded := data[:size]
		data = data[size:]
		if kind != protowire.BytesType {
			continue
		}
		field := message.Fields().ByNumber(number)
		if field == nil || field.Message() == nil {
			continue
		}
		switch field.Message().Name() {
		case "PartStatus":
			parts++
		case "Status", "Outcome":
		default:
			continue
		}
		_, _, tag := protowire.ConsumeTag(encoded)
		value, _ := protowire.ConsumeBytes(encoded[tag:])
		parts += countParts(value, field.Message(), depth+1)
	}
	return parts
}
