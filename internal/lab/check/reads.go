package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/lab/workload"
)

// racesTried is how many credits, and how many debits, may race a read before its total is held only against
// the range that they allow, and no longer against each mix of them.
const racesTried = 8

func (c *checker) checkReads() {
	reads := slices.Clone(c.rec.Reads)
	slices.SortStableFunc(reads, func(a, b workload.Read) int { return cmp.Compare(a.AnsweredMs, b.AnsweredMs) })
	newest := map[string][]*workload.Read{} // Each reader's reads that showed a later cycle than any before.
	for i := range reads {
		r, seen := &reads[i], newest[reads[i].Reader]
		if n := sort.Search(len(seen), func(i int) bool { return seen[i].AnsweredMs > r.SentMs }); n > 0 && r.Cycle < seen[n-1].Cycle {
			c.broke(Order, "reader %s went back from cycle %d (%s) to cycle %d (%s) at %v ms", r.Reader, seen[n-1].Cycle, seen[n-1].Node, r.Cycle, r.Node, r.AnsweredMs)
		}
		if len(seen) == 0 || r.Cycle > seen[len(seen)-1].Cycle {
			newest[r.Reader] = append(seen, r)
		}
		c.checkRead(r)
	}
}

// checkRead holds a total against the cycle that it names. A read may lag, so the only events that it must show
// are those that the ledger applied before that cycle. It can show none that came after the next cycle.
func (c *checker) checkRead(r *workload.Read) {
	member, knownMember := c.w.FindMember(r.Member)
	asset, knownAsset := c.w.FindAsset(r.Asset)
	if !knownMember || !knownAsset {
		c.broke(Order, "reader %s was told of %s's %s, which the workload does not have", r.Reader, r.Member, r.Asset)
		return
	}
	if r.Cycle < 0 || r.Cycle > c.lastCycle() {
		c.broke(Order, "reader %s saw cycle %d, which attempts.csv does not have", r.Reader, r.Cycle)
		return
	}
	b := c.book(member, asset)
	index := int(max(r.Cycle-c.base, -1))
	when := window{fromMs: math.Inf(-1), toMs: r.AnsweredMs}
	if index >= 0 {
		when.fromMs = c.cycles[index].afterMs
	}
	if when.toMs < when.fromMs {
		c.broke(Order, "reader %s saw cycle %d at %v ms, which cannot have settled before %v", r.Reader, r.Cycle, r.AnsweredMs, when.fromMs)
		return
	}
	if index+1 < len(c.cycles) {
		when.toMs = min(when.toMs, c.cycles[index+1].applied(b.ledger()).toMs)
	}
	if r.Total >= 0 && b.mayHaveHeld(wide(r.Total), index, when) {
		return
	}
	low, high := b.totalRange(index, when)
	expected := low.String()
	if low != high {
		expected = "what some of the racing events would leave, from " + expected + " to " + high.String()
	}
	c.broke(Order, "%s told reader %s at %v ms that %s was %d as of cycle %d, and not %s", r.Node, r.Reader, r.AnsweredMs, c.name(b.account), r.Total, r.Cycle, expected)
}

// totalRange bounds the total at any time in the window, if the ledger then stood at a cycle index.
func (b *book) totalRange(index int, w window) (low, high sum) {
	return b.after(index).plus(b.gained.surely(w)).minus(b.lost.possibly(w)), b.after(index).plus(b.gained.possibly(w)).minus(b.lost.surely(w))
}

// mayHaveHeld reports whether the account can have had a total at some moment of the window. A total first becomes
// possible when the window opens or when an event is sent. Most reads are fresh, so the latest moments are tried first.
func (b *book) mayHaveHeld(total sum, index int, w window) bool {
	for ms := w.toMs; ; {
		ms = max(w.fromMs, b.gained.lastStartBy(ms), b.lost.lastStartBy(ms))
		if b.mayHoldAt(total, index, window{fromMs: ms, toMs: ms}) {
			return true
		}
		if ms == w.fromMs {
			return false
		}
		ms = math.Nextafter(ms, math.Inf(-1))
	}
}

func (b *book) mayHoldAt(total sum, index int, moment window) bool {
	if low, high := b.totalRange(index, moment); total.less(low) || high.less(total) {
		return false
	}
	sure := b.after(index).plus(b.gained.surely(moment)).minus(b.lost.surely(moment))
	gains, fewGains := b.gained.racing(moment, racesTried)
	losses, fewLosses := b.lost.racing(moment, racesTried)
	return !fewGains || !fewLosses || reachable(total.minus(sure), gains, losses)
}

// reachable reports whether some of the gains, less some of the losses, make the change.
func reachable(change sum, gains, losses []sum) bool {
	lost := subsetSums(losses)
	return slices.ContainsFunc(subsetSums(gains), func(gained sum) bool { return slices.Contains(lost, gained.minus(change)) })
}

func subsetSums(amounts []sum) []sum {
	sums := []sum{{}}
	for _, amount := range amounts {
		for _, s := range sums {
			sums = append(sums, s.plus(amount))
		}
	}
	return sums
}
