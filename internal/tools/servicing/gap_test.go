package servicing

import (
	"context"
	"errors"
	"iter"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// tenBlocksACycle is a ledger that commits cycle n in block 10n, after an abort five blocks earlier.
type tenBlocksACycle struct{}

func (tenBlocksACycle) WatchVerdicts(_ context.Context, _ protocol.Group, cycle uint64) iter.Seq2[client.Applied, error] {
	return func(yield func(client.Applied, error) bool) {
		if yield(client.Applied{Verdict: protocol.Abort, Version: 10*cycle - 5}, nil) {
			yield(client.Applied{Verdict: protocol.Commit, Version: 10 * cycle}, nil)
		}
	}
}

func TestAListFromAGapIsNotCalledGood(t *testing.T) {
	for _, c := range []struct {
		group               protocol.Group
		kept, signed, cycle uint64
		lost                bool
	}{
		{protocol.TitleNet, 30, 60, 3, false},
		{protocol.TitleNet, 29, 60, 3, true},
		{protocol.TitleNet, 30, 60, 8, true},
		{protocol.TitleNet, 30, 60, 9, false},
		{protocol.TitleNet, 30, 30, 4, false},
		{protocol.ReserveLedger, 30, 60, 4, false},
	} {
		r := protocol.Recovery{Group: c.group, Kept: protocol.Extent{Height: c.kept}, Signed: protocol.Extent{Height: c.signed}}
		amendments := []protocol.Amendment{{Cycle: 9, Motion: protocol.Motion{Changes: []protocol.Change{r}}}, {Cycle: 20}}
		err := CheckGaps(t.Context(), amendments, []protocol.Recovery{r}, tenBlocksACycle{}, c.cycle)
		if refusal, _ := errors.AsType[*Refusal](err); (err != nil) != c.lost || c.lost && refusal.Reason != protocol.LostHistory {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
