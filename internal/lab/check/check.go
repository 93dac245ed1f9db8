// Package check holds a record against the promises of the brief and the rules of the workload format.
//
// It shares no logic with the service, and must import none of it. A record shows only when a request was sent
// and when it was answered, so each step is known to lie in a window of time. Something is a violation only if
// it is one wherever in their windows the steps fell: the check can miss a fault that a race hides, but a good
// record never fails.
package check

import (
	"fmt"
	"io"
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

// Finding is the verdict on one promise.
type Finding struct {
	Promise    Promise  `json:"promise"`
	Statement  string   `json:"statement"`
	Violations int      `json:"violations"`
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

// checker is what has been learnt of a record so far.
type checker struct {
	Options
	w        *workload.Workload
	rec      *workload.Record
	findings map[Promise]*Finding

	first       int64   // The first cycle cut after time 0.
	base        int64   // The number of cycles[0].
	cycles      []cycle // Up to the last one in attempts.csv.
	obligations []obligation
	books       map[account]*book
	supply      []sum   // By asset, at the end.
	refusals    []event // The refused withdrawals and reservations.
}

// Record checks a record against its workload.
func Record(w *workload.Workload, rec *workload.Record, o Options) Report {
	report := Report{Passed: true, Findings: append([]Finding(nil), promises...)}
	c := &checker{Options: o, w: w, rec: rec, findings: map[Promise]*Finding{}, books: map[account]*book{}}
	for i := range report.Findings {
		c.findings[report.Findings[i].Promise] = &report.Findings[i]
	}
	figures := make(chan workload.Figures, 1)
	steps := []func(){
		c.checkAttempts, c.checkBoundCycles, c.checkOutcomes,
		// The figures take as much memory as checking the outcomes does, so they come after it.
		func() { go func() { figures <- workload.Summarize(w, rec) }() },
		c.openBooks, c.checkEvents, c.checkSettlement, c.checkDebitEvents, c.checkRefusals, c.checkReads, c.checkFinalBalances,
	}
	var done atomic.Int64
	defer progress.Show(o.Progress, "Checking", func() (int64, int64) { return done.Load(), int64(len(steps)) })()
	for _, step := range steps {
		step()
		done.Add(1)
	}

	for _, f := range report.Findings {
		report.Passed = report.Passed && f.Violations == 0
	}
	report.Figures = <-figures
	return report
}

func (c *checker) broke(p Promise, format string, args ...any) {
	f := c.findings[p]
	f.Violations++
	if f.Violations <= examplesKept {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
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
