package apiserver

import (
	"bytes"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/test/knownbug"
)

func TestARowThatJSONCannotExpressSparesItsNeighbours(t *testing.T) {
	knownbug.Expect(t, "one-row-fails-call", `the whole request fails`, func(t *testing.T) {
		body := bytes.NewBufferString(`{"obligations": [{"cash": "7"}, {"cash": "-7"}]}`)
		if err := codecs(NewScheduler(nil).Cores(Decoding))[1].UnmarshalRead(t.Context(), body, new(pb.SubmitRequest)); err != nil {
			t.Errorf("the whole request fails: %v", err)
		}
	})
}
