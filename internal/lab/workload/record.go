package workload

import (
	"errors"
	"math"
	"slices"
	"strings"

	"korvane.example/korvane/internal/storage/disk"
)

// Never is the time of something that did not happen. It is later than any other, and an empty field on disk.
const Never = math.MaxFloat64

// Record is a whole record folder: what the clients sent and got back.
type Record struct {
	Outcomes []Outcome
	// Parts is empty unless some rows were shaped.
	Parts    []Part
	Events   []EventResult
	Attempts []Attempt
	Reads    []Read
	Balances []FinalBalance
	// BoundCycles is empty unless netting's budget bound. The workload format does not have its file.
	BoundCycles []BoundCycle
}

// Answer is what a row of trades.csv was told.
type Answer uint8

// The answers. Unanswered is an empty field, from a replay that gave up.
const (
	Unanswered Answer = iota
	Acknowledged
	Refused
)

// Fate is how an acknowledged obligation ended.
type Fate uint8

// The fates. NoFate is an empty field.
const (
	NoFate Fate = iota
	Settled
	Rejected
	// Shaped is the fate of a row that was divided. Each of its parts has a fate of its own.
	Shaped
	// Open is the fate of a dated obligation that still waits, or still fails, when the replay ends.
	Open
)

// Result is how an event ended.
type Result uint8

// The results. NoResult is an empty field.
const (
	NoResult Result = iota
	EventApplied
	EventRefused
)

// Verdict is what a certificate says.
type Verdict uint8

// The verdicts. NoVerdict is an empty field.
const (
	NoVerdict Verdict = iota
	Commit
	Abort
)

var (
	answerWords  = []string{"", "acknowledged", "refused"}
	fateWords    = []string{"", "settled", "rejected", "shaped", "open"}
	resultWords  = []string{"", "applied", "refused"}
	verdictWords = []string{"", "commit", "abort"}
)

// String spells the answer as a record does.
func (a Answer) String() string { return answerWords[a] }

// String spells the fate as a record does.
func (f Fate) String() string { return fateWords[f] }

// String spells the result as a record does.
func (r Result) String() string { return resultWords[r] }

// String spells the verdict as a record does.
func (v Verdict) String() string { return verdictWords[v] }

// Outcome is one line of outcomes.csv.
type Outcome struct {
	Row        int32 // From 1.
	Answer     Answer
	Fate       Fate
	TradeID    string
	AnsweredMs float64 // Saved only with an Answer.
	Cycle      int64   // Saved only if it is settled or rejected.
	Reason     string
}

// Ended reports whether the fate is Settled or Rejected, which are those that have a cycle.
func (f Fate) Ended() bool { return f == Settled || f == Rejected }

// Part is one line of parts.csv: one of the obligations into which a shaped row was divided.
type Part struct {
	Row            int32 // The first acknowledged row of its identity, from 1.
	Part           int32 // From 1.
	Quantity, Cash Amount
	Fate           Fate
	Cycle          int64 // Saved only if it is settled or rejected.
	Reason         string
}

// EventResult is one line of a record's events.csv.
type EventResult struct {
	ID         string
	SentMs     float64
	AnsweredMs float64 // Saved only with a Result.
	Result     Result
}

// Applied is what one ledger reported of an attempt, and when the replay heard it.
type Applied struct {
	Verdict Verdict
	Ms      float64 // Saved only with a Verdict.
}

// Attempt is one line of attempts.csv.
type Attempt struct {
	Cycle             int64
	Attempt           int // From 1.
	Digest            string
	Verdict           Verdict
	Legs              int
	CutoffMs          float64
	TitleNet, Reserve Applied
	// Disturbed says that the service called the cycle so.
	Disturbed bool
}

// A BoundCycle is one line of netting.csv: a cycle that said that netting's budget bound.
type BoundCycle struct {
	Cycle int64
	// Excluded is how many obligations the cycle said that it excluded although they would have fitted.
	Excluded int64
}

// Read is one line of reads.csv.
type Read struct {
	Reader             string
	SentMs, AnsweredMs float64
	Member, Asset      string
	Cycle, Total       int64
	Node               string
}

// FinalBalance is one line of a record's balances.csv.
type FinalBalance struct {
	Ledger            string // TitleNet or ReserveLedger.
	Replica           int
	Member, Asset     string
	Available, Locked int64
}

var (
	outcomesTable = table{file: "outcomes.csv", columns: []string{"row", "trade_id", "answered_ms", "answer", "outcome", "cycle", "reason"}, long: true}
	partsTable    = table{file: "parts.csv", columns: []string{"row", "part", "quantity", "cash", "outcome", "cycle", "reason"}, optional: true, long: true}
	resultsTable  = table{file: "events.csv", columns: []string{"event_id", "sent_ms", "answered_ms", "result"}}
	attemptsTable = table{file: "attempts.csv", columns: []string{"cycle", "attempt", "digest", "verdict", "legs", "cutoff_ms", "titlenet_verdict", "titlenet_ms", "reserve_verdict", "reserve_ms", "disturbed"}, gained: 1}
	readsTable    = table{file: "reads.csv", columns: []string{"reader", "sent_ms", "answered_ms", "member", "asset", "cycle", "total", "node"}}
	finalTable    = table{file: "balances.csv", columns: []string{"ledger", "replica", "member", "asset", "available", "locked"}, long: true}
	boundTable    = table{file: "netting.csv", columns: []string{"cycle", "left_out"}, optional: true}
)

// LoadRecord reads a record folder. It judges only the form of each line, never whether it can be true.
func LoadRecord(dir string) (*Record, error) {
	if err := disk.FinishReplacing(dir); err != nil {
		return nil, err
	}
	var (
		rec  Record
		errs [7]error
	)
	// A record always gets an events.csv, but one without it can still be understood.
	results := resultsTable
	results.optional = true
	rec.Outcomes, errs[0] = readTable(dir, outcomesTable, parseOutcome)
	rec.Events, errs[1] = readTable(dir, results, func(r *row) EventResult {
		return EventResult{ID: strings.Clone(r.text(0)), SentMs: r.msOrNever(1), AnsweredMs: r.msOrNever(2), Result: Result(choice(r, 3, resultWords...))}
	})
	rec.Attempts, errs[2] = readTable(dir, attemptsTable, func(r *row) Attempt {
		verdict := func(column int) Verdict { return Verdict(choice(r, column, verdictWords...)) }
		return Attempt{
			Cycle: r.number(0), Attempt: int(r.number(1)), Digest: r.text(2), Verdict: verdict(3), Legs: int(r.number(4)), CutoffMs: r.ms(5),
			TitleNet: Applied{Verdict: verdict(6), Ms: r.msOrNever(7)}, Reserve: Applied{Verdict: verdict(8), Ms: r.msOrNever(9)},
			Disturbed: choice(r, 10, "", "yes") == 1,
		}
	})
	rec.Reads, errs[3] = readTable(dir, readsTable, func(r *row) Read {
		return Read{
			Reader:     r.name(0),
			SentMs:     r.ms(1),
			AnsweredMs: r.ms(2),
			Member:     r.name(3),
			Asset:      r.name(4),
			Cycle:      r.number(5),
			Total:      r.number(6),
			Node:       r.name(7),
		}
	})
	rec.Balances, errs[4] = readTable(dir, finalTable, func(r *row) FinalBalance {
		return FinalBalance{
			Ledger:    oneOf(r, 0, TitleNet, ReserveLedger),
			Replica:   int(r.number(1)),
			Member:    r.name(2),
			Asset:     r.name(3),
			Available: r.number(4),
			Locked:    r.number(5),
		}
	})
	rec.BoundCycles, errs[5] = readTable(dir, boundTable, func(r *row) BoundCycle {
		return BoundCycle{Cycle: r.number(0), Excluded: r.number(1)}
	})
	rec.Parts, errs[6] = readTable(dir, partsTable, parsePart)
	for _, err := range errs {
		if err != nil {
			return nil, err
		}
	}
	return &rec, nil
}

func parseOutcome(r *row) Outcome {
	o := Outcome{
		Row: r.smallNumber(0), TradeID: strings.Clone(r.text(1)), AnsweredMs: r.msOrNever(2),
		Answer: Answer(choice(r, 3, answerWords...)), Fate: Fate(choice(r, 4, fateWords...)), Reason: r.name(6),
	}
	if o.Fate.Ended() || o.Fate == Shaped && r.text(5) != "" {
		o.Cycle = r.number(5)
	}
	return o
}

func parsePart(r *row) Part {
	p := Part{
		Row: r.smallNumber(0), Part: r.smallNumber(1), Quantity: Amount(r.number(2)), Cash: Amount(r.number(3)),
		Fate: Fate(choice(r, 4, fateWords[:Shaped]...)), Reason: r.name(6),
	}
	if p.Fate.Ended() {
		p.Cycle = r.number(5)
	}
	return p
}

// ending writes the columns outcome, cycle and reason.
func (l *line) ending(fate Fate, cycle int64, reason string) {
	l.text(fate.String())
	if fate.Ended() {
		l.number(cycle)
	} else {
		l.text("")
	}
	l.text(reason)
}

// Save writes the record into dir, which it creates if need be.
func (rec *Record) Save(dir string) error { return saveFolder(dir, rec.write) }

func (rec *Record) write(to sink) error {
	return errors.Join(
		writeTable(to, outcomesTable, rec.Outcomes, func(l *line, o *Outcome) {
			l.number(int64(o.Row)).text(o.TradeID).ms(when(o.Answer != Unanswered, o.AnsweredMs))
			l.text(o.Answer.String()).ending(o.Fate, o.Cycle, o.Reason)
		}),
		writeTable(to, partsTable, rec.Parts, func(l *line, p *Part) {
			l.number(int64(p.Row)).number(int64(p.Part)).number(int64(p.Quantity)).number(int64(p.Cash)).ending(p.Fate, p.Cycle, p.Reason)
		}),
		writeTable(to, resultsTable, rec.Events, func(l *line, e *EventResult) {
			l.text(e.ID).ms(e.SentMs).ms(when(e.Result != NoResult, e.AnsweredMs)).text(e.Result.String())
		}),
		rec.writeAttempts(to),
		writeTable(to, readsTable, rec.Reads, func(l *line, r *Read) {
			l.text(r.Reader).ms(r.SentMs).ms(r.AnsweredMs).text(r.Member).text(r.Asset).number(r.Cycle).number(r.Total).text(r.Node)
		}),
		writeTable(to, finalTable, rec.Balances, func(l *line, b *FinalBalance) {
			l.text(b.Ledger).number(int64(b.Replica)).text(b.Member).text(b.Asset).number(b.Available).number(b.Locked)
		}),
		rec.writeBoundCycles(to),
	)
}

// when returns the time of something, if it happened.
func when(happened bool, ms float64) float64 {
	if !happened {
		return Never
	}
	return ms
}

// writeAttempts leaves out the last column if no cycle was disturbed.
func (rec *Record) writeAttempts(to sink) error {
	t, anyDisturbed := attemptsTable, slices.ContainsFunc(rec.Attempts, func(a Attempt) bool { return a.Disturbed })
	if !anyDisturbed {
		t.columns = t.columns[:len(t.columns)-t.gained]
	}
	return writeTable(to, t, rec.Attempts, func(l *line, a *Attempt) {
		l.number(a.Cycle).number(int64(a.Attempt)).text(a.Digest).text(a.Verdict.String()).number(int64(a.Legs)).ms(a.CutoffMs)
		for _, ledger := range []Applied{a.TitleNet, a.Reserve} {
			l.text(ledger.Verdict.String()).ms(when(ledger.Verdict != NoVerdict, ledger.Ms))
		}
		if anyDisturbed {
			l.text(map[bool]string{true: "yes"}[a.Disturbed])
		}
	})
}

// writeBoundCycles leaves no file if there is nothing to say, so that an ordinary record has only the format's files.
func (rec *Record) writeBoundCycles(to sink) error {
	if len(rec.BoundCycles) == 0 {
		return to(boundTable.file, nil)
	}
	return writeTable(to, boundTable, rec.BoundCycles, func(l *line, b *BoundCycle) { l.number(b.Cycle).number(b.Excluded) })
}
