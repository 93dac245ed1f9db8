package apiserver

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A name that is passed over would drop a read's guard, or a row's term, without a word.
func TestAMisspeltNameInJSONIsRefused(t *testing.T) {
	json := codecs(NewScheduler(nil).Cores(Decoding))[1]
	for _, test := range []struct {
		right, wrong string
		request      proto.Message
	}{
		{right: `{"minVersion": "7"}`, wrong: `{"minVersoin": "7"}`, request: new(pb.GetPositionsRequest)},
		{right: `{"obligations": [{"acceptByMs": "7"}]}`, wrong: `{"obligations": [{"acceptBy": "7"}]}`, request: new(pb.SubmitRequest)},
		{right: `{"obligations": [{"sender": "PARTY_BUYER"}]}`, wrong: `{"obligations": [{"sender": "BUYER"}]}`, request: new(pb.SubmitRequest)},
	} {
		if err := json.UnmarshalRead(t.Context(), bytes.NewBufferString(test.right), test.request); err != nil {
			t.Errorf("%s is refused: %v", test.right, err)
		}
		if err := json.UnmarshalRead(t.Context(), bytes.NewBufferString(test.wrong), test.request); err == nil {
			t.Errorf("%s is taken for {%v}", test.wrong, test.request)
		}
	}
}

// Many JSON encoders write a field even if it is zero.
func TestAFullCallInJSONMaySpellOutEveryField(t *testing.T) {
	request := &pb.SubmitRequest{Pass: new(pb.Pass), Bundle: new(pb.Bundle), Obligations: slices.Repeat([]*pb.Obligation{{}}, api.MaxRows)}
	data, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	if parts := jsonParts(data, request); parts > maxParts {
		t.Errorf("%d rows count as %d parts, and a request may have %d", api.MaxRows, parts, maxParts)
	}
}

// A list of numbers may come in pieces, and the decoder copies all that it has so far for each one.
func TestAListOfNumbersIsCountedBeforeItIsDecoded(t *testing.T) {
	toBatches := new(pb.GetOverrunsRequest).ProtoReflect().Descriptor().Fields().ByName("to_batches").Number()
	packed := func(count int) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, toBatches, protowire.BytesType), bytes.Repeat(protowire.AppendVarint(nil, 1<<60), count))
	}
	unpacked := protowire.AppendVarint(protowire.AppendTag(nil, toBatches, protowire.VarintType), 1<<60)
	for count, want := range map[int]error{protocol.MaxShards: nil, protocol.MaxShards + 1: errTooManyParts} {
		for how, data := range map[string][]byte{
			"in one piece":    packed(count),
			"in a piece each": bytes.Repeat(packed(1), count),
			"not packed":      bytes.Repeat(unpacked, count),
		} {
			if err := codecs(NewScheduler(nil).Cores(Decoding))[0].UnmarshalRead(t.Context(), bytes.NewBuffer(data), new(pb.GetOverrunsRequest)); !errors.Is(err, want) {
				t.Errorf("%d numbers %s give the error %v, and should give %v", count, how, err, want)
			}
		}
	}
}

func TestAReadOfPositionsMayNameTheMostAssets(t *testing.T) {
	data, err := proto.Marshal(&pb.GetPositionsRequest{Pass: new(pb.Pass), MinVersion: 1, MinCycle: 1, Assets: slices.Repeat([]string{"XS0000000009"}, api.MaxAssets)})
	if err == nil {
		err = codecs(NewScheduler(nil).Cores(Decoding))[0].UnmarshalRead(context.WithValue(t.Context(), visitKey{}, new(visit)), bytes.NewBuffer(data), new(pb.GetPositionsRequest))
	}
	if err != nil {
		t.Error(err)
	}
}
