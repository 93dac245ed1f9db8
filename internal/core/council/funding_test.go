package council

import (
	"fmt"
	"math"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// ownPurchase and ownSale are the first member's trades of ten units for one cent, which were saved for a cycle.
func ownPurchase(first uint64, changes ...func(*Unsettled)) Unsettled {
	u := Unsettled{Terms: netting.Obligation{Seller: 1, Security: 1, Quantity: 10, Cash: 1}, FirstCycle: first}
	for _, change := range changes {
		change(&u)
	}
	return u
}

func ownSale(first uint64, changes ...func(*Unsettled)) Unsettled {
	u := ownPurchase(first, changes...)
	u.Terms.Buyer, u.Terms.Seller = u.Terms.Seller, u.Terms.Buyer
	return u
}

func dueOn(day protocol.Date) func(*Unsettled) {
	return func(u *Unsettled) {
		u.Dated = true
		u.SettlementDate = day
	}
}

// fundingOf counts the first member's obligations, as they come from another process.
func fundingOf(t *testing.T, net *protocol.Network, settled uint64, obligations ...Unsettled) *Funding {
	f := NewFunding(net, 0, settled)
	for _, u := range obligations {
		if read, err := wire.Parse(u.Append(nil), ReadUnsettled); err != nil || f.Add(&read) == 0 {
			t.Fatalf("%+v is not counted: %v", u, err)
		}
	}
	return f
}

// Cycle 3 has settled, and cycles 4 and 5 wait. All amounts are of the bond.
func TestFundingTakesWaitingCyclesInOrder(t *testing.T) {
	net := cast.New().Net
	tomorrow := net.Day(6).AddDays(1)
	lastToday := net.Due(tomorrow.Midnight()) - 1
	sale, purchase, dueTomorrow := ownSale, ownPurchase, dueOn(tomorrow)
	heldFrom := func(cycle uint64) func(*Unsettled) {
		return func(u *Unsettled) {
			u.HeldBy = protocol.SellerParty
			u.HeldSince = cycle
		}
	}
	releasedFrom := func(cycle uint64) func(*Unsettled) { return func(u *Unsettled) { u.HeldSince = cycle } }

	for name, test := range map[string]struct {
		open     uint64
		outcomes []Unsettled
		want     string // what is needed, and what goes out
	}{
		"a purchase funds a sale of its own cycle":       {outcomes: []Unsettled{sale(5), purchase(5)}, want: "0 10"},
		"and of a later one":                             {outcomes: []Unsettled{sale(6), purchase(4)}, want: "0 10"},
		"but not of an earlier one":                      {outcomes: []Unsettled{sale(4), purchase(5)}, want: "10 10"},
		"what is carried is tried in the next cycle":     {outcomes: []Unsettled{sale(1), purchase(4)}, want: "0 10"},
		"a hold in time needs nothing":                   {outcomes: []Unsettled{sale(5, heldFrom(5)), sale(6)}, want: "10 10"},
		"a hold after the cut must be funded":            {outcomes: []Unsettled{sale(5, heldFrom(6)), sale(6)}, want: "20 20"},
		"a release in time brings the purchase in":       {outcomes: []Unsettled{purchase(5, releasedFrom(5)), sale(6)}, want: "0 10"},
		"a release after the cut may come too late":      {outcomes: []Unsettled{purchase(4, releasedFrom(6)), sale(6)}, want: "10 10"},
		"a hold before the settlement date is in time":   {open: lastToday + 1, outcomes: []Unsettled{sale(4, dueTomorrow, heldFrom(6)), sale(6)}, want: "10 10"},
		"a dated purchase funds no cycle before its day": {open: lastToday + 1, outcomes: []Unsettled{purchase(4, dueTomorrow), sale(lastToday)}, want: "10 10"},
	} {
		needs := fundingOf(t, net, 3, test.outcomes...).Needs(net.Day(max(test.open, 6)), 0, Doubts{Outlook: outlookWith(0, Overrun{})})
		if need := needs.Days[0].Assets[1]; fmt.Sprint(need.Needed, need.Out) != test.want {
			t.Errorf("%s: got %+v, want %s", name, need, test.want)
		}
	}
}

// Cycle 3 has settled. Wrong clocks then cut six days of cycles during a halt, and the schedule has been repaired.
// Those cycles keep their days, so they will try a trade for tomorrow before the open cycle tries anything.
func TestFundingCountsWhatAnEarlyCycleHasYetToTry(t *testing.T) {
	start := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	signers := cast.New(func(g *protocol.Genesis) {
		g.Origin = start.UnixMilli()
		g.CycleMS = 300_000
	})
	const open = 2001
	repair, _ := signers.Net.RepairAt(open, start.Add(time.Hour))
	a := protocol.Amendment{ConfigVersion: 1, Cycle: open, Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{repair}}}
	for authority := range protocol.Council.Quorum() {
		a.Approvals = append(a.Approvals, signers.Ballot(a.Motion, authority).Approval)
	}
	net, err := signers.Net.Amend(a)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		after, first uint64
		date         protocol.Date
		want         string // the obligations that are due, the bonds that are needed, and the later days
	}{
		"an early cycle tries the sale": {after: 3, first: 2, date: 2027_01_05, want: "2 10 0"},
		"its date is after them all":    {after: 3, first: 2, date: 2027_01_20, want: "1 0 1"},
		"it was saved after them all":   {after: 3, first: open, date: 2027_01_05, want: "1 0 1"},
		"they have all settled":         {after: open - 1, first: 2, date: 2027_01_05, want: "1 0 1"},
	} {
		days := fundingOf(t, net, test.after, ownSale(test.first, dueOn(test.date)), ownPurchase(open)).Needs(net.Day(open), 0, Doubts{}).Days
		if got := fmt.Sprint(days[0].Obligations, days[0].Assets[1].Needed, len(days)-1); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

// outlookWith returns a finished outlook in which the first member has one overrun.
func outlookWith(venue protocol.Venue, over Overrun) *Outlook {
	o := &Outlook{overMandate: new(exposure.ByVenue[uint64])}
	*o.overMandate.At(venue, 0) = over.Mandate
	*o.dates.lastOver.At(venue, 0) = over.Dated
	return o
}

func twoVenues(g *protocol.Genesis) {
	for _, name := range []string{"XAMS", "XPAR"} {
		g.Venues = append(g.Venues, protocol.VenueInfo{Name: name, Key: cast.Key(name), Limit: 1000})
	}
}

func sentBy(venue protocol.Venue) func(*Unsettled) { return func(u *Unsettled) { u.Venue = venue } }

// Cycle 3 has settled.
func TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits(t *testing.T) {
	net := cast.New(twoVenues).Net
	venue, dated := sentBy(1), dueOn(net.Day(4))
	carried, fresh, later, sale := ownPurchase(3, venue), ownPurchase(4, venue), ownPurchase(5, venue), ownSale(4, venue)
	signed, plain, freshDated := ownPurchase(4, dated), ownPurchase(4), ownPurchase(4, venue, dated)
	none, overMandate := outlookWith(0, Overrun{}), outlookWith(1, Overrun{Mandate: 4})

	for name, test := range map[string]struct {
		outlook  *Outlook
		commits  uint64
		outcomes []Unsettled
		want     string
	}{
		"nothing is over":                      {outlook: none, outcomes: []Unsettled{fresh, sale, signed}, want: "1 20 false"},
		"what was judged stands":               {outlook: overMandate, outcomes: []Unsettled{fresh, carried}, want: "0 10 false"},
		"and what was saved for a later cycle": {outlook: overMandate, outcomes: []Unsettled{fresh, later}, want: "0 10 false"},
		"and what others have sent":            {outlook: overMandate, outcomes: []Unsettled{fresh, ownPurchase(4, sentBy(2)), signed}, want: "0 20 false"},
		"a sale brings no cash":                {outlook: overMandate, outcomes: []Unsettled{sale}, want: "0 0 false"},
		"what has no date needs no room":       {outlook: outlookWith(0, Overrun{Dated: 4}), outcomes: []Unsettled{signed, plain, freshDated}, want: "0 20 false"},
		"nor does it from a venue":             {outlook: outlookWith(1, Overrun{Dated: 4}), outcomes: []Unsettled{fresh, freshDated}, want: "0 10 false"},
		"a commit has overtaken the read":      {outlook: none, commits: 1, outcomes: []Unsettled{fresh, later, plain}, want: "0 20 true"},
		"the council is too far behind to say": {outcomes: []Unsettled{fresh, signed, plain}, want: "0 10 false"},
	} {
		f := fundingOf(t, net, 3, test.outcomes...)
		needs := f.Needs(net.Day(6), 0, Doubts{Outlook: test.outlook, Settled: 3 + test.commits})
		if got := fmt.Sprint(needs.Days[0].Assets[0].In, needs.Days[0].Assets[1].In, needs.Overtaken); got != test.want || !f.Limited() {
			t.Errorf("%s: the cash, the units and whether to read again are %s, want %s", name, got, test.want)
		}
	}
	if fundingOf(t, net, 3, carried, plain).Limited() {
		t.Error("a read waits for an outlook that cannot matter")
	}
}

// The member has bought at a venue and sold on. It will sell as much again on a later date.
func TestFundingSaysWhereADoubtHasRaisedWhatItAsksFor(t *testing.T) {
	net := cast.New(twoVenues).Net
	f := fundingOf(t, net, 3, ownPurchase(4, sentBy(1)), ownSale(4), ownSale(4, dueOn(net.Day(6).AddDays(2))))
	for name, test := range map[string]struct {
		doubts Doubts
		want   string
	}{
		"nothing is in doubt":      {doubts: Doubts{Outlook: outlookWith(0, Overrun{}), Settled: 3}, want: "0 0 10 10"},
		"the council is netting":   {want: "10 0 20 10"},
		"the ledgers lag a commit": {doubts: Doubts{Outlook: outlookWith(0, Overrun{}), Settled: 4}, want: "10 0 20 10"},
	} {
		days := f.Needs(net.Day(6), 0, test.doubts).Days
		now, then := days[0].Assets[1], days[1].Assets[1]
		if got := fmt.Sprint(now.Needed, now.IfAdmitted, then.Needed, then.IfAdmitted); got != test.want {
			t.Errorf("%s: it needs %s, want %s", name, got, test.want)
		}
	}
}

func TestFundingRefusesNamesOfALaterConfigurationVersion(t *testing.T) {
	f := NewFunding(cast.New().Net, 0, 0)
	for _, u := range []Unsettled{{Venue: protocol.MaxVenues}, {Terms: netting.Obligation{Seller: math.MaxInt16}}, {Terms: netting.Obligation{Security: math.MaxInt16}}} {
		if f.Add(&u) != 0 {
			t.Errorf("%+v is counted", u)
		}
	}
}
