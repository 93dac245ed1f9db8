package client

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Each empty part takes two bytes to send and about seventy to hold.
func TestAResponseWithTooManyPartsIsNotDecoded(t *testing.T) {
	withParts := func(count int, each *pb.Status) *pb.Status {
		return &pb.Status{Parts: slices.Repeat([]*pb.PartStatus{{Status: each}}, count)}
	}
	full := withParts(protocol.MaxParts, &pb.Status{Shortfall: &pb.Shortfall{Member: "M0001"}})
	flood := withParts(maxPartsInResponse+1, nil)
	for name, c := range map[string]struct {
		response proto.Message
		good     bool
	}{
		"the largest honest response": {response: &pb.GetStatusResponse{Statuses: slices.Repeat([]*pb.Status{full}, api.MaxRows)}, good: true},
		"in a status":                 {response: &pb.GetStatusResponse{Statuses: []*pb.Status{flood}}},
		"in a part":                   {response: &pb.GetStatusResponse{Statuses: []*pb.Status{withParts(1, flood)}}},
		"in a proof":                  {response: &pb.GetOutcomeProofResponse{Status: flood}},
		"in a feed":                   {response: &pb.GetOutcomesResponse{Outcomes: []*pb.Outcome{{Status: flood}}}},
	} {
		data, err := proto.Marshal(c.response)
		if err != nil {
			t.Fatal(err)
		}
		into := c.response.ProtoReflect().New().Interface()
		err = boundedCodec{maxFields: 2 * api.MaxRows}.UnmarshalRead(t.Context(), bytes.NewReader(data), into)
		if (err == nil) != c.good {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
