package audit

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/protocol"
)

// A Report is the outcome of an audit. It has either a finding or figures.
type Report struct {
	Passed   bool              `json:"passed"`
	Genesis  protocol.Key      `json:"genesis_hash"`
	Currency protocol.Currency `json:"currency"`
	Finding  *Finding          `json:"finding,omitempty"`
	Figures  *Figures          `json:"figures,omitempty"`
	Extends  *Extension        `json:"extends,omitempty"`
	Salvaged []Salvaged        `json:"salvaged,omitempty"`
	// Start is nil if the audit began at the genesis, and ClosingStates if the export has none.
	Start         *Start         `json:"start,omitempty"`
	ClosingStates *ClosingStates `json:"closing_states,omitempty"`
	// Result is the file from which the next audit can go on, if this one has left any.
	Result string `json:"result,omitempty"`
}

// Figures say what a sound history holds. An audit that keeps no books of its own counts no obligations, legs, transactions or cash.
type Figures struct {
	// Cycles counts those that are followed from their obligations to both ledgers' books.
	Cycles uint64 `json:"cycles"`
	// LastCommit is the digest that committed the last cycle on the council's audit log.
	LastCommit protocol.Key `json:"last_commit"`
	Commits    uint64       `json:"commits"`
	Aborts     uint64       `json:"aborts"`
	Legs       uint64       `json:"legs"`
	// BudgetBound lists the cycles in which netting's budget bound.
	BudgetBound []BoundCycle `json:"netting_budget_bound,omitempty"`
	// FellBack lists the cycles in which netting worked around a bug of its own.
	FellBack []uint64 `json:"netting_fell_back,omitempty"`
	// PassedOver lists the cycles that left an exchange by age unmade, on their word that urgent obligations had moved others.
	PassedOver []uint64 `json:"netting_passed_over,omitempty"`

	// Every obligation that was saved is settled, rejected, or still open where the export ends.
	Saved    uint64 `json:"saved"`
	Settled  uint64 `json:"settled"`
	Rejected uint64 `json:"rejected"`
	Open     uint64 `json:"open"`

	Transactions uint64 `json:"orders"`
	Reservations uint64 `json:"reservations"`
	// Cash is ReserveLedger's supply at the end, in minor units.
	Cash int64 `json:"cash"`

	// TimedCycles counts the cycles whose times both ledgers' replicas had agreed where the export ends.
	// LastFinal is when the last of those became final, unless a recovery has lost that.
	TimedCycles uint64    `json:"timed_cycles"`
	LastFinal   time.Time `json:"last_final,omitzero"`

	Amendments uint32 `json:"amendments"`
	Handovers  uint32 `json:"handovers"`
	// Recoveries lists those among the handovers, and Funded what the issuers deposited in them.
	Recoveries []Recovered `json:"recoveries,omitempty"`
	Funded     []Deposit   `json:"funded,omitempty"`
	// Unrepaid is the part of that which lost payments will repay, if they are sent again.
	Unrepaid []Deposit `json:"unrepaid,omitempty"`

	// Signatures counts those of members on obligations, and Attestations those of quorums.
	Signatures   uint64 `json:"signatures"`
	Attestations uint64 `json:"attestations"`
	// Beyond counts instructions that the ledgers took after the council's audit log ends. Their
	// signatures and effects are checked, but they cannot be worked out again.
	Beyond uint64 `json:"instructions_beyond"`

	// Balances are there only if [Audit.ListBalances] has asked for them. Empty accounts are left out.
	Balances []Balance `json:"balances,omitempty"`
	// NoBalances says why those that were asked for cannot be listed.
	NoBalances string `json:"no_balances,omitempty"`
	// LocksInDoubt may have changed the last balances, if the council certified them after its history ends.
	LocksInDoubt []LockInDoubt `json:"locks_in_doubt,omitempty"`
	// MovedSince says that members hold something else where the ledgers' logs end.
	MovedSince bool `json:"moved_since,omitempty"`

	// Elsewhere lists the shards that were not audited here, but taken from their reports.
	Elsewhere []ShardResult `json:"shard_reports,omitempty"`
}

// A BoundCycle is one in which some members' obligations spent their whole share of netting's budget.
type BoundCycle struct {
	Cycle    uint64   `json:"cycle"`
	Spenders []string `json:"spenders"`
	// Excluded counts their obligations that were excluded though they would have fitted.
	Excluded uint64 `json:"left_out"`
}

func figures(c *councilAudit, ledgers []*ledgerAudit) *Figures {
	f := &Figures{
		Cycles: c.commits, LastCommit: c.previous, Commits: c.commits, Aborts: c.aborts, Legs: c.legs, BudgetBound: c.bound, FellBack: c.fellBack, PassedOver: c.passedOver,
		Settled: c.settled, Rejected: c.rejected, Amendments: c.Network().ConfigVersion, Handovers: c.Epoch(),
	}
	for _, r := range c.audit.replayedLogs {
		f.Attestations += r.attestations + 1
	}
	for _, s := range c.audit.shards {
		f.Saved += s.report.Saved
		f.Signatures += s.report.Signatures
		if s.reportPath != "" {
			f.Elsewhere = append(f.Elsewhere, s.report.result(s.report.sum))
		}
	}
	f.Recoveries = Recoveries(c.Network())
	f.Open = f.Saved - f.Settled - f.Rejected
	for _, l := range ledgers {
		f.Cycles = min(f.Cycles, l.cycle-1)
		f.Beyond += l.said.count() - min(l.said.count(), c.said[l.name.Group].count())
		f.Funded = append(f.Funded, l.funded...)
		f.Unrepaid = append(f.Unrepaid, l.unrepaid()...)
		f.Transactions += l.transactions
		f.Reservations += l.reservations
		f.Cash += l.supply[protocol.Cash]
	}
	f.TimedCycles = min(ledgers[0].Timed(), ledgers[1].Timed())
	if f.TimedCycles > 0 {
		if a, b := ledger.Finality(ledgers[0].records, f.TimedCycles), ledger.Finality(ledgers[1].records, f.TimedCycles); !a.Lost && !b.Lost {
			f.LastFinal = time.UnixMilli(max(a.UnixMS, b.UnixMS)).UTC()
		}
	}
	return f
}

// String gives the report in words.
func (r *Report) String() string {
	if !r.Passed {
		return fmt.Sprintf("FAILED: %v\n", r.Finding)
	}
	var text strings.Builder
	f, w := r.Figures, tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s%s\nGenesis\t%x\n", r.Start.verdict(f.Cycles), r.Extends, r.Genesis[:])
	if r.Start == nil || r.Start.Unchecked == nil {
		r.writeFigures(w)
	}
	for _, recovered := range f.Recoveries {
		fmt.Fprintf(w, "Recovery\t%s\n", recovered.Summary)
	}
	r.writeSources(w)
	w.Flush()
	return text.String()
}

func (r *Report) writeFigures(w io.Writer) {
	f := r.Figures
	fmt.Fprintf(w, "Last commit\t%x\n", f.LastCommit[:])
	fmt.Fprintf(w, "Obligations\t%d saved: %d settled, %d rejected, %d still open\n", f.Saved, f.Settled, f.Rejected, f.Open)
	fmt.Fprintf(w, "Cycles\t%d commits with %d legs, and %d aborts\n", f.Commits, f.Legs, f.Aborts)
	for _, cycle := range f.FellBack {
		fmt.Fprintf(w, "Netting\tit worked around a bug of its own in cycle %d\n", cycle)
	}
	if n := len(f.PassedOver); n > 0 {
		fmt.Fprintf(w, "Netting\tafter making way for urgent obligations, it passed over an older one in %d cycles, of which the last was %d\n", n, f.PassedOver[n-1])
	}
	for _, b := range f.BudgetBound {
		fmt.Fprintf(w, "Netting\tits budget bound in cycle %d: %s spent their share, and lost %d obligations that would have fitted\n", b.Cycle, strings.Join(b.Spenders, ", "), b.Excluded)
	}
	fmt.Fprintf(w, "Ledgers\t%d ledger transactions and %d reservations; %s of cash at the end\n", f.Transactions, f.Reservations, r.Currency.Format(uint64(f.Cash)))
	if !f.LastFinal.IsZero() {
		fmt.Fprintf(w, "Finality\tagreed for %d cycles, of which the last was final at %s\n", f.TimedCycles, f.LastFinal.Format(time.RFC3339))
	}
	fmt.Fprintf(w, "Governance\t%d amendments, and %d seats handed over\n", f.Amendments, f.Handovers)
	fmt.Fprintf(w, "Verified\t%d members' signatures on obligations, and %d attestations\n", f.Signatures, f.Attestations)
	if f.Beyond > 0 {
		fmt.Fprintf(w, "Not recomputed\t%d instructions that the ledgers took after the council's audit log ends\n", f.Beyond)
	}
}

// writeSources tells what the recoveries have left, and what the audit has read and written.
func (r *Report) writeSources(w io.Writer) {
	f := r.Figures
	for _, deposit := range f.Funded {
		fmt.Fprintf(w, "Recovery\t%s\n", deposit)
	}
	for _, d := range f.Unrepaid {
		if d.Amount < 0 {
			fmt.Fprintf(w, "Recovery\t%s still\n", d)
			continue
		}
		fmt.Fprintf(w, "Recovery\t%d of %s for %+q is not repaid yet\n", d.Amount, d.Asset, d.Member)
	}
	for _, s := range r.Salvaged {
		fmt.Fprintf(w, "From one disk\t%s\n", s)
	}
	for _, s := range f.Elsewhere {
		fmt.Fprintf(w, "Shard %d\ttaken from the report %x\n", s.Shard, s.Hash[:])
	}
	if c := r.ClosingStates; c != nil {
		fmt.Fprintf(w, "Closing states\t%d checked; every state machine has one by cycle %d\n", c.Checked, c.LastCycle)
	}
	if r.Result != "" {
		fmt.Fprintf(w, "Result\t%s\n", r.Result)
	}
}
