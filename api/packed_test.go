package api

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "korvane.example/korvane/api/korvane/v1"
)

// The fields are found by reflection, so this fails until AppendObligation is taught a new one.
func TestAPackedRowIsWhatTheGeneratedCodeWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		m := new(pb.Obligation)
		fields := m.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			value := map[protoreflect.Kind]any{
				protoreflect.Uint32Kind: random.Uint32() >> random.IntN(32),
				protoreflect.Uint64Kind: random.Uint64() >> random.IntN(64),
				protoreflect.EnumKind:   protoreflect.EnumNumber(random.IntN(4)),
				protoreflect.BoolKind:   true,
				protoreflect.StringKind: strings.Repeat("é", random.IntN(100)),
				protoreflect.BytesKind:  bytes.Repeat([]byte{byte(random.Int())}, 64),
			}[fields.Get(i).Kind()]
			if random.IntN(2) == 0 {
				m.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOf(value))
			}
		}
		o := ToObligation(m)
		want, err := proto.Marshal(&pb.SubmitRequest{Obligations: []*pb.Obligation{FromObligation(&o)}})
		if got := AppendObligation(nil, &o); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%+v is packed as %x, not %x (%v)", o, got, want, err)
		}
	}
}
