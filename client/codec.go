package client

import (
	"bytes"
	"context"
	"io"
	"slices"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// boundedCodec counts a response's fields and lists before it decodes them. Two bytes can stand for an empty
// message of a hundred, so a limit on bytes alone would let a Byzantine node take hundreds of
// megabytes from every call.
type boundedCodec struct {
	*connectproto.BinaryCodec
	// maxFields is how many fields the response itself may have just now.
	maxFields func() int
}

// UnmarshalRead implements connect.Codec.
func (c boundedCodec) UnmarshalRead(ctx context.Context, src io.Reader, message any) error {
	buffer, buffered := src.(*bytes.Buffer)
	if !buffered {
		buffer = new(bytes.Buffer)
		if _, err := buffer.ReadFrom(src); err != nil {
			return err
		}
	}
	data, decoded := buffer.Next(buffer.Len()), message.(proto.Message)
	proto.Reset(decoded)
	if pages, ok := ctx.Value(equalPagesKey{}).(*equalPages); ok {
		if page, ok := message.(*pb.GetOutcomesResponse); ok {
			return pages.decode(data, page, func() error { return c.decode(data, page) })
		}
	}
	return c.decode(data, decoded)
}

func (c boundedCodec) decode(data []byte, decoded proto.Message) error {
	left := allowance{fields: c.maxFields(), parts: maxPartsInResponse, items: maxItemsInResponse}
	if response, ok := decoded.(*pb.SubmitResponse); ok {
		response.Answers, data = takeAnswers(data)
		left.fields -= len(response.Answers)
	}
	if left.fields < 0 || !left.covers(data, decoded.ProtoReflect().Descriptor(), 0) {
		return falsify("it is malformed, or has too many fields, parts of trades or items in lists")
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(data, decoded)
}

const (
	maxPartsInResponse = api.MaxRows * protocol.MaxParts
	// maxItemsInResponse is for all other lists that lie inside a response's fields.
	maxItemsInResponse = 1 << 17
	// maxDepth leaves room for a message in the status of a part, in a status, in an outcome, in a response.
	maxDepth = 5
)

// An allowance is how much more a response may have. What is in no list needs no count, since only one of it is kept.
type allowance struct{ fields, parts, items int }

// covers takes an encoded message, which lies so deep in the response, from the allowance. It reports whether that was enough.
func (a *allowance) covers(data []byte, message protoreflect.MessageDescriptor, depth int) bool {
	met := make([]protowire.Number, 0, 8) // the fields that may come only once
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 || depth > maxDepth {
			return false
		}
		var contents []byte
		if kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			contents, _ = protowire.ConsumeBytes(data[tag:])
		}
		data = data[size:]
		if depth == 0 {
			a.fields--
		}
		field := message.Fields().ByNumber(number)
		if field != nil && comesOnce(field) {
			if slices.Contains(met, number) {
				return false
			}
			met = append(met, number)
		}
		if field != nil && field.Cardinality() == protoreflect.Repeated {
			a.take(field, contents, depth)
		}
		if a.fields < 0 || a.parts < 0 || a.items < 0 {
			return false
		}
		if field != nil && field.Message() != nil && !a.covers(contents, field.Message(), depth+1) {
			return false
		}
	}
	return true
}

// comesOnce reports whether a field is a list of numbers, or a message in no list. No node sends either in pieces. The decoder
// would copy a whole list for each piece of it, and the pieces of a message can each have a piece of such a list.
func comesOnce(field protoreflect.FieldDescriptor) bool {
	return field.IsPacked() || field.Message() != nil && field.Cardinality() != protoreflect.Repeated
}

// take counts one field of a list.
func (a *allowance) take(field protoreflect.FieldDescriptor, contents []byte, depth int) {
	switch {
	case field.Message() != nil && field.Message().Name() == "PartStatus":
		a.parts--
	case field.IsPacked() && len(contents) > 0:
		for _, b := range contents {
			if b < 0x80 { // It is the last byte of a number.
				a.items--
			}
		}
	case depth > 0:
		a.items--
	}
}
