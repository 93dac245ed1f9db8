package council

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/books"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// batchRows is how many obligations each shard saves in each block of a benchmark.
const batchRows = books.BatchRows

// A streamedBook makes any batch of its obligations on demand, so a benchmark need not hold them.
type streamedBook struct {
	rows, shards int
	// late is how many blocks a tally gets only after the cut, if that is more than leastLate.
	late   int
	timing protocol.Timing
	batch  func(number int) []netting.Obligation
}

func sharded(s books.Stream, shards int) streamedBook {
	return streamedBook{rows: s.Rows, shards: shards, batch: s.Batch}
}

func unevenBook(rows, shards, members, securities int) streamedBook {
	return sharded(books.Uneven(rows, members, securities), shards)
}

// hostileBook has one group of four members after another fill their limit of obligations with a pattern.
func hostileBook(rows, shards int, p hostilebook.Pattern) (streamedBook, link.Funds) {
	const groupRows = 1_000_000
	template := p.Rows(hostilebook.Strangers(0, 1), groupRows-batchRows)
	var held []protocol.Leg
	for group := range rows/groupRows + 1 {
		held = append(held, p.Holdings(hostilebook.Strangers(protocol.Member(group*hostilebook.Parties), protocol.Asset(1+group*hostilebook.Securities)))...)
	}
	slices.SortFunc(held, func(a, b protocol.Leg) int { return cmp.Compare(a.Account, b.Account) })
	return streamedBook{rows: rows, shards: shards, batch: func(number int) (terms []netting.Obligation) {
		group, first := number*batchRows/groupRows, number*batchRows%groupRows
		for _, row := range template[min(first, len(template)):min(first+batchRows, len(template))] {
			row.Buyer += protocol.Member(group * hostilebook.Parties)
			row.Seller += protocol.Member(group * hostilebook.Parties)
			row.Security += protocol.Asset(group * hostilebook.Securities)
			terms = append(terms, netting.Obligation(row))
		}
		return terms
	}}, link.FundsOf(held)
}

// block returns each shard's chunk of one block. The batches are dealt so that their order of age is that of their numbers.
func (s streamedBook) block(height int) []intake.Chunk {
	chunks := make([]intake.Chunk, s.shards)
	parallel.Each(s.shards, func(turn int) {
		if number := height*s.shards + turn; number < s.rows/batchRows {
			if terms := s.batch(number); len(terms) > 0 {
				chunks[(height+turn)%s.shards] = intake.Chunk{Terms: terms, Runs: []intake.Run{{Height: uint64(height), Timing: s.timing, Count: len(terms)}}}
			}
		}
	})
	return chunks
}

const leastLate = 4

func (s streamedBook) lateBlocks() int { return max(leastLate, s.late) }

func (s streamedBook) blocks() int { return (s.rows/batchRows + s.shards - 1) / s.shards }

// stream gives a tally all that an authority has before the cut, and says how long the tally took.
// It returns a function that adds the rest, which is at least each shard's last 4,000 obligations.
func (s streamedBook) stream(t *Tally) (finish func(), took time.Duration) {
	late, took := s.streamEarly(t)
	return func() { s.finish(t, late) }, took
}

// streamEarly is stream, and returns the late blocks.
func (s streamedBook) streamEarly(t *Tally) (late [][]intake.Chunk, took time.Duration) {
	blocks := s.blocks()
	for height := range blocks {
		chunks := s.block(height)
		if height >= blocks-s.lateBlocks() {
			late = append(late, chunks)
			continue
		}
		began := time.Now()
		addBlocks(t, chunks)
		took += time.Since(began)
	}
	return late, took
}

func (s streamedBook) finish(t *Tally, late [][]intake.Chunk) {
	addBlocks(t, late...)
	addBlocks(t, slices.Repeat([]intake.Chunk{{Last: true}}, s.shards))
}

func addBlocks(t *Tally, blocks ...[]intake.Chunk) {
	for _, chunks := range blocks {
		for shard, chunk := range chunks {
			t.Add(shard, chunk)
		}
	}
}

// open tallies the whole book, so that funds can be made to suit it.
func (s streamedBook) open() *netting.Tally {
	t := &Tally{cycle: 1, venues: noVenues(), limits: netting.DefaultLimits(), shards: make([]inflow, s.shards)}
	finish, _ := s.stream(t)
	finish()
	return t.rows
}

// leftOut returns what netting leaves out of the book, as if an earlier cycle with the same trades had carried it.
func (s streamedBook) leftOut(held link.Funds) carried {
	rows := s.open()
	excluded := rows.Open(nil).Fit(netting.Request{Funds: netting.Funds(held)}).Excluded
	return packCarried(len(excluded), func(i int) entry {
		position := excluded[i].Index
		batch := position / batchRows
		return entry{ref: intake.Ref{Shard: uint16(batch % s.shards), Index: uint32(batch/s.shards*batchRows + position%batchRows)}, terms: rows.Terms(position)}
	})
}

// peakGigabytes returns the most memory that the process has had since resetPeak.
func peakGigabytes(b *testing.B) float64 {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		b.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes float64
	if _, err := fmt.Sscan(rest, &kibibytes); err != nil {
		b.Fatal(err)
	}
	return kibibytes * 1024 / 1e9
}

func resetPeak(b *testing.B) {
	debug.FreeOSMemory()
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		b.Log("the peak of memory includes what came before:", err)
	}
}

// cutToLock times a council from the block with the cut until it has signed both ledgers' instructions.
// If some obligations are to be carried, they come before the book.
func cutToLock(b *testing.B, s streamedBook, held link.Funds, limits netting.Limits, backlog carried) {
	world := cast.New(func(g *protocol.Genesis) { g.Shards = s.shards })
	// A node lets about two gigabytes of garbage gather beside a large heap.
	defer debug.SetGCPercent(debug.SetGCPercent(min(100, 100*(2<<30)/(30*s.rows))))
	resetPeak(b)
	var fit netting.Fit
	var value netting.Sum
	var tallying, deciding, committing time.Duration
	for b.Loop() {
		b.StopTimer()
		fit = netting.Fit{}
		if s.rows > 1e6 {
			runtime.GC()
		}
		c := New(world.Net, machine.Memory{})
		c.SetNettingLimits(limits)
		c.ledgers.Funds = held
		c.carried = backlog
		c.balanceChecked = 1
		tally := c.NewTally()
		var finish func()
		finish, tallying = s.stream(tally)
		cut := machine.Entry{Attestation: protocol.Attestation{Claim: c.governance.ClockVote(protocol.Cut, 1)}}
		b.StartTimer()

		c.Apply(1, []machine.Entry{cut})
		finish()
		job := c.Job()
		job.Run(tally)
		for _, instruction := range c.Resume(job) {
			world.Attest(instruction.Claim, 0)
		}
		fit = c.settling.fit
		value = c.settling.due.book.Value()

		// The rest follows the certificate. It needs about 100 bytes for each excluded obligation.
		if len(fit.Excluded) <= 50e6 {
			b.StopTimer()
			began := time.Now()
			c.decideOutcomes()
			deciding = time.Since(began)
			c.commit()
			committing = time.Since(began) - deciding
			b.StartTimer()
		}
	}
	b.ReportMetric(100-100*float64(fit.Lost.Capped())/float64(value.Capped()), "%value")
	b.ReportMetric(100-100*float64(len(fit.Excluded))/float64(s.rows), "%count")
	b.ReportMetric(float64(len(fit.Legs)), "legs")
	b.ReportMetric(float64(len(fit.Spenders)), "spenders")
	b.ReportMetric(float64(tallying.Nanoseconds())/float64(s.rows), "tally-ns/row")
	b.ReportMetric(deciding.Seconds()*1000, "outcomes-ms")
	b.ReportMetric(committing.Seconds()*1000, "commit-ms")
	b.ReportMetric(peakGigabytes(b), "peak-GB")
}

// BenchmarkCutToLock is the council's part of finality. Choose one size with -bench, and give the large
// ones -benchtime 1x. The largest needs 24 GB. The variant "whole" has the search take every obligation,
// and "carried" adds one cycle's backlog.
func BenchmarkCutToLock(b *testing.B) {
	for _, size := range []struct {
		name                              string
		rows, shards, members, securities int
	}{
		{name: "40k", rows: 40_000, shards: 1, members: 600, securities: 3000},
		{name: "3M", rows: 3e6, shards: 32, members: 6000, securities: 100_000},
		{name: "30M", rows: 30e6, shards: 32, members: 6000, securities: 100_000},
		{name: "300M", rows: 300e6, shards: 32, members: 6000, securities: 100_000},
	} {
		b.Run(size.name, func(b *testing.B) {
			variants := func(b *testing.B, s streamedBook, held link.Funds) {
				b.Run("peel", func(b *testing.B) { cutToLock(b, s, held, netting.DefaultLimits(), carried{}) })
				if size.rows <= 30e6 {
					b.Run("whole", func(b *testing.B) { cutToLock(b, s, held, netting.Limits{Small: math.MaxInt32}, carried{}) })
				}
			}
			b.Run("short", func(b *testing.B) {
				short, fund := books.Short(size.rows, size.members, size.securities)
				s, held := sharded(short, size.shards), link.Funds(fund(short))
				variants(b, s, held)
				b.Run("carried", func(b *testing.B) { cutToLock(b, s, held, netting.DefaultLimits(), s.leftOut(held)) })
			})
			uneven, fundings := books.Uneven(size.rows, size.members, size.securities), maps.Clone(books.Fundings)
			fundings["funded"] = books.Funding{OfCashNeed: 100, OfSecuritiesNeed: 100}
			fundings["nothing"] = books.Funding{}
			for _, name := range slices.Sorted(maps.Keys(fundings)) {
				b.Run(name, func(b *testing.B) {
					variants(b, sharded(uneven, size.shards), link.Funds(fundings[name].Funds(uneven)))
				})
			}
			for i, p := range hostilebook.All {
				b.Run(fmt.Sprint("hostile", i), func(b *testing.B) {
					s, held := hostileBook(size.rows, size.shards, p)
					variants(b, s, held)
				})
			}
		})
	}
}
