package council

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A calendar plays whole cycles of one shard through a council, without ledgers.
type calendar struct {
	*Council
	history machine.Memory
	market  stagedMarket
	batches int
}

// cycleCosts are the council's times for one cycle. Only the last three lie between the cut-off and finality.
type cycleCosts struct {
	tally, lock, outcomes, commit time.Duration
	recorded                      int // bytes
}

func (c cycleCosts) final() time.Duration { return c.lock + c.outcomes + c.commit }

const cycleRows, cyclesPerDay = 40_000, 288

func newCalendar() *calendar {
	c := &calendar{history: machine.Memory{}, market: stagedMarket{members: 600, securities: 3000, security: zipf(3000, 1.3)}}
	c.market.member = zipf(c.market.traders(), 1.3)
	net := cast.New(func(g *protocol.Genesis) {
		g.Origin = cast.Today.Midnight().UnixMilli() - 1
		for len(g.Members) < c.market.members {
			name := fmt.Sprint(len(g.Members))
			g.Members = append(g.Members, protocol.MemberInfo{Name: name, Key: cast.Key(name)})
		}
		g.RaiseLimits(protocol.MaxObligationLimit)
	}).Net
	c.Council = New(net, c.history)
	return c
}

// rows returns the market's next obligations.
func (c *calendar) rows(count int) (terms []netting.Obligation) {
	for range count / batchRows {
		terms = append(terms, c.market.batch(c.batches)...)
		c.batches++
	}
	return terms
}

// fundsFor funds the ordinary accounts for so many of the market's next obligations.
func (c *calendar) fundsFor(count int) funds {
	first := c.batches
	return c.market.funds(streamedBook{rows: count, shards: 1, batch: func(number int) []netting.Obligation { return c.market.batch(first + number) }})
}

func (c *calendar) size() (bytes int) {
	for key, value := range c.history {
		bytes += len(key) + len(value)
	}
	return bytes
}

// settle plays a cycle that saves some obligations with a timing, and then some without.
func (c *calendar) settle(held funds, timing protocol.Timing, dated, plain []netting.Obligation) (costs cycleCosts) {
	cycle, before := c.settled+1, c.size()
	c.funds = held
	c.lastLegs = nil
	c.balanceChecked = cycle
	lap := func(took *time.Duration, work func()) {
		began := time.Now()
		work()
		*took = time.Since(began)
	}
	tally := c.NewTally()
	lap(&costs.tally, func() {
		tally.Add(0, intake.Chunk{Terms: dated, Runs: []intake.Run{{Height: cycle, Timing: timing, Count: len(dated)}}})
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
	lap(&costs.outcomes, func() { run(nil) })
	lap(&costs.commit, c.commit)
	costs.recorded = c.size() - before
	return costs
}

// report gives the figures of the median cycle.
func report(b *testing.B, name string, cycles ...cycleCosts) {
	slices.SortFunc(cycles, func(x, y cycleCosts) int { return int(x.final() - y.final()) })
	c, round := cycles[len(cycles)/2], func(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
	b.Logf("%s: %v after the cut (lock %v, outcomes %v, commit %v; worst cycle %v), %v before it, %d KB of records",
		name, round(c.final()), round(c.lock), round(c.outcomes), round(c.commit), round(cycles[len(cycles)-1].final()), round(c.tally), c.recorded>>10)
}

// ordinary plays cycles in which 3% of the obligations cannot settle, each beside so many new ones for tomorrow.
func (c *calendar) ordinary(cycles, forTomorrow int) (costs []cycleCosts) {
	for range cycles {
		held := c.fundsFor(cycleRows)
		plain := c.rows(cycleRows)
		runtime.GC()
		costs = append(costs, c.settle(held, protocol.Timing{SettlementDate: cast.Today + 1}, c.rows(forTomorrow), plain))
	}
	return costs
}

// BenchmarkDates is the council's part of finality beside dated obligations. Give it -benchtime 1x and -v. It needs 6 GB.
func BenchmarkDates(b *testing.B) {
	const measured = 15
	b.Run("none", func(b *testing.B) { report(b, "an ordinary cycle", newCalendar().ordinary(measured, 0)...) })
	b.Run("waiting", func(b *testing.B) {
		c := newCalendar()
		held := c.fundsFor((cyclesPerDay + 2*measured) * cycleRows)
		for range cyclesPerDay - 2*measured {
			c.settle(nil, protocol.Timing{SettlementDate: cast.Today + 1}, c.rows(cycleRows), nil)
		}
		report(b, "an ordinary cycle with as many again for tomorrow", c.ordinary(measured, cycleRows)...)
		report(b, "an ordinary cycle beside those that wait", c.ordinary(measured-1, 0)...)
		c.settle(nil, protocol.Timing{SettlementDate: cast.Today + 1}, c.rows(measured*cycleRows), nil)

		began := time.Now()
		snapshot := c.Snapshot()
		took := time.Since(began)
		if err := c.Restore(snapshot); err != nil {
			b.Fatal(err)
		}
		b.Logf("%d wait; a snapshot has %d KB and takes %v, and a restore %v", c.waiting.size, len(snapshot)>>10, took, time.Since(began)-took)
		resetPeak(b)
		report(b, "all fall due", c.settle(held, protocol.Timing{}, nil, nil))
		b.Logf("%d settled and %d failed, in %.1f GB", c.Cycle(c.settled).Settled, len(c.carried.refs), peakGigabytes(b))
		report(b, "an ordinary cycle beside those that failed", c.ordinary(measured, 0)...)
	})
	b.Run("failing", func(b *testing.B) {
		c := newCalendar()
		for len(c.carried.refs) < 300_000 {
			held := c.fundsFor(10 * cycleRows)
			c.settle(held, protocol.Timing{LastDay: cast.Today + 1}, c.rows(10*cycleRows), nil)
		}
		report(b, "an ordinary cycle", c.ordinary(measured, 0)...)
		changed := slices.DeleteFunc(c.Outcomes(c.settled, 0), func(o Outcome) bool { return o.Ref.Cycle+measured > c.settled })
		b.Logf("%d are carried, and the last cycle changed %d of the dated ones", len(c.carried.refs), len(changed))
	})
}
