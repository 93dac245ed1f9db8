package client

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// Cycle 3 has settled, cycles 4 and 5 wait, and Ada has no bonds. All amounts are of the bond.
func TestFundingTakesWaitingCyclesInOrder(t *testing.T) {
	net := cast.New().Net
	tomorrow := net.Day(6).AddDays(1)
	lastToday := net.Due(tomorrow.Midnight()) - 1
	trade := func(buyer, seller string, first uint64, changes ...func(*Outcome)) Outcome {
		o := Outcome{Identity: protocol.Identity{Buyer: buyer, Seller: seller}, Terms: protocol.Terms{ISIN: bond, Quantity: 10, Cash: 1}, Status: Status{FirstCycle: first}}
		for _, change := range changes {
			change(&o)
		}
		return o
	}
	sale := func(first uint64, changes ...func(*Outcome)) Outcome { return trade("bob", "ada", first, changes...) }
	purchase := func(first uint64, changes ...func(*Outcome)) Outcome { return trade("ada", "bob", first, changes...) }
	heldFrom := func(cycle uint64) func(*Outcome) {
		return func(o *Outcome) {
			o.OnHoldBy = o.PartyOf("ada")
			o.Own.Hold = true
			o.OnHoldSince = cycle
		}
	}
	releasedFrom := func(cycle uint64) func(*Outcome) { return func(o *Outcome) { o.OnHoldSince = cycle } }
	dueTomorrow := func(o *Outcome) { o.SettlementDate = tomorrow }

	for name, test := range map[string]struct {
		open     uint64
		outcomes []Outcome
		want     string // short, and worst
	}{
		"a purchase funds a sale of its own cycle":       {outcomes: []Outcome{sale(5), purchase(5)}, want: "0 10"},
		"and of a later one":                             {outcomes: []Outcome{sale(6), purchase(4)}, want: "0 10"},
		"but not of an earlier one":                      {outcomes: []Outcome{sale(4), purchase(5)}, want: "10 10"},
		"what is carried is tried in the next cycle":     {outcomes: []Outcome{sale(1), purchase(4)}, want: "0 10"},
		"a hold in time needs nothing":                   {outcomes: []Outcome{sale(5, heldFrom(5)), sale(6)}, want: "10 10"},
		"a hold after the cut must be funded":            {outcomes: []Outcome{sale(5, heldFrom(6)), sale(6)}, want: "20 20"},
		"a release in time brings the purchase in":       {outcomes: []Outcome{purchase(5, releasedFrom(5)), sale(6)}, want: "0 10"},
		"a release after the cut may come too late":      {outcomes: []Outcome{purchase(4, releasedFrom(6)), sale(6)}, want: "10 10"},
		"a hold before the settlement date is in time":   {open: lastToday + 1, outcomes: []Outcome{sale(4, dueTomorrow, heldFrom(6)), sale(6)}, want: "10 10"},
		"a dated purchase funds no cycle before its day": {open: lastToday + 1, outcomes: []Outcome{purchase(4, dueTomorrow), sale(lastToday)}, want: "10 10"},
	} {
		f := newForecast("ada", net, &Funding{After: 3, Day: net.Day(max(test.open, 6))})
		for i := range test.outcomes {
			f.count(&test.outcomes[i])
		}
		f.finish(net, nil)
		if need := f.Needs[1]; fmt.Sprint(need.Short, need.Worst) != test.want {
			t.Errorf("%s: got %+v, want %s", name, need, test.want)
		}
	}
}
