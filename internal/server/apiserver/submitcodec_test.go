package apiserver

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "korvane.example/korvane/api/korvane/v1"
)

// usualRequest returns a request in whose rows every field is set, each to a value of its own.
func usualRequest(t testing.TB, rows int) []byte {
	row := new(pb.Obligation)
	fields := row.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		value := map[protoreflect.Kind]any{
			protoreflect.Uint32Kind: uint32(300 + i),
			protoreflect.Uint64Kind: uint64(1<<40 + i),
			protoreflect.EnumKind:   protoreflect.EnumNumber(2),
			protoreflect.BoolKind:   true,
			protoreflect.StringKind: "é" + string(fields.Get(i).Name()),
			protoreflect.BytesKind:  bytes.Repeat([]byte{byte(200 + i)}, 64),
		}[fields.Get(i).Kind()]
		row.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOf(value))
	}
	data, err := proto.Marshal(&pb.SubmitRequest{Pass: &pb.Pass{Member: "ada"}, Obligations: slices.Repeat([]*pb.Obligation{row}, rows), RangePaths: true})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAUsualSubmitIsDecodedWithNoAllocationForEachRow(t *testing.T) {
	data := usualRequest(t, 1000)
	allocations := testing.AllocsPerRun(5, func() {
		if !decodeSubmit(data, new(pb.SubmitRequest)) {
			t.Fatal("teach decodeSubmit every field of an obligation")
		}
	})
	if allocations > 50 {
		t.Errorf("1,000 rows took %.0f allocations", allocations)
	}
}

func FuzzDecodeSubmit(f *testing.F) {
	usual := usualRequest(f, 2)
	for _, seed := range []string{"", "\x12\x00", "\x10\x01", "\x12\x03\x12\x01\xff", "\x12\x03\xf8\x07\x01", "\x12\x03\x88\x00\x01", "\x12\x02\x12\x05", "\x12\x01\x08", "\x0a\x01\xff"} {
		f.Add(append([]byte(seed), usual...))
		f.Add(append(slices.Clone(usual), seed...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want pb.SubmitRequest
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, &want)
		if !decodeSubmit(data, &got) {
			want.Reset()
		} else if err != nil {
			t.Fatalf("it takes what the generated code refuses: %v", err)
		}
		if !proto.Equal(&got, &want) {
			t.Fatalf("it gives %v, not %v", &got, &want)
		}
	})
}
