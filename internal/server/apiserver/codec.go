package apiserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/protocol"
)

const (
	// maxParts is a little more than the rows of the largest good request.
	maxParts = api.MaxRows + 16
	// A shorter request is decoded at once, and a longer one waits its turn.
	promptBytes = 32 << 10
)

var errTooManyParts = errors.New("too many rows")

// A codec counts a request's parts before it decodes them. Two bytes can stand for
// an empty row of nearly two hundred, so a limit on bytes alone is none on memory.
type codec struct {
	connect.Codec
	parts func(data []byte, message any) int
	cores *Cores
}

func codecs(cores *Cores) []connect.Codec {
	binary := connectproto.NewBinaryCodec()
	binary.UnmarshalOptions.DiscardUnknown = true
	// JSON is written by hand, and a misspelt name that was passed over could drop a guard.
	json := connectproto.NewJSONCodec()
	json.UnmarshalOptions.DiscardUnknown = false
	return []connect.Codec{codec{Codec: binaryCodec{Codec: binary}, parts: binaryParts, cores: cores}, codec{Codec: jsonCodec{Codec: json}, parts: jsonParts, cores: cores}}
}

// UnmarshalRead implements connect.Codec.
func (c codec) UnmarshalRead(ctx context.Context, src io.Reader, message any) (err error) {
	data, err := serving.Whole(src)
	if err != nil {
		return err
	}
	decode := func() {
		if err = errTooManyParts; c.parts(data.Bytes(), message) <= maxParts {
			err = c.Codec.UnmarshalRead(ctx, data, message)
		}
	}
	if data.Len() <= promptBytes {
		decode()
	} else if gone := c.cores.Do(ctx, visitOf(ctx).member, decode); gone != nil {
		return gone
	}
	return err
}

// A binaryCodec has a quicker way with the requests that bring nearly all rows.
type binaryCodec struct{ connect.Codec }

// UnmarshalRead implements connect.Codec.
func (c binaryCodec) UnmarshalRead(ctx context.Context, src io.Reader, message any) error {
	data, buffered := src.(*bytes.Buffer)
	if request, ok := message.(*pb.SubmitRequest); ok && buffered && decodeSubmit(data.Bytes(), request) {
		data.Reset()
		return nil
	}
	return c.Codec.UnmarshalRead(ctx, src, message)
}

// A jsonCodec fails with [badRows] if it has decoded all of a request but those.
type jsonCodec struct{ connect.Codec }

// UnmarshalRead implements connect.Codec.
func (c jsonCodec) UnmarshalRead(ctx context.Context, src io.Reader, message any) error {
	data, buffered := src.(*bytes.Buffer)
	if !buffered {
		return c.Codec.UnmarshalRead(ctx, src, message)
	}
	text := data.Bytes()
	err := c.Codec.UnmarshalRead(ctx, data, message)
	if err != nil {
		if bad := decodeGoodRows(text, message); bad != nil {
			return bad
		}
	}
	return err
}

// binaryParts counts the fields of a request, and the postings of its ledger transactions. It stops at
// anything malformed, as decoding will.
func binaryParts(data []byte, message any) (parts int) {
	const transactions, postings = 2, 4
	if _, hasNumbers := message.(*pb.GetOverrunsRequest); hasNumbers && batchNumbers(data) > protocol.MaxShards {
		return maxParts + 1
	}
	if _, ofAssets := message.(*pb.GetPositionsRequest); ofAssets {
		parts = api.MaxRows - api.MaxAssets
	}
	_, nested := message.(*pb.PlaceOrdersRequest)
	serving.EachField(data, func(number protowire.Number, value []byte) bool {
		parts++
		if nested && number == transactions {
			serving.EachField(value, func(number protowire.Number, _ []byte) bool {
				if number == postings {
					parts++
				}
				return parts <= maxParts
			})
		}
		return parts <= maxParts
	})
	return parts
}

// batchNumbers counts the numbers in a GetOverrunsRequest, which has the only list of numbers in any request. One field
// can hold millions, and the decoder copies all that it has so far for each further field, so they need a bound of their own.
func batchNumbers(data []byte) (count int) {
	const toBatches = 2
	serving.EachField(data, func(number protowire.Number, packed []byte) bool {
		if number == toBatches {
			count += max(1, packedNumbers(packed))
		}
		return count <= protocol.MaxShards
	})
	return count
}

func packedNumbers(packed []byte) (count int) {
	for _, b := range packed {
		if b < 0x80 { // It is the last byte of a number.
			count++
		}
	}
	return count
}

// rowValues is the most values in a row. Many encoders write every field, and an obligation has the most.
var rowValues = new(pb.Obligation).ProtoReflect().Descriptor().Fields().Len()

// jsonParts counts the objects and arrays of a request, or else the rows that its values would fill.
func jsonParts(data []byte, _ any) int {
	opened, commas := serving.JSONParts(data)
	return max(opened, commas/rowValues)
}

// withReasons gives a request that cannot be read a reason code, like any other refusal.
func withReasons(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		return next(ctx, spec, &reasoned{ServerStream: stream})
	}
}

type reasoned struct {
	connect.ServerStream
	bad badRows
}

func (s *reasoned) Send(message any) error {
	s.bad.refuse(message)
	return s.ServerStream.Send(message)
}

func (s *reasoned) Receive(message any) error {
	err := s.ServerStream.Receive(message)
	s.bad, _ = errors.AsType[badRows](err)
	_, overlong := errors.AsType[*http.MaxBytesError](err)
	switch {
	case err == nil || s.bad != nil:
		return nil
	case overlong || errors.Is(err, errTooManyParts) || connect.CodeOf(err) == connect.CodeResourceExhausted:
		return api.Error(protocol.TooLarge)
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return api.Error(protocol.RetryLater)
	}
	return api.Error(protocol.Malformed)
}
