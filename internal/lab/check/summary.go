package check

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/storage/disk"
)

// A Summary is all that the check of a whole record needs from one share. It grows with the accounts that the share
// touched and with the obligations that were left out, and has nothing else for each row.
type Summary struct {
	Spec workload.Spec
	// Violations are those that the share showed by itself.
	Violations violations
	Totals     workload.RowTotals

	// These files are short, and are kept as they are.
	Events      []workload.Event
	Faults      []workload.Fault
	Results     []workload.EventResult
	Attempts    []workload.Attempt
	BoundCycles []workload.BoundCycle
	Reads       []workload.Read

	Opening []posting // In the order of their accounts.
	// Named lists the cycles that any line of outcomes.csv names.
	Named    []int64
	Cycles   map[int64]*cycleSummary
	LeftOut  []leftOut
	Holdings map[replica][]holding
}

// A posting is an amount for one account.
type posting struct {
	Account account
	Amount  sum
}

// A cycleSummary is what one share's obligations did in one cycle.
type cycleSummary struct {
	// AfterMs is when the last of those that ended in it was sent.
	AfterMs   float64
	Settlers  []bool     // By member, whether anything of its settled.
	Movements []movement // In the order of their accounts.
}

// A movement is what one share's obligations did to one account in one cycle.
type movement struct {
	Account account
	Net     sum // Of those that settled.
	// Sent is what the account owed on those that were sent in time for the cycle, and Ended on those that ended in it.
	Sent, Ended sum
}

// A leftOut is an obligation that some cycle left out, or may have.
type leftOut struct {
	Quantity, Cash workload.Amount
	// It can have been tried from cycle Earliest on, was surely tried from cycle Due on, and ended in cycle Ended.
	Earliest, Due, Ended int64
	Row, Part            int32
	Buyer, Seller        workload.Member
	ISIN                 workload.Asset
	// Blamed says that its line gives netting's budget as the reason.
	Rejected, Blamed bool
	// share is one more than the number of its share, or 0 in an undivided record.
	share int16
}

// String names the obligation as the record does.
func (o *leftOut) String() string {
	if o.share > 0 {
		return fmt.Sprintf("%s of share %d", nameRow(o.Row, o.Part), o.share-1)
	}
	return nameRow(o.Row, o.Part)
}

// rowChecker is what has been learnt of one share so far.
type rowChecker struct {
	violations
	timetable
	w   *workload.Workload
	rec *workload.Record

	identities  []int32
	obligations []obligation
	summary     *Summary
}

// Summarize judges every row of one share of a record, and sums up the share for [Join].
func Summarize(w *workload.Workload, rec *workload.Record, o Options) *Summary {
	s := &Summary{
		Spec: w.Spec, Violations: violations{}, Events: w.Events, Faults: w.Faults,
		Results: rec.Events, Attempts: rec.Attempts, BoundCycles: rec.BoundCycles, Reads: rec.Reads,
		Named: namedCycles(rec), Cycles: map[int64]*cycleSummary{}, Holdings: map[replica][]holding{},
	}
	c := &rowChecker{violations: s.Violations, timetable: newTimetable(w, rec, s.Named, o), w: w, rec: rec, summary: s}
	runSteps(o.Progress, "Judging rows", []func(){
		func() { c.identities = w.Identities() },
		func() { s.Totals = *workload.TotalRows(w, rec, c.identities) },
		c.checkShare, c.checkOutcomes, c.sumMovements, c.noteCycles, c.listOpening, c.listHoldings,
	})
	return s
}

func namedCycles(rec *workload.Record) []int64 {
	named := map[int64]bool{}
	for i := range rec.Outcomes {
		if o := &rec.Outcomes[i]; o.Fate != workload.NoFate && o.Fate != workload.Open && !named[o.Cycle] {
			named[o.Cycle] = true
		}
	}
	return slices.Sorted(maps.Keys(named))
}

func (s *Summary) cycle(number int64) *cycleSummary {
	if s.Cycles[number] == nil {
		s.Cycles[number] = &cycleSummary{Settlers: make([]bool, len(s.Spec.Members))}
	}
	return s.Cycles[number]
}

// movements gathers those of one cycle.
type movements struct {
	list  []movement
	index map[account]int32
}

// of returns an account's movement, which is good until the next call.
func (m *movements) of(a account) *movement {
	i, listed := m.index[a]
	if !listed {
		i = int32(len(m.list))
		m.list = append(m.list, movement{Account: a})
		m.index[a] = i
	}
	return &m.list[i]
}

// sumMovements adds up the obligations by cycle and account. Each core sums accounts of its own.
func (c *rowChecker) sumMovements() {
	var mu sync.Mutex
	workload.OnAllCores(func(core, cores int) {
		byCycle := map[int64]*movements{}
		in := func(number int64) *movements {
			if byCycle[number] == nil {
				byCycle[number] = &movements{index: map[account]int32{}}
			}
			return byCycle[number]
		}
		own := func(a account) bool { return int((uint32(a.member())+uint32(a.asset()))%uint32(cores)) == core }
		for i := range c.obligations {
			ob := &c.obligations[i]
			settled := ob.placed && ob.outcome.Fate == workload.Settled
			for _, t := range transfersOf(ob.Buyer, ob.Seller, ob.ISIN, ob.Quantity, ob.Cash) {
				if settled && own(t.to) {
					m := in(ob.outcome.Cycle).of(t.to)
					m.Net = m.Net.plus(t.amount)
				}
				if !own(t.from) {
					continue
				}
				sentFor := c.due(ob.saved.fromMs)
				m := in(sentFor).of(t.from)
				m.Sent = m.Sent.plus(t.amount)
				if !ob.placed {
					continue
				}
				if ob.outcome.Cycle != sentFor {
					m = in(ob.outcome.Cycle).of(t.from)
				}
				m.Ended = m.Ended.plus(t.amount)
				if settled {
					m.Net = m.Net.minus(t.amount)
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for number, m := range byCycle {
			y := c.summary.cycle(number)
			y.Movements = append(y.Movements, m.list...)
		}
	})
	cycles := slices.Collect(maps.Values(c.summary.Cycles))
	parallel.Each(len(cycles), func(i int) {
		slices.SortFunc(cycles[i].Movements, func(a, b movement) int { return cmp.Compare(a.Account, b.Account) })
	})
}

// noteCycles notes who settled in each cycle, and the time before which it cannot have been applied.
func (c *rowChecker) noteCycles() {
	summaries := make([]*cycleSummary, len(c.cycles))
	for i := range c.cycles {
		summaries[i] = c.summary.cycle(c.number(i))
		summaries[i].AfterMs = c.cycles[i].afterMs
	}
	for i := range c.obligations {
		if ob := &c.obligations[i]; ob.placed && ob.outcome.Fate == workload.Settled {
			y := summaries[ob.outcome.Cycle-c.base]
			y.Settlers[ob.Buyer] = true
			y.Settlers[ob.Seller] = true
		}
	}
}

func (c *rowChecker) listOpening() {
	opening := make([]posting, len(c.w.Balances))
	for i, line := range c.w.Balances {
		opening[i] = posting{Account: accountOf(line.Member, line.Asset), Amount: wide(line.Amount)}
	}
	slices.SortFunc(opening, byAccount)
	c.summary.Opening = opening
}

// Save writes the summary to a file, for the host that joins them all.
func (s *Summary) Save(path string) error {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(s); err != nil {
		return err
	}
	return disk.ReplaceOutput(path, data.Bytes(), "summary", LoadSummary)
}

// LoadSummary reads what [Summary.Save] wrote. A summary is part of the check's own work, and is believed as such.
func LoadSummary(path string) (*Summary, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := new(Summary)
	if err := gob.NewDecoder(bufio.NewReader(f)).Decode(s); err != nil {
		return nil, fmt.Errorf("%s is no whole summary from this version of korvane check: %w", path, err)
	}
	return s, nil
}
