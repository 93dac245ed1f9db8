//go:build long

package council

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/drafts"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/reservation"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/books"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

var fullestDivisor = flag.Int("fullest-divisor", 64, "by `what` to divide the default totals and their host; with 1 a case needs 8 GB and takes minutes")

// A trading says what a league trades, and what it holds.
type trading struct {
	name string
	// rows returns one cycle's obligations.
	rows   func(cycle uint64, count, securities int) []netting.Obligation
	funds  func(count, securities int) link.Funds
	urgent bool
}

// widest has every account, and amounts that take all their bits.
func widest(cycle uint64, count, securities int) []netting.Obligation {
	dice, terms := rand.New(rand.NewPCG(1, cycle)), make([]netting.Obligation, count)
	for i := range terms {
		buyer := dice.IntN(calendarMembers)
		terms[i] = netting.Obligation{
			Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + dice.IntN(calendarMembers-1)) % calendarMembers),
			Security: protocol.Asset(1 + dice.IntN(securities)), Quantity: max(1, dice.Int64()), Cash: max(1, dice.Int64()),
		}
	}
	return terms
}

func unevenMarket(cycle uint64, count, securities int) (terms []netting.Obligation) {
	market := books.Uneven(count, calendarMembers, securities)
	for batch := int(cycle << 20); len(terms) < count; batch++ {
		terms = append(terms, market.Batch(batch)...)
	}
	return terms[:count]
}

// widestPair has two members trade such amounts to and fro, so that exchanges are looked for among all of them.
func widestPair(cycle uint64, count, _ int) []netting.Obligation {
	terms := widest(cycle, count, 1)
	for i := range terms {
		terms[i].Buyer %= 2
		terms[i].Seller = 1 - terms[i].Buyer
	}
	return terms
}

func nothing(int, int) link.Funds { return nil }

// greediest are the tradings that need the most memory.
var greediest = []trading{
	{name: "widest", rows: widest, funds: nothing, urgent: true},
	{name: "widest-pair", rows: widestPair, funds: nothing},
}

func allTradings() []trading {
	scarce := func(count, securities int) link.Funds {
		return link.Funds(books.Funding{OfCashNeed: 50, OfSecuritiesNeed: 90}.Funds(books.Uneven(count, calendarMembers, securities)))
	}
	all := append([]trading{
		{name: "unfunded", rows: unevenMarket, funds: nothing},
		{name: "scarce", rows: unevenMarket, funds: scarce},
		{name: "scarce-urgent", rows: unevenMarket, funds: scarce, urgent: true},
	}, greediest...)
	for _, p := range hostilebook.All[:5] {
		pair := hostilebook.Strangers(0, 1)
		all = append(all, trading{
			name: p.Name,
			rows: func(_ uint64, count, _ int) (terms []netting.Obligation) {
				for _, row := range p.Rows(pair, count) {
					terms = append(terms, netting.Obligation(row))
				}
				return terms
			},
			funds: func(int, int) link.Funds {
				return link.FundsOf(slices.SortedFunc(slices.Values(p.Holdings(pair)), func(a, b protocol.Leg) int { return int(a.Account) - int(b.Account) }))
			},
		})
	}
	return all
}

// A fullCouncil has a part of the default rules, and its records on disk.
type fullCouncil struct {
	*Council
	trading
	t       testing.TB
	history *spilledRecords
	audit   *auditlog.Log
	// checkpoint is the last one, which a node may be saving until the next cut.
	checkpoint [][]byte
	// before is what was live without the council, and most is the most that has been since, besides that.
	before, most int64
}

func newFullCouncil(t testing.TB, trades trading) *fullCouncil {
	divisor := int64(*fullestDivisor)
	net := cast.New(cast.WithSize(calendarMembers, 3000 / *fullestDivisor), cast.WithVenues, defaultRules, func(g *protocol.Genesis) {
		g.Origin = cast.Today.Midnight().UnixMilli() - 1
		g.BookTotal = g.BookLimit() / divisor
		g.ObligationTotal /= divisor
		g.DatedTotal /= divisor
	}).Net
	c := &fullCouncil{trading: trades, t: t, history: newSpilledRecords(t), before: mostLive(func() {})}
	c.history.disk.MemoryBytes = archive.DefaultMemoryBytes / *fullestDivisor
	c.Council = New(net, c.history)
	c.audit = auditlog.New("council", c.history)
	limits := netting.DefaultLimits()
	c.SetNettingLimits(netting.Limits{Small: limits.Small / *fullestDivisor, Crowded: limits.Crowded / *fullestDivisor, Contested: limits.Contested / *fullestDivisor, Waits: limits.Waits / divisor})
	return c
}

// step notes the most that is live while some work runs.
func (c *fullCouncil) step(name string, weighed bool, work func()) {
	if !weighed {
		work()
		return
	}
	cycle, began := c.settled+1, time.Now()
	need := mostLive(work) - c.before
	c.most = max(c.most, need)
	c.t.Logf("cycle %d, %s: %d MB, %v", cycle, name, need/1e6, time.Since(began).Round(time.Millisecond))
}

// settle plays a cycle that saves so many obligations. A weighed one has two drafts and two attempts.
func (c *fullCouncil) settle(timing protocol.Timing, count int, held link.Funds, weighed bool) {
	cycle := c.settled + 1
	c.ledgers = link.Ledgers{PageSize: protocol.PageAccounts, Streams: c.ledgers.Streams, Funds: held}
	c.balanceChecked = cycle
	var chunks []intake.Chunk
	if count > 0 {
		for some := range slices.Chunk(c.rows(cycle, count, len(c.net.Securities)), count/3+1) {
			chunks = append(chunks, intake.Chunk{Terms: slices.Clone(some), Runs: []intake.Run{{Height: 10*cycle + uint64(len(chunks)), Timing: timing, Count: len(some)}}})
		}
	}
	if weighed {
		c.drafts = drafts.Of(drafts.Mark{Height: 10 * cycle, Funds: held}, drafts.Mark{Height: 10*cycle + 1, Funds: held})
	}
	tally := c.NewTally()
	tally.Heed(c.drafts.Marks(drafts.Setting{}, 0))
	c.step("tally", weighed, func() {
		for _, chunk := range chunks {
			tally.Add(0, chunk)
		}
		chunks = nil
	})
	c.step("drafts", weighed, func() {
		for fit := tally.DraftDue(); fit != nil; fit = tally.DraftDue() {
			tally.PassMark(fit())
		}
	})
	c.checkpoint = nil
	last := intake.Chunk{Last: true}
	for i := 0; c.urgent && i < count && (!weighed || i < int(c.Network().ChangeTotal())); i++ {
		last.Modified = append(last.Modified, intake.Modification{Ref: intake.Ref{Cycle: cycle, Index: uint32(i)}, SettlementDate: timing.SettlementDate, UrgentBy: protocol.BothParties})
	}
	attempt := func() {
		job := c.Job()
		job.Run(tally)
		c.Resume(job)
		c.audit.Record(cycle, 0, make([]machine.Entry, 1), nil, c.Choice()...)
		c.chosen = nil
		for _, ledger := range protocol.Ledgers {
			c.ledgers.Streams[ledger] = link.Stream{Issued: c.Issued(ledger), Received: c.Issued(ledger)}
		}
	}
	c.step("attempt", weighed, func() {
		c.Apply(10*cycle+9, []machine.Entry{{Attestation: protocol.Attestation{Claim: c.governance.ClockVote(protocol.Cut, cycle)}}})
		tally.Add(0, last)
		attempt()
	})
	if weighed {
		c.history.spill()
		c.step("retry", weighed, func() {
			c.retry(CauseDeposit)
			c.advance()
			attempt()
		})
	}
	if count > 0 {
		c.history.spill()
	}
	c.step("commit", weighed, func() {
		c.decideOutcomes()
		c.commit()
	})
	runtime.KeepAlive(tally)
	if count == 0 {
		return
	}
	c.step("checkpoint", weighed, func() {
		c.checkpoint = c.SnapshotParts()
		c.history.spill()
	})
}

// fill has more dated obligations due than a book holds, every other total used up, and every reservation made. It weighs two cycles:
// the first of the day, in which every dated obligation changes, and the next, in which they take turns.
func (c *fullCouncil) fill() {
	room, book := int(c.net.BookLimit()), int(fullestBook(c.Network()))
	held := c.funds(book, len(c.net.Securities))
	for range 20 {
		c.settle(protocol.Timing{SettlementDate: cast.Today + 1}, room/10, nil, false)
	}
	if names, _ := c.waiting.encode(c.net); len(slices.Concat(names...)) > c.waiting.size*markBytes/uncataloguedDivisor {
		c.t.Errorf("%d obligations wait, and their names and marks take %d bytes of memory", c.waiting.size, len(slices.Concat(names...)))
	}
	if err := c.Restore(c.Snapshot()); err != nil {
		c.t.Fatal(err)
	}
	for c.settled < cyclesPerDay-uint64(c.net.CarryCycles) {
		c.settle(protocol.Timing{}, 0, nil, false)
	}
	undated := (book - room) / (c.net.CarryCycles + 1)
	for range c.net.CarryCycles {
		c.settle(protocol.Timing{}, undated, nil, false)
	}
	c.reserveAll()
	for turn := range 2 {
		c.settle(protocol.Timing{}, undated, held, true)
		end := c.Cycle(c.settled)
		c.t.Logf("%d settled, %d are carried and %d rejected", end.Settled, end.Carried, end.Rejected)
		full := turn == 0 || held == nil // With funds, the first cycle settles part of the book.
		if tried := int(end.Settled + end.Carried + end.Rejected); full && tried < book*99/100 {
			c.t.Errorf("the cycle had %d obligations, and the rules allow %d", tried, book)
		}
	}
}

func (c *fullCouncil) reserveAll() {
	for i := range calendarMembers * protocol.MaxReservations / *fullestDivisor {
		maker := protocol.Member(i % calendarMembers)
		id := fmt.Sprintf("%064d", i)
		c.reservations.Hold(protocol.Leaf([]byte(id)), &reservation.Holding{ID: id, Account: protocol.AccountOf(maker, protocol.Cash), Beneficiary: maker ^ 1, Amount: 1})
	}
}

// judge allows a little for the buffers that do not shrink with the totals.
func (c *fullCouncil) judge() {
	const fixedPart = 6e6
	if allowed := WorstMemory(defaultNetwork())/int64(*fullestDivisor) + fixedPart; c.most > allowed {
		c.t.Errorf("the council has needed %d MB, and its part of the host is %d", c.most/1e6, allowed/1e6)
	}
}

// weighsExactly reports whether this process can. If not, it has run the test in one that can.
// A collector that runs beside the program takes all that is allocated meanwhile for live, and that is more on a busy host.
func weighsExactly(t *testing.T) bool {
	const exact = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") == exact {
		return true
	}
	t.Parallel()
	second := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-fullest-divisor=", *fullestDivisor))
	second.Env = append(os.Environ(), "GODEBUG="+exact, "GOMAXPROCS=2") // The host has two cores.
	output, err := second.CombinedOutput()
	if t.Logf("> %s", strings.ReplaceAll(string(output), "\n", "\n> ")); err != nil {
		t.Error(err)
	}
	return false
}

// A part of the default totals must fit that part of the host.
func TestTheFullestBookOfTheDefaultRulesFitsItsHost(t *testing.T) {
	if !weighsExactly(t) {
		return
	}
	for _, trades := range greediest {
		t.Run(trades.name, func(t *testing.T) {
			c := newFullCouncil(t, trades)
			c.fill()
			c.judge()
		})
	}
}

// BenchmarkFullestBook is that test for more tradings, and gives the memory and the time of each step. Give it -benchtime 1x and -v.
func BenchmarkFullestBook(b *testing.B) {
	for _, trades := range allTradings() {
		b.Run(trades.name, func(b *testing.B) {
			c := newFullCouncil(b, trades)
			c.fill()
			c.judge()
		})
	}
}

// putBy has so many obligations wait, as if a league had filled every cycle for as long as that takes, with so many of them on each page.
// It leaves the council with three cycles of a day to go.
func (c *fullCouncil) putBy(count, onPage int, row func(number int, day protocol.Date) lots.Row) {
	const weeks = 7 * 9 * cyclesPerDay
	day, perCycle := c.net.Day(weeks), 2*int(c.net.ObligationTotal)/protocol.PagePositions*onPage
	c.settle(protocol.Timing{}, 0, nil, false)
	var w waiting
	for number := 0; number < count; {
		some := lots.Writer{Cycle: uint64(1 + number/perCycle)}
		for i := 0; i < perCycle && number < count; i++ {
			r := row(number, day)
			r.Age = uint32(i/onPage*protocol.PagePositions + i%onPage*(protocol.PagePositions/onPage))
			r.Ref = intake.Ref{Cycle: some.Cycle, Index: r.Age}
			some.Add(&r)
			w.load(nil, &r)
			number++
		}
		w.lots = w.lots.Commit(c.history, lots.Commit{Cycle: some.Cycle, Added: []lots.Writer{some}, Stale: func(uint64) bool { return false }, Catalogues: true})
	}
	for c.settled < weeks-3 {
		c.settle(protocol.Timing{}, 0, nil, false)
	}
	w.size = w.lots.Len()
	c.waiting = w
	c.history.spill()
}

// For weeks, a league fills every cycle with undated obligations, and puts a few for the same later day on each page. They fall
// due beside the fullest undated book, and take turns. Then the last day of nearly all ends.
func TestABookThatIsScatteredOverItsPagesFitsTheHost(t *testing.T) {
	if weighsExactly(t) {
		c := newFullCouncil(t, trading{rows: widest})
		c.scatter(2*int(c.net.BookLimit()), 1)
	}
}

func TestTheEndOfHundredsOfMillionsFitsTheHost(t *testing.T) {
	if weighsExactly(t) {
		c := newFullCouncil(t, trading{rows: widest})
		c.scatter(int(c.net.DatedTotal)/2, 32)
	}
}

// BenchmarkTheEndOfAllThatCanWait is that test for four times as many. Give it -benchtime 1x and -v.
func BenchmarkTheEndOfAllThatCanWait(b *testing.B) {
	c := newFullCouncil(b, trading{rows: widest})
	c.scatter(2*int(c.net.DatedTotal), 32)
}

func (c *fullCouncil) scatter(count, onPage int) {
	terms := widest(0, 1<<16, len(c.net.Securities))
	c.putBy(count, onPage, func(number int, day protocol.Date) lots.Row {
		row := lots.Row{Terms: terms[number%len(terms)], Due: day, Last: day}
		if number%32 == 0 {
			row.Last = day.AddDays(1)
		}
		return row
	})
	c.reserveAll()
	for range 3 {
		c.settle(protocol.Timing{}, int(fullestBook(c.Network())-c.net.BookLimit())/3, nil, true)
	}
	if end := c.Cycle(c.settled); int(end.Rejected) < count/32*31 {
		c.t.Errorf("%d of %d have ended", end.Rejected, count)
	}
	c.judge()
}

// countedRecords counts the reads of lots.
type countedRecords struct {
	machine.Records
	lots atomic.Int64
}

func (r *countedRecords) Get(key []byte) ([]byte, bool) {
	if key[0] == lots.Key {
		r.lots.Add(1)
	}
	return r.Records.Get(key)
}

// In BenchmarkTheEndOfAllThatCanWait, reading an obligation from its lot takes over 100 ns.
func TestTheLastDayOfAllThatCanWaitEndsWithinFiveMinutes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "five-minutes-not-bounded", `only to read what waits`, func(t *testing.T) {
		c := newFullCouncil(t, trading{rows: widest})
		count := 3 * int(c.net.BookLimit())
		c.putBy(count, protocol.PagePositions, func(_ int, day protocol.Date) lots.Row {
			return lots.Row{Terms: penniesBetween(1, 1)[0], Due: day, Last: day}
		})
		c.settle(protocol.Timing{}, 0, nil, false)
		c.settle(protocol.Timing{}, 0, nil, false)
		counted := &countedRecords{Records: c.records}
		c.records = counted
		c.settle(protocol.Timing{}, 30, nil, true)
		reads := 2 * c.net.DatedTotal * int64(*fullestDivisor) * counted.lots.Load() / int64((count-int(c.net.BookLimit()))/protocol.PagePositions)
		if least := time.Duration(reads) * 100; least > 5*time.Minute {
			t.Errorf("a cycle of two attempts would need %v only to read what waits", least.Round(time.Minute))
		}
	})
}
