package client

import (
	"bytes"
	"context"
	"io"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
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
	return proto.Unmarshal(data.Bytes(), message.(proto.Message))
}
