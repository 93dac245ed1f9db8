package apiserver

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// A name that is passed over would drop a read's guard, or a row's term, without a word.
func TestAMisspeltNameInJSONIsRefused(t *testing.T) {
	json := codecs()[1]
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
