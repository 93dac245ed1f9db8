package client

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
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
	terms := protocol.Terms{ISIN: bond, Quantity: 10, Cash: 1}
	purchase := Outcome{Identity: protocol.Identity{Buyer: "ada", Seller: "bob"}, Terms: terms, Status: Status{FirstCycle: open}}

	for name, test := range map[string]struct {
		after, first uint64
		date         protocol.Date
		want         string // the obligations that are due, the bonds that are short, and the later days
	}{
		"an early cycle tries the sale": {after: 3, first: 2, date: 2027_01_05, want: "2 10 0"},
		"its date is after them all":    {after: 3, first: 2, date: 2027_01_20, want: "1 0 1"},
		"it was saved after them all":   {after: 3, first: open, date: 2027_01_05, want: "1 0 1"},
		"they have all settled":         {after: open - 1, first: 2, date: 2027_01_05, want: "1 0 1"},
	} {
		sale := Outcome{Identity: protocol.Identity{Buyer: "bob", Seller: "ada"}, Terms: terms, Status: Status{FirstCycle: test.first}}
		sale.SettlementDate = test.date
		f := newForecast("ada", net, &Funding{After: test.after, Day: net.Day(open)})
		f.count(&sale)
		f.count(&purchase)
		f.finish(net, nil)
		if got := fmt.Sprint(f.Obligations, f.Needs[1].Short, len(f.Later)); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestFundingIsForACutoffThatIsStillToSettle(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	f, err := w.alice.Funding(w.ctx, nil)
	w.must(err)
	if settled := w.alice.client.Network().Cutoff(f.After); !f.Cutoff.After(settled) || protocol.DateOf(f.Cutoff) != f.Day {
		t.Errorf("the read is for %v on %d, and the cut-off at %v has settled", f.Cutoff, f.Day, settled)
	}
}

// Wrong clocks have cut six days of cycles during a halt. With a repair or without one, those try
// a sale that is dated within them before the open cycle tries the purchase that would fund it.
func TestFundingListsWhatEarlyCyclesPutAtRisk(t *testing.T) {
	t.Parallel()
	now := time.Now()
	for name, test := range map[string]struct {
		early, repaired bool
		lags            bool   // whether three more have seen no early cut, so that no five answers show one
		lie             uint64 // what two authorities say has been cut
		want            string // the obligations that are due, the later days, and the trades that lack bonds
	}{
		"before a repair":            {early: true, want: "2 0 [sale]"},
		"after a repair":             {early: true, repaired: true, want: "2 0 [sale]"},
		"two liars feign early cuts": {lie: math.MaxUint64, want: "1 1 []"},
		"two liars and laggards":     {early: true, lags: true, want: "2 0 [sale]"},
	} {
		w := newWorld(t)
		closed := w.Network().Due(now)
		if test.early {
			closed = w.Network().Due(now.AddDate(0, 0, 6))
		}
		for i, f := range w.fakes[:protocol.Authorities] {
			f.closed.Store(closed)
			if i < protocol.Council.Faults() {
				f.closed.Store(test.lie)
			}
		}
		if test.lags {
			for _, f := range w.fakes[2:5] {
				f.closed.Store(w.Network().Due(now))
			}
		}
		if test.repaired {
			repair, _ := w.Network().RepairAt(closed+1, now)
			w.tell(1, w.amendment(closed+1, repair, 5), 0, 1, 2, 3, 4, 5, 6)
		}
		w.give(byzantineIn(func(m *pb.GetUnsettledResponse) {
			sale, bought := m.Outcomes[0].Obligation, m.Outcomes[1]
			sale.Buyer, sale.Seller, sale.TradeId = "bob", "alice", "sale"
			sale.Quantity, sale.Cash, sale.SettlementDate = 100, 1, uint32(protocol.DateOf(now).AddDays(3))
			bought.Obligation.Quantity, bought.Obligation.Cash = 100, 1
			m.Outcomes[0].Status.FirstCycle = 2
			bought.Status.FirstCycle = closed + 1
			m.Outcomes = m.Outcomes[:2]
		}), protocol.Council, 0, 1, 2, 3, 4, 5, 6)

		f, err := w.alice.Funding(w.ctx, nil)
		w.must(err)
		var short []string
		for risk, err := range f.AtRisk(w.ctx) {
			w.must(err)
			short = append(short, risk.TradeID)
		}
		if got := fmt.Sprint(f.Obligations, len(f.Later), short); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

// Wrong clocks go on cutting during a halt. Each page takes a cycle to read, and each cycle has a new trade that is dated for its day.
func TestFundingEndsThoughEarlyCutsOvertakeEveryRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.Network().Due(time.Now().AddDate(0, 0, 6))
	var pages atomic.Uint64
	w.give(byzantineIn(func(m proto.Message) {
		switch m := m.(type) {
		case *pb.GetLastBatchResponse:
			m.Batch = min(pages.Load()+1, lastBatch)
		case *pb.GetUnsettledResponse:
			m.Outcomes = append(m.Outcomes, purchase("newest", new(pb.Status), uint32(len(m.Outcomes))))
			for i, o := range m.Outcomes {
				o.Status.FirstCycle = first + uint64(i)
				o.Status.OnHoldBy = pb.Party_PARTY_SELLER // So no proceeds count, and no limit is asked about.
				o.Obligation.SettlementDate = uint32(w.Network().Day(o.Status.FirstCycle))
			}
		}
	}), protocol.Council, 0, 1, 2, 3, 4, 5, 6)

	f, err := w.alice.Funding(w.ctx, func(int) { pages.Add(1) })
	w.must(err)
	// The second read has three trades, and the last of them proves that the cycles of the other two were cut.
	if got, want := fmt.Sprint(pages.Load(), f.Obligations, f.OnHold), "3 2 3"; got != want {
		t.Errorf("the pages, the obligations that are due and those on hold are %s, want %s", got, want)
	}
}
