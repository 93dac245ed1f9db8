package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func open(t testing.TB, w *story.World) *Feed {
	cache, err := OpenCache(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var f *Feed
	f = New(Source{
		Network: w.Shards[0].Network, Records: w.Records[w.Shards[0]],
		Outcomes: func(_ context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
			return firstStretch(w.Council.Outcomes(cycle, 0), from, f.stretchRows), nil
		},
		Unsettled: func(_ context.Context, cycle uint64, from intake.Ref) (outcome.Outcomes, error) {
			q := outcome.Query{Cycle: cycle, From: outcome.StretchOf(from), Standing: true}
			list := firstStretch(q.Answer(w.CouncilRecords), from, f.stretchRows)
			if len(list) == 0 {
				q.From.Cycle++
				list = firstStretch(q.Answer(w.CouncilRecords), from, f.stretchRows)
			}
			return list, nil
		},
		Statuses: func(_ context.Context, cycle uint64, refs []intake.Ref, _ bool) (statuses []outcome.Status, _ error) {
			for _, ref := range refs {
				statuses = append(statuses, outcome.StatusIn(w.CouncilRecords, ref, cycle))
			}
			return statuses, nil
		},
		Turn: atOnce, IndexTurn: indexFrom(w.Records[w.Shards[0]], w.Blob),
	}, cache)
	return f
}

// firstStretch does what a [outcome.Query] does, for stretches of any length.
func firstStretch(list outcome.Outcomes, from intake.Ref, rows uint32) outcome.Outcomes {
	list = since(list, from.Cycle, from.Index)
	if len(list) == 0 {
		return nil
	}
	first := list[0].Ref
	return list[:len(list)-len(since(list, first.Cycle, first.Index-first.Index%rows+rows))]
}

func atOnce(_ context.Context, work func()) error {
	work()
	return nil
}

func indexFrom(records machine.Records, batches Batches) func(context.Context, func(machine.Records, Batches)) error {
	return func(_ context.Context, work func(machine.Records, Batches)) error {
		work(records, batches)
		return nil
	}
}

// cramped returns a feed that keeps no index, and turns the page at every chance.
func cramped(t *testing.T, w *story.World) *Feed {
	f := open(t, w)
	f.limits, f.cache.indexes.limit = limits{outcomes: 2, rows: 3, batches: 1, covered: 1, coveredAtFirst: 1}, weight{}
	return f
}

type line struct {
	id     string
	status outcome.Status
}

// readAll follows the cursor to the end, and takes each page from the next of the feeds.
func readAll(t *testing.T, feeds []*Feed, from Cursor, last uint64, read func(*Feed, Cursor) (Page, error)) (lines []line) {
	t.Helper()
	for turn := 0; from.Cycle <= last; turn++ {
		page, err := read(feeds[turn%len(feeds)], from)
		if err != nil || page.Next == from {
			t.Fatalf("at %v: %v", from, err)
		}
		for _, o := range page.Outcomes {
			lines = append(lines, line{o.TradeID, o.Status})
		}
		from = page.Next
	}
	return lines
}

// The feed is held against the status of every obligation, asked one by one after each cycle.
func TestAFeedTellsWhatTheCouncilDecided(t *testing.T) {
	for _, rows := range []uint32{1, 2, 3, 7, stretchRows} {
		t.Run(fmt.Sprint("stretches of ", rows), func(t *testing.T) { holdFeedAgainstStatuses(t, rows) })
	}
}

func holdFeedAgainstStatuses(t *testing.T, stretch uint32) {
	w, random := story.New(t), rand.New(rand.NewPCG(1, 2))
	roomy, tight := open(t, w), cramped(t, w)
	roomy.stretchRows, tight.stretchRows = stretch, stretch
	var saved []protocol.Obligation
	var hopeless protocol.Obligation
	cancelled, told, seen := map[string]bool{}, map[string][]line{}, map[string]int{}
	for cycle := uint64(1); cycle <= 12; cycle++ {
		w.Deposit(cast.Members[random.IntN(3)], "CASH", 40)
		w.Deposit(cast.Members[random.IntN(3)], "GILT", 30)
		for range random.IntN(4) {
			var rows []protocol.Obligation
			for range 1 + random.IntN(6) {
				buyer := random.IntN(3)
				o := w.NewTrade(cast.Members[buyer], cast.Members[(buyer+1+random.IntN(2))%3], "GILT", 1+random.Uint64N(20), 1+random.Uint64N(20))
				switch kind := random.IntN(8); {
				case kind < 3 && len(saved) > 0:
					if o = saved[len(saved)-1-random.IntN(min(len(saved), 12))]; kind == 0 {
						o.Cash++
					} else if kind == 1 {
						o, cancelled[o.TradeID] = o.Cancellation(), true
					}
				case kind == 3:
					saved, o, cancelled[o.TradeID] = append(saved, o), o.Cancellation(), true
				default:
					saved = append(saved, o)
				}
				rows = append(rows, w.Obligation(o))
			}
			w.Submit(rows...)
		}

		// Whatever chance brings, these are rejected, settled late, and cancelled late.
		switch cycle {
		case 2:
			hopeless = w.Trade("dee", "eve", "BUND", 1, 1)
			saved = append(saved, hopeless, w.Trade("dee", "eve", "BUND", 2, 2), w.Trade("eve", "dee", "OAT", 1, 1))
		case 4:
			w.Deposit("dee", "OAT", 1)
			w.Deposit("eve", "CASH", 1)
			w.Submit(w.Obligation(hopeless.Cancellation()))
			cancelled[hopeless.TradeID] = true
		}

		// What is unsettled is asked again after the cycle, and must not have changed.
		lastBatch, due := w.Shards[0].LastBatch(), map[string][]line{}
		for _, o := range saved {
			if s := w.Status(o); s.State < outcome.Settled && !cancelled[o.TradeID] {
				due[o.Buyer], due[o.Seller] = append(due[o.Buyer], line{o.TradeID, s}), append(due[o.Seller], line{o.TradeID, s})
			}
		}
		checkUnsettled := func() {
			for m, name := range cast.Members {
				story.Want(t, name+"'s unsettled", readAll(t, []*Feed{tight, roomy}, Cursor{Cycle: cycle - 1}, cycle-1, func(f *Feed, at Cursor) (Page, error) {
					return f.Unsettled(t.Context(), Reader(m), at, lastBatch)
				}), due[name])
			}
		}
		checkUnsettled()
		late := w.Trade("ada", "bob", "GILT", 1, 1)
		saved = append(saved, late)
		w.Settle()
		checkUnsettled()

		exceptions, unlisted := map[Reader][]line{}, map[Reader]uint64{}
		for _, o := range saved {
			if s := w.Status(o); s.Cycle == cycle {
				told[o.Buyer], told[o.Seller] = append(told[o.Buyer], line{o.TradeID, s}), append(told[o.Seller], line{o.TradeID, s})
				ref, _ := w.Shards[0].Find(&o.Identity)
				seen[fmt.Sprint(s.State, s.Reason, ref.Cycle < cycle)]++
				for _, reader := range []Reader{Reader(slices.Index(cast.Members, o.Buyer)), Reader(slices.Index(cast.Members, o.Seller)), Operator} {
					if s.State == outcome.Settled && ref.Cycle == cycle {
						unlisted[reader]++
					} else {
						exceptions[reader] = append(exceptions[reader], line{o.TradeID, s})
					}
				}
			}
		}
		for _, reader := range []Reader{0, 1, 2, 3, 4, Operator} {
			for _, feeds := range [][]*Feed{{roomy}, {tight}, {tight, tight, roomy}} {
				var counted uint64
				story.Want(t, "exceptions", readAll(t, feeds, Cursor{Cycle: cycle}, cycle, func(f *Feed, at Cursor) (Page, error) {
					page, err := f.Exceptions(t.Context(), reader, at, cycle)
					counted += page.Unlisted
					return page, err
				}), exceptions[reader])
				story.Want(t, "what is not listed", counted, unlisted[reader])
			}
		}
		for m, name := range cast.Members {
			for _, feeds := range [][]*Feed{{roomy}, {tight}, {tight, tight, roomy}} {
				story.Want(t, name+"'s outcomes", readAll(t, feeds, Cursor{Cycle: 1}, cycle, func(f *Feed, at Cursor) (Page, error) {
					return f.Outcomes(t.Context(), Reader(m), at, cycle)
				}), told[name])
			}
		}
	}
	// Each of carried, settled and cancelled, both at once and late, and rejected for a shortfall.
	story.Want(t, "kinds of outcome", len(seen), 7)
	left, _ := os.ReadDir(tight.cache.dir)
	story.Want(t, "files that outlive their index", len(left), 0)
}

func TestACancellationThatMayYetLoseStillNeedsFunding(t *testing.T) {
	w := story.New(t)
	o := w.Trade("ada", "bob", "GILT", 1, 1)
	w.Cut()
	w.Submit(w.Obligation(o.Cancellation()))
	page, err := open(t, w).Unsettled(t.Context(), 0, Cursor{}, 2)
	story.Want(t, "unsettled", []any{len(page.Outcomes), err}, []any{1, nil})
}

// Cycle 1 has been cut and waits, as in a halt. It can settle only the purchase whose date has come, so the other cancellation is sure to win.
func TestATradeThatIsCancelledBeforeItsDateIsNotCountedWhileCyclesWait(t *testing.T) {
	w := story.New(t)
	today := w.DatedTrade(protocol.Timing{SettlementDate: w.Today()}, "ada", "bob", "GILT", 1, 1)
	tomorrow := w.DatedTrade(protocol.Timing{SettlementDate: w.Today().AddDays(1)}, "ada", "bob", "GILT", 1, 1)
	w.Cut()
	w.Submit(w.Obligation(today.Cancellation()), w.Obligation(tomorrow.Cancellation()))
	lines := readAll(t, []*Feed{open(t, w)}, Cursor{}, 0, func(f *Feed, from Cursor) (Page, error) { return f.Unsettled(t.Context(), 0, from, 3) })
	story.Want(t, "unsettled", lines, []line{{id: today.TradeID, status: w.Status(today)}})
}

// Two Byzantine authorities and one that lags can have a reader name a batch from long before the cycle that the ledgers have applied.
func TestWhatACycleLeftOpenHasNoHoldThatWasReleasedBeforeItsCut(t *testing.T) {
	w := story.New(t)
	sale := w.DatedTrade(protocol.Timing{MayHold: true}, "ada", "bob", "GILT", 1, 1)
	w.Modify(sale, protocol.SellerParty, protocol.Conditions{Hold: true})
	old := w.Shards[0].LastBatch()
	w.Settle()
	w.Modify(sale, protocol.SellerParty, protocol.Conditions{})
	w.Settle()
	w.Modify(sale, protocol.BuyerParty, protocol.Conditions{Hold: true})

	for batch, want := range map[uint64]protocol.Party{0: 0, old: 0, w.Shards[0].LastBatch(): protocol.BuyerParty} {
		page, err := open(t, w).Unsettled(t.Context(), 1, Cursor{Cycle: 2}, batch)
		if err != nil || len(page.Outcomes) != 1 {
			t.Fatalf("by batch %d: %+v, %v", batch, page, err)
		}
		story.Want(t, fmt.Sprint("who holds the sale, by batch ", batch), page.Outcomes[0].Conditions.HeldBy, want)
	}
}

func TestADamagedIndexIsNotBelievedButMadeAgain(t *testing.T) {
	w := story.New(t)
	w.Trade("ada", "bob", "GILT", 1, 1)
	w.Settle()
	f := open(t, w)
	read := func() (Page, error) { return f.Outcomes(t.Context(), 0, Cursor{Cycle: 1}, 1) }
	want, _ := read()
	files, _ := filepath.Glob(filepath.Join(f.cache.dir, "*"))
	data, err := os.ReadFile(files[0])
	if slices.Reverse(data); err != nil || os.WriteFile(files[0], data, 0o600) != nil {
		t.Fatal(err)
	}
	if page, err := read(); err == nil {
		t.Fatalf("it gave %+v", page)
	}
	got, err := read()
	story.Want(t, "the page, again", []any{got, err}, []any{want, nil})
}

func TestReadersShareIndexesThatComeAndGo(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.CarryCycles = 0 })
	for range 4 {
		for range 5 {
			w.Trade("ada", "bob", "GILT", 1, 1)
		}
		w.Settle()
	}
	f := cramped(t, w)
	var readers sync.WaitGroup
	for member := range Reader(16) {
		readers.Go(func() {
			count := 0
			for at := (Cursor{Cycle: 1}); at.Cycle <= 4; {
				page, err := f.Outcomes(t.Context(), member%2, at, 4)
				if count, at = count+len(page.Outcomes), page.Next; err != nil {
					t.Error(err)
					return
				}
			}
			if count != 20 {
				t.Errorf("a reader got %d outcomes", count)
			}
		})
	}
	readers.Wait()
	story.Want(t, "what the cache still counts", f.cache.indexes.total, weight{})
}

func TestWhatIsToComeIsEarly(t *testing.T) {
	f := open(t, story.New(t))
	_, errOutcomes := f.Outcomes(t.Context(), 0, Cursor{Cycle: 1}, 1)
	_, errUnsettled := f.Unsettled(t.Context(), 0, Cursor{}, 1)
	story.Want(t, "errors", []error{errOutcomes, errUnsettled}, []error{ErrEarly, ErrEarly})
}

// catchingUp is the records of a shard that is behind for so many reads, and then restores its peers' checkpoint.
type catchingUp struct {
	machine.Records
	behind machine.Records
	reads  int
}

func (r *catchingUp) Get(key []byte) ([]byte, bool) {
	if r.reads == 0 {
		return r.Records.Get(key)
	}
	r.reads--
	return r.behind.Get(key)
}

func TestAPageEndsInTheSamePlaceIfItsShardCatchesUpMeanwhile(t *testing.T) {
	w := story.New(t)
	for range 8 {
		w.Trade("ada", "bob", "GILT", 1, 1)
	}
	behind := maps.Clone(w.Records[w.Shards[0]].(machine.Memory))
	for range 3 {
		w.Settle()
	}
	read := func(readsBehind int) (Page, error) {
		f := open(t, w)
		f.limits.batches = 2 * cycleBatches
		f.source.Records = &catchingUp{Records: f.source.Records, behind: behind, reads: readsBehind}
		return f.Outcomes(t.Context(), 0, Cursor{Cycle: 2}, 3)
	}

	level, err := read(0)
	story.Want(t, "where a level shard's page ends", []any{level.Next, err}, []any{Cursor{Cycle: 4}, nil})
	for reads := 1; reads <= 3; reads++ {
		if page, err := read(reads); !errors.Is(err, ErrEarly) {
			story.Want(t, fmt.Sprint("where it ends after ", reads, " reads behind"), []any{page.Next, err}, []any{level.Next, nil})
		}
	}
}

func TestAFirstPageNeedsOnlyTheStartOfItsCycle(t *testing.T) {
	w := story.New(t)
	for range 40 {
		w.Trade("ada", "bob", "GILT", 1, 1)
	}
	w.Settle()
	f, batches := open(t, w), 0
	f.stretchRows, f.limits.coveredAtFirst = 4, 8
	f.source.IndexTurn = indexFrom(f.source.Records, func(hash protocol.Hash) ([]byte, error) {
		batches++
		return w.Blob(hash)
	})
	for reader, want := range []int{8, 8, 0} {
		page, err := f.Outcomes(t.Context(), Reader(reader), Cursor{Cycle: 1}, 1)
		story.Want(t, "the first page, and the batches read so far", []any{len(page.Outcomes), page.Next, err, batches}, []any{want, Cursor{Cycle: 1, First: 1, Row: 8}, nil, 8})
	}
}

// A page may begin anywhere in a shelf of many segments, whether that is still in memory or in its file.
func TestALargeMembersRowsAreResumedAtAnyPosition(t *testing.T) {
	w := story.New(t)
	rows := make([]protocol.Obligation, 1000)
	for i := range rows {
		rows[i] = w.NewTrade("ada", cast.Members[1+i%2], "GILT", 1, 1)
		rows[i].TradeID = fmt.Sprintf("%060d", i)
		rows[i] = w.Obligation(rows[i])
	}
	w.Submit(rows...)
	for _, inFile := range []bool{false, true} {
		f := open(t, w)
		f.limits.outcomes = 1
		if inFile {
			f.stretchRows = uint32(len(rows))
		}
		lines := readAll(t, []*Feed{f}, Cursor{}, 0, func(f *Feed, at Cursor) (Page, error) { return f.Unsettled(t.Context(), 1, at, 1) })
		story.Want(t, "rows, and whether there is a file", []any{len(lines), f.cache.indexes.total.disk > 0}, []any{500, inFile})
		for i, l := range lines {
			story.Want(t, "a row", l.id, rows[2*i].TradeID)
		}
	}
}

func TestEachPartOfAShapedTradeHasItsOwnOutcome(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 50)
	w.Deposit("bob", "GILT", 10)
	shaped, plain := w.Reshape(w.NewTrade("ada", "bob", "GILT", 9, 90), 3), w.NewTrade("ada", "dee", "BUND", 1, 100)
	w.Submit(shaped, shaped, plain)
	w.Settle()
	w.Submit(w.Obligation(shaped.Cancellation()))

	page, err := open(t, w).Outcomes(t.Context(), 0, Cursor{Cycle: 1}, 1)
	story.Want(t, "outcomes", []any{len(page.Outcomes), err}, []any{4, nil})
	for index, part := range shaped.Parts() {
		o := page.Outcomes[index]
		story.Want(t, "a part", []any{o.TradeID, o.PartOf, uint64(o.Terms.Quantity), uint64(o.Terms.Cash), o.Status},
			[]any{shaped.TradeID, shaped.PartOf(index), part.Quantity, part.Cash, w.PartStatuses(shaped)[index]})
	}
	story.Want(t, "the plain trade", page.Outcomes[3].PartOf, protocol.PartOf{})

	// The parts that are left are sure to be cancelled, so they need no funding.
	unsettled := func(lastBatch uint64) []line {
		return readAll(t, []*Feed{cramped(t, w)}, Cursor{Cycle: 1}, 1, func(f *Feed, at Cursor) (Page, error) {
			return f.Unsettled(t.Context(), 0, at, lastBatch)
		})
	}
	if before := unsettled(1); len(before) < 2 || before[0].id != shaped.TradeID {
		t.Errorf("before the cancellation these are unsettled: %v", before)
	}
	story.Want(t, "after the cancellation", unsettled(2), []line{{id: plain.TradeID, status: w.Status(plain)}})
}

// withoutSerials is a shard's records when all that it has ever been given is archived, and out of reach.
type withoutSerials struct {
	machine.Records
	t       *testing.T
	serials []byte
}

func (r withoutSerials) Get(key []byte) ([]byte, bool) {
	if slices.Contains(r.serials, key[0]) {
		r.t.Errorf("the archived record %q was read", key)
	}
	return r.Records.Get(key)
}

func TestOldTradesWithDistantDatesAreToldWithoutTheirBatches(t *testing.T) {
	w := story.New(t, cast.WithVenues, func(g *protocol.Genesis) { g.CycleMS, g.TradeDays = (24 * time.Hour).Milliseconds(), 1 })
	venue, distant := cast.Venues[0], protocol.Timing{SettlementDate: w.Today().AddDays(6)}
	w.Give(w.NextMandate("ada", venue, 1e9, 1e9), w.NextMandate("bob", venue, 1e9, 1e9))
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 1000)
	// Trades that settle at once come between them, so that each reader has its own positions.
	dated := func() protocol.Obligation {
		w.VenueTrade(venue, "ada", "bob", "GILT", 1, 1)
		w.Trade("ada", "dee", "GILT", 1, 1)
		return w.NewDatedTrade(distant, "ada", "bob", "GILT", 9, 90)
	}
	w.Submit(dated())
	w.Submit(w.Reshape(dated(), 3))
	pair := dated()
	w.Submit(w.Side(pair, protocol.SellerParty, "B1", 0), w.Side(pair, protocol.BuyerParty, "A1", 0))
	bundled := dated()
	bundled.Venue = venue
	w.SubmitBundle(bundled)
	w.Settle()

	rowsIn := func(page Page, err error) (rows []Row) {
		story.Want(t, "error", err, nil)
		for _, o := range page.Outcomes {
			if o.Timing.Dated() {
				rows = append(rows, o.Row)
			}
		}
		return rows
	}
	fromBatches, atHand := open(t, w), open(t, w)
	atHand.source.Records = withoutSerials{Records: fromBatches.source.Records, t: t, serials: w.Shards[0].Serials()}
	atHand.source.IndexTurn = indexFrom(atHand.source.Records, func(protocol.Hash) ([]byte, error) { return nil, errors.New("the batch is archived") })
	w.SettleUntil(distant.SettlementDate)
	before := w.Council.Settled()
	w.Settle()
	number, _ := w.Net.Venue(venue)
	for reader, count := range map[Reader]int{0: 6, 1: 6, 3: 0, Operator: 6, VenueReader(number): 1} {
		want := rowsIn(fromBatches.Exceptions(t.Context(), reader, Cursor{Cycle: 1}, 1))
		story.Want(t, "dated obligations", len(want), count)
		story.Want(t, "what is to be funded", rowsIn(atHand.Unsettled(t.Context(), reader, Cursor{Cycle: before}, w.Shards[0].LastBatch())), want)
		story.Want(t, "what settled", rowsIn(atHand.Exceptions(t.Context(), reader, Cursor{Cycle: before + 1}, before+1)), want)
	}
}
