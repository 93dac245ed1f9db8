package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/lab/workload"
)

// joined is the sum of the summaries, apart from what goes into the checker's workload and record.
type joined struct {
	totals   workload.RowTotals
	opening  []posting
	named    []int64
	cycles   map[int64]*cycle // Only afterMs, legs and settlers are filled in.
	leftOut  [][]leftOut
	holdings map[replica][]holding
}

// eachSummary loads the summaries one after another.
func (c *checker) eachSummary(name string, use func(*Summary) error) error {
	var done atomic.Int64
	if c.shares > 1 {
		defer progress.Show(c.Progress, name, func() (int64, int64) { return done.Load(), int64(c.shares) })()
	}
	for share := range c.shares {
		s, err := c.load(share)
		if err != nil {
			return err
		}
		if err := use(s); err != nil {
			return err
		}
		done.Add(1)
	}
	return nil
}

// joinSummaries adds up the summaries, and makes sure that each share of the workload is among them once.
func (c *checker) joinSummaries() error {
	if c.shares < 1 {
		return errors.New("there are no summaries to join")
	}
	c.joined = joined{cycles: map[int64]*cycle{}, holdings: map[replica][]holding{}}
	seen := map[int]bool{}
	err := c.eachSummary("Joining shares", func(s *Summary) error {
		if c.w == nil {
			c.w = workload.New(s.Spec)
			c.rec = &workload.Record{Attempts: s.Attempts, BoundCycles: s.BoundCycles}
		}
		share := s.Spec.Share
		switch {
		case max(share.Count, 1) != c.shares:
			return fmt.Errorf("the workload has %d shares, and the check needs them all, but it was given %d", max(share.Count, 1), c.shares)
		case seen[share.Number]:
			return fmt.Errorf("share %d was given twice", share.Number)
		case !c.w.SameMarket(&s.Spec):
			return fmt.Errorf("share %d is of another workload than share %d", share.Number, c.w.Share.Number)
		case len(seen) > 0 && !(slices.Equal(s.Attempts, c.rec.Attempts) && slices.Equal(s.BoundCycles, c.rec.BoundCycles)):
			// Its rows were judged by other times than the rest.
			c.broke(Certificates, "shares %d and %d differ in attempts.csv or netting.csv", c.w.Share.Number, share.Number)
		}
		seen[share.Number] = true
		c.add(s)
		return nil
	})
	if err == nil && c.shares > 1 {
		slices.SortStableFunc(c.w.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.AtMs, b.AtMs) })
	}
	return err
}

// add adds one summary to those before it.
func (c *checker) add(s *Summary) {
	label := ""
	if share := s.Spec.Share; share.Divided() {
		label = fmt.Sprintf("share %d: ", share.Number)
		for i := range s.LeftOut {
			s.LeftOut[i].share = int16(share.Number + 1)
		}
	}
	for promise, found := range s.Violations {
		for _, example := range found.Examples {
			c.broke(promise, "%s%s", label, example)
		}
		c.of(promise).Violations += found.Violations - len(found.Examples)
		c.of(promise).Unfinished += found.Unfinished
	}
	c.w.Events = append(c.w.Events, s.Events...)
	c.w.Faults = append(c.w.Faults, s.Faults...)
	c.rec.Events = append(c.rec.Events, s.Results...)
	c.rec.Reads = append(c.rec.Reads, s.Reads...)

	j := &c.joined
	j.totals.Add(&s.Totals)
	j.opening = addPostings(j.opening, s.Opening)
	j.named = append(j.named, s.Named...)
	j.leftOut = append(j.leftOut, s.LeftOut)
	for r, lines := range s.Holdings {
		j.holdings[r] = append(j.holdings[r], lines...)
	}
	for number, own := range s.Cycles {
		if j.cycles[number] == nil {
			j.cycles[number] = &cycle{afterMs: own.AfterMs, settlers: make([]bool, len(c.w.Members))}
		}
		y := j.cycles[number]
		y.afterMs = max(y.afterMs, own.AfterMs)
		for member, settled := range own.Settlers {
			y.settlers[member] = y.settlers[member] || settled
		}
		nets := make([]posting, len(own.Movements))
		for i, m := range own.Movements {
			nets[i] = posting{Account: m.Account, Amount: m.Net}
		}
		y.legs = addPostings(y.legs, nets)
	}
}

func byAccount(a, b posting) int { return cmp.Compare(a.Account, b.Account) }

// addPostings adds up two lists that are in the order of their accounts. It leaves out the accounts that come to zero.
func addPostings(a, b []posting) []posting {
	total := make([]posting, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].Account < a[0].Account {
			a, b = b, a
		}
		if last := len(total) - 1; last >= 0 && total[last].Account == a[0].Account {
			total[last].Amount = total[last].Amount.plus(a[0].Amount)
		} else {
			total = append(total, a[0])
		}
		a = a[1:]
	}
	return slices.DeleteFunc(total, func(p posting) bool { return p.Amount == sum{} })
}

// fillCycles gives each cycle what the shares' obligations did in it.
func (c *checker) fillCycles() {
	for i := range c.cycles {
		y := &c.cycles[i]
		y.settlers = make([]bool, len(c.w.Members))
		if own := c.joined.cycles[c.number(i)]; own != nil {
			y.afterMs = max(y.afterMs, own.afterMs)
			y.legs = own.legs
			y.settlers = own.settlers
		}
		if i > 0 {
			y.afterMs = max(y.afterMs, c.cycles[i-1].afterMs)
		}
	}
	c.joined.cycles = nil
	for _, share := range c.joined.leftOut {
		for i := range share {
			c.listLeftOut(&share[i])
		}
	}
}

// listLeftOut lists an obligation in each cycle that left it out, or may have.
func (c *checker) listLeftOut(o *leftOut) {
	for n := max(min(o.Earliest, o.Ended), c.base); n <= min(o.Ended, c.lastCycle()); n++ {
		switch y := &c.cycles[n-c.base]; {
		case !o.Rejected && n == o.Ended:
		case n >= o.Due:
			y.excluded = append(y.excluded, o)
		default:
			y.unsure = append(y.unsure, o)
		}
	}
}

// debts is what an account owed on obligations, as running totals by the cycle index of their sending and of their outcome.
type debts struct{ sent, ended series }

// joinDebts adds up the debts of the accounts that had a refusal. Those are known only once all the events have been
// checked, and the debts of every account would double the memory, so it goes through the summaries again.
func (c *checker) joinDebts() error {
	if len(c.refusals) == 0 {
		return nil
	}
	c.owed = map[account]*debts{}
	for _, e := range c.refusals {
		c.owed[accountOf(e.Member, e.Asset)] = new(debts)
	}
	byCycle := map[int64][]movement{}
	err := c.eachSummary("Joining debts", func(s *Summary) error {
		for number, y := range s.Cycles {
			for _, m := range y.Movements {
				if c.owed[m.Account] != nil {
					byCycle[number] = append(byCycle[number], m)
				}
			}
		}
		return nil
	})
	for _, number := range slices.Sorted(maps.Keys(byCycle)) {
		for _, m := range byCycle[number] {
			c.owed[m.Account].sent.add(int(number-c.base), m.Sent)
			c.owed[m.Account].ended.add(int(number-c.base), m.Ended)
		}
	}
	return err
}
