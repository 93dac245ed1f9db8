package check

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"sort"
)

// sum is a signed number of 128 bits. No record has enough rows of 64 bits to overflow it.
type sum struct {
	High int64
	Low  uint64
}

func wide[N ~int64](n N) sum { return sum{High: int64(n) >> 63, Low: uint64(n)} }

func (a sum) plus(b sum) sum {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return sum{High: a.High + b.High + int64(carry), Low: low}
}

func (a sum) minus(b sum) sum {
	low, borrow := bits.Sub64(a.Low, b.Low, 0)
	return sum{High: a.High - b.High - int64(borrow), Low: low}
}

func (a sum) negated() sum    { return sum{}.minus(a) }
func (a sum) negative() bool  { return a.High < 0 }
func (a sum) less(b sum) bool { return a.minus(b).negative() }

func (a sum) String() string {
	n := new(big.Int).Lsh(big.NewInt(a.High), 64)
	return n.Add(n, new(big.Int).SetUint64(a.Low)).String()
}

// series is a running total by cycle index.
type series []struct {
	index int
	total sum
}

// add takes indexes in rising order.
func (s *series) add(index int, amount sum) {
	if n := len(*s); n == 0 || (*s)[n-1].index != index {
		*s = append(*s, series{{index, s.total()}}...)
	}
	last := &(*s)[len(*s)-1]
	last.total = last.total.plus(amount)
}

func (s series) total() sum {
	if len(s) == 0 {
		return sum{}
	}
	return s[len(s)-1].total
}

func (s series) through(index int) sum {
	return s[:sort.Search(len(s), func(i int) bool { return s[i].index > index })].total()
}

// window is a stretch of the replay's time within which something happened, both ends included.
type window struct{ fromMs, toMs float64 }

// flow is a set of amounts that each moved at some time in a window.
type flow struct {
	byStart, byEnd []step
}

type step struct {
	window
	amount sum
	total  sum // Of this step and all before it.
}

func (f *flow) add(w window, amount sum) {
	f.byStart = append(f.byStart, step{window: w, amount: amount})
}

// seal must come after the last add and before any question.
func (f *flow) seal() {
	f.byEnd = slices.Clone(f.byStart)
	slices.SortFunc(f.byStart, func(a, b step) int { return cmp.Compare(a.fromMs, b.fromMs) })
	slices.SortFunc(f.byEnd, func(a, b step) int { return cmp.Compare(a.toMs, b.toMs) })
	for _, steps := range [][]step{f.byStart, f.byEnd} {
		for i := range steps {
			steps[i].total = totalOf(steps[:i]).plus(steps[i].amount)
		}
	}
}

func totalOf(steps []step) sum {
	if len(steps) == 0 {
		return sum{}
	}
	return steps[len(steps)-1].total
}

func (f *flow) startedBy(ms float64) []step {
	return f.byStart[:sort.Search(len(f.byStart), func(i int) bool { return f.byStart[i].fromMs > ms })]
}

// lastStartBy returns the latest start of a window that is not after ms, or minus infinity.
func (f *flow) lastStartBy(ms float64) float64 {
	started := f.startedBy(ms)
	if len(started) == 0 {
		return math.Inf(-1)
	}
	return started[len(started)-1].fromMs
}

func (f *flow) endedBefore(ms float64) []step {
	return f.byEnd[:sort.Search(len(f.byEnd), func(i int) bool { return f.byEnd[i].toMs >= ms })]
}

// possibly returns what may have moved by some time in the window, and surely what had moved before all of it.
func (f *flow) possibly(w window) sum { return totalOf(f.startedBy(w.toMs)) }
func (f *flow) surely(w window) sum   { return totalOf(f.endedBefore(w.fromMs)) }

// racing returns the amounts that may or may not have moved by a time in the window, unless there are more
// than limit of them.
func (f *flow) racing(w window, limit int) ([]sum, bool) {
	started := f.startedBy(w.toMs)
	n := len(started) - len(f.endedBefore(w.fromMs))
	if n > limit {
		return nil, false
	}
	var amounts []sum
	for i := len(started) - 1; len(amounts) < n; i-- {
		if started[i].toMs >= w.fromMs {
			amounts = append(amounts, started[i].amount)
		}
	}
	return amounts, true
}
