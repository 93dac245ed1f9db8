package client

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// proceeds returns the cash and the units on which Ada's forecast counts. Cycle 3 has settled, and she may have two dated obligations open.
func proceeds(mandate MandateStatus, outcomes ...Outcome) string {
	net := cast.New(func(g *protocol.Genesis) { g.DatedLimit = 2 }).Net
	f := newForecast("ada", net, &Funding{After: 3, Day: net.Day(6)})
	for i := range outcomes {
		f.count(&outcomes[i])
	}
	f.discount(f.overAmong([]MandateStatus{mandate}))
	f.finish(net, nil)
	return fmt.Sprint(f.Needs[0].In, f.Needs[1].In)
}

// boughtAt returns Ada's purchase of a unit for 10, which was saved for a cycle.
func boughtAt(venue string, first uint64) Outcome {
	return Outcome{
		Identity: protocol.Identity{Buyer: "ada", Seller: "bob", Venue: venue},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 10},
		Status:   Status{FirstCycle: first},
	}
}

func cashMandate(limit, admitted uint64) MandateStatus {
	return MandateStatus{
		Mandate: protocol.Mandate{Venue: "XAMS", Limits: protocol.Limits{Cash: limit, Face: protocol.NoLimit}},
		Open:    protocol.Limits{Cash: admitted},
	}
}

func TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits(t *testing.T) {
	fresh, carried := boughtAt("XAMS", 4), boughtAt("XAMS", 3)
	sale := fresh
	sale.Buyer = "bob"
	sale.Seller = "ada"
	noFace := cashMandate(protocol.NoLimit, 0)
	noFace.Face = 0
	dated := func(o Outcome) Outcome {
		o.SettlementDate = cast.New().Net.Day(4)
		return o
	}
	signed := dated(boughtAt("", 4))

	for name, test := range map[string]struct {
		mandate  MandateStatus
		outcomes []Outcome
		want     string
	}{
		"at the limit":                       {mandate: cashMandate(20, 20), outcomes: []Outcome{fresh, carried}, want: "0 2"},
		"over it, what was judged stands":    {mandate: cashMandate(19, 10), outcomes: []Outcome{fresh, carried}, want: "0 1"},
		"and so does what others have sent":  {mandate: cashMandate(9, 0), outcomes: []Outcome{fresh, boughtAt("XPAR", 4), boughtAt("", 4)}, want: "0 2"},
		"a limit that was lowered later":     {mandate: cashMandate(5, 20), outcomes: []Outcome{fresh, carried}, want: "0 2"},
		"sales count against the cash limit": {mandate: cashMandate(19, 10), outcomes: []Outcome{fresh, sale}, want: "0 0"},
		"and against that of the face":       {mandate: noFace, outcomes: []Outcome{sale}, want: "0 0"},
		"which purchases do not":             {mandate: noFace, outcomes: []Outcome{fresh}, want: "0 1"},
		"each venue has a dated limit":       {mandate: noFace, outcomes: []Outcome{signed, signed, dated(fresh)}, want: "0 3"},
		"over it, what has no date stands":   {outcomes: []Outcome{signed, signed, dated(boughtAt("", 3)), boughtAt("", 4)}, want: "0 2"},
	} {
		if got := proceeds(test.mandate, test.outcomes...); got != test.want {
			t.Errorf("%s: the cash and the units that come in are %s, want %s", name, got, test.want)
		}
	}
}

// The purchase was over a limit of 5 when it was saved, so the authorities have admitted nothing. The limit has been raised since.
func TestFundingCountsOnNoPurchaseThatWasOverAMandateWhenItWasSaved(t *testing.T) {
	knownbug.Expect(t, "edge-funding-past-limit", "counts on a purchase that will be rejected", func(t *testing.T) {
		if proceeds(cashMandate(100, 0), boughtAt("XAMS", 4)) != "0 0" {
			t.Error("the forecast counts on a purchase that will be rejected")
		}
	})
}
