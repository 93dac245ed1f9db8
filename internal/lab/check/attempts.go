package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"korvane.example/korvane/internal/lab/workload"
)

const (
	// attemptsAllowed is what shortfalls may cost a cycle.
	attemptsAllowed = 3

	// unlistedAllowed bounds how many cycles are followed that have no line, so that a wild number costs no memory.
	unlistedAllowed = 10_000
)

// The ledgers, as indexes.
const (
	titleNet = iota
	reserve
)

var ledgerNames = [2]string{workload.TitleNet, workload.ReserveLedger}

func ledgerOf(a workload.Asset) int {
	if a == workload.Cash {
		return reserve
	}
	return titleNet
}

// cycle is what the record says of one cycle.
type cycle struct {
	cutoffMs  float64
	commit    *workload.Attempt // Nil if there is none, as for a cycle due by time 0 that was cut late.
	afterMs   float64           // Neither ledger applied the commit before this.
	appliedMs [2]float64        // Each ledger had applied it by this.

	// firstTry is the earliest cycle that can have first tried an obligation which is still open in this one.
	firstTry int64

	legs     []posting  // What settled, netted for each account.
	settlers []bool     // By member, whether anything of its settled.
	excluded []*leftOut // The obligations that were tried and left out.
	unsure   []*leftOut // Those that were either left out or too late for the cut.

	// overBudget is how many obligations the cycle said that netting's budget excluded, although they would have fitted.
	overBudget int64
}

// applied returns when a ledger applied the commit. A broken record's times can be the wrong way round, which is
// reported where they are read; elsewhere, windows are kept in order.
func (y *cycle) applied(ledger int) window {
	return window{fromMs: y.afterMs, toMs: max(y.afterMs, y.appliedMs[ledger])}
}

// decidedMs is a time by which the cycle's contents were fixed.
func (y *cycle) decidedMs() float64 { return min(y.appliedMs[titleNet], y.appliedMs[reserve]) }

// A timetable says when each cycle was due and when it was applied.
type timetable struct {
	cycleMs int64
	first   int64   // The first cycle cut after time 0.
	base    int64   // The number of cycles[0].
	cycles  []cycle // Up to the last one in attempts.csv.
}

// newTimetable reads attempts.csv as the check of the whole record will, and leaves its faults for that to report.
func newTimetable(w *workload.Workload, rec *workload.Record, named []int64, o Options) timetable {
	c := &checker{Options: o, violations: violations{}, w: w, rec: rec, joined: joined{named: named}}
	c.checkAttempts()
	return c.timetable
}

func (c *timetable) number(index int) int64 { return c.base + int64(index) }
func (c *timetable) lastCycle() int64       { return c.number(len(c.cycles) - 1) }

// due returns the first cycle whose cut-off is after a time.
func (c *timetable) due(ms float64) int64 {
	return c.first + int64(max(0, min(ms/float64(c.cycleMs), math.MaxInt32)))
}

// firstOpenAt returns the index of the first cycle that may still have been undecided at a time.
func (c *timetable) firstOpenAt(ms float64) int {
	return sort.Search(len(c.cycles), func(i int) bool { return c.cycles[i].decidedMs() >= ms })
}

// checkAttempts reads attempts.csv into cycles.
func (c *checker) checkAttempts() {
	lines := slices.Clone(c.rec.Attempts)
	slices.SortStableFunc(lines, func(a, b workload.Attempt) int {
		return cmp.Or(cmp.Compare(a.Cycle, b.Cycle), cmp.Compare(a.Attempt, b.Attempt))
	})
	c.layOutCycles(lines)
	digests := map[string]*workload.Attempt{}
	for i := range lines {
		a := &lines[i]
		if other := digests[a.Digest]; other != nil {
			c.broke(Certificates, "cycle %d attempt %d (%s) has the digest of cycle %d attempt %d (%s)",
				a.Cycle, a.Attempt, a.Verdict, other.Cycle, other.Attempt, other.Verdict)
		}
		digests[a.Digest] = a
		c.checkAttempt(a)

		expected := 1
		if i > 0 && lines[i-1].Cycle == a.Cycle {
			expected = lines[i-1].Attempt + 1
		}
		if a.Attempt != expected {
			c.broke(Certificates, "cycle %d has attempt %d where attempt %d should be", a.Cycle, a.Attempt, expected)
		}
		if a.Attempt == attemptsAllowed+1 && len(c.w.Faults) == 0 && !c.OutsideFaults {
			c.broke(Shortfalls, "cycle %d took more than %d attempts, with no faults", a.Cycle, attemptsAllowed)
		}
		if a.Cycle < c.base || a.Cycle > c.lastCycle() {
			c.broke(Order, "cycle %d is far from all the others", a.Cycle)
			continue
		}
		y := &c.cycles[a.Cycle-c.base]
		if c.w.OtherRules {
			y.cutoffMs = a.CutoffMs
		} else if math.Abs(a.CutoffMs-y.cutoffMs) > 0.001 {
			c.broke(Order, "cycle %d has cutoff_ms %v, but was due at %v", a.Cycle, a.CutoffMs, y.cutoffMs)
		}
		if y.commit != nil {
			c.broke(Certificates, "cycle %d has attempt %d (%s) after its commit", a.Cycle, a.Attempt, a.Verdict)
		} else if a.Verdict == workload.Commit {
			y.commit = a
		}
	}
	c.timeCycles()
	c.countTries()
}

// overran reports whether a cycle was heard to be final only after the cut-off that follows its own. The record
// does not have the cycle before its first, which is taken to be in time unless a fault can have held it up.
func (c *checker) overran(index int) bool {
	if index < 0 {
		return c.OutsideFaults || slices.ContainsFunc(c.w.Faults, func(f workload.Fault) bool { return float64(f.AtMs) < c.cycles[0].cutoffMs })
	}
	y := &c.cycles[index]
	return max(y.appliedMs[titleNet], y.appliedMs[reserve]) > y.cutoffMs+float64(c.cycleMs)
}

// countTries gives each cycle its firstTry. A late cycle need not count as a try, and nor need an obligation's first few that are disturbed. Every other does.
func (c *checker) countTries() {
	var timely []int
	for i := range c.cycles {
		c.cycles[i].firstTry = min(c.base, c.number(i)-int64(c.w.CarryCycles))
		tries, reprieves := 0, 0
		for _, earlier := range slices.Backward(timely) {
			if commit := c.cycles[earlier].commit; commit != nil && commit.Disturbed && reprieves < maxReprieves {
				reprieves++
			} else {
				tries++
			}
			if tries > c.w.CarryCycles {
				c.cycles[i].firstTry = c.number(earlier) + 1
				break
			}
		}
		if !c.overran(i-1) && !c.overran(i) {
			timely = append(timely, i)
		}
	}
}

// maxReprieves is how many cycles that are disturbed and not late may spare one obligation.
const maxReprieves = 4

// layOutCycles fixes which cycles are followed. Numbers need not start at 1, as the cluster may be older than the
// replay, and a cycle due by time 0 may have been cut late enough to take in obligations.
func (c *checker) layOutCycles(lines []workload.Attempt) {
	c.cycleMs = c.w.CycleMs
	c.first = (&workload.Record{Attempts: lines}).FirstCycle(c.w.CycleMs)
	if c.w.OtherRules && len(lines) > 0 {
		c.first = lines[0].Cycle
	}
	if c.first < 1 || c.first > math.MaxInt64/2 {
		c.broke(Order, "cycle %d has cutoff_ms %v, so the first cut-off made no cycle", lines[0].Cycle, lines[0].CutoffMs)
		c.first = 1
	}
	c.base = c.first
	last := c.first - 1
	follow := func(number int64) {
		if number >= max(1, c.first-unlistedAllowed) {
			c.base = min(c.base, number)
		}
	}
	for _, a := range lines {
		follow(a.Cycle)
		if a.Cycle < c.first+int64(len(lines))+unlistedAllowed {
			last = max(last, a.Cycle)
		}
	}
	for _, number := range c.joined.named {
		follow(number)
	}
	c.cycles = make([]cycle, last-c.base+1)
	for i := range c.cycles {
		c.cycles[i].cutoffMs = float64(c.number(i)-c.first+1) * float64(c.w.CycleMs)
	}
}

func (c *checker) checkAttempt(a *workload.Attempt) {
	if a.Digest == "" {
		c.broke(Certificates, "cycle %d attempt %d has no digest", a.Cycle, a.Attempt)
	}
	if a.Verdict == workload.NoVerdict {
		c.lacks(Locks, "cycle %d attempt %d never got a certificate", a.Cycle, a.Attempt)
	}
	for l, heard := range [2]workload.Applied{a.TitleNet, a.Reserve} {
		switch {
		case heard.Verdict == workload.NoVerdict || heard.Ms == workload.Never:
			c.lacks(Locks, "%s never resolved cycle %d attempt %d", ledgerNames[l], a.Cycle, a.Attempt)
		case a.Verdict == workload.NoVerdict:
			c.broke(Locks, "%s applied %s to cycle %d attempt %d without a certificate", ledgerNames[l], heard.Verdict, a.Cycle, a.Attempt)
		case heard.Verdict != a.Verdict:
			c.broke(Certificates, "%s applied %s to cycle %d attempt %d, whose certificate says %s", ledgerNames[l], heard.Verdict, a.Cycle, a.Attempt, a.Verdict)
		case heard.Ms < a.CutoffMs:
			c.broke(Order, "%s resolved cycle %d at %v ms, before its cut-off at %v", ledgerNames[l], a.Cycle, heard.Ms, a.CutoffMs)
		}
	}
}

// timeCycles checks that commits came in order, and gives each cycle the latest time that it can have come.
func (c *checker) timeCycles() {
	byMs := [2]float64{workload.Never, workload.Never}
	for i := range slices.Backward(c.cycles) {
		y := &c.cycles[i]
		if y.commit == nil && c.number(i) >= c.first {
			c.lacks(Order, "cycle %d has no commit", c.number(i))
		} else if y.commit != nil {
			for l, heard := range [2]workload.Applied{y.commit.TitleNet, y.commit.Reserve} {
				if heard.Verdict == workload.NoVerdict || heard.Ms == workload.Never {
					continue
				}
				if heard.Ms > byMs[l] {
					c.broke(Order, "%s applied cycle %d at %v ms, after a later cycle at %v", ledgerNames[l], c.number(i), heard.Ms, byMs[l])
				}
				byMs[l] = heard.Ms
			}
		}
		y.afterMs = y.cutoffMs
		y.appliedMs = byMs
	}
}
