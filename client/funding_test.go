package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rules "korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// GetFunding has the council's code sum what GetUnsettled lists, with any vice in that.
func (f *fake) GetFunding(ctx context.Context, r *pb.GetFundingRequest) (*pb.GetFundingResponse, error) {
	point, _ := ParsePoint(r.Point)
	page, err := f.GetUnsettled(ctx, &pb.GetUnsettledRequest{Pass: r.Pass, From: &pb.Cursor{Cycle: point.At(api.CycleMark)}, ToBatch: point.At(api.BatchMark(0))})
	if err != nil || page.Early {
		return nil, cmp.Or(err, api.Error(protocol.NotReady))
	}
	sums := rules.NewFunding(f.network, 0, point.At(api.CycleMark))
	for _, o := range page.Outcomes {
		u := rules.Unsettled{FirstCycle: o.Status.FirstCycle, SettlementDate: protocol.Date(o.Obligation.SettlementDate), HeldBy: api.ToParty(o.Status.OnHoldBy)}
		u.Terms = netting.Obligation{Security: 1, Quantity: int64(o.Obligation.Quantity), Cash: int64(o.Obligation.Cash)}
		u.Terms.Buyer, _ = f.network.Member(o.Obligation.Buyer)
		u.Terms.Seller, _ = f.network.Member(o.Obligation.Seller)
		sums.Add(&u)
	}
	needs := sums.Needs(protocol.Date(r.Day), f.closed.Load(), rules.Doubts{})
	m := &pb.GetFundingResponse{OnHold: needs.OnHold}
	for _, date := range slices.Sorted(maps.Keys(needs.Early)) {
		m.EarlyDates = append(m.EarlyDates, &pb.EarlyDate{SettlementDate: uint32(date), ToCycle: needs.Early[date]})
	}
	// The first page has cash, and the second the bond.
	for i, day := range needs.Days {
		m.Days = append(m.Days, &pb.FundingDay{Day: uint32(day.Day), Obligations: day.Obligations})
		if len(day.Assets) > 0 {
			n := day.Assets[r.Skip]
			m.Days[i].Flows = []*pb.Flow{{Asset: f.network.AssetName(n.Asset), Out: n.Out.String(), In: n.In.String(), Needed: n.Needed.String(), NeededIfAdmitted: n.IfAdmitted.String()}}
			m.NextSkip = 1 - r.Skip
		}
	}
	return respond(ctx, f, r.Pass, m)
}

func TestANeedIsWhatTheAccountLacksOfTheSums(t *testing.T) {
	for holds, want := range []string{"2 1 3", "1 0 2", "0 <nil> 1", "0 <nil> 0"} {
		n := needOf(&pb.Flow{Out: "3", In: "1", Needed: "2", NeededIfAdmitted: "1"}, uint64(holds))
		if got := fmt.Sprint(n.Short, n.ShortIfAdmitted, n.Worst); got != want {
			t.Errorf("with %d held, the three shortages are %s, want %s", holds, got, want)
		}
	}
	if n := needOf(&pb.Flow{Out: "3", In: "1", Needed: "2", NeededIfAdmitted: "2"}, 0); n.ShortIfAdmitted != nil {
		t.Errorf("nothing is in doubt, and the need is %+v", n)
	}
}

func TestFundingNeedsThreeUpgradedAuthorities(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	lacking := func(_ context.Context, m proto.Message) error {
		if _, isNew := m.(*pb.GetFundingResponse); isNew {
			return connect.NewError(connect.CodeUnimplemented, "404")
		}
		return nil
	}
	for old, want := range []error{4: nil, 5: ErrNetworkTooOld} {
		w.give(lacking, council, upTo(old)...)
		if _, err := w.alice.Funding(w.ctx, nil); !errors.Is(err, want) {
			t.Errorf("with %d authorities of the last release: %v", old, err)
		}
	}
}

func TestTwoLiarsCannotFeignProgressInACount(t *testing.T) {
	var told []int
	c := countingProgress{report: func(n int) { told = append(told, n) }}
	for i, counted := range []uint64{1 << 60, 1 << 60, 7, 7, 9} {
		c.note(council.Node(i), &pb.Counting{Pages: counted, Obligations: counted})
	}
	c.finish(&pb.GetFundingResponse{Days: []*pb.FundingDay{{Obligations: 8}, {Obligations: 4}}})
	if !slices.Equal(told, []int{7, 2, 3}) {
		t.Errorf("the caller is told of %v", told)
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

// Alice is short of cash and of the bond. A free delivery to her and a payment to her take neither.
func TestWhatTakesNothingIsNotAtRisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(byzantineIn(func(m *pb.GetUnsettledResponse) {
		pending := m.Outcomes[0].Status
		m.Outcomes = nil
		for row, o := range []*pb.Obligation{
			{TradeId: "pays", Buyer: "alice", Seller: "bob", Cash: 1 << 40, Kind: "payment"},
			{TradeId: "is paid", Buyer: "bob", Seller: "alice", Cash: 1, Kind: "payment"},
			{TradeId: "delivers", Buyer: "bob", Seller: "alice", Quantity: 1 << 40, Kind: "free"},
			{TradeId: "receives", Buyer: "alice", Seller: "bob", Quantity: 1, Kind: "free"},
		} {
			o.Isin = bond
			m.Outcomes = append(m.Outcomes, &pb.Outcome{Obligation: o, Status: pending, Row: uint32(row)})
		}
	}), protocol.Council, 0, 1, 2, 3, 4, 5, 6)
	f, err := w.alice.Funding(w.ctx, nil)
	w.must(err)
	var risks []string
	for risk, err := range f.AtRisk(w.ctx) {
		w.must(err)
		risks = append(risks, risk.TradeID+" "+risk.ShortOf)
	}
	if want := []string{"pays CASH", "delivers " + bond}; !slices.Equal(risks, want) {
		t.Errorf("at risk are %q", risks)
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
	// The one read has two trades, and the last of them proves that the cycle of the other was cut.
	if got, want := fmt.Sprint(pages.Load(), f.Obligations, f.OnHold), "1 1 2"; got != want {
		t.Errorf("the pages, the obligations that are due and those on hold are %s, want %s", got, want)
	}
}

// The council has committed cycle 4, and so has forgotten its overruns. A read takes 50 ms, and begins at the ledgers' cycle.
func TestFundingGivesTheLedgersTimeToApplyACommit(t *testing.T) {
	for lag, want := range map[time.Duration]string{
		0:                     "4 false 50ms",
		20 * time.Millisecond: "4 false 100ms",
		time.Second:           "4 false 2.15s",
		time.Hour:             "3 true 2.15s",
	} {
		synctest.Test(t, func(t *testing.T) {
			committed := time.Now()
			f, err := outrunCommits(t.Context(), func() (*Funding, error) {
				defer time.Sleep(50 * time.Millisecond)
				if time.Since(committed) < lag {
					return &Funding{After: 3, overtaken: true}, nil
				}
				return &Funding{After: 4}, nil
			})
			if got := fmt.Sprint(f.After, f.overtaken, time.Since(committed)); err != nil || got != want {
				t.Errorf("with a lag of %v, the cycle, the doubt and the time taken are %s, want %s: %v", lag, got, want, err)
			}
		})
	}
}

// The second read asks for enough, so a caller who cannot wait for a third is given that.
func TestFundingWaitsForTheLedgersNoLongerThanItsContextLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = ledgerPatience / 4
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		began, reads := time.Now(), 0
		f, err := outrunCommits(ctx, func() (*Funding, error) {
			reads++
			return &Funding{After: 3, overtaken: true}, nil
		})
		if took := time.Since(began); err != nil || f == nil || reads != 2 || took != patience {
			t.Errorf("after %d reads and %v, the result is %v: %v", reads, took, f, err)
		}
	})
}
