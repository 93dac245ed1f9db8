package shards

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// The call has the first two of a venue's four trades, and the second belongs to a worker's shard.
func TestAWorkerFindsInABundleWhatItsCouncilProcessFinds(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	var trades []protocol.Obligation
	for range 4 {
		trades = append(trades, w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 1))
	}
	signed, leaves := w.Bundle("XAMS", 1, trades)
	rest := signed.Keep(leaves, []int{0, 1}).Omitted[0]
	for what, test := range map[string]struct {
		omitted []protocol.Omission
		want    protocol.Reason
	}{
		"the right omission":    {omitted: []protocol.Omission{rest}, want: protocol.OK},
		"another hash":          {omitted: []protocol.Omission{{First: 2, Count: 2}}, want: protocol.BadSignature},
		"one for each trade":    {omitted: []protocol.Omission{{First: 2, Count: 1, Hash: leaves[2]}, {First: 3, Count: 1, Hash: leaves[3]}}, want: protocol.Malformed},
		"one that is left over": {omitted: []protocol.Omission{rest, {}}, want: protocol.Malformed},
		"too many places":       {omitted: []protocol.Omission{{First: 2, Count: protocol.MaxBundle}}, want: protocol.Malformed},
		"the wrong place":       {omitted: []protocol.Omission{{First: 3, Count: 2}}, want: protocol.Malformed},
	} {
		call := &callBundle{bundle: signed, net: w.Net, rows: []int{0, 1}, leaves: leaves[:2]}
		call.bundle.Omitted = test.omitted
		call.found = w.Net.ExamineBundle(&call.bundle, call.leaves)
		passedOn, err := api.ToBundle(call.message([]int{1}))
		if err != nil {
			t.Fatal(err)
		}
		if there := w.Net.ExamineBundle(&passedOn, leaves[1:2]).Reason; call.found.Reason != test.want || there != test.want {
			t.Errorf("with %s, the council process finds %q and the worker %q, and both should find %q", what, call.found.Reason, there, test.want)
		}
	}
}

// Each worker gets a copy of the bundle, however few of the rows are its own.
func TestALongNameInABundleIsNotPassedOnToWorkers(t *testing.T) {
	w := story.New(t, cast.WithVenues)
	signed, leaves := w.Bundle("XAMS", 1, []protocol.Obligation{w.NewVenueTrade("XAMS", "ada", "bob", "GILT", 1, 1)})
	call := &callBundle{bundle: signed, net: w.Net, rows: []int{0}, leaves: leaves}
	call.bundle.Venue = "XAMS" + strings.Repeat("x", 1<<20)
	call.found = w.Net.ExamineBundle(&call.bundle, call.leaves)
	message := call.message([]int{0})
	passedOn, err := api.ToBundle(message)
	if err != nil {
		t.Fatal(err)
	}
	if there := w.Net.ExamineBundle(&passedOn, leaves).Reason; there != call.found.Reason || proto.Size(message) > 1<<10 {
		t.Errorf("the council process finds %q, and the worker finds %q in %d bytes", call.found.Reason, there, proto.Size(message))
	}
}
