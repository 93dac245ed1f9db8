package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A market does at random all that can change what a member has open. Its days have four cycles.
type market struct {
	*story.World
	random *rand.Rand
	trades []protocol.Obligation
	// points has each one that the shard and the council have been at.
	points []Point
}

func newMarket(t *testing.T, seed uint64) *market {
	w := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.CycleMS = (6 * time.Hour).Milliseconds() })
	for _, member := range cast.Members[:3] {
		w.Give(w.NextMandate(member, cast.Venues[0], 60, 60))
	}
	return &market{World: w, random: rand.New(rand.NewPCG(seed, 71))}
}

func (m *market) member() string        { return cast.Members[m.random.IntN(3)] }
func (m *market) party() protocol.Party { return protocol.Party(1 + m.random.IntN(2)) }

func (m *market) newTrade() protocol.Obligation {
	buyer, timing := m.random.IntN(3), protocol.Timing{MayHold: true}
	if days := m.random.IntN(5); days > 0 {
		timing.SettlementDate = m.Today().AddDays(days - 1)
	}
	if timing.Dated() && m.random.IntN(4) == 0 {
		timing.LastDay = timing.SettlementDate.AddDays(8)
	}
	return m.NewDatedTrade(timing, cast.Members[buyer], cast.Members[(buyer+1+m.random.IntN(2))%3], []string{"GILT", "BUND"}[m.random.IntN(2)], 3+3*m.random.Uint64N(7), 3+m.random.Uint64N(20))
}

func (m *market) book() {
	o := m.newTrade()
	var answers []protocol.Answer
	switch m.random.IntN(6) {
	case 0:
		o = m.Reshape(o, o.Shaped(3).Shape)
		answers = m.Submit(o)
	case 1:
		answers = m.Submit(m.Side(o, protocol.SellerParty, "S"+o.TradeID, 0), m.Side(o, protocol.BuyerParty, "B"+o.TradeID, 0))[1:]
	case 3:
		o.Timing = protocol.Timing{MayHold: true, CloseMS: uint64(m.Today().AddDays(1 + m.random.IntN(2)).Midnight().UnixMilli()), CloseCash: o.Cash + 1}
		answers = m.Submit(m.Obligation(o))
	case 2:
		o.Venue = cast.Venues[0]
		answers = m.SubmitBundle(o)
	default:
		answers = m.Submit(o)
	}
	if answers[0].Reason == protocol.OK {
		m.trades = append(m.trades, o)
	}
}

func (m *market) change(o protocol.Obligation) {
	shard, from := m.Shards[0], m.party()
	first, _ := shard.Find(&o.Identity)
	switch kind := m.random.IntN(8); {
	case kind == 0 && o.Venue == "":
		m.Submit(m.Obligation(o.Cancellation()))
	case kind < 3:
		m.Submit(m.OneSided(o.CancellationRequest(from, first.Cycle)))
	default:
		version := intake.ConditionsOf(m.Records[shard], first, shard.LastBatch()).Of(from).Version
		m.Submit(m.NewModification(o, from, protocol.Conditions{Version: version, Hold: m.random.IntN(3) > 0}))
	}
}

func (m *market) step() {
	switch kind := m.random.IntN(100); {
	case kind < 45 || len(m.trades) == 0:
		m.book()
	case kind < 75:
		m.change(m.trades[len(m.trades)-1-m.random.IntN(min(len(m.trades), 25))])
	case kind < 83:
		m.Deposit(m.member(), []string{"CASH", "GILT", "BUND"}[m.random.IntN(3)], 60)
	case kind < 88:
		m.Cut()
	case kind < 97:
		m.Settle()
	case kind < 99:
		m.Enact(protocol.ReleaseHolds{Member: m.member()})
	default:
		member := m.member()
		m.Enact(protocol.Suspend{Member: member})
		m.Enact(protocol.Reinstate{Member: member})
	}
	m.points = append(m.points, Point{Cycle: m.Council.Settled(), Batch: m.Shards[0].LastBatch()})
}

// point returns the present one as a rule, and otherwise one whose cycle or batch is earlier.
func (m *market) point() Point {
	back := func() Point { return m.points[len(m.points)-1-m.random.IntN(min(len(m.points), 30))] }
	at := m.points[len(m.points)-1]
	if m.random.IntN(4) == 0 {
		at.Cycle = back().Cycle
	}
	if m.random.IntN(4) == 0 {
		at.Batch = back().Batch
	}
	return at
}

func outcomesOf(t *testing.T, cycle uint64, read func(Cursor) (Page, error)) (all []Outcome, ends []Cursor) {
	t.Helper()
	for from := (Cursor{Cycle: cycle}); from.Cycle == cycle; {
		page, err := read(from)
		if err != nil || page.Next == from {
			t.Fatalf("at %v: %v", from, err)
		}
		all = append(all, page.Outcomes...)
		ends = append(ends, page.Next)
		from = page.Next
	}
	return all, ends
}

// One book goes from point to point, one is asked so seldom and so impatiently that it is mostly behind, and one is always new.
func TestABookAgreesWithTheFullListAtAnyPoint(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(8) {
		m := newMarket(t, seed)
		kept, hurried, fresh := open(t, m.World), open(t, m.World), open(t, m.World)
		fresh.cache.books.limit = weight{}
		for _, f := range []*Feed{kept, hurried, fresh} {
			f.stretchRows = []uint32{stretchRows, 3}[seed%2]
			f.limits.outcomes = 3
			f.limits.rows = 5
		}
		for step := range 250 {
			m.step()
			member, at, net := protocol.Member(m.random.IntN(2)), m.point(), m.Shards[0].Network()
			what := fmt.Sprintf("seed %d, step %d, member %d at %v", seed, step, member, at)
			list, _ := outcomesOf(t, at.Cycle, func(from Cursor) (Page, error) { return fresh.Unsettled(t.Context(), Reader(member), from, at.Batch) })
			counted := council.NewFunding(net, member, at.Cycle)
			for i := range list {
				counted.Add(new(list[i].ForFunding()))
			}
			needs := func(f *council.Funding) string { return fmt.Sprintf("%+v", f.Needs(m.Today(), 0, council.Doubts{})) }

			feeds := []*Feed{kept, fresh}
			if _, err := hurried.Keep(t.Context(), member, m.point(), time.Now()); err != nil {
				t.Fatal(what, err)
			}
			if step%7 == 0 {
				feeds = append(feeds, hurried)
			}
			sieve := m.sieve(list)
			var firstEnds []Cursor
			for i, f := range feeds {
				var sums Sums
				for sums.Encoded == nil {
					var err error
					sums, err = f.Sums(t.Context(), member, at, []time.Time{{}, {}, time.Now()}[i])
					story.Want(t, what, err, nil)
				}
				merged := council.NewFunding(net, member, at.Cycle)
				count, err := merged.Merge(sums.Encoded)
				story.Want(t, what, []any{int(count), err, needs(merged)}, []any{len(list), nil, needs(counted)})

				sifted, ends := outcomesOf(t, at.Cycle, func(from Cursor) (Page, error) {
					return f.Sift(t.Context(), member, sieve, from, at.Batch, time.Time{})
				})
				picked := m.picked(f, sieve, member, at, list, seen)
				for j := range min(len(sifted), len(picked)) {
					story.Want(t, fmt.Sprintf("%s, %+v", what, sieve), sifted[j], picked[j])
				}
				story.Want(t, fmt.Sprintf("%s, %+v", what, sieve), len(sifted), len(picked))
				if i == 0 {
					firstEnds = ends
				}
				story.Want(t, what+": where pages end", ends, firstEnds)
			}
		}
	}
	for _, kind := range []string{"held", "carried", "requested", "owing", "text"} {
		if seen[kind] < 100 {
			t.Errorf("only %d obligations were picked as %s", seen[kind], kind)
		}
	}
}

func (m *market) sieve(list []Outcome) Sieve {
	s := Sieve{Held: m.random.IntN(3) == 0, Carried: m.random.IntN(3) == 0, Requested: m.random.IntN(3) == 0}
	if m.random.IntN(3) == 0 {
		s.Owing = map[protocol.Asset]bool{protocol.Asset(m.random.IntN(3)): true}
	}
	if m.random.IntN(3) == 0 {
		s.DueBy = m.Today()
	}
	if len(list) > 0 && m.random.IntN(5) == 0 {
		s.Text = list[m.random.IntN(len(list))].TradeID
	}
	return s
}

// picked is what a sieve should leave of the full list.
func (m *market) picked(f *Feed, s Sieve, member protocol.Member, at Point, list []Outcome, seen map[string]int) []Outcome {
	at, _ = f.reached(at)
	list = slices.Clone(list)
	for i := range list {
		list[i].Requested = s.Requested && f.requested(m.Shards[0].Network(), &list[i].Row, member, at.Batch)
	}
	return slices.DeleteFunc(list, func(o Outcome) bool {
		if s.DueBy != 0 && o.Timing.SettlementDate > s.DueBy {
			return true
		}
		owes := s.Owing[protocol.Cash] && o.Terms.Buyer == member || s.Owing[o.Terms.Security] && o.Terms.Seller == member
		picked := false
		for kind, is := range map[string]bool{
			"held": s.Held && o.Conditions.HeldBy != 0 && o.Leg() != protocol.CloseLeg, "carried": s.Carried && o.Status.State == outcome.Carried, "text": o.TradeID == s.Text,
			"requested": o.Requested, "owing": owes,
		} {
			if is {
				seen[kind]++
				picked = true
			}
		}
		return !picked
	})
}

func TestABookReadsOnlyWhatHasChanged(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.RaiseLimits(100_000) })
	f := open(t, w)
	var waiting []protocol.Obligation
	for range 300 {
		waiting = append(waiting, w.NewDatedTrade(protocol.Timing{SettlementDate: w.Today().AddDays(2), MayHold: true}, "ada", "bob", "GILT", 1, 1))
	}
	w.Submit(waiting...)
	w.Settle()
	visits := func() uint64 {
		sums, err := f.Sums(t.Context(), 0, Point{Cycle: w.Council.Settled(), Batch: w.Shards[0].LastBatch()}, time.Time{})
		story.Want(t, "error", err, nil)
		return sums.Visited
	}
	story.Want(t, "obligations read at first", visits(), uint64(300))
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.Settle()
	w.Modify(waiting[299], protocol.SellerParty, protocol.Conditions{Hold: true})
	story.Want(t, "obligations read after a cycle, a trade and a hold", visits(), uint64(2))
}

func TestOnlyTheCounterpartysRequestToCancelIsListedAndOnlyFromItsBatch(t *testing.T) {
	w := story.New(t)
	f, dated := open(t, w), protocol.Timing{SettlementDate: w.Today().AddDays(2)}
	trade := w.DatedTrade(dated, "ada", "bob", "GILT", 1, 1)
	w.DatedTrade(dated, "ada", "bob", "GILT", 1, 1)
	w.Settle()
	listed := func(member protocol.Member, batch uint64) []line {
		return readAll(t, []*Feed{f}, Cursor{Cycle: 1}, 1, func(f *Feed, from Cursor) (Page, error) {
			return f.Sift(t.Context(), member, Sieve{Requested: true}, from, batch, time.Time{})
		})
	}
	before := w.Shards[0].LastBatch()
	story.Want(t, "before the request", listed(0, before), nil)
	w.Submit(w.OneSided(trade.CancellationRequest(protocol.SellerParty, 1)))
	story.Want(t, "the buyer's list", listed(0, before+1), []line{{id: trade.TradeID, status: w.Status(trade)}})
	story.Want(t, "the seller's list", listed(1, before+1), nil)
	story.Want(t, "the buyer's list at the batch before", listed(0, before), nil)
	w.Submit(w.OneSided(trade.CancellationRequest(protocol.BuyerParty, 1)))
	story.Want(t, "once both have asked", listed(0, before+2), nil)
}

func TestATradeThatSettlesOnItsDateIsNoFailure(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CycleMS = (6 * time.Hour).Milliseconds() })
	f, tomorrow := open(t, w), protocol.Timing{SettlementDate: w.Today().AddDays(1)}
	w.Deposit("ada", "CASH", 10)
	w.Deposit("bob", "GILT", 10)
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.DatedTrade(tomorrow, "ada", "bob", "GILT", 1, 1)
	late := w.DatedTrade(tomorrow, "ada", "dee", "BUND", 1, 1)
	w.SettleUntil(tomorrow.SettlementDate)
	w.Settle()
	failed := w.Status(late)
	w.Deposit("dee", "BUND", 1)
	w.Settle()

	var unlisted uint64
	lines := readAll(t, []*Feed{f}, Cursor{Cycle: 1}, w.Council.Settled(), func(f *Feed, from Cursor) (Page, error) {
		page, err := f.Failures(t.Context(), 0, from, w.Council.Settled())
		unlisted += page.Unlisted
		return page, err
	})
	story.Want(t, "what is listed, and counted", []any{lines, unlisted}, []any{[]line{{late.TradeID, failed}, {late.TradeID, w.Status(late)}}, uint64(2)})
}
