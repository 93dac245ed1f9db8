package workload

import (
	"fmt"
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

// Summarize works out a record's figures. It skips what a broken or unfinished record lacks.
func Summarize(w *Workload, rec *Record) Figures {
	f := Figures{Rows: len(w.Trades), Attempts: len(rec.Attempts)}
	f.addOutcomes(w, rec)
	f.addEvents(w, rec)
	var waits []float64
	var legs, busy int
	for _, a := range rec.Attempts {
		final := max(a.TitleNet.Ms, a.Reserve.Ms)
		if a.Verdict != Commit || a.TitleNet.Verdict != Commit || a.Reserve.Verdict != Commit || final == Never {
			continue
		}
		waits = append(waits, final-a.CutoffMs)
		if n := len(w.Trades); n > 0 && a.CutoffMs-float64(w.CycleMs) <= w.Trades[n-1].AtMs {
			legs += a.Legs
			busy++
		}
	}
	f.Finality = SpreadOf(waits)
	f.MeanLegs = legs / max(busy, 1)
	return f
}

func (f *Figures) addOutcomes(w *Workload, rec *Record) {
	identities := w.Identities()
	earliest := make([]*Outcome, len(w.Trades))
	waits := make([]float64, 0, len(rec.Outcomes))
	for i := range rec.Outcomes {
		o := &rec.Outcomes[i]
		if o.Answer == Refused {
			f.Refused++
		}
		if o.Answer != Acknowledged || o.AnsweredMs == Never || o.Row < 1 || int(o.Row) > len(w.Trades) {
			continue
		}
		waits = append(waits, o.AnsweredMs-w.Trades[o.Row-1].AtMs)
		if e := &earliest[identities[o.Row-1]]; *e == nil || o.AnsweredMs < (*e).AnsweredMs {
			*e = o
		}
	}
	f.Acknowledgement = SpreadOf(waits)

	first := rec.FirstCycle(w.CycleMs)
	var prompt, promptValue, value, lastMs float64
	count := func(amount Amount, answeredMs float64, fate Fate, cycle int64) {
		cash := float64(max(amount, 1))
		f.Obligations++
		value += cash
		lastMs = max(lastMs, answeredMs)
		switch fate {
		case Rejected:
			f.Rejected++
		case Settled:
			f.Settled++
			if cycle <= first+int64(answeredMs)/w.CycleMs {
				prompt++
				promptValue += cash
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
	if f.Obligations > 0 {
		f.FirstCycleByCount = prompt / float64(f.Obligations)
		f.FirstCycleByValue = promptValue / value
		f.PerSecond = 1000 * float64(f.Obligations) / max(lastMs-w.Trades[0].AtMs, 1)
	}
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

// SpreadOf sums up some waits, which it sorts.
func SpreadOf(waits []float64) Spread {
	if len(waits) == 0 {
		return Spread{}
	}
	slices.Sort(waits)
	rank := func(percent int) float64 { return math.Round(waits[(len(waits)*percent+99)/100-1]*1000) / 1000 }
	return Spread{Count: len(waits), P50Ms: rank(50), P99Ms: rank(99), WorstMs: rank(100)}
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
