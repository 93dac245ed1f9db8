package client

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// The fakes' shard is at this batch. Each batch has one obligation of alice's, for as much cash as there can be.
const lastBatch = 3

func purchase(id any, s *pb.Status, row uint32) *pb.Outcome {
	return &pb.Outcome{Status: s, Row: row, Obligation: &pb.Obligation{Buyer: "alice", Seller: "bob", TradeId: fmt.Sprint(id), Isin: bond, Quantity: 1, Cash: math.MaxInt64}}
}

// GetOutcomes gives two outcomes in each cycle, one to a page.
func (f *fake) GetOutcomes(ctx context.Context, r *pb.GetOutcomesRequest) (*pb.GetOutcomesResponse, error) {
	cycle, row := r.From.Cycle, r.From.Row
	m := &pb.GetOutcomesResponse{Next: &pb.Cursor{Cycle: cycle + 1}}
	if r.ExceptionsOnly {
		m.Unlisted = 1
	}
	if row < 2 {
		m.Outcomes = append(m.Outcomes, purchase(fmt.Sprint(cycle, row), &pb.Status{State: pb.Status_STATE_SETTLED, FirstCycle: cycle, Cycle: cycle}, row))
		m.Next = &pb.Cursor{Cycle: cycle, FirstCycle: cycle, Row: row + 1}
	}
	return respond(ctx, f, r.Pass, m)
}

func (f *fake) GetUnsettled(ctx context.Context, r *pb.GetUnsettledRequest) (*pb.GetUnsettledResponse, error) {
	m := &pb.GetUnsettledResponse{Next: &pb.Cursor{Cycle: r.From.Cycle + 1}, Early: r.ToBatch > lastBatch}
	for row := range uint32(min(r.ToBatch, lastBatch)) {
		m.Outcomes = append(m.Outcomes, purchase(row, &pb.Status{State: pb.Status_STATE_PENDING, FirstCycle: 3}, row))
	}
	return respond(ctx, f, r.Pass, m)
}

func (f *fake) GetLastBatch(ctx context.Context, r *pb.GetLastBatchRequest) (*pb.GetLastBatchResponse, error) {
	return respond(ctx, f, r.Pass, &pb.GetLastBatchResponse{Batch: lastBatch})
}

func (f *fake) GetBalances(ctx context.Context, r *pb.GetBalancesRequest) (*pb.GetBalancesResponse, error) {
	return respond(ctx, f, r.Pass, &pb.GetBalancesResponse{Balances: []*pb.Balance{{Asset: bond, Amount: r.Cycle}}})
}

func (f *fake) GetMovements(ctx context.Context, r *pb.GetMovementsRequest) (*pb.GetMovementsResponse, error) {
	return respond(ctx, f, r.Pass, &pb.GetMovementsResponse{
		Movements: []*pb.Movement{{Cycle: r.Cycle, Kind: pb.Movement_KIND_SETTLEMENT, Asset: bond, Amount: 1}}, NextCycle: r.Cycle + 1,
	})
}

func (f *fake) GetFinality(ctx context.Context, r *pb.GetFinalityRequest) (*pb.GetFinalityResponse, error) {
	if r.ToCycle-r.Cycle >= api.MaxRows {
		return nil, api.Error(protocol.TooLarge)
	}
	response := new(pb.GetFinalityResponse)
	for cycle := r.Cycle; cycle <= r.ToCycle; cycle++ {
		response.AppliedMs = append(response.AppliedMs, int64(cycle))
		if cycle == 4 {
			response.TimesLost = append(response.TimesLost, cycle)
		}
	}
	return respond(ctx, f, r.Pass, response)
}

func TestFinalityIsConfirmedPageByPage(t *testing.T) {
	t.Parallel()
	against(t, cash, map[string]vice{
		"later": byzantine(func(m *pb.GetFinalityResponse) { m.AppliedMs[0]++ }),
		"sure":  byzantine(func(m *pb.GetFinalityResponse) { m.TimesLost = nil }),
		"fewer": byzantine(func(m *pb.GetFinalityResponse) { m.AppliedMs = m.AppliedMs[1:] }),
	}, func(t *testing.T, w *world) {
		times, err := w.alice.Finality(w.ctx, cash, 3, api.MaxRows+3)
		w.must(err)
		if len(times) != api.MaxRows+1 || times[0].UnixMilli() != 3 || !times[1].IsZero() || times[api.MaxRows].UnixMilli() != api.MaxRows+3 {
			t.Fatalf("%d times, from %v", len(times), times[0])
		}
	})
}

// byzantineIn lies in one kind of response, and tells the truth in others.
func byzantineIn[M proto.Message](change func(M)) vice {
	return func(_ context.Context, honest proto.Message) error {
		if m, ok := honest.(M); ok {
			change(m)
		}
		return nil
	}
}

func TestAFeedHasNoGapOrRepeatWhereverItIsResumed(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"hides":        byzantineIn(func(m *pb.GetOutcomesResponse) { m.Outcomes = nil }),
		"repeats":      byzantineIn(func(m *pb.GetOutcomesResponse) { m.Outcomes = append(m.Outcomes, m.Outcomes...) }),
		"skips ahead":  byzantineIn(func(m *pb.GetOutcomesResponse) { m.Next = &pb.Cursor{Cycle: 99} }),
		"skips a row":  byzantineIn(func(m *pb.GetOutcomesResponse) { m.Next = &pb.Cursor{Cycle: 5, FirstCycle: 5, Row: 1} }),
		"miscounts":    byzantineIn(func(m *pb.GetOutcomesResponse) { m.Unlisted++ }),
		"says 'early'": byzantineIn(func(m *pb.GetOutcomesResponse) { m.Outcomes, m.Next, m.Early = nil, nil, true }),
		"is hollow":    byzantineIn(func(m *pb.GetOutcomesResponse) { m.Outcomes = []*pb.Outcome{{}} }),
	}, func(t *testing.T, w *world) {
		var got []string
		for at := (Cursor{Cycle: 4}); at.Cycle <= 5; {
			for page, err := range w.alice.Outcomes(w.ctx, at, 5) {
				w.must(err)
				for _, o := range page.Outcomes {
					got = append(got, o.TradeID)
				}
				w.must(at.UnmarshalText([]byte(page.Next.String())))
				break
			}
		}
		if !slices.Equal(got, []string{"4 0", "4 1", "5 0", "5 1"}) {
			t.Fatalf("%q", got)
		}

		// Now each page counts as long, so the next is asked for on the word of whoever answers first.
		w.alice.client.longPage = 0
		var whole []string
		for page, err := range w.alice.Outcomes(w.ctx, Cursor{Cycle: 4}, 5) {
			w.must(err)
			for _, o := range page.Outcomes {
				whole = append(whole, o.TradeID)
			}
		}
		if !slices.Equal(whole, got) {
			t.Fatalf("with pages asked for ahead: %q", whole)
		}
	})
}

// A back office books a matched trade by its reference, so no part of an outcome may be one authority's word.
func TestOneAuthorityCannotChooseTheReferencesInAFeed(t *testing.T) {
	t.Parallel()
	forge := func(change func(*pb.Outcome)) vice {
		return byzantineIn(func(m *pb.GetOutcomesResponse) {
			for _, o := range m.Outcomes {
				change(o)
			}
		})
	}
	against(t, council, map[string]vice{
		"the buyer's":  forge(func(o *pb.Outcome) { o.BuyerReference = "forged" }),
		"the seller's": forge(func(o *pb.Outcome) { o.SellerReference = "forged" }),
	}, func(t *testing.T, w *world) {
		for page, err := range w.alice.Outcomes(w.ctx, Cursor{Cycle: 4}, 4) {
			w.must(err)
			for _, o := range page.Outcomes {
				if o.BuyerReference != "" || o.SellerReference != "" {
					t.Fatalf("the feed gives the references %q and %q", o.BuyerReference, o.SellerReference)
				}
			}
		}
	})
}

// Authorities agree on a page or a status by Equal. This finds the fields by reflection, so it fails until a new one is compared.
func TestEqualComparesEveryFieldOfAnOutcome(t *testing.T) {
	t.Parallel()
	var changed Outcome
	var visit func(path string, v reflect.Value)
	visit = func(path string, v reflect.Value) {
		switch {
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				visit(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
			return
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		case v.Kind() == reflect.String:
			v.SetString("other")
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.CanInt():
			v.SetInt(1)
		default:
			v.SetUint(1)
		}
		if changed.Equal(Outcome{}) {
			t.Errorf("%s is not compared", path)
		}
		v.SetZero()
	}
	visit("Outcome", reflect.ValueOf(&changed).Elem())
}

// Shards are read ahead side by side, several pages deep. Whatever arrives first, they are yielded in turn.
func TestAFeedOfManyShardsKeepsItsOrderAndItsCounts(t *testing.T) {
	t.Parallel()
	const shards, pagesEach = shardsAtOnce + 3, 3
	w := newShardedWorld(t, shards)
	read := func(s Selection) (cursors []Cursor, unlisted []uint64) {
		s.Last, s.ExceptionsOnly = 5, true
		for page, err := range w.alice.Feed(w.ctx, s) {
			w.must(err)
			for _, o := range page.Outcomes {
				cursors = append(cursors, o.Next)
			}
			if len(page.Outcomes) == 0 {
				unlisted = append(unlisted, page.Unlisted)
			}
		}
		return cursors, unlisted
	}
	var want []Cursor
	for i := range uint32(2 * shards * 2) {
		cycle := uint64(4 + i/(2*shards))
		want = append(want, Cursor{Cycle: cycle, Shard: i / 2 % shards, FirstCycle: cycle, Row: 1 + i%2})
	}
	got, unlisted := read(Selection{From: Cursor{Cycle: 4}})
	if !slices.Equal(got, want) || !slices.Equal(unlisted, []uint64{shards * pagesEach, shards * pagesEach}) {
		t.Fatalf("the cursors are %v, and the counts %v", got, unlisted)
	}
	if got, _ := read(Selection{From: want[6]}); !slices.Equal(got, want[7:]) {
		t.Errorf("after %v come %v", want[6], got)
	}
	some := slices.DeleteFunc(slices.Clone(want[7:]), func(c Cursor) bool { return c.Shard != 1 && c.Shard != 9 })
	if got, _ := read(Selection{From: want[6], Shards: []uint32{9, 1}}); !slices.Equal(got, some) {
		t.Errorf("two shards give %v", got)
	}
	for _, err := range w.alice.Feed(w.ctx, Selection{Last: 5, Shards: []uint32{shards}}) {
		if err == nil {
			t.Error("a shard that does not exist has a page")
		}
	}
}

func TestFundingCountsAllThatIsSaved(t *testing.T) {
	t.Parallel()
	against(t, council, map[string]vice{
		"is behind":     byzantineIn(func(m *pb.GetLastBatchResponse) { m.Batch = 0 }),
		"is ahead":      byzantineIn(func(m *pb.GetLastBatchResponse) { m.Batch = math.MaxUint64 }),
		"hides":         byzantineIn(func(m *pb.GetUnsettledResponse) { m.Outcomes = nil }),
		"asks for less": byzantineIn(func(m *pb.GetFundingResponse) { m.Days[0].Flows[0].Needed = "0" }),
		"ends early":    byzantineIn(func(m *pb.GetFundingResponse) { m.NextSkip = 0 }),
		"counts on":     byzantineIn(func(m *pb.GetFundingResponse) { m.Counting = &pb.Counting{Pages: 1} }),
	}, func(t *testing.T, w *world) {
		f, err := w.alice.Funding(w.ctx, nil)
		w.must(err)
		// Three times 2^63-1, less the 25 that she holds.
		if got := fmt.Sprint(f.Needs[0].Short, f.Needs[1].Short, f.Needs[1].In); got != "27670116110564327396 0 3" {
			t.Fatal(got)
		}
		var short []string
		for risk, err := range f.AtRisk(w.ctx) {
			w.must(err)
			short = append(short, risk.ShortOf)
		}
		if !slices.Equal(short, []string{"CASH", "CASH", "CASH"}) {
			t.Fatal(short)
		}
	})
}

// Replicas 0, 2 and 3 have signed the receipt of a reservation at version 25. Replica 0 now denies that, and replica 1 lags.
func TestFundingCountsAReservationThatWasJustAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for i, version := range []uint64{24, 24, 25, 25} {
		w.fakes[cash.Node(i)].version.Store(version)
		w.fakes[cash.Node(i)].reached.Store(version)
	}
	w.give(byzantineIn(func(m *pb.GetPositionsResponse) {
		if m.Version == 25 {
			m.Positions[0] = &pb.Position{Asset: protocol.CashName, Available: 5, Locked: 20, Reserved: 20}
		}
	}), cash, 2, 3)
	w.eachTurn(cash, func() {
		alice := w.As("alice", key("alice"))
		_, err := alice.Reserve(w.ctx, protocol.Request{ID: "m"})
		w.must(err)
		f, err := alice.Funding(w.ctx, nil)
		w.must(err)
		if free := f.Needs[0].Holds; free != 5 {
			t.Errorf("funding counts on %d, of which only 5 are not pledged", free)
		}
	})
}

func TestOneReplicaCannotKeepAHandleFromCatchingUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*fake){
		"names a future": func(f *fake) { f.reached.Store(math.MaxUint64) },
		"names the past": func(f *fake) { f.reached.Store(0) },
		"is down":        func(f *fake) { f.server.Close() },
	} {
		w := newWorld(t)
		for i := range cash.Size() {
			w.fakes[cash.Node(i)].reached.Store(25)
		}
		fault(w.fakes[cash.Node(0)])
		w.eachTurn(cash, func() {
			alice := w.As("alice", key("alice"))
			w.must(alice.CatchUp(w.ctx))
			if got := alice.floorFor(w.ctx, cash).version; got != 25 {
				t.Errorf("beside a replica that %s, the handle has caught up to version %d", name, got)
			}
		})
	}
}

func TestAVersionIsAwaitedAtThreeReplicasAndNoMore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for i, version := range []uint64{math.MaxUint64, 25, 24, 24} {
		w.fakes[cash.Node(i)].reached.Store(version)
	}
	if err := w.alice.AwaitVersion(w.briefly(), cash, 25); err == nil {
		t.Error("two replicas were enough")
	}
	w.fakes[cash.Node(2)].reached.Store(26)
	w.fakes[cash.Node(3)].server.Close()
	w.eachTurn(cash, func() { w.must(w.alice.AwaitVersion(w.ctx, cash, 25)) })
}

func TestAStatementIsConfirmedByASecondReplica(t *testing.T) {
	t.Parallel()
	against(t, protocol.TitleNet, map[string]vice{
		"inflates":    byzantineIn(func(m *pb.GetBalancesResponse) { m.Balances[0].Amount++ }),
		"hides":       byzantineIn(func(m *pb.GetMovementsResponse) { m.Movements = nil }),
		"skips ahead": byzantineIn(func(m *pb.GetMovementsResponse) { m.NextCycle++ }),
	}, func(t *testing.T, w *world) {
		balances, err := w.alice.Balances(w.ctx, protocol.TitleNet, 2)
		w.must(err)
		for m, err := range w.alice.Movements(w.ctx, protocol.TitleNet, 3, 4) {
			w.must(err)
			balances[0].Amount += uint64(m.Amount)
		}
		if !slices.Equal(balances, []Balance{{Asset: bond, Amount: 4}}) {
			t.Fatal(balances)
		}
	})
}

func TestWhenACancellationIsDecided(t *testing.T) {
	for status, want := range map[*Status]string{
		{State: Unknown}:                                        "open",
		{State: Pending, FirstCycle: 4}:                         "open",
		{State: Pending, FirstCycle: 5}:                         "won",
		{State: Carried, FirstCycle: 2, Cycle: 3}:               "open",
		{State: Carried, FirstCycle: 2, Cycle: 4}:               "won",
		{State: Settled, FirstCycle: 2, Cycle: 4}:               "lost",
		{State: Rejected, Cycle: 4, Reason: protocol.Shortfall}: "lost",
		{State: Rejected, Cycle: 5, Reason: protocol.Cancelled}: "won",
	} {
		c := Cancellation{Answer: Answer{Answer: protocol.Answer{Cycle: 5}}}
		if c.decide(*status, false); c.Decided != (want != "open") || c.Won != (want == "won") {
			t.Errorf("%+v should leave it %s", status, want)
		}
	}
}
