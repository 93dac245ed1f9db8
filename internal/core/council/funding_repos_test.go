package council

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// Cycle 3 has settled, and the next cut-off is that of cycle 4. The member has lent against ten units, which it is to deliver back.
func TestFundingShowsACloseUnderTheCycleThatItFallsDueIn(t *testing.T) {
	net := cast.New().Net
	today := net.Day(4)
	closesIn := func(cycle uint64) func(*Unsettled) {
		return func(u *Unsettled) {
			u.CloseMS = uint64(net.Cutoff(cycle).UnixMilli())
			dueOn(net.Day(cycle))(u)
		}
	}
	held := func(u *Unsettled) { u.HeldBy = protocol.BothParties }
	for name, test := range map[string]struct {
		closed uint64
		open   []Unsettled
		want   []string // for each day: how far off it is, and what is needed of the bond
	}{
		"at the next cut-off":           {open: []Unsettled{ownSale(2, closesIn(4))}, want: []string{"0 10"}},
		"later today":                   {open: []Unsettled{ownSale(2, closesIn(5))}, want: []string{"0 none", "0 10"}},
		"where the cut has come":        {closed: 4, open: []Unsettled{ownSale(2, closesIn(5))}, want: []string{"0 none", "0 10"}},
		"tomorrow":                      {open: []Unsettled{ownSale(2, closesIn(net.FirstCycleFrom(4, today+1)))}, want: []string{"0 none", "1 10"}},
		"whoever has held its repo":     {open: []Unsettled{ownSale(2, closesIn(4), held)}, want: []string{"0 10"}},
		"after a close that brings in":  {open: []Unsettled{ownSale(2, closesIn(6)), ownPurchase(2, closesIn(5))}, want: []string{"0 none", "0 0"}},
		"before a close that brings in": {open: []Unsettled{ownSale(2, closesIn(5)), ownPurchase(2, closesIn(6))}, want: []string{"0 none", "0 10"}},
	} {
		needs := fundingOf(t, net, 3, test.open...).NeedsBy(4, today, max(3, test.closed), Doubts{})
		var got []string
		for _, day := range needs.Days {
			needed := "none"
			if len(day.Assets) > 0 {
				needed = day.Assets[1].Needed.String()
			}
			got = append(got, fmt.Sprint(day.Day-today, " ", needed))
		}
		if !slices.Equal(got, test.want) || needs.OnHold != 0 {
			t.Errorf("%s: got %q with %d on hold, want %q", name, got, needs.OnHold, test.want)
		}
	}
}
