package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// cyclesForP99 is how many cycles it takes to quote a p99 of finality: one day's.
const cyclesForP99 = 288

// Spread sums up a set of waits. Percentiles are by nearest rank.
type Spread struct {
	Count   int     `json:"count"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	WorstMs float64 `json:"worst_ms"`
}

// Figures are what a record says of speed and yield. They count only if the record keeps every promise.
type Figures struct {
	Rows        int `json:"rows"`
	Refused     int `json:"refused"`
	Obligations int `json:"obligations"` // Acknowledged, with retries counted once. Each part of a shaped row counts.
	Settled     int `json:"settled"`
	Rejected    int `json:"rejected"`
	Attempts    int `json:"attempts"`
	MeanLegs    int `json:"mean_legs"` // Leaves out the cycles after the last row, which only finish what was carried.

	Finality        Spread `json:"finality"`        // From the cut-off until the later ledger applied the commit.
	Acknowledgement Spread `json:"acknowledgement"` // From at_ms, over acknowledged rows.
	Event           Spread `json:"event"`           // From at_ms, or from sending for a release or draw.
	Reservation     Spread `json:"reservation"`     // The same, for reserve events alone.

	// PerSecond is obligations over the time from the first row to the last acknowledgement.
	PerSecond float64 `json:"obligations_per_second"`

	// The shares, from 0 to 1, settled no later than the first cut-off after their acknowledgement. Value is cash.
	FirstCycleByCount float64 `json:"first_cycle_share_by_count"`
	FirstCycleByValue float64 `json:"first_cycle_share_by_value"`
}

// FirstCycle returns the number of the first cycle cut after time 0, which is 1 unless the cluster is older.
func (rec *Record) FirstCycle(cycleMs int64) int64 {
	if len(rec.Attempts) == 0 {
		return 1
	}
	a := rec.Attempts[0]
	return a.Cycle + 1 - int64(math.Round(a.CutoffMs/float64(cycleMs)))
}

// RowTotals are what the figures need to know of a record's rows. Those of a divided record's shares can be added up.
type RowTotals struct {
	Rows, Refused, Obligations, Settled, Rejected int
	// Prompt counts the obligations that settled in their first cycle. The values are sums of cash.
	Prompt             int
	PromptValue, Value float64
	// FirstAtMs and LastAtMs are when the first row and the last were due, and LastAnswerMs is the last acknowledgement.
	FirstAtMs, LastAtMs, LastAnswerMs float64
	// Waits counts the acknowledged rows by how many milliseconds they waited, to the microsecond.
	Waits map[float64]int
}

// Add adds the totals of another share.
func (t *RowTotals) Add(other *RowTotals) {
	if other.Rows == 0 {
		return
	}
	if t.Rows == 0 {
		t.FirstAtMs = other.FirstAtMs
		t.Waits = map[float64]int{}
	}
	t.Rows += other.Rows
	t.Refused += other.Refused
	t.Obligations += other.Obligations
	t.Settled += other.Settled
	t.Rejected += other.Rejected
	t.Prompt += other.Prompt
	t.PromptValue += other.PromptValue
	t.Value += other.Value
	t.FirstAtMs = min(t.FirstAtMs, other.FirstAtMs)
	t.LastAtMs = max(t.LastAtMs, other.LastAtMs)
	t.LastAnswerMs = max(t.LastAnswerMs, other.LastAnswerMs)
	for ms, rows := range other.Waits {
		t.Waits[ms] += rows
	}
}

// Summarize works out a record's figures. It skips what a broken or unfinished record lacks.
func Summarize(w *Workload, rec *Record) Figures {
	return TotalRows(w, rec, w.Identities()).Figures(w, rec)
}

// Figures works out a record's figures from the totals of its rows, and from its attempts and events.
func (t *RowTotals) Figures(w *Workload, rec *Record) Figures {
	f := Figures{
		Rows: t.Rows, Refused: t.Refused, Obligations: t.Obligations, Settled: t.Settled, Rejected: t.Rejected,
		Attempts: len(rec.Attempts), Acknowledgement: SpreadOfCounts(t.Waits),
	}
	if t.Obligations > 0 {
		f.FirstCycleByCount = float64(t.Prompt) / float64(t.Obligations)
		f.FirstCycleByValue = t.PromptValue / t.Value
		f.PerSecond = 1000 * float64(t.Obligations) / max(t.LastAnswerMs-t.FirstAtMs, 1)
	}
	f.addEvents(w, rec)
	var waits []float64
	var legs, busy int
	for _, a := range rec.Attempts {
		final := max(a.TitleNet.Ms, a.Reserve.Ms)
		if a.Verdict != Commit || a.TitleNet.Verdict != Commit || a.Reserve.Verdict != Commit || final == Never {
			continue
		}
		waits = append(waits, final-a.CutoffMs)
		if t.Rows > 0 && a.CutoffMs-float64(w.CycleMs) <= t.LastAtMs {
			legs += a.Legs
			busy++
		}
	}
	f.Finality = SpreadOf(waits)
	f.MeanLegs = legs / max(busy, 1)
	return f
}

// TotalRows adds up a record's rows. The identities are those of [Workload.Identities].
func TotalRows(w *Workload, rec *Record, identities []int32) *RowTotals {
	t := &RowTotals{Rows: len(w.Trades), Waits: map[float64]int{}}
	if t.Rows > 0 {
		t.FirstAtMs = w.Trades[0].AtMs
		t.LastAtMs = w.Trades[t.Rows-1].AtMs
	}
	earliest := make([]*Outcome, len(w.Trades))
	for i := range rec.Outcomes {
		o := &rec.Outcomes[i]
		if o.Answer == Refused {
			t.Refused++
		}
		if o.Answer != Acknowledged || o.AnsweredMs == Never || o.Row < 1 || int(o.Row) > len(w.Trades) {
			continue
		}
		t.Waits[toMicrosecond(o.AnsweredMs-w.Trades[o.Row-1].AtMs)]++
		if e := &earliest[identities[o.Row-1]]; *e == nil || o.AnsweredMs < (*e).AnsweredMs {
			*e = o
		}
	}

	first := rec.FirstCycle(w.CycleMs)
	count := func(amount Amount, answeredMs float64, fate Fate, cycle int64) {
		cash := float64(max(amount, 1))
		t.Obligations++
		t.Value += cash
		t.LastAnswerMs = max(t.LastAnswerMs, answeredMs)
		switch fate {
		case Rejected:
			t.Rejected++
		case Settled:
			t.Settled++
			if cycle <= first+int64(answeredMs)/w.CycleMs {
				t.Prompt++
				t.PromptValue += cash
			}
		}
	}
	for _, o := range earliest {
		if o != nil && o.Fate != Shaped {
			count(w.Trades[o.Row-1].Cash, o.AnsweredMs, o.Fate, o.Cycle)
		}
	}
	for _, p := range rec.Parts {
		if p.Row < 1 || int(p.Row) > len(w.Trades) {
			continue
		}
		if o := earliest[identities[p.Row-1]]; o != nil && o.Fate == Shaped {
			count(p.Cash, o.AnsweredMs, p.Fate, p.Cycle)
		}
	}
	return t
}

func (f *Figures) addEvents(w *Workload, rec *Record) {
	events := make(map[string]*Event, len(w.Events))
	for i := range slices.Backward(w.Events) {
		events[w.Events[i].ID] = &w.Events[i]
	}
	var all, reservations []float64
	for _, r := range rec.Events {
		e := events[r.ID]
		if e == nil || r.Result == NoResult || r.AnsweredMs == Never {
			continue
		}
		from := e.AtMs
		if (e.Kind == Release || e.Kind == Draw) && r.SentMs != Never {
			// These wait for their reservation's answer, and that wait is already counted.
			from = r.SentMs
		}
		all = append(all, r.AnsweredMs-from)
		if e.Kind == Reserve {
			reservations = append(reservations, r.AnsweredMs-from)
		}
	}
	f.Event = SpreadOf(all)
	f.Reservation = SpreadOf(reservations)
}

func toMicrosecond(ms float64) float64 { return math.Round(ms*1000) / 1000 }

// SpreadOf sums up some waits.
func SpreadOf(waits []float64) Spread {
	counts := map[float64]int{}
	for _, ms := range waits {
		counts[toMicrosecond(ms)]++
	}
	return SpreadOfCounts(counts)
}

// SpreadOfCounts sums up waits, given how often each length occurred.
func SpreadOfCounts(counts map[float64]int) (s Spread) {
	for _, count := range counts {
		s.Count += count
	}
	shorter := 0
	for _, ms := range slices.Sorted(maps.Keys(counts)) {
		if 100*shorter < 50*s.Count {
			s.P50Ms = ms
		}
		if 100*shorter < 99*s.Count {
			s.P99Ms = ms
		}
		s.WorstMs = ms
		shorter += counts[ms]
	}
	return s
}

// String lays the figures out for a terminal, one to a line.
func (f Figures) String() string {
	var b strings.Builder
	put := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-24s%s\n", label, fmt.Sprintf(format, args...))
	}
	put("Obligations", "%d acknowledged: %d settled, %d rejected (%d of %d rows refused)", f.Obligations, f.Settled, f.Rejected, f.Refused, f.Rows)
	put("Cycles", "%d in %d attempts, with %d legs on average", f.Finality.Count, f.Attempts, f.MeanLegs)
	if s := f.Finality; s.Count >= cyclesForP99 {
		put("Time to finality", "p50 %.1f ms, p99 %.1f ms, worst %.1f ms", s.P50Ms, s.P99Ms, s.WorstMs)
	} else {
		put("Time to finality", "p50 %.1f ms, worst %.1f ms (a p99 needs %d cycles)", s.P50Ms, s.WorstMs, cyclesForP99)
	}
	put("Acknowledgement wait", "p50 %.1f ms, p99 %.1f ms", f.Acknowledgement.P50Ms, f.Acknowledgement.P99Ms)
	put("Throughput", "%.0f obligations/s", f.PerSecond)
	put("Settled in first cycle", "%.2f%% by count, %.2f%% by value", 100*f.FirstCycleByCount, 100*f.FirstCycleByValue)
	if s := f.Event; s.Count > 0 {
		put("Event wait", "p50 %.1f ms, p99 %.1f ms over %d events", s.P50Ms, s.P99Ms, s.Count)
	}
	if s := f.Reservation; s.Count > 0 {
		put("Reservation wait", "p50 %.1f ms, p99 %.1f ms over %d reservations", s.P50Ms, s.P99Ms, s.Count)
	}
	return b.String()
}
