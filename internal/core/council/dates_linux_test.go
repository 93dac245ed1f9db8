package council

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/books"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

var marketDivisor = flag.Int("divisor", 1, "by `what` to divide the sizes of BenchmarkDates")

// A calendar plays whole cycles of one shard through a council, without ledgers.
type calendar struct {
	*Council
	history *spilledRecords
	market  books.Stream
	fund    func(books.Stream) netting.Funds
	batches int
}

// cycleCosts are the council's times for one cycle. Only the last three lie between the cut-off and finality.
type cycleCosts struct {
	tally, lock, outcomes, commit time.Duration
	recorded                      int // bytes
}

func (c cycleCosts) final() time.Duration { return c.lock + c.outcomes + c.commit }

const cycleRows, cyclesPerDay = 40_000, 288

// spilledRecords go to disk between cycles, as a node's do.
type spilledRecords struct {
	machine.Memory
	disk *archive.Archive
}

func (r *spilledRecords) Get(key []byte) ([]byte, bool) { return r.disk.Get(key) }
func (r *spilledRecords) Put(key, value []byte)         { r.disk.Put(key, value) }

func newSpilledRecords(b testing.TB) *spilledRecords {
	disk, err := archive.Open(b.TempDir(), func(err error) { panic(err) })
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = disk.Close() })
	return &spilledRecords{disk: disk}
}

// spill returns the size of the new records.
func (r *spilledRecords) spill() (bytes int) {
	bytes = r.disk.OpenSize()
	if err := r.disk.Spill(r.disk.Seal()); err != nil {
		panic(err)
	}
	return bytes
}

// newCalendar has the default rules.
func newCalendar(b *testing.B) *calendar {
	c := &calendar{history: newSpilledRecords(b)}
	c.market, c.fund = books.Short(0, calendarMembers, 3000)
	net := cast.New(func(g *protocol.Genesis) {
		g.Origin = cast.Today.Midnight().UnixMilli() - 1
		for len(g.Members) < calendarMembers {
			name := fmt.Sprint(len(g.Members))
			g.Members = append(g.Members, protocol.MemberInfo{Name: name, Key: cast.Key(name)})
		}
		cast.DefaultLimits(g)
		g.BookTotal = g.BookLimit() / int64(*marketDivisor)
	}).Net
	c.Council = New(net, c.history)
	return c
}

const calendarMembers = 600

// rows returns the market's next obligations.
func (c *calendar) rows(count int) (terms []netting.Obligation) {
	for range count / batchRows {
		terms = append(terms, c.market.Batch(c.batches)...)
		c.batches++
	}
	return terms
}

// fundsFor funds the ordinary accounts for so many of the market's next obligations.
func (c *calendar) fundsFor(count int) link.Funds {
	first := c.batches
	return link.Funds(c.fund(books.Stream{Rows: count, Batch: func(number int) []netting.Obligation { return c.market.Batch(first + number) }}))
}

// settle plays a cycle that saves some obligations that take turns at some timings, and then some without.
func (c *calendar) settle(held link.Funds, timings []protocol.Timing, dated, plain []netting.Obligation) cycleCosts {
	var runs []intake.Run
	for some := range slices.Chunk(dated, 10) {
		runs = append(runs, intake.Run{Height: c.settled + 1, Timing: timings[len(runs)%len(timings)], Count: len(some)})
	}
	return c.settleRuns(held, runs, dated, plain)
}

// settleRuns is settle for one who has the runs of the first obligations.
func (c *calendar) settleRuns(held link.Funds, runs []intake.Run, dated, plain []netting.Obligation) (costs cycleCosts) {
	cycle := c.settled + 1
	c.ledgers = link.Ledgers{PageSize: protocol.PageAccounts, Streams: c.ledgers.Streams, Funds: held}
	c.balanceChecked = cycle
	lap := func(took *time.Duration, work func()) {
		began := time.Now()
		work()
		*took = time.Since(began)
	}
	tally := c.NewTally()
	lap(&costs.tally, func() {
		tally.Add(0, intake.Chunk{Terms: dated, Runs: runs})
		tally.Add(0, intake.Chunk{Terms: plain, Runs: []intake.Run{{Height: cycle, Count: len(plain)}}})
	})
	run := func(tally *Tally) {
		job := c.Job()
		job.Run(tally)
		c.Resume(job)
	}
	lap(&costs.lock, func() {
		c.Apply(cycle, []machine.Entry{{Attestation: protocol.Attestation{Claim: c.governance.ClockVote(protocol.Cut, cycle)}}})
		tally.Add(0, intake.Chunk{Last: true})
		run(tally)
	})
	lap(&costs.outcomes, c.decideOutcomes)
	lap(&costs.commit, c.commit)
	for _, ledger := range protocol.Ledgers {
		c.ledgers.Streams[ledger] = link.Stream{Issued: c.Issued(ledger), Received: c.Issued(ledger)}
	}
	costs.recorded = c.history.spill()
	return costs
}

// report gives the figures of the median cycle.
func report(b *testing.B, name string, cycles ...cycleCosts) {
	slices.SortFunc(cycles, func(x, y cycleCosts) int { return int(x.final() - y.final()) })
	c, round := cycles[len(cycles)/2], func(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
	b.Logf("%s: %v after the cut (lock %v, outcomes %v, commit %v; worst cycle %v), %v before it, %d KB of records",
		name, round(c.final()), round(c.lock), round(c.outcomes), round(c.commit), round(cycles[len(cycles)-1].final()), round(c.tally), c.recorded>>10)
}

var nextThreeDays = []protocol.Timing{{SettlementDate: cast.Today + 1}, {SettlementDate: cast.Today + 2}, {SettlementDate: cast.Today + 3}}

// ordinary plays cycles in which 3% of the obligations cannot settle, each beside so many new ones for later.
func (c *calendar) ordinary(cycles, forLater int) (costs []cycleCosts) {
	for range cycles {
		held := c.fundsFor(cycleRows)
		plain := c.rows(cycleRows)
		runtime.GC()
		costs = append(costs, c.settle(held, nextThreeDays, c.rows(forLater), plain))
	}
	return costs
}

func liveMegabytes() uint64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return m.HeapAlloc / 1e6
}

// BenchmarkDates is the council's part of finality beside dated obligations: three days of them wait, and
// then one day's fall due. Give it -benchtime 1x and -v. It needs 4 GB of memory, and 2 GB of disk.
func BenchmarkDates(b *testing.B) {
	const measured = 15
	b.Run("none", func(b *testing.B) { report(b, "an ordinary cycle", newCalendar(b).ordinary(measured, 0)...) })
	b.Run("waiting", func(b *testing.B) {
		const filling = cyclesPerDay - 2*measured
		c, each := newCalendar(b), 134_000 / *marketDivisor
		held := c.fundsFor(filling*each + 2*measured*cycleRows)
		for range filling {
			c.settle(nil, nextThreeDays, c.rows(each), nil)
		}
		report(b, "an ordinary cycle with as many again for later", c.ordinary(measured, cycleRows)...)
		report(b, "an ordinary cycle beside those that wait", c.ordinary(measured, 0)...)

		began := time.Now()
		snapshot := c.Snapshot()
		took := time.Since(began)
		if err := c.Restore(snapshot); err != nil {
			b.Fatal(err)
		}
		b.Logf("a snapshot has %d KB and takes %v, and a restore %v", len(snapshot)>>10, took, time.Since(began)-took)
		b.Logf("%d wait, and the heap has %d MB", c.waiting.size, liveMegabytes())
		resetPeak(b)
		report(b, "one day's fall due", c.settle(held, nil, nil, nil))
		b.Logf("%d settled, %d failed and %d had no turn, in %.1f GB", c.Cycle(c.settled).Settled, c.carried.len(), c.waiting.deferred, peakGigabytes(b))
		report(b, "an ordinary cycle beside those that failed", c.ordinary(measured, 0)...)
	})
	b.Run("failing", func(b *testing.B) {
		c := newCalendar(b)
		for c.carried.len() < 370_000 {
			held := c.fundsFor(10 * cycleRows)
			c.settle(held, []protocol.Timing{{LastDay: cast.Today + 1}}, c.rows(10*cycleRows), nil)
		}
		report(b, "an ordinary cycle", c.ordinary(2*measured, 0)...)
		changed := slices.DeleteFunc(c.Outcomes(c.settled, 0), func(o outcome.Outcome) bool { return o.Ref.Cycle+measured > c.settled })
		b.Logf("%d are carried, and the last cycle changed %d of the dated ones", c.carried.len(), len(changed))
	})
}
