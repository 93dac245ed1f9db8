package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"regexp"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/protocol"
)

// A codec finds room for a request's instructions before it decodes them. No other request has a list.
type codec struct {
	connect.Codec
	instructions func(data []byte) int
}

func codecs() []connect.Codec {
	// A misspelt field, such as a settlement date, must not vanish.
	strictJSON := connectproto.NewJSONCodec()
	strictJSON.UnmarshalOptions.DiscardUnknown = false
	return []connect.Codec{codec{Codec: connectproto.NewBinaryCodec(), instructions: binaryInstructions}, codec{Codec: jsonCodec{Codec: strictJSON}, instructions: jsonInstructions}}
}

// undecoded carries a refusal past Connect, which would call the request malformed.
type undecoded struct{ why error }

func (u *undecoded) Error() string { return u.why.Error() }

// UnmarshalRead implements connect.Codec.
func (c codec) UnmarshalRead(ctx context.Context, src io.Reader, message any) error {
	data, err := serving.Whole(src)
	if err != nil {
		return err
	}
	// If it came compressed, only those bytes have room so far.
	if err := rowsOf(ctx).fitRequest(int64(data.Len())); err != nil {
		return &undecoded{why: err}
	}
	if _, hasList := message.(*gw.InstructRequest); !hasList {
		return c.Codec.UnmarshalRead(ctx, data, message)
	}
	count := c.instructions(data.Bytes())
	if count > MaxInstructions {
		return &undecoded{why: refuse(badField, "A call has from 1 to %d instructions.", MaxInstructions)}
	}
	if !rowsOf(ctx).decoded.take(int64(count - fewInstructions)) {
		return &undecoded{why: noRoom("instructions")}
	}
	return c.Codec.UnmarshalRead(ctx, data, message)
}

// A jsonCodec keeps the library from reading the quantity 1.000 as 1. It puts in one that no trade can have, so that only that instruction is refused.
type jsonCodec struct{ connect.Codec }

var quantityInThousands = regexp.MustCompile(`"quantity"\s*:\s*"?[0-9]{1,3}(\.[0-9]{3})+\b"?`)

// UnmarshalRead implements connect.Codec.
func (c jsonCodec) UnmarshalRead(ctx context.Context, src io.Reader, message any) error {
	if data, whole := src.(*bytes.Buffer); whole && quantityInThousands.Match(data.Bytes()) {
		src = bytes.NewBuffer(quantityInThousands.ReplaceAll(data.Bytes(), fmt.Append(nil, `"quantity":`, uint64(protocol.NoLimit))))
		data.Reset()
	}
	return c.Codec.UnmarshalRead(ctx, src, message)
}

func binaryInstructions(data []byte) (count int) {
	serving.EachField(data, func(protowire.Number, []byte) bool {
		count++
		return count <= MaxInstructions
	})
	return count
}

// jsonInstructions counts two objects as one instruction, which has one for itself and one for its kind. The request and its list are two more.
func jsonInstructions(data []byte) int {
	opened, _ := serving.JSONParts(data)
	return (opened - 1) / 2
}
