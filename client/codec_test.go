package client

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

var testCodec = boundedCodec{maxFields: func() int { return 2 * api.MaxRows }}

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
		err = testCodec.UnmarshalRead(t.Context(), bytes.NewReader(data), into)
		if (err == nil) != c.good {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestAResponseWithALongListInsideIsNotDecoded(t *testing.T) {
	for _, count := range []int{maxItemsInResponse, maxItemsInResponse + 1} {
		half := count / 2
		for name, response := range map[string]proto.Message{
			"texts":    &pb.GetEvidenceResponse{Evidence: []*pb.Evidence{{Liars: make([]string, half)}, {Liars: make([]string, count-half)}}},
			"messages": &pb.ListTimelinesResponse{Timelines: []*pb.Timeline{{Attempts: slices.Repeat([]*pb.AttemptTimeline{{}}, count)}}},
			"numbers":  &pb.GetFinalityResponse{AppliedMs: slices.Repeat([]int64{1 << 40}, count)},
		} {
			data, err := proto.Marshal(response)
			if err != nil {
				t.Fatal(err)
			}
			err = testCodec.UnmarshalRead(t.Context(), bytes.NewReader(data), response.ProtoReflect().New().Interface())
			if (err == nil) != (count == maxItemsInResponse) {
				t.Errorf("with %d %s, the error is %v", count, name, err)
			}
		}
	}
}

// The decoder copies a whole list of numbers for each piece of it that comes.
func TestAResponseWithAListOfNumbersInPiecesIsNotDecoded(t *testing.T) {
	encode := func(m proto.Message) []byte {
		data, err := proto.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	for name, piece := range map[string]proto.Message{
		"by itself":        &pb.GetFinalityResponse{AppliedMs: []int64{1}},
		"inside a message": &pb.AttemptTimeline{Titlenet: &pb.LedgerTimeline{Signers: []uint32{1}}},
	} {
		for _, pieces := range []int{1, 2} {
			data := bytes.Repeat(encode(piece), pieces)
			if err := testCodec.UnmarshalRead(t.Context(), bytes.NewReader(data), piece.ProtoReflect().New().Interface()); (err == nil) != (pieces == 1) {
				t.Errorf("with %d pieces of a list %s, the error is %v", pieces, name, err)
			}
		}
	}
}

// Members need no new genesis file, however many securities have been listed since. This response has too many fields, and
// too many bytes, for the genesis.
func TestTheLimitsOnAResponseGrowWithTheSecurities(t *testing.T) {
	t.Parallel()
	const listed = api.MaxStatusBytes/100 + 1
	w := newWorld(t)
	position := &pb.Position{Asset: strings.Repeat("X", 100)}
	response, err := proto.Marshal(&pb.GetPositionsResponse{Positions: slices.Repeat([]*pb.Position{position}, listed)})
	w.must(err)
	replica := protocol.TitleNet.Node(0)
	w.fakes[replica].server.Handler = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_, _ = out.Write(response)
	})
	n := w.seat(replica)
	if _, err := n.ledger.GetPositions(w.ctx, new(pb.GetPositionsRequest)); err == nil || !strings.Contains(err.Error(), "bytes") {
		t.Errorf("with one security, %d positions give the error %v", listed, err)
	}

	g := w.Network().Genesis
	g.Securities = nil
	for i := range listed {
		g.Securities = append(g.Securities, strconv.Itoa(i))
	}
	w.network.Store(&protocol.Network{Genesis: g})
	if _, err := n.ledger.GetPositions(w.ctx, new(pb.GetPositionsRequest)); err != nil {
		t.Errorf("once they are listed, %d positions give the error %v", listed, err)
	}
}
