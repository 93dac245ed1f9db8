// Package check holds a record against the promises of the brief and the rules of the workload format.
//
// It shares no logic with the service, and must import none of it. A record shows only when a request was sent
// and when it was answered, so each step is known to lie in a window of time. Something is a violation only if
// it is one wherever in their windows the steps fell: the check can miss a fault that a race hides, but a good
// record never fails.
//
// The check has two stages, so that no host need hold all the rows of a large record. [Summarize] judges each row of
// one share, and keeps what the cycles and accounts must then be held against. [Join] adds up the summaries of all
// the shares, and judges the rest. An undivided record is the case of one share.
package check

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/lab/workload"
)

// Promise is a stable name for something that a record must show.
type Promise string

// The brief's five promises, then the two sets of rules that the workload format adds.
const (
	Certificates Promise = "certificates"
	Obligations  Promise = "obligations"
	Supply       Promise = "supply"
	Locks        Promise = "locks"
	Order        Promise = "order"
	Shortfalls   Promise = "shortfalls"
	Events       Promise = "events"
)

var promises = []Finding{
	{Promise: Certificates, Statement: "A digest has one certificate, and every leg on both ledgers matches it."},
	{Promise: Obligations, Statement: "An acknowledged obligation is settled once or rejected; a bad one is refused."},
	{Promise: Supply, Statement: "Settlement changes no asset's supply, and overdraws no account."},
	{Promise: Locks, Statement: "Only a certificate releases a lock, and every cycle's locks resolve."},
	{Promise: Order, Statement: "Cycles settle in order, and a read shows a cycle with all before it."},
	{Promise: Shortfalls, Statement: "Nothing is left out without need, and shortfalls cost three attempts at most."},
	{Promise: Events, Statement: "Every event is answered, and refused only if it could not be met."},
}

// examplesKept bounds what is said of each promise, as one fault can spoil millions of lines.
const examplesKept = 10

// unfinishedKept is how many of the examples may be of unfinished work, of which a run that was cut short has enough to hide all else.
const unfinishedKept = 3

// Finding is the verdict on one promise.
type Finding struct {
	Promise    Promise `json:"promise"`
	Statement  string  `json:"statement"`
	Violations int     `json:"violations"`
	// Unfinished counts those of the violations which say only that something had not happened when the record ended.
	Unfinished int      `json:"unfinished,omitempty"`
	Examples   []string `json:"examples,omitempty"`
}

// Report is the verdict on a record.
type Report struct {
	Passed   bool             `json:"passed"`
	Findings []Finding        `json:"promises"`
	Figures  workload.Figures `json:"figures"`
}

// Options say what the files cannot.
type Options struct {
	// OutsideFaults says that nodes or links failed in ways that faults.csv does not list. Cycles may then take
	// any number of attempts, and one replica of each ledger is enough in the final balances.
	OutsideFaults bool
	// ExcusedReplicas counts, by the name of their ledger, Byzantine replicas that were not asked for final balances.
	ExcusedReplicas map[string]int
	// Progress is where progress is shown, if anywhere.
	Progress io.Writer
}

// violations gathers what is broken, by promise.
type violations map[Promise]*Finding

func (v violations) of(p Promise) *Finding {
	if v[p] == nil {
		v[p] = new(Finding)
	}
	return v[p]
}

func (v violations) broke(p Promise, format string, args ...any) {
	f := v.of(p)
	f.Violations++
	if len(f.Examples) < examplesKept {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
	}
}

// lacks is broke for something that had not happened when the record ended.
func (v violations) lacks(p Promise, format string, args ...any) {
	f := v.of(p)
	f.Unfinished++
	if f.Unfinished <= unfinishedKept {
		v.broke(p, format, args...)
	} else {
		f.Violations++
	}
}

// checker is what has been learnt of a whole record so far. Its workload and record have no trades, outcomes or
// balances, since it knows those only from the summaries.
type checker struct {
	Options
	violations
	timetable
	w   *workload.Workload
	rec *workload.Record

	shares int
	load   func(share int) (*Summary, error)
	joined joined

	books    map[account]*book
	supply   []sum   // By asset, at the end.
	refusals []event // The refused withdrawals and reservations.
	owed     map[account]*debts
}

// Record checks a record against its workload, which must not be a share of a divided one.
func Record(w *workload.Workload, rec *workload.Record, o Options) Report {
	summary := Summarize(w, rec, o)
	report, err := Join(1, func(int) (*Summary, error) { return summary, nil }, o)
	if err != nil {
		panic(fmt.Sprint("check: a share must be joined with the others: ", err))
	}
	return report
}

// Join checks a whole record, given the summaries of all its shares. It holds one summary at a time, and may load
// each of them twice. It fails if they are not the shares of one workload, each of them once.
func Join(shares int, load func(share int) (*Summary, error), o Options) (Report, error) {
	c := &checker{Options: o, violations: violations{}, shares: shares, load: load, books: map[account]*book{}}
	if err := c.joinSummaries(); err != nil {
		return Report{}, err
	}
	var err error
	steps := []func(){
		c.checkAttempts, c.checkBoundCycles, c.fillCycles, c.openBooks, c.checkEvents, c.checkSettlement, c.checkDebitEvents,
		func() { err = c.joinDebts() },
		c.checkRefusals, c.checkReads, c.checkFinalBalances,
	}
	runSteps(o.Progress, "Checking", steps)
	if err != nil {
		return Report{}, err
	}

	report := Report{Passed: true, Findings: slices.Clone(promises), Figures: c.joined.totals.Figures(c.w, c.rec)}
	report.Findings = slices.DeleteFunc(report.Findings, func(f Finding) bool { return f.Promise == Shortfalls && c.w.OtherRules })
	for i := range report.Findings {
		f := &report.Findings[i]
		f.Violations = c.of(f.Promise).Violations
		f.Unfinished = c.of(f.Promise).Unfinished
		f.Examples = c.of(f.Promise).Examples
		report.Passed = report.Passed && f.Violations == 0
	}
	return report, nil
}

func runSteps(out io.Writer, name string, steps []func()) {
	var done atomic.Int64
	defer progress.Show(out, name, func() (int64, int64) { return done.Load(), int64(len(steps)) })()
	for _, step := range steps {
		step()
		done.Add(1)
	}
}

// String lays the report out for a terminal.
func (r Report) String() string {
	var b strings.Builder
	for _, f := range r.Findings {
		verdict := "kept"
		if f.Violations > 0 {
			verdict = "BROKEN"
		}
		fmt.Fprintf(&b, "%-7s %-13s %s\n", verdict, f.Promise, f.Statement)
		for _, example := range f.Examples {
			fmt.Fprintf(&b, "        - %s\n", example)
		}
		if more := f.Violations - len(f.Examples); more > 0 {
			fmt.Fprintf(&b, "        - and %d more\n", more)
		}
	}
	if !r.Passed {
		b.WriteString("\nThese figures do not count, since a promise was broken.")
	}
	return b.String() + "\n" + r.Figures.String()
}
