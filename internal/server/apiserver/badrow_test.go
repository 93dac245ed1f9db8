package apiserver

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

type jsonStream struct {
	connect.ServerStream
	body string
}

func (s jsonStream) Receive(message any) error {
	return codecs(NewScheduler(nil).Cores(Decoding))[1].UnmarshalRead(context.Background(), bytes.NewBufferString(s.body), message)
}

func (jsonStream) Send(any) error { return nil }

func TestARowThatJSONCannotExpressSparesItsNeighbours(t *testing.T) {
	for _, c := range []struct {
		list, good        string
		request, response proto.Message
	}{
		{"obligations", `{"cash": "7"}`, new(pb.SubmitRequest), new(pb.SubmitResponse)},
		{"identities", `{"tradeDate": 7}`, new(pb.GetStatusRequest), new(pb.GetStatusResponse)},
		{"sides", `{"tradeDate": 7}`, new(pb.GetSidesRequest), new(pb.GetSidesResponse)},
		{"requests", `{"amount": "7"}`, new(pb.ReserveRequest), new(pb.ReserveResponse)},
		{"orders", `{"postings": [{"amount": "7"}]}`, new(pb.PlaceOrdersRequest), new(pb.PlaceOrdersResponse)},
		{"mandates", `{"number": "7"}`, new(pb.SubmitMandatesRequest), new(pb.SubmitMandatesResponse)},
	} {
		const form = `{"pass": {"member": "ada"}, %q: [%s , %s, %s]}`
		stream := &reasoned{ServerStream: jsonStream{body: fmt.Sprintf(form, c.list, strings.Replace(c.good, "7", "-7", 1), c.good, `{"misspelt": 1}`)}}
		want := proto.Clone(c.request)
		if err := protojson.Unmarshal(fmt.Appendf(nil, form, c.list, "{}", c.good, "{}"), want); err != nil {
			t.Fatal(err)
		}
		if err := stream.Receive(c.request); err != nil || !proto.Equal(c.request, want) {
			t.Fatalf("%s are read as {%v}: %v", c.list, c.request, err)
		}
		answers := c.response.ProtoReflect().Mutable(listOfRows(c.response)).List()
		for range 3 {
			answers.AppendMutable()
		}
		_ = stream.Send(c.response)
		for i := range 3 {
			if answer := fmt.Sprint(answers.Get(i).Message().Interface()); strings.Contains(answer, "MALFORMED") == (i == 1) {
				t.Errorf("%s: answer %d is {%s}", c.list, i, answer)
			}
		}
	}
	for _, body := range []string{`{"obligations": [{"cash": "-7"}], "bundel": {}}`, `{"obligations": [{"cash": "-7"}`, `{"obligations": {"cash": "-7"}}`} {
		if (&reasoned{ServerStream: jsonStream{body: body}}).Receive(new(pb.SubmitRequest)) == nil {
			t.Errorf("%s is taken", body)
		}
	}
}
